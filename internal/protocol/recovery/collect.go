package recovery

import "ecstore/internal/protocol"

// reclaimTombstones removes one page of the tombstones that have been complete for the reclaim age.
// The partition's high-water marks are durable first, so no reply shows an absent key without them.
func (r *Recovery) reclaimTombstones(p *protocol.Partition) error {
	highest := r.host.FindSequence(r.timing.ReclaimAge)
	if highest == 0 {
		return nil
	}
	records, more, err := r.host.ListReclaimable(highest, protocol.MaxScanEntries)
	if err != nil || len(records) == 0 {
		return err
	}
	var timestamp protocol.DataTimestamp
	var sequence uint64
	changes := make([]Change, len(records))
	for i := range records {
		record := &records[i]
		timestamp, sequence = timestamp.Max(record.GetReclaimTimestamp()), max(sequence, record.Sequence)
		changes[i] = Change{record.Key, protocol.Mutation{Kind: protocol.MutationForget, State: record.State}}
	}
	if err := r.raiseReclaimed(timestamp, sequence); err != nil {
		return err
	}
	if more {
		r.progress.Wait, r.progress.Idle = 0, false
	}
	r.progress.ReclaimedTombstones += len(changes)
	return r.host.Apply(p.Assignment.Epoch, changes)
}

func (r *Recovery) raiseReclaimed(timestamp protocol.DataTimestamp, sequence uint64) error {
	return r.host.UpdatePartition(func(p *protocol.Partition) *protocol.Partition {
		raised := *p
		raised.Reclaimed, raised.ReclaimedSequence = p.Reclaimed.Max(timestamp), max(p.ReclaimedSequence, sequence)
		if raised == *p {
			return p
		}
		return &raised
	})
}
