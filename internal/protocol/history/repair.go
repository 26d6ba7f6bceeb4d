package history

import "ecstore/internal/protocol"

// RepairEntry follows the loss of the entry with id, for which a read by ID finds the head. It writes the entry again if the head
// has that version, and deletes it if the head hides it. It does nothing otherwise.
func (h *History) RepairEntry(id protocol.HistoryID) error {
	return repeatOnChange(func(int) error {
		switch head, err := h.Keys.ReadState(h.HeadKey); {
		case err != nil || !head.IsLive():
			return err
		case getID(head) == id:
			return h.archiveHead(head)
		case getID(head).IsNull() && id.IsNull():
			return h.deleteOlderNullVersions(getID(head))
		}
		return nil
	})
}
