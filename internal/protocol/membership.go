package protocol

import "iter"

// NewFirstPartition returns the view of a server at its first start in a new cluster. An initial
// holder has acknowledged nothing yet, so it has nothing to catch up on.
func NewFirstPartition(self NodeID, assignment *Assignment) *Partition {
	p := (*Partition)(nil).Adopt(self, assignment)
	if p.ReplicaState == ReplicaEmpty {
		p.ReplicaState = ReplicaVoter
	}
	return p
}

// Restart returns the view that a stored one becomes at a start. The disk may be an old one.
func (p *Partition) Restart() *Partition {
	restarted := *p
	restarted.ReplicaState = max(p.ReplicaState, ReplicaStale)
	return &restarted
}

// Adopt returns the view of the server self after it has seen next, or p itself if next is nothing
// new. p is nil if the server has no record of the partition.
func (p *Partition) Adopt(self NodeID, next *Assignment) *Partition {
	var previous Assignment
	if p != nil {
		previous = p.Assignment
	}
	if next.Epoch < previous.Epoch || next.Epoch == previous.Epoch && previous.Joining&^next.Joining == 0 {
		return p
	}
	var adopted Partition
	if p != nil {
		adopted = *p
	}
	if next.Epoch == previous.Epoch {
		adopted.Assignment.Joining &= next.Joining
		return &adopted
	}
	slot, isHolder := next.FindSlot(self)
	keepsSlot := isHolder && adopted.IsHolder && slot == adopted.Slot
	adopted.Assignment, adopted.IsHolder = *next, isHolder
	switch {
	case !isHolder:
		// Slot keeps naming the slot whose fragments the server may still have.
		adopted.ReplicaState = ReplicaJoining
	case next.Joining.Contains(slot) && (!keepsSlot || next.Epoch > previous.Epoch+1):
		// Across a gap, the slot may have left the server and come back.
		adopted.Slot, adopted.ReplicaState = slot, ReplicaJoining
	case !keepsSlot:
		adopted.Slot, adopted.ReplicaState = slot, ReplicaEmpty
	}
	return &adopted
}

// IsVoter reports whether the server holds a slot and has caught up. p may be nil.
func (p *Partition) IsVoter() bool { return p != nil && p.IsHolder && p.ReplicaState == ReplicaVoter }

// MayAdvanceCursors reports whether a server with these partitions may store the Positions that
// its peers have reported. A cursor promises that the disk which stores it has every state that
// was complete on the peer at that Position. A stale partition may lack some; an empty or joining
// one ignores cursors.
func MayAdvanceCursors(partitions iter.Seq[*Partition]) bool {
	for p := range partitions {
		if p != nil && p.IsHolder && p.ReplicaState == ReplicaStale {
			return false
		}
	}
	return true
}

// adoptAssignment durably adopts next, if it is news.
func adoptAssignment(host LocalHost, next *Assignment) error {
	if p := host.GetPartition(); p.Adopt(host.GetNodeID(), next) == p {
		return nil
	}
	return host.UpdatePartition(func(p *Partition) *Partition { return p.Adopt(host.GetNodeID(), next) })
}

// join lets a new slot count once CommitQuorum unchanged slots have adopted its epoch. From then on
// no write can commit in an older epoch, in which the previous holder would count instead.
func (r *Recovery) join(p *Partition) error {
	replies, err := r.probeSlots(p, AllSlots&^p.Assignment.Joining&^(1<<p.Slot))
	if err != nil {
		return err
	}
	if replies.getReplied().Count() < CommitQuorum {
		return errEpochNotAdopted
	}
	if err := r.setReplicaState(p, ReplicaEmpty); err != nil {
		return err
	}
	r.delayCatchUp()
	return nil
}

// setReplicaState changes the replica state, unless the epoch has changed since p was loaded.
func (r *Recovery) setReplicaState(p *Partition, replicaState ReplicaState) error {
	return r.host.UpdatePartition(func(current *Partition) *Partition {
		if current.CheckEpoch(p.Assignment.Epoch) != nil {
			return current
		}
		updated := *current
		updated.ReplicaState = replicaState
		return &updated
	})
}

// releaseSlot drops the keys of a slot that the server no longer holds, once its new holder is
// complete. The Partition stays, so that proxies with an old map learn the new Assignment.
func (r *Recovery) releaseSlot(p *Partition) error {
	// In another epoch the server may have held a slot, even between two steps.
	if r.droppedEpoch == p.Assignment.Epoch || p.Assignment.Joining.Contains(p.Slot) {
		return nil
	}
	err := r.host.DropPartition(p.Assignment.Epoch)
	if r.move = (moveState{}); err == nil {
		r.droppedEpoch = p.Assignment.Epoch
	}
	// If the server gets a slot again, an operation in flight may still count a state that it has dropped.
	r.delayCatchUp()
	return err
}
