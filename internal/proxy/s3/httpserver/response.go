package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"ecstore/internal/base/buffer"
)

// maxOwnHeadLength covers the lines that writeHead adds to those of the handler.
const maxOwnHeadLength = 192

// writeHead writes the status line, the headers and the start of the body together.
func (c *connection) writeHead(status int, headerLines []byte, contentLength int64, body []byte) error {
	head := strconv.AppendInt(append(buffer.Get(maxOwnHeadLength + len(headerLines))[:0], "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), "\r\n"...)
	head = append(append(head, getDateLine()...), headerLines...)
	if contentLength == chunkedLength {
		head = append(head, "Transfer-Encoding: chunked\r\n"...)
	} else if status != http.StatusNoContent && status != http.StatusNotModified {
		head = append(strconv.AppendInt(append(head, "Content-Length: "...), contentLength, 10), "\r\n"...)
	}
	c.keepAlive = c.keepAlive && c.body.canDiscardRemainder() && c.server.stopping.Err() == nil
	if !c.keepAlive {
		head = append(head, "Connection: close\r\n"...)
	} else if !c.isHTTP11 {
		head = append(head, "Connection: keep-alive\r\n"...)
	}
	head = append(head, "\r\n"...)
	defer buffer.Put(head)
	return c.writePair(head, body)
}

func (c *connection) writeBody(body []byte) error { return c.writePair(nil, body) }

func (c *connection) writePair(head, body []byte) error {
	if c.server.config.TLS != nil {
		return c.writeEncrypted(head, body)
	}
	return c.socket.writePair(head, body)
}

// dateLine is the Date header of one second.
type dateLine struct {
	second int64
	text   string
}

var lastDateLine atomic.Pointer[dateLine]

func getDateLine() string {
	now, line := time.Now(), lastDateLine.Load()
	if line == nil || line.second != now.Unix() {
		line = &dateLine{now.Unix(), now.UTC().Format("Date: " + http.TimeFormat + "\r\n")}
		lastDateLine.Store(line)
	}
	return line.text
}

// rejectHead answers a request that readHead refused. It does not repeat the text of err, which
// quotes the request.
func (c *connection) rejectHead(err error) {
	status, message := http.StatusBadRequest, "the request line or a header is malformed\n"
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge || err == bufio.ErrBufferFull || err == errTooManyHeaders {
		status = http.StatusRequestHeaderFieldsTooLarge
		message = fmt.Sprintf("the request head exceeds %d bytes or %d headers\n", MaxHeadLength, maxHeaderCount)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		status, message = http.StatusRequestTimeout, fmt.Sprintf("the request head took more than %s\n", c.server.config.StallTimeout)
	}
	c.exchange.AddHeader("Content-Type", "text/plain")
	c.exchange.Send(status, []byte(message))
}
