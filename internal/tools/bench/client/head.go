package client

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
)

// The values of responseHead.contentLength for a body without a Content-Length.
const lengthChunked, lengthUntilClose = -1, -2

// responseHead holds the fields of a response that the generator checks. The slices alias the buffer of the
// reader, so they are valid until the body is read. Of a repeated header they have the last value.
type responseHead struct {
	statusCode, contentLength                              int
	closesConnection, isDeleteMarker                       bool
	contentType, contentRange, etag, tags, backendRequests []byte
}

// responseParser holds the memory that reading one response takes.
type responseParser struct {
	reader *bufio.Reader
	// Reading continues with stream after pending.
	pending []byte
	stream  io.Reader
	head    responseHead
}

// Read implements io.Reader for reader.
func (p *responseParser) Read(buffer []byte) (int, error) {
	if len(p.pending) == 0 {
		return p.stream.Read(buffer)
	}
	count := copy(buffer, p.pending)
	p.pending = p.pending[count:]
	return count, nil
}

// readHead skips interim responses. It has a parser only while there is input, because the probes of a change
// precede its response by a round of the protocol, in which the buffer would leave the processor's cache.
func (s *Session) readHead() error {
	s.partialHead = s.partialHead[:0]
	for {
		if err := s.connection.socket.AwaitReadable(); err != nil {
			return err
		}
		s.acquireParser()
		isComplete, err := s.readAvailableHead()
		if isComplete || err != nil {
			return err
		}
		buffered, _ := s.reader.Peek(s.reader.Buffered())
		s.partialHead = append(s.partialHead[:0], buffered...)
		s.releaseParser()
	}
}

func (s *Session) acquireParser() {
	if c, last := s.client, len(s.client.idleParsers)-1; last >= 0 {
		s.responseParser, c.idleParsers = c.idleParsers[last], c.idleParsers[:last]
	} else {
		s.responseParser = &responseParser{reader: bufio.NewReaderSize(nil, readBufferSize)}
	}
	s.pending, s.stream = s.partialHead, s.connection.stream
	s.reader.Reset(s.responseParser)
}

func (s *Session) releaseParser() {
	if s.responseParser != nil {
		s.client.idleParsers, s.responseParser = append(s.client.idleParsers, s.responseParser), nil
	}
}

// readAvailableHead reads the socket once or, because TLS may have buffered further records, until the head is complete.
func (s *Session) readAvailableHead() (isComplete bool, _ error) {
	tagHeader, _ := s.client.dialect.getTagHeader()
	for knownLength := len(s.partialHead); ; knownLength = s.reader.Buffered() {
		if _, err := s.reader.Peek(knownLength + 1); err == io.EOF {
			return false, io.ErrUnexpectedEOF
		} else if err != nil {
			return false, err
		}
		for {
			buffered, _ := s.reader.Peek(s.reader.Buffered())
			length, err := s.head.parseHead(buffered, tagHeader)
			if err != nil {
				return false, err
			} else if length == 0 {
				break
			}
			s.reader.Discard(length)
			if s.head.statusCode >= http.StatusOK {
				return true, nil
			}
		}
		if !s.connection.usesTLS() {
			return false, nil
		}
	}
}

// parseHead returns the length of the head at the start of text, or 0 if that is incomplete.
func (h *responseHead) parseHead(text []byte, tagHeader string) (length int, _ error) {
	*h = responseHead{contentLength: lengthUntilClose}
	for {
		offset := bytes.IndexByte(text[length:], '\n')
		if offset < 0 {
			return 0, nil
		}
		line := bytes.TrimSuffix(text[length:length+offset], []byte("\r"))
		var isValid bool
		switch {
		case length == 0:
			isValid = h.parseStatusLine(line)
		case len(line) == 0:
			h.closesConnection = h.closesConnection || h.contentLength == lengthUntilClose && h.statusCode != http.StatusNoContent
			return length + offset + 1, nil
		default:
			isValid = h.parseHeader(line, tagHeader)
		}
		if !isValid {
			return 0, fmt.Errorf("%w: line=%.80q", errMalformedHead, line)
		}
		length += offset + 1
	}
}

var errMalformedHead = errors.New("the head of the response is malformed")

func (h *responseHead) parseStatusLine(line []byte) (isValid bool) {
	version, rest, _ := bytes.Cut(line, []byte(" "))
	code, _, _ := bytes.Cut(rest, []byte(" "))
	statusCode, isNumber := parseDecimal(code)
	h.statusCode, h.closesConnection = statusCode, string(version) == "HTTP/1.0"
	return isNumber && len(code) == 3 && (h.closesConnection || string(version) == "HTTP/1.1")
}

func (h *responseHead) parseHeader(line []byte, tagHeader string) (isValid bool) {
	nameLength := bytes.IndexByte(line, ':')
	if nameLength <= 0 {
		return false
	}
	name, value := line[:nameLength], bytes.TrimSpace(line[nameLength+1:])
	switch {
	case matchesToken(name, "ETag"):
		h.etag = value
	case matchesToken(name, "Content-Type"):
		h.contentType = value
	case matchesToken(name, "Content-Range"):
		h.contentRange = value
	case matchesToken(name, tagHeader):
		h.tags = value
	case matchesToken(name, backendRequestsHeader):
		h.backendRequests = value
	case matchesToken(name, "X-Amz-Delete-Marker"):
		h.isDeleteMarker = matchesToken(value, "true")
	case matchesToken(name, "Connection"):
		h.closesConnection = !matchesToken(value, "keep-alive")
	case matchesToken(name, "Transfer-Encoding"):
		h.contentLength = lengthChunked
		return matchesToken(value, "chunked")
	case matchesToken(name, "Content-Length") && h.contentLength != lengthChunked:
		isRepeated := h.contentLength != lengthUntilClose
		h.contentLength, isValid = parseDecimal(value)
		return isValid && !isRepeated
	}
	return true
}

// matchesToken ignores the case. Most servers spell a token as expected does, which is quicker to compare.
func matchesToken(token []byte, expected string) bool {
	return len(token) == len(expected) && (string(token) == expected || bytes.EqualFold(token, []byte(expected)))
}

func parseDecimal(digits []byte) (value int, isValid bool) {
	for _, digit := range digits {
		if digit < '0' || digit > '9' || value > math.MaxInt/10-1 {
			return 0, false
		}
		value = 10*value + int(digit-'0')
	}
	return value, len(digits) > 0
}
