package protocol

import (
	"slices"
	"time"
)

// inventoryQuery holds what the slots of a partition report about some keys.
type inventoryQuery struct {
	keys []string
	// replied holds the slots that have an entry for every key, from one boot.
	replied       SlotSet
	entries       [SlotCount][]ScanEntry
	replicaStates [SlotCount]ReplicaState
	// clocks holds the first reading of each slot's clock, and deadlines the end of the inventory query's
	// validity on that clock.
	clocks, deadlines [SlotCount]Instant
	duration          time.Duration
}

// slotChanges holds commits and confirms, by the slot that is to execute them.
type slotChanges [SlotCount][]Request

// queryInventory has each of slots execute its changes, which may be nil, and then report keys. It
// waits for all reachable slots.
func (r *Recovery) queryInventory(p *Partition, slots SlotSet, keys []string, changes *slotChanges) (*inventoryQuery, error) {
	s := &inventoryQuery{keys: keys}
	var unsent slotChanges
	if changes != nil {
		unsent = *changes
	}
	start := r.host.Now().Uptime
	for {
		var requests [SlotCount]ScanRequest
		for slot := range slots.All() {
			request := &requests[slot]
			if request.Changes, unsent[slot] = splitChanges(unsent[slot]); len(unsent[slot]) == 0 {
				request.Keys = keys[len(s.entries[slot]):]
			}
			if len(request.Changes)+len(request.Keys) == 0 {
				slots.Remove(slot)
				s.replied.Add(slot)
			}
		}
		if slots == 0 {
			s.duration = r.host.Now().Uptime - start
			return s, nil
		}
		replies, err := r.scanSlots(p, slots, &requests)
		if err != nil {
			return nil, err
		}
		now := r.host.Now().Uptime
		for slot := range slots.All() {
			if !s.recordReply(slot, replies[slot], &requests[slot], now, start+r.timing.Deadline) {
				slots.Remove(slot)
			}
		}
	}
}

// splitChanges returns as many changes as fit one request, and the rest.
func splitChanges(changes []Request) (head, tail []Request) {
	count := 0
	for size := 0; count < min(len(changes), MaxScanEntries) && size < maxScanBytes; count++ {
		size += estimateSize(changes[count].Key, &changes[count].State)
	}
	return changes[:count], changes[count:]
}

// recordReply adds the entries of reply, which arrived by now, and reports whether it is usable.
func (s *inventoryQuery) recordReply(slot Slot, reply *ScanReply, request *ScanRequest, now, deadline time.Duration) bool {
	if reply == nil || reply.ReplicaState == ReplicaJoining ||
		len(reply.Entries) > len(request.Keys) || len(reply.Entries) == 0 && len(request.Keys) > 0 {
		return false
	}
	if s.clocks[slot].Boot == 0 {
		var clock PeerClock
		clock.Observe(reply.Clock, now, now)
		s.clocks[slot], s.deadlines[slot] = reply.Clock, clock.Translate(deadline)
	}
	s.entries[slot] = append(s.entries[slot], reply.Entries...)
	s.replicaStates[slot] = max(s.replicaStates[slot], reply.ReplicaState)
	return reply.Clock.Boot == s.clocks[slot].Boot
}

// keyInventory is the evidence of an inventory query about one key, and the state that repair works towards.
type keyInventory struct {
	evidence
	key            string
	inventoryQuery *inventoryQuery
	index          int
	// target has no marker if the key has no state that may be spread.
	target State
	// placements holds the counted indexes of a live target.
	placements Placements
}

// getKeyInventory evaluates the key with the given index.
func (s *inventoryQuery) getKeyInventory(index int) *keyInventory {
	f := &keyInventory{key: s.keys[index], inventoryQuery: s, index: index}
	for slot := range s.replied.All() {
		entry := f.getEntry(slot)
		f.recordReply(slot, max(s.replicaStates[slot], entry.Abstention), &Reply{
			Clock: s.clocks[slot], State: entry.State, Confirmed: entry.Confirmed, Held: entry.Held, Inventory: entry.Inventory,
		})
	}
	f.selectTarget(nil)
	return f
}

func (f *keyInventory) getEntry(slot Slot) *ScanEntry {
	return &f.inventoryQuery.entries[slot][f.index]
}

// selectTarget merges the states that the write-back rule allows if their listed fragments are intact,
// which gives the newest such version with its newest metadata. It counts no fragment of a version in
// damaged. Only voters propose: the marker of a restored disk may have been deleted by a tombstone
// that is gone.
func (f *keyInventory) selectTarget(damaged []VersionID) {
	f.target, f.placements = State{}, Placements{}
	for slot := range f.voters.All() {
		state := &f.first[slot]
		if f.target.ID.Covers(&state.ID) {
			continue
		}
		var listed SlotSet
		if !slices.Contains(damaged, state.ID.Version.ID) {
			listed = f.countListed(AllSlots, state.ID.Version.ID)
		}
		if f.mayWriteBack(state, listed) {
			f.target.Merge(state)
		}
	}
	if f.target.IsLive() {
		for slot := range f.replied.All() {
			f.placements[slot] = f.findListed(slot, f.target.ID.Version.ID)
		}
	}
}

// needsVerification reports whether writing the target back would commit a version by its fragments.
func (f *keyInventory) needsVerification() bool {
	return f.replied.Count() >= CommitQuorum && !f.mayWriteBack(&f.target, 0)
}

// listsAll reports whether the slots still list each of the placements of version.
func (f *keyInventory) listsAll(version VersionID, placements *Placements) bool {
	for slot, indexes := range placements {
		if indexes&^f.countListed(1<<slot, version) != 0 {
			return false
		}
	}
	return true
}

// isTargetCommitted reports whether there is a target, and it is committed.
func (f *keyInventory) isTargetCommitted() bool {
	return f.target.Marker != nil && f.isCommitted(&f.target.ID)
}

// isComplete reports whether all slots hold the target, each with its home fragment.
func (f *keyInventory) isComplete() bool {
	for slot := range AllSlots.All() {
		if !f.replied.Contains(slot) || f.latest[slot] != f.target.ID || f.target.IsLive() && !f.reports[slot].held.Contains(slot) {
			return false
		}
	}
	return true
}

// findSources adds the damaged fragments of a live target to its placements. Each stripe may have
// DataFragmentCount intact chunks although fewer fragments are intact.
func (f *keyInventory) findSources() Placements {
	sources := f.placements
	for slot := range f.replied.All() {
		for _, entry := range f.getEntry(slot).Inventory {
			if entry.Version == f.target.ID.Version.ID {
				sources[slot].Add(entry.Index)
			}
		}
	}
	return sources
}

// countFragments returns the number of reachable indexes of a live target.
func (f *keyInventory) countFragments() int { return f.placements.findUnion(AllSlots).Count() }

// selectHandoff returns the index that slot should hold besides its own, if the target would not
// survive two more losses. The servers decide separately, and agree because all pair the missing
// indexes with the free slots in the same order, from first.
func (f *keyInventory) selectHandoff(slot, first Slot) (_ Slot, exists bool) {
	if f.placements.SurvivesTwoLosses() {
		return 0, false
	}
	missing := AllSlots &^ f.replied &^ f.placements.findUnion(AllSlots)
	for offset := Slot(0); offset < SlotCount && missing != 0; offset++ {
		if free := (first + offset) % SlotCount; f.voters.Contains(free) && f.placements[free] == 1<<free {
			if free == slot {
				return missing.GetLowest(), true
			}
			missing.Remove(missing.GetLowest())
		}
	}
	return 0, false
}
