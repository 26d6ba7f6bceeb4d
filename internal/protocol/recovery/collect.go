package recovery

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// reclaimTombstones removes one page of the tombstones that have been complete for the reclaim age.
// The partition's high-water marks are durable first, so no reply shows an absent key without them.
func (r *Recovery) reclaimTombstones(p *protocol.Partition) error {
	highest := r.host.FindSequence(r.timing.ReclaimAge)
	// A joining slot may yet inherit the markers of a predecessor, which has not seen the latest tombstones.
	if highest == 0 || p.Assignment.Joining != 0 && !mutation.IsDisabled("no tombstone is reclaimed while a slot is joining") {
		return nil
	}
	records, more, err := r.host.ListReclaimable(0, highest, protocol.MaxScanEntries)
	if !mutation.IsDisabled("tombstones are reclaimed only below the reclaim watermark") {
		limit := r.host.GetMemory().GetReclaimLimit(p, r.host.Now().Uptime, r.timing)
		records = slices.DeleteFunc(records, func(record protocol.Record) bool {
			return record.GetReclaimTimestamp().Compare(limit) > 0
		})
	}
	if err != nil || len(records) == 0 {
		return err
	}
	var timestamp protocol.DataTimestamp
	var sequence uint64
	for i := range records {
		timestamp, sequence = timestamp.Max(records[i].GetReclaimTimestamp()), max(sequence, records[i].Sequence)
	}
	if err := r.raiseMarkerWatermark(p, timestamp); err != nil {
		return err
	}
	if hasWrite, err := r.hasUnconfirmedFirstWrite(); hasWrite || err != nil {
		return err
	}
	changes := make([]Change, 0, len(records))
	for i := range records {
		record := &records[i]
		if record.State.Marker != nil {
			changes = append(changes, Change{record.Key, protocol.Mutation{Kind: protocol.MutationForget, State: record.State}})
			r.progress.ReclaimedTombstones++
		}
		changes = appendConsensusRemoval(changes, record)
	}
	if err := r.raiseReclaimed(timestamp, sequence); err != nil {
		return err
	}
	if more {
		r.progress.Wait, r.progress.Idle = 0, false
	}
	return r.host.Apply(p.Assignment.Epoch, changes)
}

// hasUnconfirmedFirstWrite reports whether the server may have a fragment of a key without a confirmed state. Below
// the reclaimed timestamp, the few markers of such a write could not be told from restored ones of a deleted object.
//
// Each call examines one further page of the backlog. A record that changes gets a new sequence, and is examined again.
func (r *Recovery) hasUnconfirmedFirstWrite() (bool, error) {
	records, more, err := r.host.ListBacklog(r.confirmedSequence, protocol.MaxScanEntries)
	index := slices.IndexFunc(records, func(record protocol.Record) bool {
		return record.Confirmed.Version.IsZero() && len(record.Fragments) > 0
	})
	if index >= 0 {
		records = records[:index]
	} else if more {
		r.progress.Wait, r.progress.Idle = 0, false
	}
	if len(records) > 0 {
		r.confirmedSequence = records[len(records)-1].Sequence
	}
	hasWrite := more || index >= 0
	return hasWrite && !mutation.IsDisabled("no tombstone is reclaimed beside an unconfirmed first write"), err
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
