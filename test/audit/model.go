package audit

import (
	"hash/maphash"
	"net/http"
	"time"

	"github.com/anishathalye/porcupine"
)

// action is what a step does to one key, or observes of it.
type action uint8

const (
	actionWrite action = iota
	actionDelete
	actionUpdate
	actionRead
	actionReadAbsent
	// actionReadOther observes any version but step.etag, as a 412 does.
	actionReadOther
	// actionOfferWrite and actionOfferDelete are refused changes that no response identifies. Each may
	// take effect once, until a write or a delete is ordered after all such changes. One with
	// If-Match may take effect only while the version that it names is current.
	actionOfferWrite
	actionOfferDelete
)

// step is an operation on a key's data and one of its two registers. An empty etag is not observed,
// and neither is value without hasValue.
type step struct {
	action      action
	etag, value string
	hasValue    bool
	request     *Request
	// readCount is the number of reads that must follow this write before the key changes, or 0 if that is unknown.
	readCount int
}

// anonymousETag stands for the version of an actionOfferWrite.
const anonymousETag = "anonymous"

// keyState has an empty etag if the key is absent. An offered change is applied only when a step
// cannot be explained without it. That accepts the same histories as an operation that never
// returns, but the search does not double with each refusal.
type keyState struct {
	etag, value                   string
	offeredWrites, offeredDeletes int
	// pendingReadCount is what remains of the readCount of etag. It only ends a search early that has replaced a version before its last read.
	pendingReadCount int
	// hasOfferedSuccessor and hasOfferedRemoval stand for the offered changes whose If-Match is etag.
	hasOfferedSuccessor, hasOfferedRemoval bool
	// offerExpiry is the latest expiry of an offered change. versionStart is the latest start of a write
	// or a delete that has taken effect, and changeStart that of any change.
	offerExpiry, versionStart, changeStart time.Duration
}

func (s keyState) applyStep(next step) (keyState, bool) {
	start, expiry := next.request.Start, next.request.End+failedChangeWindow
	if next.request.Status == http.StatusServiceUnavailable {
		expiry = next.request.End
	}
	switch next.action {
	case actionWrite, actionDelete:
		if expiry < s.versionStart || s.pendingReadCount > 0 {
			return s, false
		}
		if next.request.isConditionalChange() {
			if next.request.IfNoneMatch != "" {
				s = s.makeAbsent()
			}
			if s.etag != next.request.IfMatch || s.offeredDeletes < 0 {
				return s, false
			}
		}
		s = s.replaceVersion(next.etag, next.value)
		s.pendingReadCount = next.readCount
		s.versionStart, s.changeStart = max(s.versionStart, start), max(s.changeStart, start)
		if s.offerExpiry < start {
			s.offeredWrites, s.offeredDeletes = 0, 0
		}
	case actionOfferWrite:
		if base := next.request.IfMatch; base != "" {
			s.hasOfferedSuccessor = s.hasOfferedSuccessor || base == s.etag
		} else {
			s.offeredWrites, s.offerExpiry = s.offeredWrites+1, max(s.offerExpiry, expiry)
		}
	case actionOfferDelete:
		if base := next.request.IfMatch; base != "" {
			s.hasOfferedRemoval = s.hasOfferedRemoval || base == s.etag
		} else {
			s.offeredDeletes, s.offerExpiry = s.offeredDeletes+1, max(s.offerExpiry, expiry)
		}
	case actionReadAbsent:
		s = s.makeAbsent()
	case actionReadOther:
		if s.etag == "" || s.etag == next.etag {
			s = s.applyOfferedWrite()
		}
	case actionUpdate, actionRead:
		if s.etag == "" {
			s = s.applyOfferedWrite()
		}
		if next.etag != "" && next.etag != s.etag || next.action == actionRead && next.hasValue && next.value != s.value {
			return s, false
		}
		if next.action == actionUpdate {
			if expiry < s.changeStart {
				return s, false
			}
			s.changeStart = max(s.changeStart, start)
		}
		if next.action == actionRead && next.etag != "" && s.pendingReadCount > 0 {
			s.pendingReadCount--
		}
		if next.hasValue {
			s.value = next.value
		}
	}
	return s, s.offeredWrites >= 0 && s.offeredDeletes >= 0
}

func (s keyState) replaceVersion(etag, value string) keyState {
	s.etag, s.value, s.hasOfferedSuccessor, s.hasOfferedRemoval = etag, value, false, false
	return s
}

// makeAbsent applies an offered delete unless the key is absent.
func (s keyState) makeAbsent() keyState {
	if s.etag != "" && !s.hasOfferedRemoval {
		s.offeredDeletes--
	}
	return s.replaceVersion("", "")
}

func (s keyState) applyOfferedWrite() keyState {
	if !s.hasOfferedSuccessor {
		s.offeredWrites--
	}
	return s.replaceVersion(anonymousETag, "")
}

var hashSeed = maphash.MakeSeed()

var keyModel = porcupine.Model{
	Init: func() any { return keyState{} },
	Step: func(state, input, _ any) (bool, any) {
		next, isLegal := state.(keyState).applyStep(input.(step))
		return isLegal, next
	},
	Hash: func(state any) uint64 { return maphash.Comparable(hashSeed, state.(keyState)) },
}
