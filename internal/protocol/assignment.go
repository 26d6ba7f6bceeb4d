package protocol

// NodeID identifies a storage server. IDs start at 1 and are never reused.
type NodeID uint32

// PartitionID is the index of a partition in the cluster map.
type PartitionID uint32

// Epoch counts the membership changes of one partition, from 1.
type Epoch uint32

// MaxJoiningSlots leaves CommitQuorum unchanged slots, which must all adopt a new epoch before a
// joining server counts.
const MaxJoiningSlots = MaxUnavailableSlots

// Assignment is the membership of one partition. Nodes changes only together with Epoch.
type Assignment struct {
	Epoch Epoch
	Nodes [SlotCount]NodeID
	// Joining holds the slots whose server changed and has not yet reported that it caught up.
	// The control plane clears a slot without changing Epoch, and never exceeds MaxJoiningSlots.
	Joining SlotSet
}

// FindSlot returns the slot that node holds.
func (a *Assignment) FindSlot(node NodeID) (Slot, bool) {
	for slot, holder := range a.Nodes {
		if holder == node {
			return Slot(slot), true
		}
	}
	return 0, false
}
