package protocol

import (
	"iter"
	"math/bits"
)

// The erasure code and the quorums that follow from it.
const (
	// SlotCount is the number of servers in a partition, and of fragments in a version.
	SlotCount = 14
	// DataFragmentCount distinct fragment indexes rebuild a version.
	DataFragmentCount = 10
	// CommitQuorum servers hold a committed state or a newer one.
	CommitQuorum = 10
	// MaxUnavailableSlots may be down, slow or joining while the others form a CommitQuorum.
	MaxUnavailableSlots = SlotCount - CommitQuorum
	// VoteQuorum voters intersect every CommitQuorum.
	VoteQuorum = MaxUnavailableSlots + 1
	// ParityFragmentCount servers may be lost, counted from the start of a write; see Placements.SurvivesFourLosses.
	ParityFragmentCount = SlotCount - DataFragmentCount
	// ToleratedLossCount further servers may be lost after the acknowledgement of a write that has already lost
	// some, or that an earlier release has made; see Placements.SurvivesTwoLosses.
	ToleratedLossCount = 2
	// MaxStaleServers of a partition may have lost data and not yet caught up.
	MaxStaleServers = 5
	// MaxRequestsPerSlot is a slot's share of the requests of one read. It gets more only out of the
	// unused shares of other slots.
	MaxRequestsPerSlot = 2
	// MaxReadRequests bounds the requests of one read.
	MaxReadRequests = MaxRequestsPerSlot * SlotCount
	// MaxSourceCount bounds the sources of one operation: the 14 slots, and the former holders that it asks.
	MaxSourceCount = MaxReadRequests
)

// Slot is a position in a partition, from 0 to SlotCount-1. It also names a fragment index,
// because slot i is the home of fragment i. Larger values name former holders; see Sender.BindSource.
type Slot uint8

// SlotSet is a set of slots, of sources or of fragment indexes.
type SlotSet uint32

// AllSlots contains every slot.
const AllSlots SlotSet = 1<<SlotCount - 1

// Contains reports whether slot is in the set.
func (s SlotSet) Contains(slot Slot) bool { return s>>slot&1 != 0 }

// Add puts slot in the set.
func (s *SlotSet) Add(slot Slot) { *s |= 1 << slot }

// Remove takes slot out of the set.
func (s *SlotSet) Remove(slot Slot) { *s &^= 1 << slot }

// Count returns the number of slots in the set.
func (s SlotSet) Count() int { return bits.OnesCount32(uint32(s)) }

// GetLowest returns the lowest slot of a set that is not empty.
func (s SlotSet) GetLowest() Slot { return Slot(bits.TrailingZeros32(uint32(s))) }

// All yields the slots in ascending order.
func (s SlotSet) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for ; s != 0; s &= s - 1 {
			if !yield(s.GetLowest()) {
				return
			}
		}
	}
}
