package history

import (
	"errors"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// UpdateTags replaces the tags of the requested version, or of the current one if requested is nil, and returns its ID. It fails with
// protocol.ErrNotFound for a missing version and for a delete marker.
func (h *History) UpdateTags(requested *protocol.HistoryID, tags string) (protocol.HistoryID, error) {
	key, updated, err := h.commitTags(requested, tags)
	if err != nil {
		return protocol.HistoryID{}, err
	}
	return getID(updated), h.SpreadTags(key, updated)
}

// SpreadTags follows the commit of updated, a state of the head or the entry at key, and gives the other copy of its version the same tags.
func (h *History) SpreadTags(key string, updated *protocol.State) error {
	id := getID(updated)
	if key == h.HeadKey {
		// A writer that creates the entry after this read reads the head again.
		entry, err := h.Keys.ReadState(h.formatEntryKey(id))
		if err != nil || !entry.IsLive() || isRecord(entry) && mutation.IsDisabled("a tag update that finds a deletion record settles") {
			return err
		}
		if !mutation.IsDisabled("tags are merged into the entry") {
			if err := h.mergeTags(h.formatEntryKey(id), entry, updated); err != nil {
				return err
			}
		}
	}
	// A promotion may have read the entry without these tags. It cannot replace a head that has been settled since.
	var head *protocol.State
	var err error
	if mutation.IsDisabled("a tag update settles the key") {
		head, err = h.Keys.ReadState(h.HeadKey)
	} else {
		head, err = h.settle()
	}
	if err != nil || mutation.IsDisabled("tags are merged into the head") {
		return err
	}
	return h.mergeTags(h.HeadKey, head, updated)
}

// commitTags updates the head or the entry, and returns that key with its new state.
func (h *History) commitTags(requested *protocol.HistoryID, tags string) (key string, updated *protocol.State, err error) {
	if requested == nil {
		updated, err = h.Keys.UpdateTags(h.HeadKey, tags, nil)
		return h.HeadKey, updated, err
	}
	err = repeatOnChange(func(int) (err error) {
		var found *protocol.State
		key, found, err = h.FindVersion(*requested)
		if err != nil {
			return err
		} else if found.IsHidden() {
			return protocol.ErrNotFound
		}
		updated, err = h.Keys.UpdateTags(key, tags, requireVersion(getID(found)))
		if errors.Is(err, protocol.ErrNotFound) {
			return errChanged // A delete marker may have replaced the head.
		}
		return err
	})
	return key, updated, err
}
