package recovery

import (
	"iter"

	"ecstore/internal/protocol"
)

// MayAdvanceCursors reports whether a server with these partitions may store the Positions that
// its peers have reported. A cursor promises that the disk which stores it has every state that
// was complete on the peer at that Position. A stale partition may lack some; an empty or joining
// one ignores cursors.
func MayAdvanceCursors(partitions iter.Seq[*protocol.Partition]) bool {
	for p := range partitions {
		if p != nil && p.IsHolder && p.ReplicaState == protocol.ReplicaStale {
			return false
		}
	}
	return true
}

// adoptAssignment durably adopts next, if it is news.
func adoptAssignment(host LocalHost, next *protocol.Assignment) error {
	if p := host.GetPartition(); p.Adopt(host.GetNodeID(), next) == p {
		return nil
	}
	return host.UpdatePartition(func(p *protocol.Partition) *protocol.Partition { return p.Adopt(host.GetNodeID(), next) })
}

// join lets a new slot count once CommitQuorum unchanged slots have adopted its epoch. From then on
// no write can commit in an older epoch, in which the previous holder would count instead.
func (r *Recovery) join(p *protocol.Partition) error {
	replies, err := r.probeSlots(p, protocol.AllSlots&^p.Assignment.Joining&^(1<<p.Slot))
	if err != nil {
		return err
	}
	if replies.getReplied().Count() < protocol.CommitQuorum {
		return errEpochNotAdopted
	}
	if err := r.setReplicaState(p, protocol.ReplicaEmpty); err != nil {
		return err
	}
	r.delayCatchUp()
	return nil
}

// setReplicaState changes the replica state, unless the epoch has changed since p was loaded.
func (r *Recovery) setReplicaState(p *protocol.Partition, replicaState protocol.ReplicaState) error {
	return r.host.UpdatePartition(func(current *protocol.Partition) *protocol.Partition {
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
func (r *Recovery) releaseSlot(p *protocol.Partition) error {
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
