package repair

import "ecstore/internal/protocol"

type backlogLister interface {
	ListBacklog(after uint64, limit int) (records []protocol.Record, more bool, err error)
}

// listOldestUnsettled returns up to limit of the backlog's oldest records. It skips backlogPageSize of those
// that only have an open ballot, which every lost race of conditional writes can leave, and which lack no redundancy.
func listOldestUnsettled(w backlogLister, limit int) (unsettled []protocol.Record, _ error) {
	for after, skippedCount := uint64(0), 0; ; {
		records, more, err := w.ListBacklog(after, limit+skippedCount)
		for _, record := range records {
			after, record.Consensus = record.Sequence, nil
			if record.NeedsRepair() || skippedCount == backlogPageSize {
				unsettled = append(unsettled, record)
			} else {
				skippedCount++
			}
		}
		if err != nil || !more || len(unsettled) >= limit {
			return unsettled[:min(len(unsettled), limit)], err
		}
	}
}
