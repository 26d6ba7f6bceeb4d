package recovery

import (
	"errors"
	"fmt"
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// moveState is the progress of copying a slot from its holder in one epoch.
type moveState struct {
	epoch  protocol.Epoch
	slot   protocol.Slot
	cursor protocol.Position
	isDone bool
}

// copySlot copies one page of a planned move, straight from the slot's holder, which transfers a
// tenth of what decoding would. The copy is only a head start: after the epoch changes, catch-up
// and repair fetch whatever it skipped or missed.
func (r *Recovery) copySlot(p *protocol.Partition, slot protocol.Slot) error {
	if r.move.epoch != p.Assignment.Epoch || r.move.slot != slot {
		r.move, r.drop = moveState{epoch: p.Assignment.Epoch, slot: slot}, dropState{}
	}
	if r.move.isDone {
		return nil
	}
	var requests [protocol.SlotCount]protocol.ScanRequest
	requests[slot].ScanResume = protocol.ScanResume{Phase: protocol.ScanChanges, Cursor: r.move.cursor}
	replies, err := r.scanSlots(p, 1<<slot, &requests)
	if err != nil {
		return err
	}
	reply := replies[slot]
	if reply == nil {
		return fmt.Errorf("copy slot %d from node %d: %w", slot, p.Assignment.Nodes[slot], protocol.ErrNoQuorum)
	}
	if err := r.copyEntries(p, slot, reply.Entries); err != nil {
		return err
	}
	r.move.cursor, r.move.isDone = reply.Next.Cursor, !reply.More
	return nil
}

// copyEntries stores the confirmed entries, each marker after its fragment. Any error but
// ErrFewFragments fails the page, so that the slot keeps its holder.
func (r *Recovery) copyEntries(p *protocol.Partition, slot protocol.Slot, entries []protocol.ScanEntry) error {
	sources := []quorum.FragmentSource{{Node: p.Assignment.Nodes[slot], Indexes: 1 << slot}}
	var rebuilds []Rebuild
	var changes []Change
	for i := range entries {
		entry := &entries[i]
		if !entry.IsConfirmed() {
			continue
		}
		local, err := r.host.GetKey(entry.Key)
		if err != nil {
			return err
		}
		if entry.State.IsLive() && entry.Held.Contains(slot) && !local.GetHeld(entry.State.ID.Version.ID).Contains(slot) {
			rebuilds = append(rebuilds, Rebuild{Key: entry.Key, State: entry.State, Index: slot, Sources: sources})
		}
		// Complete retires the other indexes, damaged or not, and the source's flag may be older than the loss of those.
		hasOthers := slices.ContainsFunc(local.Fragments, func(f protocol.Fragment) bool { return f.Index != slot })
		isComplete := entry.Complete && (!hasOthers || mutation.IsDisabled("a copy keeps the fragments of an earlier assignment period"))
		changes = append(changes,
			Change{entry.Key, protocol.Mutation{Kind: protocol.MutationCommit, State: entry.State, Confirmed: entry.Confirmed}},
			Change{entry.Key, protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: entry.State.ID, Complete: isComplete, Home: slot}})
	}
	r.host.RebuildFragments(&p.Assignment, rebuilds)
	for i := range rebuilds {
		if err := rebuilds[i].Err; err != nil && !errors.Is(err, protocol.ErrFewFragments) {
			return err
		}
	}
	r.progress.ExaminedKeys += len(entries)
	return r.host.Apply(p.Assignment.Epoch, changes)
}
