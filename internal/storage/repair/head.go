package repair

import (
	"sync/atomic"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine"
)

// backlogHead is the first record of a partition's backlog with a sequence above after. A change gets a higher
// sequence than every record, so the record stays first until it changes itself.
type backlogHead struct {
	after  uint64
	record protocol.Record
}

// headCache saves the pass over a partition's key table that each health report would otherwise take. It has one entry for
// listings from the beginning, and one for those from a cursor.
type headCache [2]atomic.Pointer[backlogHead]

// listBacklogHead is ListBacklog with limit=1.
func (w *worker) listBacklogHead(after uint64) ([]protocol.Record, bool, error) {
	entry := &w.heads[min(after, 1)]
	if head := entry.Load(); head != nil && head.after <= after && after < head.record.Sequence {
		if w.service.store.IsLatestChange(head.record.Key, engine.Sequence(head.record.Sequence)) {
			return []protocol.Record{head.record}, true, nil
		}
	}
	// The listing may have some changes after feedEnd, and lack others.
	feedEnd := w.GetPosition().Sequence
	records, more, err := w.listRecords(engine.FilterNeedsRepair, 0, after, 1)
	if len(records) > 0 && records[0].Sequence <= feedEnd {
		entry.Store(&backlogHead{after, records[0]})
	}
	return records, more, err
}
