// Package feedclient reads and manages the change feed of a bucket through the S3 endpoint.
//
// A consumer calls Follow, which resumes at a stored cursor and delivers each page at least once. The other methods
// are single requests.
package feedclient

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/location"
)

const (
	// requestTimeout applies in addition to the wait of a request. A proxy that stays silent for longer is given up.
	requestTimeout = 10 * time.Second
	// configurationTimeout covers the start of a feed.
	configurationTimeout = time.Minute
	maxErrorLength       = 64 << 10
)

// Client addresses the keys of one bucket that start with a prefix. It is safe for concurrent use.
type Client struct {
	Bucket, Prefix, Region string

	credentials aws.Credentials
	signer      *v4.Signer
	http        *http.Client
	// endpoints has the URLs of proxies of one cluster. endpointIndex moves on after each failure of a proxy.
	endpoints     []string
	endpointIndex atomic.Uint32
}

// Open takes the text of a location.Location.
func Open(text, region string, credentials aws.Credentials) (*Client, error) {
	parsed, err := location.Parse(text)
	if err != nil {
		return nil, err
	}
	c := &Client{Bucket: parsed.Bucket, Prefix: parsed.Prefix, Region: region, credentials: credentials, signer: v4.NewSigner()}
	for _, endpoint := range parsed.Endpoints {
		c.endpoints = append(c.endpoints, endpoint.String())
	}
	// net/http would follow a redirect of a PUT with a GET, and report its success.
	c.http = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return c, nil
}

// SelectPrefix returns a client for another prefix of the bucket.
func (c *Client) SelectPrefix(prefix string) *Client {
	selected := &Client{Bucket: c.Bucket, Prefix: prefix, Region: c.Region, credentials: c.credentials, signer: c.signer, http: c.http, endpoints: c.endpoints}
	selected.endpointIndex.Store(c.endpointIndex.Load())
	return selected
}

// Error is a response with a status other than success.
type Error struct {
	Status        int
	Code, Message string
}

func (e *Error) Error() string { return fmt.Sprintf("status %d: %s: %s", e.Status, e.Code, e.Message) }

// HasCode reports whether err is a response with code.
func HasCode(err error, code s3err.Code) bool {
	response, isResponse := errors.AsType[*Error](err)
	return isResponse && response.Code == code.Name
}

// IsTransient reports whether a request that has failed with err can succeed when it is repeated unchanged. That includes
// a skewed time, because the wrong clock may be that of one proxy.
func IsTransient(err error) bool {
	response, isResponse := errors.AsType[*Error](err)
	return !isResponse || response.Status >= 500 && response.Status != http.StatusNotImplemented ||
		response.Status == http.StatusTooManyRequests || response.Status == http.StatusRequestTimeout ||
		response.Code == s3err.RequestTimeout.Name || response.Code == s3err.RequestTimeTooSkewed.Name
}

// Enable starts the feed, or changes its retention. With a retention of 0, a new feed has the default.
// When it returns, every later change gets an event.
func (c *Client) Enable(ctx context.Context, retention time.Duration) error {
	configuration := feedapi.Configuration{RetentionSeconds: int64(retention.Seconds())}
	return c.sendRequest(ctx, configurationTimeout, http.MethodPut, url.Values{feedapi.FeedSubresource: {""}}, configuration, nil)
}

// Disable ends the feed, which deletes its events and expires its cursors.
func (c *Client) Disable(ctx context.Context) error {
	return c.sendRequest(ctx, configurationTimeout, http.MethodDelete, url.Values{feedapi.FeedSubresource: {""}}, nil, nil)
}

// GetStatus fails with s3err.NoSuchChangeFeed if the bucket has no feed.
func (c *Client) GetStatus(ctx context.Context) (status feedapi.Status, _ error) {
	err := c.sendRequest(ctx, configurationTimeout, http.MethodGet, url.Values{feedapi.FeedSubresource: {""}}, nil, &status)
	return status, err
}

// ReadPage returns the events after cursor, and waits for one for at most wait. Unless target is empty, it returns only those
// that the bucket's notification rules send to that. It fails with s3err.CursorExpired if events after cursor are lost.
func (c *Client) ReadPage(ctx context.Context, cursor, target string, wait time.Duration) (*feedapi.Page, error) {
	query := url.Values{feedapi.ChangesSubresource: {""}, "cursor": {cursor}, "prefix": {c.Prefix}, "target": {target}, "wait": {strconv.Itoa(int(wait.Seconds()))}}
	page := new(feedapi.Page)
	if err := c.sendRequest(ctx, wait+requestTimeout, http.MethodGet, query, nil, page); err != nil {
		return nil, err
	}
	if page.Cursor == "" {
		return nil, &Error{Status: http.StatusNotImplemented, Code: s3err.NotImplemented.Name, Message: "the response is not a page of a change feed"}
	}
	return page, nil
}

// ReadCurrentPosition returns a position that follows an event of every change from before the call, which takes about 5 s. It is
// empty if the cluster is below version 5.
func (c *Client) ReadCurrentPosition(ctx context.Context) (feedapi.Position, error) {
	var page feedapi.Page
	query := url.Values{feedapi.ChangesSubresource: {""}, "cursor": {feedapi.CursorCurrent}, "prefix": {c.Prefix}}
	err := c.sendRequest(ctx, configurationTimeout, http.MethodGet, query, nil, &page)
	if HasCode(err, s3err.NotImplemented) || HasCode(err, s3err.InvalidArgument) {
		return nil, nil
	}
	return page.Position, err
}

func (c *Client) buildCursorQuery(name string) url.Values {
	return url.Values{feedapi.CursorSubresource: {name}, "prefix": {c.Prefix}}
}

// LoadCursor fails with s3err.NoSuchCursor unless StoreCursor has stored one with name and c.Prefix.
func (c *Client) LoadCursor(ctx context.Context, name string) (cursor string, _ error) {
	stored, err := c.LoadStoredCursor(ctx, name)
	return stored.Cursor, err
}

// LoadStoredCursor is LoadCursor with the state and the times of the cursor.
func (c *Client) LoadStoredCursor(ctx context.Context, name string) (stored feedapi.StoredCursor, _ error) {
	err := c.sendRequest(ctx, requestTimeout, http.MethodGet, c.buildCursorQuery(name), nil, &stored)
	return stored, err
}

// StoreCursor also takes feedapi.CursorNow and feedapi.CursorOldest.
func (c *Client) StoreCursor(ctx context.Context, name, cursor string) error {
	return c.StoreCursorWithState(ctx, name, cursor, nil)
}

// StoreCursorWithState is StoreCursor with feedapi.StoredCursor.State.
func (c *Client) StoreCursorWithState(ctx context.Context, name, cursor string, state json.RawMessage) error {
	return c.sendRequest(ctx, requestTimeout, http.MethodPut, c.buildCursorQuery(name), feedapi.StoredCursor{Cursor: cursor, State: state}, nil)
}

// DeleteCursor also succeeds for a cursor that does not exist.
func (c *Client) DeleteCursor(ctx context.Context, name string) error {
	return c.sendRequest(ctx, requestTimeout, http.MethodDelete, c.buildCursorQuery(name), nil, nil)
}

// sendRequest encodes input and decodes output, either of which may be nil.
func (c *Client) sendRequest(ctx context.Context, timeout time.Duration, method string, query url.Values, input, output any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	index := c.endpointIndex.Load()
	request, err := c.buildRequest(ctx, method, c.endpoints[int(index)%len(c.endpoints)], query, input)
	if err == nil {
		err = c.exchangeDocuments(request, output)
	}
	if err != nil && IsTransient(err) {
		c.endpointIndex.CompareAndSwap(index, index+1)
	}
	return err
}

func (c *Client) buildRequest(ctx context.Context, method, endpoint string, query url.Values, input any) (_ *http.Request, err error) {
	var body []byte
	if input != nil {
		body, err = json.Marshal(input)
		if err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, endpoint+"/"+url.PathEscape(c.Bucket)+"?"+query.Encode(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(body)
	request.Header.Set("X-Amz-Content-Sha256", hex.EncodeToString(digest[:]))
	return request, c.signer.SignHTTP(ctx, c.credentials, request, hex.EncodeToString(digest[:]), "s3", c.Region, time.Now())
}

func (c *Client) exchangeDocuments(request *http.Request, output any) error {
	response, err := c.http.Do(request)
	if failure, isURLError := errors.AsType[*url.Error](err); isURLError {
		return fmt.Errorf("%s %s: %w", request.Method, request.URL.Host, failure.Err) // The whole URL has a long cursor.
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		// The body of a load balancer's error is no XML, and then the status says enough.
		failure := &Error{Code: http.StatusText(response.StatusCode)}
		_ = xml.NewDecoder(io.LimitReader(response.Body, maxErrorLength)).Decode(failure)
		failure.Status = response.StatusCode
		return failure
	}
	if output != nil && response.Header.Get("Content-Type") != "application/json" {
		return &Error{Status: http.StatusNotImplemented, Code: s3err.NotImplemented.Name, Message: request.URL.Host + " has no change feed; it may be an older release or another S3 store"}
	}
	body, err := io.ReadAll(response.Body)
	if err != nil || output == nil {
		return err
	}
	return json.Unmarshal(body, output)
}
