// Package mockstore is an in-memory S3 server for testing the load generator.
// It is linearizable unless it is given a Defect. It does not verify signatures.
package mockstore

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"
)

// Defect is a deliberate error. It can affect every defectPeriod-th request.
type Defect string

// The defects that a Store can have.
const (
	StaleData        Defect = "stale data"
	StaleTags        Defect = "stale tags"
	FlippedByte      Defect = "flipped byte"
	MixedVersions    Defect = "mixed versions"
	ShortBody        Defect = "short body"
	ShiftedRange     Defect = "shifted range"
	WrongETag        Defect = "wrong ETag"
	WrongPutETag     Defect = "wrong ETag of a PUT"
	FalseNotFound    Defect = "false 404"
	MissingTags      Defect = "missing tags"
	ExceededBudget   Defect = "exceeded budget"
	RefusedRead      Defect = "refused read"
	IgnoredCondition Defect = "ignored condition"
	FalseMismatch    Defect = "false 412"
	// AmbiguousWrite applies a write and then answers 503, which breaks no promise.
	AmbiguousWrite Defect = "ambiguous write"
)

const defectPeriod = 10

type version struct {
	body                    []byte
	contentType, etag, tags string
}

// object holds the current state and the states before the last PUT and the last write.
type object struct{ current, beforePut, beforeWrite version }

// Store is the server's state.
type Store struct {
	mutex        sync.Mutex
	objects      map[string]object
	defect       Defect
	requestCount int
}

// New returns an empty store.
func New(defect Defect) *Store { return &Store{objects: map[string]object{}, defect: defect} }

// Serve answers requests until listener is closed.
func (s *Store) Serve(listener net.Listener) error {
	return (&fasthttp.Server{Handler: s.handleRequest, MaxRequestBodySize: 2 << 30}).Serve(listener)
}

// RevertObject undoes the last PUT of the object at path, as a lost write would.
func (s *Store) RevertObject(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[path] = object{current: s.objects[path].beforePut}
}

func (s *Store) handleRequest(request *fasthttp.RequestCtx) {
	var uploaded version
	if request.IsPut() {
		digest := md5.Sum(request.PostBody())
		uploaded = version{slices.Clone(request.PostBody()), string(request.Request.Header.ContentType()),
			`"` + hex.EncodeToString(digest[:]) + `"`, string(request.Request.Header.Peek("X-Amz-Tagging"))}
	}
	s.mutex.Lock()
	stored := s.objects[string(request.Path())]
	var defect Defect
	s.requestCount++
	if s.requestCount%defectPeriod == 0 {
		defect = s.defect
	}
	if request.IsGet() || request.IsHead() {
		s.mutex.Unlock()
		serveRead(request, stored, defect)
		return
	}
	if status := checkCondition(&request.Request.Header, stored.current, defect); status != http.StatusOK {
		request.Error(http.StatusText(status), status)
	} else {
		s.objects[string(request.Path())] = applyWrite(request, stored, uploaded)
	}
	s.mutex.Unlock()
	switch defect {
	case AmbiguousWrite:
		request.Error("ServiceUnavailable", http.StatusServiceUnavailable)
	case WrongPutETag:
		request.Response.Header.Set("ETag", strings.Repeat("0", hex.EncodedLen(md5.Size)))
	}
}

func checkCondition(header *fasthttp.RequestHeader, current version, defect Defect) (status int) {
	switch etag := string(header.Peek("If-Match")); {
	case defect == IgnoredCondition:
	case etag != "" && current.body == nil:
		return http.StatusNotFound
	case etag != "" && (etag != current.etag || defect == FalseMismatch), len(header.Peek("If-None-Match")) > 0 && current.body != nil:
		return http.StatusPreconditionFailed
	}
	return http.StatusOK
}

func applyWrite(request *fasthttp.RequestCtx, stored object, uploaded version) object {
	stored.beforeWrite = stored.current
	switch {
	case request.IsDelete():
		stored.current = version{}
		request.SetStatusCode(http.StatusNoContent)
	case !request.QueryArgs().Has("tagging"):
		stored.beforePut, stored.current = stored.current, uploaded
		request.Response.Header.Set("ETag", uploaded.etag)
	case stored.current.body == nil:
		request.Error("NoSuchKey", http.StatusNotFound)
	default:
		_, value, _ := strings.Cut(string(uploaded.body), "<Value>")
		value, _, _ = strings.Cut(value, "<")
		stored.current.tags = "write=" + value
	}
	return stored
}

func serveRead(request *fasthttp.RequestCtx, stored object, defect Defect) {
	served := applyDefect(stored, defect)
	if defect == RefusedRead {
		request.Error("SlowDown", http.StatusServiceUnavailable)
		return
	}
	if served.body == nil {
		request.Error("NoSuchKey", http.StatusNotFound)
		return
	}
	header := &request.Response.Header
	header.SetContentType(served.contentType)
	header.Set("ETag", served.etag)
	header.Set("X-Ecstore-Tagging", served.tags)
	header.Set("X-Ecstore-Backend-Requests", "10")
	if defect == ExceededBudget {
		header.Set("X-Ecstore-Backend-Requests", "29")
	}
	if first, last, err := fasthttp.ParseByteRange(request.Request.Header.Peek("Range"), len(served.body)); err == nil {
		request.SetStatusCode(http.StatusPartialContent)
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(served.body)))
		if defect == ShiftedRange && first > 0 {
			first, last = first-1, last-1
		}
		served.body = served.body[first : last+1]
	}
	request.Response.SetBodyRaw(served.body)
}

func applyDefect(stored object, defect Defect) version {
	served := stored.current
	if served.body == nil {
		return served
	}
	switch {
	case defect == StaleData && stored.beforePut.body != nil:
		served = stored.beforePut
	case defect == StaleTags && stored.beforeWrite.etag == served.etag:
		served.tags = stored.beforeWrite.tags
	case defect == FlippedByte:
		served.body = bytes.Clone(served.body)
		served.body[len(served.body)-1] ^= 1
	case defect == MixedVersions:
		served.body = bytes.Clone(served.body)
		copy(served.body[len(served.body)/2:], stored.beforePut.body[min(len(served.body)/2, len(stored.beforePut.body)):])
	case defect == ShortBody:
		served.body = served.body[:len(served.body)-1]
	case defect == WrongETag:
		served.etag = strings.Repeat("0", hex.EncodedLen(md5.Size))
	case defect == FalseNotFound:
		served = version{}
	case defect == MissingTags:
		served.tags = ""
	}
	return served
}
