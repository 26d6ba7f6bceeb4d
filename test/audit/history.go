// Package audit checks the promises of docs/user/guarantees.md from outside: it records what S3 clients
// send and receive while a cluster fails, and checks the record. It shares no code with package bench,
// so that a defect of one checker cannot hide in the other. See docs/development/audit.md.
package audit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// Kind is the effect of a Request on its key.
type Kind string

// The kinds of requests. KindUploadStep is a multipart call that precedes KindWrite or KindAbort.
const (
	KindWrite      Kind = "write"
	KindCopy       Kind = "copy"
	KindDelete     Kind = "delete"
	KindTag        Kind = "tag"
	KindHeader     Kind = "header"
	KindGet        Kind = "get"
	KindHead       Kind = "head"
	KindGetTags    Kind = "get-tags"
	KindList       Kind = "list"
	KindUploadStep Kind = "upload-step"
	KindAbort      Kind = "abort"
	// KindMetadata is a self-copy that sets the tag and the header, and KindChecksum one that sets neither.
	KindMetadata Kind = "metadata"
	KindChecksum Kind = "checksum"
	// KindRestore copies the version RequestedID to its own key.
	KindRestore       Kind = "restore"
	KindDeleteVersion Kind = "delete-version"
	// KindListVersions is a whole listing from its first page to its last, or one page that has failed.
	KindListVersions Kind = "list-versions"
	// KindFeed reads a page of the change feed, and KindCursor stores or loads a cursor. Their Value names the consumer.
	KindFeed   Kind = "feed"
	KindCursor Kind = "cursor"
)

// StatusIncomplete is the Status of a request whose response did not arrive, or ended early.
const StatusIncomplete = 0

// Request is one S3 call with its response. Every written body and metadata value is unique, so an
// ETag identifies a write and a value identifies an update.
type Request struct {
	Kind       Kind
	ProxyIndex int
	// Key is the prefix for KindList and KindListVersions.
	Key        string
	Start, End time.Duration

	// Content is the body of a KindWrite or a KindAbort, SourceKey the source of a KindCopy, and Value the tag or
	// header that a change sets. Both of those kinds set the tag and the header to Value.
	// On a KindWrite or a KindDelete, IfMatch and IfNoneMatch are a Condition.
	Content                            Content   `json:",omitzero"`
	SourceKey, Value                   string    `json:",omitempty"`
	IfMatch, IfNoneMatch               string    `json:",omitempty"`
	Range                              Range     `json:",omitzero"`
	StartAfter                         string    `json:",omitempty"`
	IfModifiedSince, IfUnmodifiedSince Validator `json:",omitzero"`
	// RequestedID is the version ID that the request names, and SourceETag the ETag of that version in a KindRestore.
	RequestedID, SourceETag string `json:",omitempty"`
	Cursor                  string `json:",omitempty"`

	Status            int
	Error             string    `json:",omitempty"`
	ETag, Tag, Header string    `json:",omitempty"`
	LastModified      time.Time `json:",omitzero"`
	// Size is the size of the object according to the response.
	Size int64 `json:",omitempty"`
	// Received is the part of the object that arrived, and Digest its xxHash.
	Received        Range   `json:",omitzero"`
	Digest          uint64  `json:",omitempty"`
	BackendRequests int     `json:",omitempty"`
	Entries         []Entry `json:",omitempty"`
	IsTruncated     bool    `json:",omitempty"`
	// HasEarlyStatus says that a copy or a completion has sent its headers before its result was known.
	HasEarlyStatus bool `json:",omitempty"`
	// VersionID is that of the response. IsDeleteMarker says that a read has found a delete marker with that ID.
	VersionID      string    `json:",omitempty"`
	IsDeleteMarker bool      `json:",omitempty"`
	Events         []Event   `json:",omitempty"`
	NextCursor     string    `json:",omitempty"`
	Watermark      time.Time `json:",omitzero"`
}

// Condition is the precondition of a change: an ETag in IfMatch, "*" in IfNoneMatch, or neither.
type Condition struct{ IfMatch, IfNoneMatch string }

// getCondition returns the Condition that the result of the read r is still current.
func (r *Request) getCondition() Condition {
	if r.Status == http.StatusNotFound {
		return Condition{IfNoneMatch: "*"}
	}
	return Condition{IfMatch: r.ETag}
}

func (r *Request) isConditionalChange() bool {
	return (r.Kind == KindWrite || r.Kind == KindDelete) && r.IfMatch+r.IfNoneMatch != ""
}

func (r *Request) isChangeByID() bool {
	return r.RequestedID != "" && (r.Kind == KindTag || r.Kind == KindRestore || r.Kind == KindDeleteVersion)
}

// hasFailedCondition reports whether the answer to a conditional change promises that it had no effect.
func (r *Request) hasFailedCondition() bool {
	return r.isConditionalChange() && (r.Status == http.StatusPreconditionFailed ||
		r.Status == http.StatusNotFound && r.IfMatch != "" && !strings.Contains(r.Error, "NoSuchUpload"))
}

// Validator is the Last-Modified of an earlier response, with the ETag that it belonged to.
type Validator struct {
	Date time.Time
	ETag string
}

// GetValidator returns the zero Validator for a response without an object.
func (r *Request) GetValidator() Validator { return Validator{r.LastModified, r.ETag} }

// Range is a range of bytes. The zero value in a request selects the whole object.
type Range struct{ Offset, Length int64 }

// Entry is one key or version of a listing. A delete marker has no ETag.
type Entry struct {
	Key, ETag string
	Size      int64
	VersionID string `json:",omitempty"`
	IsLatest  bool   `json:",omitempty"`
}

// Event is one event of the change feed. Its ETag has quotes, and is empty for a removal.
type Event struct {
	Key       string `json:"key"`
	Type      string `json:"type"`
	ETag      string `json:"etag,omitempty"`
	VersionID string `json:"version_id,omitempty"`
	Sequencer string `json:"sequencer"`
}

func (r *Request) isSuccess() bool { return r.Status >= 200 && r.Status < 300 }

func (r *Request) isSuccessfulAbort() bool { return r.Kind == KindAbort && r.isSuccess() }

// isRefused reports whether the outcome is unknown to the client.
func (r *Request) isRefused() bool { return r.Status == StatusIncomplete || r.Status >= 500 }

// getOrderEnd returns the time after which no change can start that is ordered before the change r.
func (r *Request) getOrderEnd() time.Duration {
	if r.Status == StatusIncomplete {
		return r.End + failedChangeWindow
	}
	return r.End
}

func (r *Request) String() string {
	return fmt.Sprintf("%s %s proxy=%d start=%v end=%v value=%q status=%d etag=%s tag=%q header=%q if_match=%s if_none_match=%s requested_id=%s version_id=%s %s",
		r.Kind, r.Key, r.ProxyIndex, r.Start, r.End, r.Value, r.Status, r.ETag, r.Tag, r.Header, r.IfMatch, r.IfNoneMatch, r.RequestedID, r.VersionID, r.Error)
}

// AllProxies is the ProxyIndex of a Window that applies to every proxy.
const AllProxies = -1

// Window is a period in which docs/user/guarantees.md permits refusals. It covers every request that
// overlaps it.
type Window struct {
	Reason     string
	ProxyIndex int
	Start, End time.Duration
	// IsTolerated says that at most four servers failed, so only a few kinds of requests are covered.
	IsTolerated bool
}

// Settings describes the bucket of a run.
type Settings struct {
	IsVersioned, HasFeed bool
	HistoryInterval      time.Duration
}

// History is the record of one run. Its times are readings of the recording process's monotonic clock.
type History struct {
	Settings
	// Started is the wall time at which that clock read 0.
	Started time.Time
	// HasClockSkew says that some processes have had wrong wall clocks, so watermarks and history intervals are no times of the History.
	HasClockSkew bool
	Requests     []Request
	Windows      []Window
}

// Recorder collects a History. It is safe for concurrent use.
type Recorder struct {
	// Settings must not change while requests are running.
	Settings Settings
	started  time.Time
	mutex    sync.Mutex
	history  History
}

// NewRecorder returns a Recorder whose clock starts at 0.
func NewRecorder() *Recorder { return &Recorder{started: time.Now()} }

// ReadClock returns the time since NewRecorder.
func (r *Recorder) ReadClock() time.Duration { return time.Since(r.started) }

func (r *Recorder) addRequest(request Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Requests = append(r.history.Requests, request)
}

// RecordClockSkew sets History.HasClockSkew.
func (r *Recorder) RecordClockSkew() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.HasClockSkew = true
}

// PermitRefusals records the duration of action as a Window.
func (r *Recorder) PermitRefusals(reason string, proxyIndex int, action func()) {
	r.recordWindow(Window{Reason: reason, ProxyIndex: proxyIndex}, action)
}

// RecordToleratedFault records the duration of action as a Window with IsTolerated.
func (r *Recorder) RecordToleratedFault(reason string, action func()) {
	r.recordWindow(Window{Reason: reason, ProxyIndex: AllProxies, IsTolerated: true}, action)
}

func (r *Recorder) recordWindow(window Window, action func()) {
	window.Start = r.ReadClock()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		window.End = r.ReadClock()
		r.history.Windows = append(r.history.Windows, window)
	}()
	action()
}

// GetHistory returns a copy of what has been recorded.
func (r *Recorder) GetHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &History{r.Settings, r.started, r.history.HasClockSkew, slices.Clone(r.history.Requests), slices.Clone(r.history.Windows)}
}
