// Package httpserver serves HTTP/1.1 through a request and response type that gives a handler the
// request target as it was sent, and writes response headers exactly as the handler spells them.
//
// net/http decodes chunked bodies. The rest is here, because neither its server
// nor that of fasthttp can both refuse a request before its body and send a response
// with one system call and no copy; journal/http-server.md has the measurements.
package httpserver

import (
	"errors"
	"io"
	"strconv"
	"strings"

	"ecstore/internal/base/buffer"
	"ecstore/internal/s3api/httpheader"
)

// Exchange is one request and its response. Its strings may outlive the handler, until ReleaseStrings; the Exchange, its
// Headers slice and its Body must not.
// A handler ends with Send, SendHead, Stream or SendLastChunk.
type Exchange struct {
	Method string
	// RawPath and RawQuery are neither decoded nor normalized.
	RawPath, RawQuery string
	Headers           httpheader.List
	// ContentLength is -1 for a chunked body.
	ContentLength int64
	// Body sends "100 Continue" on its first read, if the client waits for that.
	Body          io.Reader
	RemoteAddress string
	// ExceedsConnectionLimit requires the handler to refuse the request.
	ExceedsConnectionLimit bool
	// ExceedsHeadMemory requires the handler to refuse the request without any wait.
	ExceedsHeadMemory bool

	// Status is the status that was sent, or 0 before the response has started.
	Status int
	// SentLength counts the bytes of the response body that were written.
	SentLength int64

	headerLines  []byte
	worker       *worker
	streamStatus int
	streamLength int64
	// unsentLength is the part of the declared body that was not written. Unless it is 0 when the
	// handler returns, the connection is aborted.
	unsentLength int64
	// sentVersion is the argument of RecordVersion, and isStatusPromised is set by PromiseStatusOK.
	sentVersion      [16]byte
	isStatusPromised bool
	// usesInterimProbes is set by UseInterimProbes, and interimProbeCount counts such probes.
	usesInterimProbes bool
	interimProbeCount uint8
}

// IsCanceled reports whether the client has closed or reset the connection. TCP does not tell that
// from a shutdown of the sending side alone. It does not block, and any goroutine may call it.
func (e *Exchange) IsCanceled() bool { return e.worker.socket.transport.IsClosedByPeer() }

// DisableKeepAlive closes the connection after the response.
func (e *Exchange) DisableKeepAlive() { e.worker.keepAlive = false }

// ReleaseStrings lets another request reuse the memory of the method, the target and the headers. No part of them may be used afterwards.
func (e *Exchange) ReleaseStrings() {
	buffer.Put(e.worker.head)
	e.worker.head = nil
}

// AddHeader adds a response header. Line breaks in value become spaces.
func (e *Exchange) AddHeader(name, value string) {
	if strings.IndexByte(value, '\n') >= 0 || strings.IndexByte(value, '\r') >= 0 {
		value = strings.NewReplacer("\r", " ", "\n", " ").Replace(value)
	}
	e.EndHeader(append(e.BeginHeader(name), value...))
}

// AddIntegerHeader adds a response header with a decimal value.
func (e *Exchange) AddIntegerHeader(name string, value int64) {
	e.EndHeader(strconv.AppendInt(e.BeginHeader(name), value, 10))
}

// BeginHeader returns a buffer to which the caller appends a value without line breaks, and
// which it then passes to EndHeader.
func (e *Exchange) BeginHeader(name string) []byte {
	return append(append(e.headerLines, name...), ": "...)
}

// EndHeader completes BeginHeader.
func (e *Exchange) EndHeader(buffer []byte) { e.headerLines = append(buffer, "\r\n"...) }

// AddHeaderLines adds lines of the form "Name: value\r\n", which the caller has validated.
func (e *Exchange) AddHeaderLines(lines string) { e.headerLines = append(e.headerLines, lines...) }

// MarkHeaders returns an offset for TruncateHeaders.
func (e *Exchange) MarkHeaders() int { return len(e.headerLines) }

// GetHeadLength returns an upper bound on the length of the response head with the headers added so far.
func (e *Exchange) GetHeadLength() int { return maxOwnHeadLength + len(e.headerLines) }

// TruncateHeaders removes the response headers that were added after MarkHeaders returned offset.
func (e *Exchange) TruncateHeaders(offset int) { e.headerLines = e.headerLines[:offset] }

// Send sends the whole response. It does not retain body, and omits it for a HEAD request.
func (e *Exchange) Send(status int, body []byte) {
	length := int64(len(body))
	if e.Method == "HEAD" {
		body = nil
	}
	e.Status = status
	if e.worker.writeHead(status, e.headerLines, length, body) != nil {
		e.unsentLength = -1
	} else {
		e.SentLength = int64(len(body))
	}
}

// SendHead answers a HEAD request for a body of contentLength bytes.
func (e *Exchange) SendHead(status int, contentLength int64) {
	e.Status = status
	if e.worker.writeHead(status, e.headerLines, contentLength, nil) != nil {
		e.unsentLength = -1
	}
}

// Stream returns the writer of a body of contentLength bytes, which must be positive. The response
// starts with the first write, so the handler can send another one while Status is 0. If the
// handler writes fewer bytes, the connection is aborted.
func (e *Exchange) Stream(status int, contentLength int64) io.Writer {
	e.streamStatus, e.streamLength = status, contentLength
	return (*streamWriter)(e)
}

// ErrClientWrite wraps every error of the writer that Stream returns.
var ErrClientWrite = errors.New("write to client failed")

type streamWriter Exchange

func (w *streamWriter) Write(body []byte) (int, error) {
	isFirstWrite := w.Status == 0
	if isFirstWrite {
		w.Status, w.unsentLength = w.streamStatus, w.streamLength
	}
	var err error
	switch {
	case int64(len(body)) > w.unsentLength:
		err = errors.New("body exceeds the declared Content-Length")
	case isFirstWrite:
		err = w.worker.writeHead(w.Status, w.headerLines, w.streamLength, body)
	default:
		err = w.worker.writeBody(body)
	}
	if err != nil {
		w.unsentLength = -1
		return 0, errors.Join(ErrClientWrite, err)
	}
	w.unsentLength -= int64(len(body))
	w.SentLength += int64(len(body))
	return len(body), nil
}
