package operator

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/base/security"
	"ecstore/internal/base/timeout"
	"ecstore/internal/control"
)

const (
	// HealthPath is served on etcd's client address, and so behind its mutual TLS.
	HealthPath = "/ecstore/health"
	// healthQueryTimeout covers an election, and an answer that waits for silent servers and members.
	healthQueryTimeout = timeout.HealthQuery
)

var ErrNotLeader = errors.New("no control member that answers is the leader")

// QueryHealth asks the leader of the control plane.
func (o *Operator) QueryHealth(ctx context.Context, credentials *security.Credentials, query HealthQuery) (*HealthAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, healthQueryTimeout)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(), DisableKeepAlives: true,
		DialContext: (&net.Dialer{Timeout: control.RequestTimeout}).DialContext, TLSHandshakeTimeout: control.RequestTimeout}}
	for {
		answer, err := o.queryMembers(ctx, client, query)
		if !errors.Is(err, ErrNotLeader) || !interruptible.Sleep(ctx, memberRetryDelay) {
			return answer, err
		}
	}
}

// queryMembers sends query to all members at once, so that one that is silent delays nothing.
func (o *Operator) queryMembers(ctx context.Context, client *http.Client, query HealthQuery) (*HealthAnswer, error) {
	listCtx, cancelList := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancelList()
	members, err := o.Etcd.MemberList(listCtx)
	if err != nil {
		return nil, o.WrapError(err)
	}
	var urls []string
	for _, member := range members.Members {
		urls = append(urls, member.ClientURLs...)
	}
	type outcome struct {
		answer *HealthAnswer
		err    error
	}
	outcomes := make(chan outcome, len(urls))
	for _, url := range urls {
		go func() {
			answer, err := postHealthQuery(ctx, client, url, query)
			outcomes <- outcome{answer, err}
		}()
	}
	for range urls {
		if result := <-outcomes; !errors.Is(result.err, ErrNotLeader) {
			return result.answer, result.err
		}
	}
	return nil, ErrNotLeader
}

func postHealthQuery(ctx context.Context, client *http.Client, url string, query HealthQuery) (*HealthAnswer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+HealthPath, strings.NewReader(control.EncodeJSON(query)))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, ErrNotLeader
	}
	defer response.Body.Close()
	switch body, err := io.ReadAll(response.Body); {
	case err != nil || response.StatusCode == http.StatusMisdirectedRequest:
		return nil, ErrNotLeader
	case response.StatusCode != http.StatusOK:
		return nil, errors.New(string(bytes.TrimSpace(body)))
	default:
		return control.DecodeJSON[HealthAnswer]([]byte(HealthPath), body)
	}
}
