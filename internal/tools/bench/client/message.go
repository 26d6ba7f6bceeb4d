package client

import (
	"crypto/md5"
	"encoding/hex"
	"net/http"
	"strconv"

	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
)

// The write ID travels in the Content-Type, so that a HEAD or a range response
// names its version. Unlike user metadata, it survives a Swift POST.
const (
	contentTypePrefix = "application/octet-stream; write="
	tagName           = "write"
)

// message is a request head, or a whole request with a short body.
type message []byte

func (m *message) append(parts ...string) {
	for _, part := range parts {
		*m = append(*m, part...)
	}
}

func (m *message) appendNumber(prefix string, number int64, suffix string) {
	*m = append(strconv.AppendInt(append(*m, prefix...), number, 10), suffix...)
}

func (m *message) appendBytes(prefix string, value []byte, suffix string) {
	*m = append(append(append(*m, prefix...), value...), suffix...)
}

// objectRequest is everything that a dialect needs to encode a request.
type objectRequest struct {
	workload.Request
	host    string
	path    []byte
	writeID uint32
	size    int64   // of a PUT's body
	base    version // of If-Match
}

// version identifies an object version by its write ID and its ETag.
type version struct {
	writeID uint32
	md5     [md5.Size]byte
}

// dialect encodes requests for one API. It is not safe for concurrent use.
type dialect interface {
	appendCreateBucket(output *message, host, path string)
	// appendObjectRequest appends everything except the body of a PUT.
	appendObjectRequest(output *message, request *objectRequest)
	// getTagHeader returns the response header that carries the tags, and the
	// text that precedes the write ID in its value.
	getTagHeader() (name, valuePrefix string)
}

var methods = [history.KindCount]string{history.Get: http.MethodGet, history.Put: http.MethodPut,
	history.UpdateTags: http.MethodPut, history.Delete: http.MethodDelete, history.Head: http.MethodHead,
	history.PutIfMatch: http.MethodPut, history.PutIfAbsent: http.MethodPut, history.DeleteIfMatch: http.MethodDelete}

func (m *message) appendRequestLine(method string, path []byte, query, host string) {
	m.append(method)
	m.appendBytes(" ", path, query)
	m.append(" HTTP/1.1\r\nHost: ", host, "\r\n")
}

// appendEntityHeaders appends the headers that are the same in every dialect.
func (m *message) appendEntityHeaders(request *objectRequest) {
	if request.Kind.IsPut() {
		m.appendNumber("Content-Length: ", request.size, "\r\n")
		m.appendNumber("Content-Type: "+contentTypePrefix, int64(request.writeID), "\r\n")
	}
	if request.Kind.HasBase() {
		m.append(`If-Match: "`)
		*m = hex.AppendEncode(*m, request.base.md5[:])
		m.append("\"\r\n")
	} else if request.Kind == history.PutIfAbsent {
		m.append("If-None-Match: *\r\n")
	}
	if request.RangeLength > 0 {
		m.appendNumber("Range: bytes=", request.RangeOffset, "-")
		m.appendNumber("", request.RangeOffset+request.RangeLength-1, "\r\n")
	}
}
