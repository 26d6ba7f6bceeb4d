package protocol

import (
	"slices"

	"ecstore/internal/base/mutation"
)

// NodeID identifies a storage server. IDs start at 1 and are never reused.
type NodeID uint32

// PartitionID is the index of a partition in the cluster map.
type PartitionID uint32

// Epoch counts the membership changes of one partition, from 1.
type Epoch uint32

// MaxJoiningSlots leaves CommitQuorum slots whose holders have caught up.
const MaxJoiningSlots = MaxUnavailableSlots

// Assignment is the membership of one partition. Nodes changes only together with Epoch. Within an
// epoch, Joining and the lists of History only shrink.
type Assignment struct {
	Epoch Epoch
	Nodes [SlotCount]NodeID
	// Joining holds the slots whose server changed and has not yet reported that it caught up.
	Joining SlotSet
	// History is nil if no former holder is listed.
	History *HolderHistory `json:",omitempty"`
}

// HolderHistory lists the earlier holders of a partition. It is immutable, and shared by pointer.
type HolderHistory struct {
	// FormerHolders have lost their slots, the latest last. They serve fragments and never vote.
	FormerHolders []NodeID
	// Predecessors is in the order of LostEpoch. One that has got its slot back stays listed.
	Predecessors []Predecessor
}

// Predecessor is a server that has held a joining slot since the slot was last not joining.
type Predecessor struct {
	Node NodeID
	Slot Slot
	// LostEpoch is the first of those epochs in which Node did not hold Slot.
	LostEpoch Epoch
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

// GetFormerHolders returns HolderHistory.FormerHolders, which must not be modified.
func (a *Assignment) GetFormerHolders() []NodeID {
	if a.History == nil {
		return nil
	}
	return a.History.FormerHolders
}

// GetPredecessors returns HolderHistory.Predecessors, which must not be modified.
func (a *Assignment) GetPredecessors() []Predecessor {
	if a.History == nil {
		return nil
	}
	return a.History.Predecessors
}

// ListPredecessors returns the predecessors of slot, the first one first.
func (a *Assignment) ListPredecessors(slot Slot) []Predecessor {
	return slices.DeleteFunc(slices.Clone(a.GetPredecessors()), func(p Predecessor) bool { return p.Slot != slot })
}

// GetFirstPredecessor returns the server that held slot when it began joining, or the zero Predecessor.
func (a *Assignment) GetFirstPredecessor(slot Slot) Predecessor {
	for _, predecessor := range a.GetPredecessors() {
		if predecessor.Slot == slot {
			return predecessor
		}
	}
	return Predecessor{}
}

// IsFromEarlierAssignment reports whether a marker that node has with this KeyState.JoinEpoch is from a copy or from an
// earlier assignment period, and so no part of what the joining slot has acknowledged.
func (a *Assignment) IsFromEarlierAssignment(slot Slot, node NodeID, joinEpoch Epoch) bool {
	first := a.GetFirstPredecessor(slot)
	return node != first.Node && joinEpoch < first.LostEpoch
}

// provesSameHolder reports whether the holder of the joining slot, which also held it in epoch, cannot have
// lost it in between.
func (a *Assignment) provesSameHolder(slot Slot, epoch Epoch) bool {
	first := a.GetFirstPredecessor(slot)
	_, hasReturned := a.FindPredecessor(a.Nodes[slot])
	return a.Epoch <= epoch+1 || !hasReturned && first.Node != 0 && first.LostEpoch <= epoch
}

// IsEstablished reports whether no earlier epoch can still commit or collect votes, if the servers with
// hasStored have stored this one. That takes the holder and all predecessors of CommitQuorum slots.
func (a *Assignment) IsEstablished(hasStored func(NodeID) bool) bool {
	var slots SlotSet
	for slot := range AllSlots.All() {
		// A map of version 1 does not name the predecessors.
		isKnown := a.GetFirstPredecessor(slot).Node != 0 && !mutation.IsDisabled("joining slots count for a join")
		if hasStored(a.Nodes[slot]) && (isKnown || !a.Joining.Contains(slot)) {
			slots.Add(slot)
		}
	}
	for _, predecessor := range a.GetPredecessors() {
		if !hasStored(predecessor.Node) && !mutation.IsDisabled("a join needs the predecessors of the slots that it counts") {
			slots.Remove(predecessor.Slot)
		}
	}
	return slots.Count() >= CommitQuorum
}

// FindPredecessor returns the entry of node, if it is a predecessor.
func (a *Assignment) FindPredecessor(node NodeID) (Predecessor, bool) {
	for _, predecessor := range a.GetPredecessors() {
		if predecessor.Node == node {
			return predecessor, true
		}
	}
	return Predecessor{}, false
}

// IsListed reports whether node is a holder or a former holder, whose disk the partition may need.
func (a *Assignment) IsListed(node NodeID) bool {
	return slices.Contains(a.Nodes[:], node) || slices.Contains(a.GetFormerHolders(), node)
}

// Equal reports whether the two assignments have the same content.
func (a Assignment) Equal(other Assignment) bool {
	return a.Epoch == other.Epoch && a.Nodes == other.Nodes && a.Joining == other.Joining &&
		slices.Equal(a.GetFormerHolders(), other.GetFormerHolders()) && slices.Equal(a.GetPredecessors(), other.GetPredecessors())
}

// CanChangeHolder reports whether slot may go to node. A predecessor keeps the acknowledgements of its
// slot, so it can get only that slot back.
func (a *Assignment) CanChangeHolder(slot Slot, node NodeID) bool {
	_, isHolder := a.FindSlot(node)
	predecessor, isPredecessor := a.FindPredecessor(node)
	return !isHolder && (!isPredecessor || predecessor.Slot == slot) && (a.Joining|1<<slot).Count() <= MaxJoiningSlots
}

// ChangeHolder begins an epoch in which node holds slot. It requires CanChangeHolder.
func (a *Assignment) ChangeHolder(slot Slot, node NodeID) {
	previous := a.Nodes[slot]
	a.Epoch++
	a.Nodes[slot] = node
	a.Joining.Add(slot)
	others := slices.DeleteFunc(slices.Clone(a.GetFormerHolders()), func(former NodeID) bool { return former == node })
	history := &HolderHistory{FormerHolders: append(others, previous), Predecessors: slices.Clone(a.GetPredecessors())}
	if _, isPredecessor := a.FindPredecessor(previous); !isPredecessor {
		history.Predecessors = append(history.Predecessors, Predecessor{previous, slot, a.Epoch})
	}
	a.History = history
}

// FinishJoins records that the holders of slots have caught up. Their predecessors stay former holders.
func (a *Assignment) FinishJoins(slots SlotSet) {
	a.Joining &^= slots
	hasJoined := func(p Predecessor) bool { return slots.Contains(p.Slot) }
	if predecessors := a.GetPredecessors(); slices.ContainsFunc(predecessors, hasJoined) {
		a.History = &HolderHistory{FormerHolders: a.History.FormerHolders}
		for _, predecessor := range predecessors {
			if !hasJoined(predecessor) {
				a.History.Predecessors = append(a.History.Predecessors, predecessor)
			}
		}
	}
}

// Merge raises a to the latest membership that a and other show, and reports whether a changed.
func (a *Assignment) Merge(other *Assignment) bool {
	before := *a
	switch {
	case other.Epoch > a.Epoch:
		*a = *other
	case other.Epoch == a.Epoch:
		a.FinishJoins(^other.Joining)
		if other.Joining == 0 && other.History == nil {
			a.History = nil
		}
	}
	return *a != before
}
