package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/notification"
	"ecstore/internal/s3api/uri"
)

// Sender delivers events to one target. It is safe for concurrent use.
type Sender interface {
	// GetBatchSize returns the most events that SendEvents takes.
	GetBatchSize() int
	// SendEvents returns nil only if the target has accepted all of events.
	SendEvents(ctx context.Context, events []feedapi.Event) error
}

// Endpoint is an HTTP server.
type Endpoint struct {
	url *url.URL
	// authorization is the value of that header, or empty.
	authorization string
	client        *http.Client
}

// NewEndpoint returns the server at rawURL, which has timeout to answer each request.
func NewEndpoint(rawURL, authorization string, timeout time.Duration) (*Endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, errors.New("the URL is not of the form http[s]://HOST[:PORT][/PATH]") // It can contain a secret.
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 1024
	// net/http would follow a redirect of a POST with a GET, and report its success.
	client := &http.Client{Transport: transport, Timeout: timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Endpoint{parsed, authorization, client}, nil
}

// sendRequest requires a status of 2xx, or otherStatus unless that is 0. Its error names only the host, because the rest of the URL can be a secret.
func (e *Endpoint) sendRequest(ctx context.Context, method string, target *url.URL, body []byte, otherStatus int) error {
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", "ecstore-notify")
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if e.authorization != "" {
		request.Header.Set("Authorization", e.authorization)
	}
	response, err := e.client.Do(request)
	if failure, isURLError := errors.AsType[*url.Error](err); isURLError {
		err = failure.Err
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, target.Host, err)
	}
	defer response.Body.Close()
	const maxReadLength = 64 << 10
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxReadLength)) // Only the status counts, and the body keeps the connection.
	if response.StatusCode/100 != 2 && response.StatusCode != otherStatus {
		return fmt.Errorf("%s %s: status %d: %.200q", method, target.Host, response.StatusCode, answer)
	}
	return nil
}

// Webhook sends events as the body of a POST, in the format of S3's notifications.
type Webhook struct {
	*Endpoint
	Region, Bucket string
	BatchSize      int
}

// GetBatchSize implements Sender.
func (w *Webhook) GetBatchSize() int { return w.BatchSize }

// SendEvents implements Sender.
func (w *Webhook) SendEvents(ctx context.Context, events []feedapi.Event) error {
	message := notification.Records{Records: make([]notification.Record, len(events))}
	for index := range events {
		message.Records[index] = notification.NewRecord(w.Region, w.Bucket, &events[index])
	}
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return w.sendRequest(ctx, http.MethodPost, w.url, body, 0)
}

// Cache sends a PURGE for each event, to its URL followed by a slash and the key.
type Cache struct{ *Endpoint }

// GetBatchSize implements Sender.
func (Cache) GetBatchSize() int { return 1 }

// SendEvents implements Sender. It accepts 404, with which some caches say that they do not have the object.
func (c Cache) SendEvents(ctx context.Context, events []feedapi.Event) error {
	target := *c.url
	target.RawPath = string(uri.AppendEscapedPath([]byte(strings.TrimSuffix(target.EscapedPath(), "/")+"/"), events[0].Key))
	target.Path = strings.TrimSuffix(target.Path, "/") + "/" + events[0].Key
	return c.sendRequest(ctx, "PURGE", &target, nil, http.StatusNotFound)
}
