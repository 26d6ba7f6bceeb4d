package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
)

// maxDiscardLength is the longest unread body that is discarded to keep a connection. It covers
// the small uploads that a proxy refuses under overload, when reconnecting would add to the load.
const maxDiscardLength = 256 << 10

// maxHeaderCount keeps linear searches through Headers cheap.
const maxHeaderCount = 256

var errTooManyHeaders = errors.New("too many headers")

// headParser is pooled, because the one that a processor used last is still in its cache.
type headParser struct {
	fasthttp.RequestHeader
	text    []byte
	offsets []int
}

var headParsers = sync.Pool{New: func() any { return new(headParser) }}

// readHead fills c.exchange. fasthttp parses and validates the head, including the framing headers.
func (c *connection) readHead() error {
	e := &c.exchange
	*e = Exchange{Headers: e.Headers[:0], headerLines: e.headerLines[:0], Body: &c.body, RemoteAddress: c.remoteAddress, connection: c}
	c.body, c.keepAlive = requestBody{connection: c}, false
	if err := checkRequestLine(c.input.getReader()); err != nil {
		return err
	}
	parser := headParsers.Get().(*headParser)
	defer headParsers.Put(parser)
	parser.DisableNormalizing()
	if err := parser.Read(c.input.getReader()); err != nil {
		return err
	}
	if hasAmbiguousLine(parser.RawHeaders()) {
		return errors.New("a header line is folded or does not end with CRLF")
	}
	target := c.copyHead(parser)
	if len(e.Headers) > maxHeaderCount {
		return errTooManyHeaders
	}
	for _, header := range e.Headers {
		if !httpguts.ValidHeaderFieldName(header.Name) {
			return errors.New("a header name is not a token")
		}
	}
	// fasthttp accepts "identity", which RFC 9112 section 6.3 forbids.
	if coding, found := e.Headers.Lookup("transfer-encoding"); found && !strings.EqualFold(coding, "chunked") {
		return errors.New("the transfer coding is not chunked")
	}
	e.RawPath, e.RawQuery, _ = strings.Cut(target, "?")
	if !strings.HasPrefix(e.RawPath, "/") {
		// The absolute form, which a client sends to a forward proxy.
		_, authorityAndPath, _ := strings.Cut(e.RawPath, "://")
		authority, path, _ := strings.Cut(authorityAndPath, "/")
		if e.RawPath = "/" + path; authority == "" || !strings.EqualFold(authority, e.Headers.Get("host")) {
			return errors.New("the request target is neither a path nor a URL of the Host")
		}
	}
	// fasthttp reports -1 for a chunked body, and -2 for none.
	if length := int64(parser.ContentLength()); length == -1 {
		e.ContentLength, c.body.chunked = -1, httputil.NewChunkedReader(c.input.getReader())
	} else {
		e.ContentLength = max(length, 0)
		c.input.releaseEmptyReader()
	}
	c.body.unreadLength = e.ContentLength
	c.isHTTP11 = parser.IsHTTP11()
	c.body.expectsContinue = c.isHTTP11 && strings.EqualFold(e.Headers.Get("expect"), "100-continue")
	c.keepAlive = !parser.ConnectionClose()
	return nil
}

// checkRequestLine waits for the request line, and applies the rule of hasAmbiguousLine to it and to
// the empty lines before it, which it discards.
func checkRequestLine(reader *bufio.Reader) error {
	for searched := 0; ; {
		buffered, err := reader.Peek(max(reader.Buffered(), searched+1))
		end := bytes.IndexByte(buffered[searched:], '\n')
		switch length := searched + end + 1; {
		case end < 0 && err != nil:
			return err
		case end < 0:
			searched = len(buffered)
		case hasAmbiguousLine(buffered[:length]):
			return errors.New("the request line does not end with CRLF")
		case length > len("\r\n"):
			return nil
		default:
			reader.Discard(length)
			searched = 0
		}
	}
}

// hasAmbiguousLine finds a bare LF or a folded line. fasthttp tolerates both, but a proxy in front
// of this server may divide such a stream into other requests (RFC 9112, sections 2.2 and 5.2).
// It must precede copyHead, which unfolds headerBlock in place.
func hasAmbiguousLine(headerBlock []byte) bool {
	for line := range bytes.Lines(headerBlock) {
		if len(line) < 2 || line[len(line)-2] != '\r' || line[0] == ' ' || line[0] == '\t' {
			return true
		}
	}
	return false
}

// copyHead copies the method, target and headers into one string, and returns the target.
func (c *connection) copyHead(parser *headParser) string {
	head := append(append(parser.text[:0], parser.Method()...), parser.RequestURI()...)
	offsets := append(parser.offsets[:0], len(parser.Method()), len(head))
	for name, value := range parser.AllInOrder() {
		head = append(head, name...)
		copied := head[len(head)-len(name):]
		for index, character := range copied {
			if 'A' <= character && character <= 'Z' {
				copied[index] += 'a' - 'A'
			}
		}
		offsets = append(offsets, len(head), len(head)+len(value))
		head = append(head, value...)
	}
	parser.text, parser.offsets = head, offsets
	text, e := string(head), &c.exchange
	for field := offsets[1:]; len(field) > 1; field = field[2:] {
		e.Headers = append(e.Headers, Header{text[field[0]:field[1]], text[field[1]:field[2]]})
	}
	e.Method = text[:offsets[0]]
	return text[offsets[0]:offsets[1]]
}

// requestBody reads a body on demand, so nothing is buffered for a request that is refused.
type requestBody struct {
	connection *connection
	// unreadLength is -1 until the end of a chunked body.
	unreadLength    int64
	chunked         io.Reader
	expectsContinue bool
	err             error
}

func (b *requestBody) isConsumed() bool { return b.unreadLength == 0 }

// canDiscardRemainder reports whether the connection can be reused once the handler is done.
func (b *requestBody) canDiscardRemainder() bool {
	return b.err == nil && !b.expectsContinue && b.unreadLength >= 0 && b.unreadLength <= maxDiscardLength
}

func (b *requestBody) discardRemainder() error {
	if b.isConsumed() {
		return b.err
	}
	b.connection.socket.limitTotalRead(b.connection.server.config.StallTimeout)
	_, err := b.connection.input.getReader().Discard(int(b.unreadLength))
	return errors.Join(b.err, err)
}

// Read returns io.ErrUnexpectedEOF if the connection ends before the body.
func (b *requestBody) Read(buffer []byte) (count int, err error) {
	// An empty body gets the interim response too: botocore misreads the next response otherwise.
	if b.expectsContinue && b.connection.exchange.Status == 0 {
		b.expectsContinue = false
		b.err = b.connection.writeBody([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	switch {
	case b.err != nil:
		return 0, b.err
	case b.isConsumed():
		return 0, io.EOF
	case b.chunked == nil:
		count, err = b.connection.input.getReader().Read(buffer[:min(int64(len(buffer)), b.unreadLength)])
		if b.unreadLength -= int64(count); b.isConsumed() {
			b.connection.input.releaseEmptyReader()
			return count, nil
		}
	default:
		if count, err = b.chunked.Read(buffer); err == io.EOF {
			if err = b.skipTrailer(); err == nil {
				b.unreadLength = 0
				return count, io.EOF
			}
		}
	}
	if b.err = err; err == io.EOF {
		b.err = io.ErrUnexpectedEOF
	}
	return count, b.err
}

// skipTrailer consumes the HTTP trailer, which S3 does not use: its trailers are inside the body.
func (b *requestBody) skipTrailer() error {
	for length := 0; length < MaxHeadLength; {
		line, err := b.connection.input.getReader().ReadSlice('\n')
		switch {
		case err != nil || string(line) == "\r\n":
			return err
		case !strings.HasSuffix(string(line), "\r\n"):
			return errors.New("a trailer line does not end with CRLF")
		}
		length += len(line)
	}
	return errors.New("the trailer exceeds the limit of the request head")
}
