package recovery

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// waitingPrefix says that in epoch every record of the backlog up to sequence only waits for other servers. A change gives a
// record a new sequence, so that stays true. A listing can leave out a record without reading it only if that has one
// fragment, and behind a slow or dead server five slots have two.
type waitingPrefix struct {
	epoch    protocol.Epoch
	sequence uint64
}

// waitsOnlyForPeers reports whether record is confirmed, and has no work that only the server of slot home can do.
func waitsOnlyForPeers(record *protocol.Record, home protocol.Slot) bool {
	isOtherVersion := func(f protocol.Fragment) bool { return f.Version != record.State.ID.Version.ID }
	return mutation.IsDisabled("a pass skips only records that wait for other servers") || record.State.Marker != nil && record.Confirmed == record.State.ID && !record.Consensus.IsOpen() &&
		!record.IsDefective(home) && !slices.ContainsFunc(record.Fragments, isOtherVersion)
}

// listOwnWork is Host.ListUnsettled that reads the records of the waitingPrefix only once, however many passes follow.
func (r *Recovery) listOwnWork(p *protocol.Partition, after uint64) (records []protocol.Record, more bool, err error) {
	prefix := &r.repair.waiting
	if prefix.epoch != p.Assignment.Epoch {
		*prefix = waitingPrefix{epoch: p.Assignment.Epoch}
	}
	prefix.sequence = max(prefix.sequence, r.repair.deferral.backlogStart)
	// The listing may have some changes after feedEnd, and lack others.
	feedEnd := r.host.GetPosition().Sequence
	records, more, err = r.host.ListUnsettled(p.Slot, max(after, prefix.sequence), repairPageSize)
	if err != nil || after > prefix.sequence {
		return records, more, err
	}
	if index := slices.IndexFunc(records, func(record protocol.Record) bool { return !waitsOnlyForPeers(&record, p.Slot) }); index >= 0 {
		feedEnd = min(feedEnd, records[index].Sequence-1)
	} else if more {
		feedEnd = min(feedEnd, records[len(records)-1].Sequence)
	}
	prefix.sequence = max(prefix.sequence, feedEnd)
	return records, more, nil
}
