package client

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"net/http/httputil"

	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
)

const (
	backendRequestsHeader = "X-Ecstore-Backend-Requests"
	maxErrorBodySize      = 512
)

var errWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(format string, values ...any) error {
	return fmt.Errorf("%w: %s", errWrongAnswer, fmt.Sprintf(format, values...))
}

// StatusError is a response whose status is not an answer to the request.
type StatusError struct {
	StatusCode int
	Body       string // truncated
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %q", e.StatusCode, e.Body) }

// readResponse verifies the response whose header has been read, fills in
// operation, and returns the size of the object bytes moved.
func (s *Session) readResponse(operation *history.Operation) (int64, error) {
	if count, valid := parseNumber(s.head.backendRequests, ""); valid {
		operation.BackendRequests = uint8(min(count, math.MaxUint8))
	}
	switch status := s.head.statusCode; {
	case status == http.StatusNotFound && operation.Kind != history.Put && operation.Kind != history.PutIfAbsent,
		status == http.StatusPreconditionFailed && operation.Kind == history.DeleteIfMatch && s.head.isDeleteMarker:
		operation.Outcome = history.NotFound
		return 0, s.readBody(io.Discard)
	case status == http.StatusPreconditionFailed && operation.Kind.IsConditional():
		operation.Outcome = history.PreconditionFailed
		return 0, s.readBody(io.Discard)
	case status/100 != 2:
		return 0, s.readStatusError()
	case operation.Kind.IsRead():
		return s.readObject(operation)
	case operation.Kind.IsPut():
		var valid bool
		operation.ETagHash, valid = s.hashETag()
		if !valid { // VerifyPutETag checks the value
			return 0, newWrongAnswer("PUT returned ETag %q, which is not an MD5", s.head.etag)
		}
	}
	return s.request.size, s.readBody(io.Discard)
}

func (s *Session) readStatusError() error {
	var body prefixBuffer
	_ = s.readBody(&body) // the status is the result even if its body is cut short
	return &StatusError{s.head.statusCode, string(body)}
}

// readObject verifies a successful GET or HEAD against the version that its Content-Type names.
func (s *Session) readObject(operation *history.Operation) (int64, error) {
	if err := s.readVersionHeaders(operation); err != nil {
		return 0, err
	}
	s.content = s.client.dataset.GetContent(operation.Key, operation.DataID)
	start, end, err := s.checkExtent()
	if err != nil {
		return 0, err
	}
	if operation.Kind == history.Head {
		return 0, s.readBody(io.Discard)
	}
	s.verifier = bodyVerifier{content: &s.content, offset: start, end: end}
	if err := s.readBody(&s.verifier); err != nil {
		return 0, fmt.Errorf("read body of data_id=%d: %w", operation.DataID, err)
	}
	if s.verifier.offset != end {
		return 0, newWrongAnswer("body ends at offset %d, expected %d", s.verifier.offset, end)
	}
	return end - start, nil
}

func (s *Session) readVersionHeaders(operation *history.Operation) error {
	var valid bool
	operation.DataID, valid = parseNumber(s.head.contentType, contentTypePrefix)
	if !valid {
		return newWrongAnswer("Content-Type %q names no write", s.head.contentType)
	}
	operation.ETagHash, valid = s.hashETag()
	if !valid {
		return newWrongAnswer("ETag %q is not an MD5", s.head.etag)
	}
	s.lastRead = version{operation.DataID, s.digest}
	tagHeader, valuePrefix := s.client.dialect.getTagHeader()
	tags := s.head.tags
	isECStore := s.client.cluster.System == SystemECStore
	operation.TagID, _ = parseNumber(tags, valuePrefix)
	if operation.TagID == 0 && (isECStore || len(tags) > 0) {
		return newWrongAnswer("%s %q names no write", tagHeader, tags)
	}
	if isECStore && operation.BackendRequests == 0 {
		return newWrongAnswer("%s %q is not a positive number", backendRequestsHeader, s.head.backendRequests)
	}
	return nil
}

// checkExtent verifies the status, Content-Range and Content-Length, and
// returns the interval of the object that the body must contain.
func (s *Session) checkExtent() (start, end int64, err error) {
	end, expectedStatus := s.content.Size, http.StatusOK
	if s.request.RangeLength > 0 {
		start, expectedStatus = s.request.RangeOffset, http.StatusPartialContent
		end = min(end, start+s.request.RangeLength)
		s.message = s.message[:0]
		s.message.appendNumber("bytes ", start, "-")
		s.message.appendNumber("", end-1, "/")
		s.message.appendNumber("", s.content.Size, "")
		if actual := s.head.contentRange; !bytes.Equal(actual, s.message) {
			return 0, 0, newWrongAnswer("Content-Range is %q, expected %q", actual, string(s.message))
		}
	}
	if s.head.statusCode != expectedStatus {
		return 0, 0, newWrongAnswer("status is %d, expected %d", s.head.statusCode, expectedStatus)
	}
	if length := int64(s.head.contentLength); length >= 0 && length != end-start {
		return 0, 0, newWrongAnswer("Content-Length is %d, expected %d", length, end-start)
	}
	return start, end, nil
}

// hashETag returns the value for Operation.ETagHash, or false if the ETag is not an MD5.
func (s *Session) hashETag() (uint32, bool) {
	etag := bytes.Trim(s.head.etag, `"`)
	if len(etag) != hex.EncodedLen(md5.Size) {
		return 0, false
	}
	_, err := hex.Decode(s.digest[:], etag)
	return crc32.ChecksumIEEE(s.digest[:]), err == nil
}

// VerifyPutETag sets the ETagHash of a Put that was sent from the MD5 of its body.
// If the server acknowledged it with another ETag, the outcome becomes WrongAnswer.
// Execute leaves this to the caller, so that MD5 takes no CPU time during the load.
func VerifyPutETag(dataset *workload.Dataset, put *history.Operation) error {
	content, bodyMD5 := dataset.GetContent(put.Key, put.TagID), md5.New()
	for offset := int64(0); offset < content.Size; {
		length, _ := bodyMD5.Write(content.GetSegment(offset))
		offset += int64(length)
	}
	digest, returnedHash := bodyMD5.Sum(nil), put.ETagHash
	put.ETagHash = crc32.ChecksumIEEE(digest)
	if put.Outcome == history.OK && returnedHash != put.ETagHash {
		put.Outcome = history.WrongAnswer
		return newWrongAnswer("PUT returned an ETag other than the MD5 of its body, %x", digest)
	}
	return nil
}

func parseNumber(value []byte, prefix string) (uint32, bool) {
	if len(value) <= len(prefix) || string(value[:len(prefix)]) != prefix {
		return 0, false
	}
	number, isValid := parseDecimal(value[len(prefix):])
	if !isValid || number > math.MaxUint32 {
		return 0, false
	}
	return uint32(number), true
}

// readBody passes the response body to sink, straight from the read buffer.
func (s *Session) readBody(sink io.Writer) error {
	remaining := s.head.contentLength
	switch {
	case s.request.Kind == history.Head || s.head.statusCode == http.StatusNoContent:
		remaining = 0
	case remaining == lengthChunked: // rare, so the connection is closed instead of parsing trailers
		_, err := io.Copy(sink, httputil.NewChunkedReader(s.reader))
		return err
	case remaining < 0:
		_, err := io.Copy(sink, s.reader)
		return err
	}
	for sinceDeadline := 0; remaining > 0; {
		if _, err := s.reader.Peek(1); err != nil {
			return fmt.Errorf("%d bytes of the body are missing: %w", remaining, err)
		}
		buffered, _ := s.reader.Peek(min(remaining, s.reader.Buffered()))
		if _, err := sink.Write(buffered); err != nil {
			return err
		}
		consumed, _ := s.reader.Discard(len(buffered))
		remaining -= consumed
		sinceDeadline += consumed
		if sinceDeadline >= progressQuantum {
			sinceDeadline = 0
			s.extendDeadline()
		}
	}
	s.reusable = true
	return nil
}

// bodyVerifier is a writer that accepts only content's bytes from offset to end.
type bodyVerifier struct {
	content     *workload.Content
	offset, end int64
}

func (v *bodyVerifier) Write(received []byte) (int, error) {
	if int64(len(received)) > v.end-v.offset {
		return 0, newWrongAnswer("body continues past offset %d", v.end)
	}
	for remaining := received; len(remaining) > 0; {
		expected := v.content.GetSegment(v.offset)
		length := min(len(expected), len(remaining))
		if !bytes.Equal(expected[:length], remaining[:length]) {
			return 0, newWrongAnswer("body differs in the %d bytes from offset %d", length, v.offset)
		}
		v.offset, remaining = v.offset+int64(length), remaining[length:]
	}
	return len(received), nil
}

// prefixBuffer is a writer that keeps the first maxErrorBodySize bytes.
type prefixBuffer []byte

func (b *prefixBuffer) Write(received []byte) (int, error) {
	*b = append(*b, received[:min(len(received), maxErrorBodySize-len(*b))]...)
	return len(received), nil
}

// IsRequestRejected reports whether err is a status that a retry cannot change.
func IsRequestRejected(err error) bool {
	status, isStatus := errors.AsType[*StatusError](err)
	return isStatus && status.StatusCode < http.StatusInternalServerError && status.StatusCode != http.StatusTooManyRequests
}
