package protocol

import "ecstore/internal/base/mutation"

// evidence extends votes with what decides whether a state is committed, and where its fragments
// are.
type evidence struct {
	votes
	latest [SlotCount]StateID
	// latestHeld holds the indexes that each slot has of the version in latest.
	latestHeld Placements
	// suspects holds the slots whose servers may have lost the state in latest, and caught up without it.
	suspects SlotSet
	// confirmed merges what the coordinator and all servers know to be confirmed.
	confirmed StateID
	// writeWatermark is the highest Consensus.WriteWatermark in any reply.
	writeWatermark DataTimestamp
	// fences holds those of all reported markers and confirmed states.
	fences []fence

	// reports and inventory come from the latest reply of each source that has an inventory.
	reports   [MaxSourceCount]fragmentReport
	inventory []InventoryEntry
	// verified holds the sources whose report had Reply.IsVerified.
	verified SlotSet
}

// fragmentReport is what one reply says about the fragments on its server.
type fragmentReport struct {
	boot BootID
	// held holds the indexes of durable, the version of the server's marker.
	durable, confirmed VersionID
	held               SlotSet
	// start and end locate the entries of the reply in evidence.inventory.
	start, end int32
}

// recordReply adds a usable reply. The omitted marker and values of a first one have been restored.
func (e *evidence) recordReply(slot Slot, replicaState ReplicaState, reply *Reply) {
	if !e.replied.Contains(slot) {
		e.recordReport(slot, reply)
	}
	e.recordVote(slot, replicaState, reply)
	e.latest[slot], e.latestHeld[slot] = reply.State.ID, reply.Held
	e.confirmed.Merge(&reply.Confirmed)
	if reply.Consensus != nil {
		e.writeWatermark = e.writeWatermark.Max(reply.Consensus.WriteWatermark)
	}
	e.recordFence(&reply.State.ID)
	e.recordFence(&reply.Confirmed)
}

func (e *evidence) recordReport(slot Slot, reply *Reply) {
	start := int32(len(e.inventory))
	e.inventory = append(e.inventory, reply.Inventory...)
	e.reports[slot] = fragmentReport{reply.Clock.Boot, reply.State.ID.Version.ID, reply.Confirmed.Version.ID, reply.Held, start, int32(len(e.inventory))}
	e.verified.Remove(slot)
	if reply.IsVerified {
		e.verified.Add(slot)
	}
}

// findHolders returns the slots that hold id or a newer state, by their latest reply.
func (e *evidence) findHolders(id *StateID) (holders SlotSet) {
	for slot := range (e.replied &^ e.suspects).All() {
		if e.latest[slot].Covers(id) {
			holders.Add(slot)
		}
	}
	return holders
}

// isCommitted reports whether no later read can return a state older than id. Each register may
// prove that with a quorum of its own.
func (e *evidence) isCommitted(id *StateID) bool {
	if e.confirmed.Covers(id) {
		return true
	}
	for register := range TimestampCount {
		single := StateID{Version: id.Version}
		single.Metadata[register] = id.Metadata[register]
		if !e.confirmed.Covers(&single) && e.findHolders(&single).Count() < CommitQuorum {
			return false
		}
	}
	return true
}

// findListed returns the indexes of version that slot has reported itself.
func (e *evidence) findListed(slot Slot, version VersionID) (indexes SlotSet) {
	report := &e.reports[slot]
	if report.durable == version {
		return report.held
	}
	for _, entry := range e.inventory[report.start:report.end] {
		if entry.Version == version {
			indexes.Add(entry.Index)
		}
	}
	return indexes
}

// findIndexes adds to findListed the slot list, for a fragment that landed after the report. An entry
// counts only while the server runs in the boot that stored the fragment, and only if the server
// reports another version, because otherwise its own report is exact.
func (e *evidence) findIndexes(slot Slot, state *State) SlotSet {
	report, version := &e.reports[slot], state.ID.Version.ID
	indexes := e.findListed(slot, version)
	// A server confirms a version after every land in its slot list, and has then retired none of
	// them but handoff fragments.
	if report.durable == version || report.confirmed == version && report.end-report.start < MaxInventory &&
		!mutation.IsDisabled("the slot list does not count a dropped handoff fragment") {
		return indexes
	}
	for index, holder := range &state.Marker.Holders {
		if holder == (Holder{slot, report.boot}) || mutation.IsDisabled("the slot list counts within one boot") && holder.Slot == slot && holder.Boot != 0 {
			indexes.Add(Slot(index))
		}
	}
	return indexes
}

// mayWriteBack is the write-back rule. Spreading the marker of an uncommitted version that cannot
// be rebuilt would turn a readable object into an error.
func (e *evidence) mayWriteBack(state *State, intact SlotSet) bool {
	return !state.IsLive() || intact.Count() >= DataFragmentCount || e.isCommitted(&StateID{Version: state.ID.Version}) ||
		mutation.IsDisabled("a write-back needs 10 intact fragments")
}
