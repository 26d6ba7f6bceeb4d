package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"

	"ecstore/internal/base/security"
	"ecstore/internal/base/timeout"
)

const (
	// healthPath is served on etcd's client address, and so behind its mutual TLS.
	healthPath = "/ecstore/health"
	// healthQueryTimeout covers an election, and an answer that waits for silent servers and members.
	healthQueryTimeout = timeout.HealthQuery
)

var errNotLeader = errors.New("no control member that answers is the leader")

// serveHealth answers a HealthQuery while the member leads.
func (s *Server) serveHealth(w http.ResponseWriter, request *http.Request) {
	var query HealthQuery
	if err := json.NewDecoder(http.MaxBytesReader(w, request.Body, maxValueSize)).Decode(&query); err != nil {
		http.Error(w, "decode the health query: "+err.Error(), http.StatusBadRequest)
		return
	}
	monitor := s.monitor.Load()
	if monitor == nil {
		http.Error(w, errNotLeader.Error(), http.StatusMisdirectedRequest)
		return
	}
	answer, err := s.answerHealthQuery(request.Context(), monitor.prober, query)
	switch {
	case s.monitor.Load() != monitor:
		// The end of the leadership has failed the probes.
		http.Error(w, errNotLeader.Error(), http.StatusMisdirectedRequest)
	case err != nil:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	default:
		io.WriteString(w, encodeJSON(answer))
	}
}

// answerHealthQuery uses a network client, because the one inside the process reaches no other member.
func (s *Server) answerHealthQuery(ctx context.Context, prober *prober, query HealthQuery) (*HealthAnswer, error) {
	operator, err := NewOperator(Access{Endpoints: []string{s.address}, TLS: s.credentials.NewClientTLSConfig()})
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	return operator.answerHealthQuery(ctx, prober, query)
}

// QueryHealth asks the leader of the control plane.
func (o *Operator) QueryHealth(ctx context.Context, credentials *security.Credentials, query HealthQuery) (*HealthAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, healthQueryTimeout)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(), DisableKeepAlives: true,
		DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext, TLSHandshakeTimeout: requestTimeout}}
	for {
		answer, err := o.queryMembers(ctx, client, query)
		if !errors.Is(err, errNotLeader) || !sleep(ctx, memberRetryDelay) {
			return answer, err
		}
	}
}

// queryMembers sends query to all members at once, so that one that is silent delays nothing.
func (o *Operator) queryMembers(ctx context.Context, client *http.Client, query HealthQuery) (*HealthAnswer, error) {
	listCtx, cancelList := context.WithTimeout(ctx, requestTimeout)
	defer cancelList()
	members, err := o.etcd.MemberList(listCtx)
	if err != nil {
		return nil, o.wrapError(err)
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
		if result := <-outcomes; !errors.Is(result.err, errNotLeader) {
			return result.answer, result.err
		}
	}
	return nil, errNotLeader
}

func postHealthQuery(ctx context.Context, client *http.Client, url string, query HealthQuery) (*HealthAnswer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+healthPath, strings.NewReader(encodeJSON(query)))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, errNotLeader
	}
	defer response.Body.Close()
	switch body, err := io.ReadAll(response.Body); {
	case err != nil || response.StatusCode == http.StatusMisdirectedRequest:
		return nil, errNotLeader
	case response.StatusCode != http.StatusOK:
		return nil, errors.New(string(bytes.TrimSpace(body)))
	default:
		return decodeJSON[HealthAnswer]([]byte(healthPath), body)
	}
}
