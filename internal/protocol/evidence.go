package protocol

// evidence extends votes with what decides whether a state is committed, and where its fragments
// are.
type evidence struct {
	votes
	latest [SlotCount]StateID
	// confirmed merges what the coordinator and all servers know to be confirmed.
	confirmed StateID

	// boots, confirmedVersions, held and inventory come from first replies.
	confirmedVersions [SlotCount]VersionID
	boots             [SlotCount]BootID
	held              [SlotCount]SlotSet
	inventory         []InventoryEntry
	// inventorySpans locates the entries of each slot in inventory.
	inventorySpans [SlotCount]struct{ start, end int32 }
	// trustsInventories ignores the slot list beside a complete inventory. The list also counts a
	// fragment that a scrub has dropped, but a read needs it for one that lands after the first reply.
	trustsInventories bool
}

// recordReply adds a usable reply, whose omitted marker and values have been restored.
func (e *evidence) recordReply(slot Slot, standing Standing, reply *Reply) {
	if !e.replied.Contains(slot) {
		e.boots[slot], e.held[slot], e.confirmedVersions[slot] = reply.Clock.Boot, reply.Held, reply.Confirmed.Version.ID
		span := &e.inventorySpans[slot]
		span.start = int32(len(e.inventory))
		e.inventory = append(e.inventory, reply.Inventory...)
		span.end = int32(len(e.inventory))
	}
	e.recordVote(slot, standing, reply)
	e.latest[slot] = reply.State.ID
	e.confirmed.Merge(&reply.Confirmed)
}

// findHolders returns the slots that hold id or a newer state, by their latest reply.
func (e *evidence) findHolders(id *StateID) (holders SlotSet) {
	for slot := range e.replied.All() {
		if e.latest[slot].Covers(id) {
			holders.Add(slot)
		}
	}
	return holders
}

// isCommitted reports whether no later read can return a state older than id. Each register may
// prove that with a quorum of its own.
func (e *evidence) isCommitted(id *StateID) bool {
	for register := range RegisterCount {
		single := StateID{Version: id.Version}
		single.Metadata[register] = id.Metadata[register]
		if !e.confirmed.Covers(&single) && e.findHolders(&single).Count() < CommitQuorum {
			return false
		}
	}
	return true
}

// findIndexes returns the indexes of state's version that slot is known to hold. A slot-list entry
// counts only while the server runs in the boot that stored the fragment, and only if the server
// reports another version, because otherwise its own report is exact.
func (e *evidence) findIndexes(slot Slot, state *State) (indexes SlotSet) {
	if e.first[slot].ID.Version == state.ID.Version {
		return e.held[slot]
	}
	span := e.inventorySpans[slot]
	for _, entry := range e.inventory[span.start:span.end] {
		if entry.Version == state.ID.Version.ID {
			indexes.Add(entry.Index)
		}
	}
	// A server confirms a version after every land in its slot list, and has then retired none of
	// them but handoff fragments.
	isExact := e.trustsInventories || e.confirmedVersions[slot] == state.ID.Version.ID
	if isExact && span.end-span.start < MaxInventory {
		return indexes
	}
	for index, holder := range &state.Marker.Holders {
		if holder == (Holder{slot, e.boots[slot]}) {
			indexes.Add(Slot(index))
		}
	}
	return indexes
}

// countIndexes returns the indexes of a live state's version on those of slots that replied.
func (e *evidence) countIndexes(slots SlotSet, state *State) (indexes SlotSet) {
	for slot := range (slots & e.replied).All() {
		indexes |= e.findIndexes(slot, state)
	}
	return indexes
}

// mayWriteBack is the write-back rule. Spreading the marker of an uncommitted version that cannot
// be rebuilt would turn a readable object into an error.
func (e *evidence) mayWriteBack(state *State, counted SlotSet) bool {
	return !state.IsLive() || counted.Count() >= DataFragmentCount || e.isCommitted(&StateID{Version: state.ID.Version})
}
