package history

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// With a history interval or while versioning is suspended, a write can drop the head while another is still copying it. The second then cannot read the head again,
// and its entry would lack the tags that were acknowledged meanwhile. It therefore first writes a placeholder at the key of the entry,
// and then reads the tags. The entry replaces only that placeholder, and each tag update that finds a placeholder ends it.

// placeholderHeaders distinguishes a placeholder from a deletion record, whose envelope it has. Reads, listings and expiry treat both alike.
const placeholderHeaders = "placeholder"

// droppableNonceBit is set in the ID of a version that was written with a history interval. The present setting of the bucket
// would not do, because it can change between the copy of a head and the write that drops it.
const droppableNonceBit = 2

// needsPlaceholder reports whether head has tags, and a write may drop it.
func needsPlaceholder(head *protocol.State) bool {
	return !head.IsHidden() && (getID(head).IsNull() || getID(head).Nonce&droppableNonceBit != 0)
}

func isPlaceholder(state *protocol.State) bool {
	return isRecord(state) && state.Values[protocol.RegisterHeaders] == placeholderHeaders
}

// isDeletion reports whether state, that of an entry, says that its version has been deleted.
func isDeletion(state *protocol.State) bool { return isRecord(state) && !isPlaceholder(state) }

// writePlaceholder gives the entry of head a placeholder, unless it exists. It returns a later state of head, and the condition
// on which that may become the entry.
func (h *History) writePlaceholder(head *protocol.State) (*protocol.State, *change.Condition, error) {
	entryKey, envelope := h.formatEntryKey(getID(head)), protocol.Envelope{IsHidden: true, IsDeletionRecord: true, HistoryID: getID(head)}
	err := h.Keys.WriteHiddenIf(entryKey, envelope, placeholderHeaders, requireState(func(current *protocol.State) bool { return !current.IsLive() }))
	if err = ignoreChange(err); err != nil {
		return nil, nil, err
	}
	entry, err := h.Keys.ReadState(entryKey)
	if err != nil {
		return nil, nil, err
	}
	again, err := h.Keys.ReadState(h.HeadKey)
	if err == nil && again.ID.Version != head.ID.Version {
		err = errChanged
	}
	return again, requireState(func(current *protocol.State) bool {
		return isPlaceholder(current) && current.ID.Version == entry.ID.Version
	}), err
}

// replacePlaceholder follows a tag update of the head, which has then found placeholder. No copy from before the update can become the entry
// afterwards. It returns a later state of the entry.
func (h *History) replacePlaceholder(placeholder *protocol.State) (*protocol.State, error) {
	id := getID(placeholder)
	entryKey := h.formatEntryKey(id)
	head, err := h.Keys.ReadState(h.HeadKey)
	if err != nil {
		return nil, err
	}
	// A deletion alone would make the writer start over at each update. It is all that remains if the head is gone or cannot be copied.
	err = errChanged
	if hasVersion(head, id) && !mutation.IsDisabled("a tag update creates the entry of a placeholder") {
		err = h.Keys.CopyObject(h.HeadKey, head, entryKey, requireUnchanged(placeholder))
	}
	if err != nil {
		err = ignoreChange(h.Keys.DeleteIf(entryKey, requireUnchanged(placeholder)))
	}
	if err != nil {
		return nil, err
	}
	return h.Keys.ReadState(entryKey)
}
