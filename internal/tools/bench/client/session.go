package client

import (
	"crypto/md5"
	"errors"
	"net/http"
	"os"
	"time"

	"ecstore/internal/tools/bench/eventloop"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
)

const (
	readBufferSize = 64 << 10
	// progressQuantum is the number of body bytes that restarts the timeout.
	progressQuantum = 1 << 20
)

// Session performs one request at a time and owns the buffers for it.
type Session struct {
	client *Client
	task   *eventloop.Task

	connection *connection
	reusable   bool // the response was read to its end
	request    objectRequest
	content    workload.Content
	message    message
	segments   [][]byte
	digest     [md5.Size]byte
	verifier   bodyVerifier
	lastRead   version
	// partialHead has the start of a response while the session waits for more without a responseParser.
	partialHead []byte
	// responseParser is nil except while a response is being read.
	*responseParser
}

// NewSession returns a session for use by task.
func (c *Client) NewSession(task *eventloop.Task) *Session {
	session := &Session{client: c, task: task}
	eventloop.SetState(task, session)
	return session
}

// Execute performs request once, on the endpoint at preferredEndpoint modulo
// the endpoint count if that accepts a connection. It overwrites operation with
// the result, and returns the body bytes moved and the cause of any outcome
// that is not an answer. An If-Match names the version that the session read last.
func (s *Session) Execute(request workload.Request, preferredEndpoint uint64, operation *history.Operation) (int64, error) {
	log := s.client.log
	*operation = history.Operation{Start: log.Now(), Key: request.Key, Kind: request.Kind}
	endpointIndex, connection, err := s.client.connect(s.task, preferredEndpoint, operation.Start)
	operation.Endpoint = uint8(endpointIndex)
	if err != nil {
		operation.Outcome, operation.End = history.Unreachable, log.Now()
		return 0, err
	}
	endpoint := s.client.endpoints[endpointIndex]
	s.begin(connection)
	s.encodeRequest(request, endpoint, operation)
	bodySize, err := s.exchange(operation)
	operation.End = log.Now()
	if err != nil {
		operation.Outcome = classifyError(err)
	}
	s.finish(endpoint, operation.End)
	return bodySize, err
}

func (s *Session) begin(connection *connection) {
	s.connection, s.reusable, s.message = connection, false, s.message[:0]
	s.extendDeadline()
}

// finish returns the connection to endpoint, or closes it.
func (s *Session) finish(endpoint *endpoint, now time.Duration) {
	connection := s.connection
	connection.requestCount++
	isExhausted := s.client.RequestsPerConnection > 0 && connection.requestCount >= s.client.RequestsPerConnection
	if isExhausted && s.reusable {
		connection.socket.ResetOnClose()
	}
	if s.reusable && !isExhausted && !s.head.closesConnection && s.reader.Buffered() == 0 {
		connection.idleSince, endpoint.idle = now, append(endpoint.idle, connection)
	} else {
		connection.socket.Close()
	}
	s.releaseParser()
}

func (s *Session) extendDeadline() {
	_ = s.connection.socket.SetDeadline(time.Now().Add(s.client.timeout)) // never fails
}

func (s *Session) encodeRequest(request workload.Request, endpoint *endpoint, operation *history.Operation) {
	dataset := s.client.dataset
	path := message(s.request.path[:0])
	path.append(endpoint.basePath, "/", dataset.Bucket, "/")
	s.request = objectRequest{Request: request, host: endpoint.host, path: dataset.AppendKeyName(path, request.Key), base: s.lastRead}
	if request.Kind.IsPut() || request.Kind == history.UpdateTags {
		operation.TagID = s.client.log.NewWriteID()
		s.request.writeID = operation.TagID
	}
	if request.Kind == history.Put {
		operation.DataID = operation.TagID
	} else if request.Kind.HasBase() {
		operation.DataID = s.lastRead.writeID
	}
	if request.Kind.IsPut() {
		s.content = dataset.GetContent(request.Key, operation.TagID)
		s.request.size = s.content.Size
	}
	s.client.dialect.appendObjectRequest(&s.message, &s.request)
}

func (s *Session) exchange(operation *history.Operation) (int64, error) {
	var sendErr error
	if operation.Kind.IsPut() {
		sendErr = s.sendPut()
	} else {
		_, sendErr = s.connection.stream.Write(s.message)
	}
	// A server that refuses an upload can answer and close before the body is sent.
	if err := s.readHead(); err != nil {
		return 0, errors.Join(sendErr, err)
	}
	bodySize, err := s.readResponse(operation)
	s.reusable = s.reusable && sendErr == nil
	return bodySize, err
}

// sendPut streams the head and the body with vectored writes.
func (s *Session) sendPut() error {
	s.segments = append(s.segments[:0], s.message)
	for offset, flushedOffset := int64(0), int64(0); offset < s.content.Size; {
		segment := s.content.GetSegment(offset)
		s.segments = append(s.segments, segment)
		offset += int64(len(segment))
		if offset-flushedOffset < progressQuantum && offset < s.content.Size {
			continue
		}
		if err := s.connection.writeSegments(s.segments); err != nil {
			return err
		}
		s.segments, flushedOffset = s.segments[:0], offset
		s.extendDeadline()
	}
	return nil
}

func classifyError(err error) history.Outcome {
	if status, isStatus := errors.AsType[*StatusError](err); isStatus {
		if status.StatusCode == http.StatusServiceUnavailable || status.StatusCode == http.StatusTooManyRequests {
			return history.Refused
		}
		return history.UnexpectedStatus
	}
	switch {
	case errors.Is(err, errWrongAnswer):
		return history.WrongAnswer
	case errors.Is(err, os.ErrDeadlineExceeded):
		return history.Timeout
	default:
		return history.ConnectionLost
	}
}
