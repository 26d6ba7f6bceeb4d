package history

import (
	"math"

	"ecstore/internal/base/mutation"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// A search among the entries of a key begins with a short page, because it usually ends at the first.
const minEntryPageSize, maxEntryPageSize = 16, 1000

// maxID is above the ID of every version.
var maxID = protocol.HistoryID{Nanos: math.MaxUint64, Nonce: math.MaxUint64}

// visitEntries passes the ID of each entry below limit that is no deletion record to visit, newest first, until that returns false.
func (h *History) visitEntries(limit protocol.HistoryID, visit func(protocol.HistoryID) (continues bool)) error {
	request := object.ListRequest{
		Prefix: object.FormatEntryPrefix(h.HeadKey), StartAfter: h.formatEntryKey(limit), Limit: minEntryPageSize, IncludesHidden: true,
	}
	for ; ; request.Limit = maxEntryPageSize {
		page, err := h.Keys.List(request)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			request.StartAfter = entry.Key
			if envelope := entry.Info.GetEnvelope(); !envelope.IsDeletionRecord && !visit(envelope.HistoryID) {
				return nil
			}
		}
		if !page.Truncated {
			return nil
		}
	}
}

// listNullEntries returns the null versions below limit, newest first. There is at most one, unless a suspended write was interrupted.
func (h *History) listNullEntries(limit protocol.HistoryID) (ids []protocol.HistoryID, _ error) {
	err := h.visitEntries(limit, func(id protocol.HistoryID) bool {
		if id.IsNull() {
			ids = append(ids, id)
		}
		return true
	})
	return ids, err
}

// IsSelected reports whether a request with requested, in which zero stands for the null version, selects the version with id.
func IsSelected(id, requested protocol.HistoryID) bool {
	return id == requested || requested.IsZero() && id.IsNull()
}

// FindEntryKey returns the key at which a version that the head has just been seen not to hold would be.
func (h *History) FindEntryKey(requested protocol.HistoryID) (string, error) {
	var err error
	if requested.IsZero() {
		err = h.visitEntries(maxID, func(id protocol.HistoryID) bool {
			if id.IsNull() {
				requested = id
			}
			return !id.IsNull()
		})
	}
	return h.formatEntryKey(requested), err
}

// FindVersion returns the key and the state of the requested version, which may be a delete marker, or protocol.ErrNotFound.
// It tries the head first, because a version has its entry before it leaves the head, and keeps that when it returns.
func (h *History) FindVersion(requested protocol.HistoryID) (key string, _ *protocol.State, _ error) {
	if mutation.IsDisabled("a search tries the head before the entry") {
		if key, state, err := h.findEntry(requested); err == nil {
			return key, state, nil
		}
	}
	head, err := h.Keys.ReadState(h.HeadKey)
	if err != nil || head.IsLive() && IsSelected(getID(head), requested) {
		return h.HeadKey, head, err
	}
	if mutation.IsDisabled("a search tries the head before the entry") {
		return "", nil, protocol.ErrNotFound
	}
	return h.findEntry(requested)
}

func (h *History) findEntry(requested protocol.HistoryID) (key string, _ *protocol.State, _ error) {
	key, err := h.FindEntryKey(requested)
	if err != nil {
		return "", nil, err
	}
	entry, err := h.Keys.ReadState(key)
	if err == nil && (!entry.IsLive() || isRecord(entry)) {
		err = protocol.ErrNotFound
	}
	return key, entry, err
}
