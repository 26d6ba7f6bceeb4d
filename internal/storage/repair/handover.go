package repair

import (
	"errors"
	"fmt"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc/wire"
)

const handoverPageSize = 256

func (w *worker) formatPreviousHolderRecord() string {
	return fmt.Sprint(previousHolderRecordPrefix, w.id)
}

// recordPreviousHolder stores from which node the server takes over a slot, if view gives it one.
func (w *worker) recordPreviousHolder(current, view *protocol.Partition) error {
	if current == nil || current.IsHolder || !view.IsHolder {
		return nil
	}
	return w.service.putRecord(w.formatPreviousHolderRecord(), wire.AppendUvarint(nil, uint64(current.Assignment.Nodes[view.Slot])))
}

// findPreviousHolder returns 0 if the node is unknown, dead or removed.
func (w *worker) findPreviousHolder() (id protocol.NodeID, _ error) {
	s := w.service
	err := s.decodeRecord(w.formatPreviousHolderRecord(), func(r *wire.Reader) { id = protocol.NodeID(r.ReadUvarint32()) })
	if node := s.Control.GetMap().GetNode(id); err != nil || node == nil || node.State.IsLost() {
		return 0, err
	}
	return id, nil
}

// finishHandover withholds the first progress.Joined of an epoch until copyFromPreviousHolder has
// succeeded, because that report makes the previous holder drop the partition.
func (w *worker) finishHandover(progress recovery.Progress) recovery.Progress {
	if previous := w.getProgress(); !progress.Joined || previous.Joined && previous.Epoch == progress.Epoch {
		return progress
	}
	if err := w.copyFromPreviousHolder(); err != nil {
		progress.Joined, progress.Idle, progress.Wait = false, false, w.service.Timing.GetRecoveryInterval()
		progress.Err = errors.Join(progress.Err, fmt.Errorf("copy from the previous holder: %w", err))
	}
	return progress
}

// copyFromPreviousHolder fetches the fragments that the server still lacks after its join. An object
// that was written after the copy of a planned move may have its tenth fragment only there.
func (w *worker) copyFromPreviousHolder() error {
	previousHolder, err := w.findPreviousHolder()
	view := w.GetPartition()
	if previousHolder == 0 || !view.IsHolder {
		return err
	}
	assignment := view.Assignment
	assignment.Nodes[view.Slot] = previousHolder
	for after := uint64(0); ; {
		records, more, err := w.ListBacklog(after, handoverPageSize)
		if err != nil {
			return err
		}
		rebuilds, err := w.planHandover(view, previousHolder, records)
		if err != nil {
			return err
		}
		w.RebuildFragments(&assignment, rebuilds)
		for i := range rebuilds {
			if err := rebuilds[i].Err; err != nil && !errors.Is(err, protocol.ErrFewFragments) {
				return err
			}
		}
		if !more {
			return nil
		}
		after = records[len(records)-1].Sequence
	}
}

// planHandover returns a copy for each version of records that may be current, and whose fragment the server
// lacks. An unconfirmed marker may cover the current version, which a read then finds.
func (w *worker) planHandover(view *protocol.Partition, previousHolder protocol.NodeID, records []protocol.Record) (rebuilds []recovery.Rebuild, _ error) {
	addRebuild := func(record *protocol.Record, state *protocol.State) {
		if state.IsLive() && !record.GetHeld(state.ID.Version.ID).Contains(view.Slot) {
			rebuilds = append(rebuilds, recovery.PlanCopy(record.Key, state, view.Slot, previousHolder))
		}
	}
	var unconfirmed []*protocol.Record
	var keys []string
	for i := range records {
		record := &records[i]
		if record.Abstention != protocol.ReplicaVoter {
			return nil, fmt.Errorf("the current version of key %q is not known yet", record.Key)
		}
		if addRebuild(record, &record.State); record.Confirmed.Version != record.State.ID.Version {
			unconfirmed, keys = append(unconfirmed, record), append(keys, record.Key)
		}
	}
	reads := make([]protocol.Read, len(keys))
	w.RunReads(&view.Assignment, keys, reads)
	for i, record := range unconfirmed {
		if err := reads[i].Err(); err != nil {
			return nil, fmt.Errorf("read key %q: %w", record.Key, err)
		}
		if current := reads[i].Result(); current.ID.Version != record.State.ID.Version {
			addRebuild(record, current)
		}
	}
	return rebuilds, nil
}
