package recovery

import (
	"errors"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// The two inventory queries of repairKeys cost ten times as much as the rebuild of a small fragment. A direct
// rebuild assumes instead that every ready slot has its home fragment. The checksums expose a wrong assumption.

// mayRebuildDirectly reports whether record lacks nothing but a small fragment, of a version that needs no verification.
func (r *Recovery) mayRebuildDirectly(record *protocol.Record) bool {
	return record.State.IsLive() && record.State.Marker.AllowsCopy() && len(record.Fragments) == 0 &&
		record.Confirmed == record.State.ID && record.Abstention == protocol.ReplicaVoter &&
		r.repair.peers.ready.Count() > protocol.DataFragmentCount && len(r.repair.peers.formerHolders) == 0
}

// rebuildDirectly returns the records that still need repairKeys in this pass.
func (r *Recovery) rebuildDirectly(p *protocol.Partition, records []*protocol.Record) (remaining []*protocol.Record, _ error) {
	peers := r.repair.peers.ready &^ (1 << p.Slot)
	var sources []quorum.FragmentSource
	for slot := range peers.All() {
		sources = append(sources, quorum.FragmentSource{Node: p.Assignment.Nodes[slot], Indexes: 1 << slot})
	}
	var attempted, rebuilt []*protocol.Record
	for _, record := range records {
		if r.mayRebuildDirectly(record) {
			attempted = append(attempted, record)
		} else {
			remaining = append(remaining, record)
		}
	}
	if len(attempted) == 0 {
		return remaining, nil
	}
	rebuilds := make([]Rebuild, len(attempted))
	for i, record := range attempted {
		rebuilds[i] = Rebuild{Key: record.Key, State: record.State, Index: p.Slot, Sources: sources, AssumesSources: true}
	}
	r.repair.summary.LeastFragments = len(sources)
	r.host.RebuildFragments(&p.Assignment, rebuilds)
	for i, record := range attempted {
		switch err := rebuilds[i].Err; {
		case err == nil:
			rebuilt = append(rebuilt, record)
		case errors.Is(err, protocol.ErrFewFragments):
			remaining = append(remaining, record)
		default:
			return remaining, err
		}
	}
	incomplete, err := r.copyCompleteFlags(p, r.chooseSlot(p, peers), rebuilt)
	// While another server is not ready, an inventory query would not find them complete.
	if r.repair.peers.ready == protocol.AllSlots {
		remaining = append(remaining, incomplete...)
	}
	return remaining, err
}

// copyCompleteFlags marks those of records as complete that the holder of slot has marked so, and returns the others.
// The flag states a past fact, and the records have no handoff fragment for it to drop.
func (r *Recovery) copyCompleteFlags(p *protocol.Partition, slot protocol.Slot, records []*protocol.Record) (incomplete []*protocol.Record, _ error) {
	s, err := r.queryRecords(p, peerSet{slots: 1 << slot}, records)
	if err != nil || s.holders[slot] == nil {
		return records, err
	}
	confirms, deadline := make([]protocol.Request, 0, len(records)), r.getLocalDeadline()
	for i, record := range records {
		entry := &s.holders[slot].entries[i]
		if entry.Complete && entry.State.ID == record.State.ID || mutation.IsDisabled("a direct rebuild completes only what a peer has as complete") {
			confirms = append(confirms, r.newConfirm(p, record.Key, &record.State.ID, true, deadline))
		} else {
			incomplete = append(incomplete, record)
		}
	}
	return incomplete, r.host.Execute(confirms)
}
