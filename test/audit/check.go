package audit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// The numbers of docs/user/guarantees.md.
const (
	// MaxBackendRequests is the promised limit of one read.
	MaxBackendRequests = 28
	dataFragmentCount  = 10
	replyTimeout       = 2 * time.Second
	// abortTimeout is how long an abort waits for a completion that has preceded it.
	abortTimeout = 5 * time.Second
	// failedChangeWindow after its end, a change without a response is ordered before every change that starts. After a 503 it is at once.
	failedChangeWindow = time.Second
	// maxDecisionCount is the number of recent conditional versions that the servers list.
	maxDecisionCount = 1024
	// maxHandoffSize is the largest upload whose fragments can all be handed off.
	maxHandoffSize = 2560 << 10
)

// Rule names what a Violation breaks.
type Rule string

// The rules that Check applies.
const (
	// RuleOrder requires each key to be linearizable as data with tags, and as data with headers.
	// A refused change may take effect once, but not after one that started failedChangeWindow later.
	RuleOrder Rule = "order"
	// RuleContent requires the bytes, size and ETag of a response to be those of one write.
	RuleContent Rule = "content"
	// RuleBudget bounds the count that the proxy reports. The servers' counts are tested separately.
	RuleBudget Rule = "budget"
	// RuleAvailability permits refusals only in a Window, and for reasonUndecided, reasonUnsettled and reasonNoProbeLeft.
	RuleAvailability Rule = "availability"
	// RuleStatus requires a status that fits the request, and 503 for every refusal.
	RuleStatus Rule = "status"
	// RuleDate permits a Last-Modified to validate only the version that it was sent with.
	RuleDate Rule = "date"
	// RuleCounter requires a count to include every acknowledged increment, and none that got 412.
	RuleCounter Rule = "counter"
	// RuleListing requires a page to be sorted and within its range.
	RuleListing Rule = "listing"
	// RuleVersion requires each acknowledged version to be readable and listed, with its acknowledged tags, until its deletion and no longer.
	RuleVersion Rule = "version"
	// RuleFeed requires the events of a key to be states that it has had, in their order, up to each watermark and in the end.
	RuleFeed Rule = "feed"
)

// Violation is a broken promise.
type Violation struct {
	Rule    Rule
	Message string
}

// Result is the outcome of Check.
type Result struct {
	Violations []Violation
	// AnswerCounts counts the requests that were not refused.
	AnswerCounts map[Kind]int
	// Refusals has the permitted refusals by Window.Reason.
	Refusals           map[string][]*Request
	MaxBackendRequests int
	// ValidatedDateCount counts the responses that took a date as proof of an unchanged object.
	ValidatedDateCount int
	// ConditionalCounts counts the conditional changes by status, and IncrementCount the successful ones of counters.
	ConditionalCounts map[int]int
	IncrementCount    int
	// KeptVersionCount counts the versions that the last listing of versions had to show.
	KeptVersionCount int
	// EventCount counts the events on the paths of all consumers to their last cursors.
	EventCount int
}

type checker struct {
	Result
	history *History
	// contents has the content of every attempted write, by ETag.
	contents map[string]Content
	digests  map[contentRange]uint64
	// uploads has the requests that complete or abort each multipart upload.
	uploads map[Content][]*Request
	// versionChanges has the writes and deletes of each key.
	versionChanges map[string][]*Request
	// keys is set if the bucket has versioning or a feed.
	keys map[string]*keyVersions
}

type contentRange struct {
	Content
	Range
}

// Check applies every Rule to history, whose bucket was empty at the start.
func Check(history *History) Result {
	c := &checker{history: history, contents: map[string]Content{}, digests: map[contentRange]uint64{}, uploads: map[Content][]*Request{}}
	c.AnswerCounts, c.Refusals, c.versionChanges = map[Kind]int{}, map[string][]*Request{}, map[string][]*Request{}
	c.ConditionalCounts = map[int]int{}
	etags := map[Content]string{}
	for index, r := range history.Requests {
		if r.Content.IsMultipart {
			c.uploads[r.Content] = append(c.uploads[r.Content], &history.Requests[index])
		}
		if r.Kind == KindWrite || r.Kind == KindDelete {
			c.versionChanges[r.Key] = append(c.versionChanges[r.Key], &history.Requests[index])
		}
		if r.isConditionalChange() {
			c.ConditionalCounts[r.Status]++
		}
		if r.Kind == KindWrite {
			etag := r.Content.computeETag()
			c.contents[etag], etags[r.Content] = r.Content, etag
			if r.isSuccess() && r.ETag != etag {
				c.report(RuleContent, &r, "expected ETag %s", etag)
			}
		}
	}
	for index := range history.Requests {
		r := &history.Requests[index]
		c.checkStatus(r)
		c.checkAvailability(r)
		c.checkContent(r)
		c.checkDates(r)
		c.checkPage(r)
		if r.Kind == KindWrite && r.isSuccess() && slices.ContainsFunc(c.uploads[r.Content], (*Request).isSuccessfulAbort) {
			c.report(RuleStatus, r, "the upload was both completed and aborted")
		}
		c.MaxBackendRequests = max(c.MaxBackendRequests, r.BackendRequests)
		limit := MaxBackendRequests
		if r.RequestedID != "" {
			limit *= 2 // The current version and the history are two keys.
		}
		if r.BackendRequests > limit {
			c.report(RuleBudget, r, "%d backend requests", r.BackendRequests)
		}
	}
	c.checkCounters()
	if history.IsVersioned || history.HasFeed {
		c.indexVersions(etags)
	}
	if history.IsVersioned {
		c.checkVersions()
	}
	c.checkFeed()
	c.Violations = append(c.Violations, checkOrder(history, etags, c.uploads)...)
	return c.Result
}

func (c *checker) report(rule Rule, r *Request, format string, arguments ...any) {
	c.Violations = append(c.Violations, Violation{rule, fmt.Sprintf(format, arguments...) + ": " + r.String()})
}

func (c *checker) checkStatus(r *Request) {
	isValid := false
	switch r.Status {
	case StatusIncomplete, http.StatusServiceUnavailable:
		isValid = true
	case http.StatusOK, http.StatusPartialContent:
		isValid = (r.Status == http.StatusPartialContent) == (r.Range != Range{}) &&
			(r.isConditionalChange() || (r.IfMatch == "" || r.IfMatch == r.ETag) && (r.IfNoneMatch == "" || r.IfNoneMatch != r.ETag))
	case http.StatusNotModified:
		isValid = r.IfNoneMatch != "" && r.IfNoneMatch == r.ETag || r.IfModifiedSince != Validator{}
	case http.StatusPreconditionFailed:
		isValid = r.IfMatch != "" || r.IfUnmodifiedSince != Validator{} || r.hasFailedCondition()
	case http.StatusMethodNotAllowed:
		isValid = r.RequestedID != "" && r.IsDeleteMarker && r.Kind != KindDeleteVersion
	case http.StatusNotFound:
		isValid = !slices.Contains([]Kind{KindWrite, KindDelete, KindList, KindUploadStep, KindAbort, KindDeleteVersion, KindListVersions, KindFeed, KindCursor}, r.Kind) ||
			r.hasFailedCondition() || c.mayHaveEnded(r)
	}
	if !isValid {
		c.report(RuleStatus, r, "unexpected status for If-Match=%s If-None-Match=%s range=%v", r.IfMatch, r.IfNoneMatch, r.Range)
	}
}

// mayHaveEnded reports whether another request can have ended the upload of r. A completion that a
// concurrent change of the key supersedes ends it with a 404 too, and so does an abort after its timeout.
func (c *checker) mayHaveEnded(r *Request) bool {
	requests := c.uploads[r.Content]
	return slices.ContainsFunc(requests, func(other *Request) bool { return other != r && other.Start <= r.End }) &&
		slices.ContainsFunc(requests, func(ending *Request) bool {
			return ending.Start <= r.End && !ending.hasFailedCondition() &&
				(ending.Status != http.StatusNotFound || ending.End-ending.Start >= abortTimeout || c.overlapsOtherVersion(ending))
		})
}

func (c *checker) overlapsOtherVersion(r *Request) bool {
	return slices.ContainsFunc(c.versionChanges[r.Key], func(change *Request) bool {
		return change.Content != r.Content && change.Start <= r.End && r.Start <= change.End+failedChangeWindow
	})
}

func (c *checker) checkAvailability(r *Request) {
	if !r.isRefused() {
		c.AnswerCounts[r.Kind]++
		return
	}
	for _, window := range c.history.Windows {
		// Only a proxy that fails itself may leave a request without a status or a first byte.
		isCovered := window.ProxyIndex == r.ProxyIndex || window.ProxyIndex == AllProxies && (r.Status != StatusIncomplete || r.ETag != "")
		if isCovered && (!window.IsTolerated || r.mayFailWithOneServer(c.history.IsVersioned)) && r.Start <= window.End && window.Start <= r.End {
			c.Refusals[window.Reason] = append(c.Refusals[window.Reason], r)
			return
		}
	}
	if r.Status == http.StatusServiceUnavailable && strings.Contains(r.Error, undecidedMessage) && c.mayBeUndecided(r) {
		c.Refusals[reasonUndecided] = append(c.Refusals[reasonUndecided], r)
		return
	}
	if c.mayBeUnsettled(r) {
		c.Refusals[reasonUnsettled] = append(c.Refusals[reasonUnsettled], r)
		return
	}
	if c.mayLackProbes(r) {
		c.Refusals[reasonNoProbeLeft] = append(c.Refusals[reasonNoProbeLeft], r)
		return
	}
	if c.mayMeetRestore(r) {
		c.Refusals[reasonRestoreRace] = append(c.Refusals[reasonRestoreRace], r)
		return
	}
	c.report(RuleAvailability, r, "refusal outside every window")
}

// reasonUndecided is a reason of a refusal that needs no Window.
const reasonUndecided = "race of many conditional changes"

// undecidedMessage tells such a refusal from those for contention or a missing quorum.
const undecidedMessage = "the outcome of the conditional write is unknown"

// mayBeUndecided reports whether so many conditional changes can have been chosen during r that the servers no longer list its outcome.
func (c *checker) mayBeUndecided(r *Request) bool {
	successorCount := 0
	for _, other := range c.versionChanges[r.Key] {
		if other == r || other.End < r.Start || r.End < other.Start {
			continue
		}
		if other.isConditionalChange() && (other.isSuccess() || other.isRefused()) {
			successorCount++
		}
	}
	return r.isConditionalChange() && successorCount > maxDecisionCount
}

// reasonNoProbeLeft is a known issue of versioned buckets, whose writes need a probe of their client for each version that they try to replace.
const reasonNoProbeLeft = "overwritten after each probe"

const (
	noProbeMessage = "could not confirm in time that the client is still connected"
	maxProbeCount  = 4
)

// mayLackProbes reports whether maxProbeCount other changes can have replaced the current version of the key during r.
func (c *checker) mayLackProbes(r *Request) bool {
	if !c.history.IsVersioned || r.Status != http.StatusServiceUnavailable || !strings.Contains(r.Error, noProbeMessage) {
		return false
	}
	successorCount := 0
	for index := range c.history.Requests {
		other := &c.history.Requests[index]
		if other != r && other.Key == r.Key && other.Start <= r.End && r.Start <= other.End && (other.isSuccess() || other.isRefused()) &&
			slices.Contains([]Kind{KindWrite, KindDelete, KindRestore, KindDeleteVersion}, other.Kind) {
			successorCount++
		}
	}
	return successorCount >= maxProbeCount
}

// reasonRestoreRace is a known issue: a restore of the current version takes its tags, and a concurrent tag update can miss the copy.
const reasonRestoreRace = "tag update during a restore"

const guardedMessage = "a concurrent conditional change depends on the replaced metadata"

// mayMeetRestore reports whether r is a tag update that was refused for a guard while a restore of its key was running.
func (c *checker) mayMeetRestore(r *Request) bool {
	if r.Kind != KindTag || r.Status != http.StatusServiceUnavailable || !strings.Contains(r.Error, guardedMessage) {
		return false
	}
	return slices.ContainsFunc(c.history.Requests, func(other Request) bool {
		return other.Kind == KindRestore && other.Key == r.Key && other.Start <= r.End && r.Start <= other.End
	})
}

// mayFailWithOneServer reports whether a tolerated fault during r permits its refusal. With isVersioned, every write is conditional.
func (r *Request) mayFailWithOneServer(isVersioned bool) bool {
	hasTimedOutRead := r.End-r.Start >= replyTimeout
	switch {
	case r.Status != http.StatusServiceUnavailable:
		return false
	case r.Kind == KindWrite && r.Content.Size > maxHandoffSize:
		return true
	case (r.Kind == KindWrite || r.Kind == KindDelete) && !r.isConditionalChange() && !isVersioned:
		return false
	case r.Kind == KindGet, r.Kind == KindHead, r.Kind == KindGetTags:
		return hasTimedOutRead || r.BackendRequests > MaxBackendRequests-dataFragmentCount
	case r.Kind == KindCopy, r.Kind == KindUploadStep, r.Content.IsMultipart:
		// The size and the requests of a copy or a part are not recorded, and a claim can wait for all servers.
		return true
	}
	return hasTimedOutRead
}

func (c *checker) checkDates(r *Request) {
	var validated Validator
	if r.Status == http.StatusNotModified {
		validated = r.IfModifiedSince
	} else if r.isSuccess() {
		validated = r.IfUnmodifiedSince
	}
	if validated == (Validator{}) {
		return
	}
	c.ValidatedDateCount++
	if validated.ETag != r.ETag {
		c.report(RuleDate, r, "the date %v belongs to ETag %s", validated.Date, validated.ETag)
	}
}

// checkContent also covers the bytes that arrived before a download was aborted.
func (c *checker) checkContent(r *Request) {
	if r.Kind != KindGet && r.Kind != KindHead || !r.isSuccess() && r.Received.Length == 0 {
		return
	}
	content, isKnown := c.contents[r.ETag]
	if !isKnown || r.Size != content.Size {
		c.report(RuleContent, r, "no write has this ETag and size=%d", r.Size)
		return
	}
	if r.Kind == KindHead {
		return
	}
	expected := Range{r.Range.Offset, content.Size - r.Range.Offset}
	if r.Range.Length > 0 {
		expected.Length = min(expected.Length, r.Range.Length)
	}
	if r.Status == StatusIncomplete {
		expected.Length = min(expected.Length, r.Received.Length)
	}
	if r.Received != expected {
		c.report(RuleContent, r, "received range %v, expected %v", r.Received, expected)
	} else if r.Digest != c.getDigest(contentRange{content, expected}) {
		c.report(RuleContent, r, "the bytes of range %v differ from those written", expected)
	}
}

func (c *checker) getDigest(selected contentRange) uint64 {
	digest, found := c.digests[selected]
	if !found {
		digest = xxhash.Sum64(selected.generateBytes(selected.Range))
		c.digests[selected] = digest
	}
	return digest
}

func (c *checker) checkPage(r *Request) {
	if r.IsTruncated && len(r.Entries) == 0 {
		c.report(RuleListing, r, "a truncated page is empty")
	}
	previousKey := r.StartAfter
	for _, entry := range r.Entries {
		if entry.Key < previousKey || entry.Key == previousKey && r.Kind == KindList || !strings.HasPrefix(entry.Key, r.Key) {
			c.report(RuleListing, r, "key %q follows %q", entry.Key, previousKey)
		}
		isDeleteMarker := r.Kind == KindListVersions && entry.ETag == ""
		if content, isKnown := c.contents[entry.ETag]; !isDeleteMarker && (!isKnown || content.Size != entry.Size) {
			c.report(RuleContent, r, "no write matches the entry %v", entry)
		}
		previousKey = entry.Key
	}
}
