package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"ecstore/internal/base/buffer"
	"ecstore/internal/s3api/httpheader"
)

const (
	// MaxHeadLength bounds the request line and headers together. It holds a copy of any valid object: 8 KiB of
	// stored headers, their names again in the signature, and two percent-encoded keys.
	MaxHeadLength = 24 << 10
	// maxHeaderCount keeps linear searches through Headers cheap. 8 KiB of stored headers are at most 500.
	maxHeaderCount = 544
	// A head is large above pooledReaderSize or usualHeaderCount. At most maxLargeHeadCount requests have one at a time.
	usualHeaderCount  = 256
	maxLargeHeadCount = 256
)

var (
	errTooManyHeaders    = errors.New("too many headers")
	errTooManyLargeHeads = errors.New("too many requests with a large head are in progress")
)

// readHead fills w.exchange. It accepts only the strict syntax of RFC 9112, because a proxy in front of this
// server may divide any other stream into different requests. FuzzReadHead compares it with net/http.
func (w *worker) readHead() error {
	e := &w.exchange
	*e = Exchange{Headers: e.Headers[:0], headerLines: e.headerLines[:0], Body: &w.body, RemoteAddress: w.remoteAddress, worker: w}
	w.body, w.keepAlive = requestBody{worker: w}, false
	reader := w.input.getReader()
	head, err := w.waitForHead(reader)
	if errors.Is(err, bufio.ErrBufferFull) && reader.Size() < MaxHeadLength {
		if !w.acquireLargeHead() {
			return errTooManyLargeHeads
		}
		reader = w.input.growReader()
		head, err = peekHead(reader)
	}
	if err != nil {
		return err
	}
	w.head = append(buffer.Get(len(head))[:0], head...)
	reader.Discard(len(head) + len("\r\n"))
	requestLine, err := w.splitHead()
	if err != nil {
		return err
	}
	if err := w.parseRequestLine(requestLine); err != nil {
		return err
	}
	if err := w.applyHeaders(); err != nil {
		return err
	}
	w.body.unreadLength = e.ContentLength
	if e.ContentLength < 0 {
		w.body.chunked = httputil.NewChunkedReader(reader)
	} else {
		w.input.releaseEmptyReader()
	}
	return nil
}

// findHead returns the lines of the head at the start of buffered except the final empty one, or nil. It also returns nil
// if an empty line precedes the head.
func findHead(buffered []byte) []byte {
	for length := 0; ; {
		offset := bytes.IndexByte(buffered[length:], '\n')
		if offset < len("\r") || buffered[length+offset-1] != '\r' {
			return nil
		} else if offset > len("\r") {
			length += offset + 1
		} else if length > 0 {
			return buffered[:length]
		} else {
			return nil
		}
	}
}

// peekHead waits for a whole head, and returns its lines except the final empty one. It discards the empty lines before the head.
func peekHead(reader *bufio.Reader) ([]byte, error) {
	for lineStart, searchStart := 0, 0; ; {
		buffered, err := reader.Peek(max(reader.Buffered(), searchStart+1))
		offset := bytes.IndexByte(buffered[searchStart:], '\n')
		if offset < 0 {
			searchStart = len(buffered)
			if err != nil {
				return nil, err
			}
			continue
		}
		searchStart += offset + 1
		line, hasCRLF := bytes.CutSuffix(buffered[lineStart:searchStart], []byte("\r\n"))
		switch {
		case !hasCRLF:
			return nil, errors.New("a line does not end with CRLF")
		case len(line) == 0 && lineStart > 0:
			return buffered[:lineStart], nil
		case len(line) == 0:
			reader.Discard(searchStart)
			searchStart = 0
		}
		lineStart = searchStart
	}
}

// splitHead sets the headers of w.exchange from w.head, whose lines all end with CRLF. It converts their names to lower case.
// The strings are immutable unless the handler calls ReleaseStrings.
func (w *worker) splitHead() (requestLine string, _ error) {
	head, e := w.head, &w.exchange
	text := buffer.AliasString(head)
	lineEnd := findControlCharacter(head, 0)
	if head[lineEnd] != '\r' || head[lineEnd+1] != '\n' {
		return "", errors.New("the request line has a control character")
	}
	requestLine = text[:lineEnd]
	for lineStart := lineEnd + len("\r\n"); lineStart < len(head); lineStart = lineEnd + len("\r\n") {
		nameEnd := lineStart + normalizeName(head[lineStart:])
		if nameEnd == lineStart || head[nameEnd] != ':' {
			return "", errors.New("a header line does not start with a token and a colon")
		}
		for lineEnd = findControlCharacter(head, nameEnd); head[lineEnd] == '\t'; {
			lineEnd = findControlCharacter(head, lineEnd+1)
		}
		switch {
		case head[lineEnd] != '\r' || head[lineEnd+1] != '\n':
			return "", errors.New("a header value has a control character")
		case len(e.Headers) == usualHeaderCount && !w.acquireLargeHead():
			return "", errTooManyLargeHeads
		case len(e.Headers) == maxHeaderCount:
			return "", errTooManyHeaders
		}
		e.Headers = append(e.Headers, httpheader.Field{Name: text[lineStart:nameEnd], Value: textproto.TrimString(text[nameEnd+1 : lineEnd])})
	}
	return requestLine, nil
}

func (w *worker) parseRequestLine(line string) error {
	method, line, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(line, " ")
	w.isHTTP11 = version == "HTTP/1.1"
	switch {
	case !httpguts.ValidHeaderFieldName(method):
		return errors.New("the method is not a token")
	case !w.isHTTP11 && version != "HTTP/1.0":
		return errors.New("the version is neither HTTP/1.1 nor HTTP/1.0")
	}
	e := &w.exchange
	e.Method = method
	e.RawPath, e.RawQuery, _ = strings.Cut(target, "?")
	if strings.HasPrefix(e.RawPath, "/") {
		return nil
	}
	// The absolute form, which a client sends to a forward proxy.
	scheme, authorityAndPath, _ := strings.Cut(e.RawPath, "://")
	authority, path, _ := strings.Cut(authorityAndPath, "/")
	isHTTP := strings.EqualFold(scheme, "http") || strings.EqualFold(scheme, "https")
	e.RawPath = "/" + path
	if !isHTTP || authority == "" || !strings.EqualFold(authority, e.Headers.Get("host")) {
		return errors.New("the request target is neither a path nor a URL of the Host")
	}
	return nil
}

// applyHeaders interprets the headers that frame the request and control the connection.
func (w *worker) applyHeaders() error {
	e := &w.exchange
	var hasHost, hasLength, isChunked, hasClose, hasKeepAlive bool
	for index, header := range e.Headers {
		switch header.Name {
		case "host":
			hasHost = header.Value != ""
		case "content-length":
			length, err := strconv.ParseUint(header.Value, 10, 63)
			e.ContentLength, hasLength = int64(length), true
			if err != nil {
				return err
			}
		case "transfer-encoding":
			// The length excludes the non-ASCII letters that fold to ASCII ones.
			isChunked = true
			if !w.isHTTP11 || len(header.Value) != len("chunked") || !strings.EqualFold(header.Value, "chunked") {
				return errors.New("the transfer coding is not chunked in HTTP/1.1")
			}
		case "content-type":
			if header.Value == e.Headers.Get(header.Name) {
				continue
			}
		case "connection":
			hasClose = hasClose || httpguts.HeaderValuesContainsToken([]string{header.Value}, "close")
			hasKeepAlive = hasKeepAlive || httpguts.HeaderValuesContainsToken([]string{header.Value}, "keep-alive")
			continue
		case "expect":
			w.body.expectsContinue = w.body.expectsContinue || w.isHTTP11 && strings.EqualFold(header.Value, "100-continue")
			continue
		default:
			continue
		}
		if _, isRepeated := e.Headers[:index].Lookup(header.Name); isRepeated {
			return errors.New("header " + header.Name + " is repeated")
		}
	}
	if w.isHTTP11 && !hasHost {
		return errors.New("the Host header is missing")
	}
	if isChunked {
		// RFC 9112 section 6.1 requires the close.
		e.ContentLength, hasClose = -1, hasClose || hasLength
	}
	w.keepAlive = !hasClose && (w.isHTTP11 || hasKeepAlive)
	return nil
}
