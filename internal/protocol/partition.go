package protocol

// Partition is one server's view of a partition. A published Partition is immutable.
type Partition struct {
	// Assignment is the newest one that the server has adopted.
	Assignment Assignment
	// IsHolder is false once Assignment gives the server no slot.
	IsHolder     bool
	Slot         Slot
	ReplicaState ReplicaState
	// Reclaimed is the highest timestamp of a tombstone reclaimed here or learned in catch-up.
	Reclaimed DataTimestamp
	// ReclaimedSequence is the least cursor that has seen every tombstone that is gone from the
	// server's change feed.
	ReclaimedSequence uint64
}

// Admit decides whether the server may execute request at the instant now. p is nil for a
// partition that the server does not know.
//
// An admitted change must be ordered before the adoption of a later epoch and before any barrier
// that begins later, however long the server pauses in between.
func (p *Partition) Admit(request *Request, now Instant) Status {
	switch {
	case p == nil || !p.IsHolder:
		return StatusNotHolder
	case request.Kind != RequestRead && !request.Fragment.More && request.Epoch < p.Assignment.Epoch:
		// Only its last piece makes a fragment count, so a long upload outlives an epoch.
		return StatusStaleEpoch
	case request.NeedsDeadline() && (request.Deadline.Boot != now.Boot || request.Deadline.Uptime < now.Uptime):
		return StatusExpired
	}
	return StatusOK
}

// CheckEpoch fails if the server has left epoch. A recovery step can be suspended for any time, and what
// it decided may meanwhile have become the data of another slot.
func (p *Partition) CheckEpoch(epoch Epoch) error {
	if p.Assignment.Epoch != epoch {
		return errEpochChanged
	}
	return nil
}

// BeginReply resets reply, keeping the capacity of its slices, and fills in the fields that do not
// depend on the key. p must have been loaded before the KeyState that completes the reply, and
// must still be the server's view after it: otherwise the reply could pair a vote with a state from
// before catch-up, an absent key with a Reclaimed from before its tombstone was reclaimed, or an
// old epoch with a state from after the adoption of a new one.
func (p *Partition) BeginReply(reply *Reply, requestEpoch Epoch, status Status, now Instant) {
	*reply = Reply{Status: status, Clock: now, Inventory: reply.Inventory[:0], Fragments: reply.Fragments[:0]}
	if p == nil {
		return
	}
	reply.Epoch, reply.ReplicaState, reply.Reclaimed = p.Assignment.Epoch, p.ReplicaState, p.Reclaimed
	if requestEpoch < p.Assignment.Epoch {
		reply.Assignment = &p.Assignment
	}
}
