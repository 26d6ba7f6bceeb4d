package quorum

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Evidence extends votes with what decides whether a state is committed, and where its fragments
// are.
type Evidence struct {
	Votes
	Latest [protocol.SlotCount]protocol.StateID
	// LatestHeld holds the indexes that each slot has of the version in latest.
	LatestHeld Placements
	// Boots shows which servers may have lost the state in latest, and caught up without it.
	Boots BootTracker
	// Doubted holds the suspects of boots that no ping is expected to clear.
	Doubted protocol.SlotSet
	// Confirmed merges what the coordinator and all servers know to be confirmed.
	Confirmed protocol.StateID
	// writeWatermark is the highest Consensus.WriteWatermark in any reply.
	writeWatermark protocol.DataTimestamp
	// Fences holds those of all reported markers and confirmed states.
	Fences []protocol.Fence

	// Reports and inventory come from the latest reply of each source that has an inventory.
	Reports   [protocol.MaxSourceCount]FragmentReport
	Inventory []protocol.InventoryEntry
	// Verified holds the sources whose report had Reply.IsVerified.
	Verified protocol.SlotSet
}

// FragmentReport is what one reply says about the fragments on its server.
type FragmentReport struct {
	boot protocol.BootID
	// held holds the indexes of durable, the version of the server's marker.
	Durable, Confirmed protocol.VersionID
	held               protocol.SlotSet
	// start and end locate the entries of the reply in evidence.inventory.
	start, end int32
}

// RecordReply adds a usable reply. The omitted marker and values of a first one have been restored.
func (e *Evidence) RecordReply(slot protocol.Slot, replicaState protocol.ReplicaState, reply *protocol.Reply) {
	if !e.Replied.Contains(slot) {
		e.RecordReport(slot, reply)
	}
	e.RecordVote(slot, replicaState, reply)
	e.Latest[slot], e.LatestHeld[slot] = reply.State.ID, reply.Held
	e.Confirmed.Merge(&reply.Confirmed)
	if reply.Consensus != nil {
		e.writeWatermark = e.writeWatermark.Max(reply.Consensus.WriteWatermark)
	}
	e.recordFence(&reply.State.ID)
	e.recordFence(&reply.Confirmed)
}

func (e *Evidence) RecordReport(slot protocol.Slot, reply *protocol.Reply) {
	start := int32(len(e.Inventory))
	e.Inventory = append(e.Inventory, reply.Inventory...)
	e.Reports[slot] = FragmentReport{reply.Clock.Boot, reply.State.ID.Version.ID, reply.Confirmed.Version.ID, reply.Held, start, int32(len(e.Inventory))}
	e.Verified.Remove(slot)
	if reply.IsVerified {
		e.Verified.Add(slot)
	}
}

// FindHolders returns the slots that hold id or a newer state, by a reply that need not be repeated.
func (e *Evidence) FindHolders(id *protocol.StateID) protocol.SlotSet {
	return e.findReportedHolders(id) &^ e.Doubted
}

// findReportedHolders returns the slots that hold id or a newer state, by their latest reply.
func (e *Evidence) findReportedHolders(id *protocol.StateID) (holders protocol.SlotSet) {
	for slot := range e.Replied.All() {
		if e.Latest[slot].Covers(id) {
			holders.Add(slot)
		}
	}
	return holders
}

// IsCommitted reports whether no later read can return a state older than id. Each register may
// prove that with a quorum of its own.
func (e *Evidence) IsCommitted(id *protocol.StateID) bool {
	if e.Confirmed.Covers(id) {
		return true
	}
	for register := range protocol.TimestampCount {
		single := protocol.StateID{Version: id.Version}
		single.Metadata[register] = id.Metadata[register]
		if !e.Confirmed.Covers(&single) && !e.Boots.hasQuorum(e.findReportedHolders(&single)) {
			return false
		}
	}
	return true
}

// FindListed returns the indexes of version that slot has reported itself.
func (e *Evidence) FindListed(slot protocol.Slot, version protocol.VersionID) (indexes protocol.SlotSet) {
	report := &e.Reports[slot]
	if report.Durable == version {
		return report.held
	}
	for _, entry := range e.Inventory[report.start:report.end] {
		if entry.Version == version {
			indexes.Add(entry.Index)
		}
	}
	return indexes
}

// FindIndexes adds to FindListed the slot list, for a fragment that landed after the report. An entry
// counts only while the server runs in the boot that stored the fragment, and only if the server
// reports another version, because otherwise its own report is exact.
func (e *Evidence) FindIndexes(slot protocol.Slot, state *protocol.State) protocol.SlotSet {
	report, version := &e.Reports[slot], state.ID.Version.ID
	indexes := e.FindListed(slot, version)
	// A server confirms a version after every land in its slot list, and has then retired none of
	// them but handoff fragments.
	if report.Durable == version || report.Confirmed == version && report.end-report.start < protocol.MaxInventory &&
		!mutation.IsDisabled("the slot list does not count a dropped handoff fragment") {
		return indexes
	}
	for index, holder := range &state.Marker.Holders {
		if holder == (protocol.Holder{Slot: slot, Boot: report.boot}) || mutation.IsDisabled("the slot list counts within one boot") && holder.Slot == slot && holder.Boot != 0 {
			indexes.Add(protocol.Slot(index))
		}
	}
	return indexes
}

// MayWriteBack is the write-back rule. Spreading the marker of an uncommitted version that cannot
// be rebuilt would turn a readable object into an error.
func (e *Evidence) MayWriteBack(state *protocol.State, intact protocol.SlotSet) bool {
	return !state.IsLive() || intact.Count() >= protocol.DataFragmentCount || e.IsCommitted(&protocol.StateID{Version: state.ID.Version}) ||
		mutation.IsDisabled("a write-back needs 10 intact fragments")
}

// HasUnconfirmedState reports whether the latest reply of some slot has a state that is not known to be confirmed.
func (e *Evidence) HasUnconfirmedState() bool {
	for slot := range e.Replied.All() {
		if !e.Confirmed.Covers(&e.Latest[slot]) {
			return true
		}
	}
	return false
}

// HasUnprovenQuorum reports whether a version or a state would be committed if no holder were a suspect.
func (e *Evidence) HasUnprovenQuorum() bool {
	for slot := range e.Replied.All() {
		for _, id := range [...]protocol.StateID{{Version: e.Latest[slot].Version}, e.Latest[slot]} {
			if e.FindHolders(&id).Count() >= protocol.CommitQuorum && !e.IsCommitted(&id) {
				return true
			}
		}
	}
	return false
}

// MayBeSettled reports whether further votes can make MustNotSpread true for version. Slots that do not vote yet count for a
// write-back, which could otherwise begin before those votes.
func (e *Evidence) MayBeSettled(version protocol.Version) bool {
	return version.IsBelowWriteWatermark(e.writeWatermark) && !e.IsCommitted(&protocol.StateID{Version: version}) &&
		!mutation.IsDisabled("a read collects its votes before it spreads a settled version")
}

// MustNotSpread reports whether the votes prove that version is not committed, and a conditional change or an update has passed it. Its marker
// is then from a disk that was absent during the settlement. watermark is a result of findOldestCurrent.
func (e *Evidence) MustNotSpread(version protocol.Version, watermark *protocol.State) bool {
	if watermark == nil || version.Compare(watermark.ID.Version) <= 0 {
		return false
	}
	return version.IsBelowWriteWatermark(e.writeWatermark) && !mutation.IsDisabled("a settled version is not written back") || e.isInvalidated(version, watermark)
}
