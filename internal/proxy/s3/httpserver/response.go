package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"

	"ecstore/internal/base/buffer"
)

// maxOwnHeadLength covers the lines that writeHead adds to those of the handler.
const maxOwnHeadLength = 192

// writeHead writes the status line, the headers and the start of the body together.
func (w *worker) writeHead(status int, headerLines []byte, contentLength int64, body []byte) error {
	head, err := w.appendStatusLine(buffer.Get(maxOwnHeadLength + len(headerLines))[:0], status)
	if err != nil {
		buffer.Put(head)
		return err
	}
	head = append(append(head, getDateLine()...), headerLines...)
	if contentLength == chunkedLength {
		head = append(head, "Transfer-Encoding: chunked\r\n"...)
	} else if status != http.StatusNoContent && status != http.StatusNotModified {
		head = append(strconv.AppendInt(append(head, "Content-Length: "...), contentLength, 10), "\r\n"...)
	}
	w.keepAlive = w.keepAlive && w.body.canDiscardRemainder() && w.server.stopping.Err() == nil
	if !w.keepAlive {
		head = append(head, "Connection: close\r\n"...)
	} else if !w.isHTTP11 {
		head = append(head, "Connection: keep-alive\r\n"...)
	}
	head = append(head, "\r\n"...)
	defer buffer.Put(head)
	w.responseTime, w.responseOffset = getUptime(), w.socket.writtenBytes
	return w.writePair(head, body)
}

func (w *worker) writeBody(body []byte) error { return w.writePair(nil, body) }

func (w *worker) writePair(head, body []byte) error {
	if w.server.config.TLS != nil {
		return w.writeEncrypted(head, body)
	}
	return w.socket.writePair(head, body)
}

// rejectHead answers a request that readHead refused. It does not repeat the text of err, which
// may quote the request.
func (w *worker) rejectHead(err error) {
	status, message := http.StatusBadRequest, "the request line or a header is malformed\n"
	if err == bufio.ErrBufferFull || err == errTooManyHeaders {
		status = http.StatusRequestHeaderFieldsTooLarge
		message = fmt.Sprintf("the request head exceeds %d bytes or %d headers\n", MaxHeadLength, maxHeaderCount)
	} else if err == errTooManyLargeHeads {
		status, message = http.StatusServiceUnavailable, err.Error()+"\n"
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		status, message = http.StatusRequestTimeout, fmt.Sprintf("the request head took more than %s\n", w.server.config.StallTimeout)
	}
	w.exchange.AddHeader("Content-Type", "text/plain")
	w.exchange.Send(status, []byte(message))
}
