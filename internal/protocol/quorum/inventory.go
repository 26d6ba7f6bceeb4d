package quorum

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// FragmentSource is a server with fragments of one version.
type FragmentSource struct {
	Node    protocol.NodeID
	Indexes protocol.SlotSet
}

// FindIndexes returns the indexes that any of sources has.
func FindIndexes(sources []FragmentSource) (indexes protocol.SlotSet) {
	for _, source := range sources {
		indexes |= source.Indexes
	}
	return indexes
}

// KeyInventory is what the servers of a partition have reported about one key in one epoch. Repair and
// collection take their decisions from it, by the same rules as a Read.
type KeyInventory struct {
	Evidence
	// Target is the state that repair works towards. It has no marker if no state may be spread.
	Target protocol.State
	// isUndecided says that there is no Target because of a version for which isUndecidable holds.
	isUndecided bool
	// entries holds the reports whose markers count, and sources all reports.
	entries [protocol.SlotCount]*protocol.ScanEntry
	sources []sourceEntry
}

type sourceEntry struct {
	node protocol.NodeID
	*protocol.ScanEntry
}

// AddSource counts the fragments of entry, and ignores its marker.
func (f *KeyInventory) AddSource(node protocol.NodeID, entry *protocol.ScanEntry) {
	if f.sources == nil {
		f.sources = make([]sourceEntry, 0, protocol.SlotCount)
	}
	f.sources = append(f.sources, sourceEntry{node, entry})
}

// AddHolder counts the fragments and the marker of the holder of slot, which is not ReplicaJoining.
func (f *KeyInventory) AddHolder(node protocol.NodeID, slot protocol.Slot, replicaState protocol.ReplicaState, reclaimed, markerWatermark protocol.DataTimestamp, entry *protocol.ScanEntry) {
	f.AddSource(node, entry)
	f.entries[slot] = entry
	f.RecordReply(slot, max(replicaState, entry.Abstention), &protocol.Reply{State: entry.State, Confirmed: entry.Confirmed, Consensus: entry.Consensus, Reclaimed: reclaimed, MarkerWatermark: markerWatermark})
}

// GetReplied returns the slots of AddHolder.
func (f *KeyInventory) GetReplied() protocol.SlotSet { return f.Replied }

// GetEntry returns the report of one of GetReplied.
func (f *KeyInventory) GetEntry(slot protocol.Slot) *protocol.ScanEntry { return f.entries[slot] }

// SelectTarget merges the states that the write-back rule allows if their stored fragments pass a verification,
// which gives the newest such version with its newest metadata. It counts no fragment of a version in
// rejected. The marker of a restored disk may have been deleted by a tombstone that is gone, so a
// stale server proposes only what a Read would have to believe.
func (f *KeyInventory) SelectTarget(rejected []protocol.VersionID) {
	f.Target = protocol.State{}
	proposers := f.Voters
	if !f.HasQuorum(false) && f.HasQuorum(true) && !mutation.IsDisabled("non-empty replicas propose a target if there are too few voters") {
		proposers = f.NonEmptyReplicas
	}
	watermark := f.findOldestCurrent(protocol.RegisterHeaders, true)
	var undecidable protocol.StateID
	for slot := range proposers.All() {
		state := &f.entries[slot].State
		if f.Target.ID.Covers(&state.ID) || f.MayBeReclaimed(state.ID.Version) || f.MustNotSpread(state.ID.Version, watermark) {
			continue
		}
		if f.isUndecidable(state, watermark) {
			undecidable.Merge(&protocol.StateID{Version: state.ID.Version})
			continue
		}
		// MayForget takes a version that is passed over for uncommitted.
		if f.IsFenced(state) && !f.IsCommitted(&protocol.StateID{Version: state.ID.Version}) && !mutation.IsDisabled("repair spreads no fenced version") {
			continue
		}
		stored := f.findReachable(state.ID.Version.ID, (*protocol.ScanEntry).FindStored)
		if mutation.IsDisabled("repair commits an unfinished version from damaged fragments") {
			stored = f.findReachable(state.ID.Version.ID, (*protocol.ScanEntry).FindListed)
		}
		if slices.Contains(rejected, state.ID.Version.ID) {
			stored = 0
		}
		if f.MayWriteBack(state, stored) {
			f.Target.Merge(state)
		}
	}
	f.isUndecided = !f.Target.ID.Covers(&undecidable)
	if f.isUndecided {
		f.Target = protocol.State{}
	}
}

// findReachable returns the indexes of version that FindIndexes finds on any source.
func (f *KeyInventory) findReachable(version protocol.VersionID, findIndexes func(*protocol.ScanEntry, protocol.VersionID) protocol.SlotSet) (indexes protocol.SlotSet) {
	for _, source := range f.sources {
		indexes |= findIndexes(source.ScanEntry, version)
	}
	return indexes
}

// NeedsVerification reports whether writing the target back would commit a version by its fragments.
func (f *KeyInventory) NeedsVerification() bool {
	return f.Replied.Count() >= protocol.CommitQuorum && !f.MayWriteBack(&f.Target, 0) && !mutation.IsDisabled("repair verifies a version before it commits it")
}

// ListSources returns the servers with fragments of a live target, damaged ones included. Each stripe may
// have DataFragmentCount intact chunks although fewer fragments are intact.
func (f *KeyInventory) ListSources() []FragmentSource {
	sources := make([]FragmentSource, 0, len(f.sources))
	for _, source := range f.sources {
		if indexes := source.FindStored(f.Target.ID.Version.ID); indexes != 0 {
			sources = append(sources, FragmentSource{source.node, indexes})
		}
	}
	return sources
}

// ListsAll reports whether each of sources still lists its fragments of version.
func (f *KeyInventory) ListsAll(version protocol.VersionID, sources []FragmentSource) bool {
	for _, expected := range sources {
		if !slices.ContainsFunc(f.sources, func(source sourceEntry) bool {
			return source.node == expected.Node && expected.Indexes&^source.FindStored(version) == 0
		}) {
			return false
		}
	}
	return true
}

// IsTargetCommitted reports whether there is a target, and it is committed.
func (f *KeyInventory) IsTargetCommitted() bool {
	return f.Target.Marker != nil && f.IsCommitted(&f.Target.ID)
}

// IsTargetVersionCommitted is IsTargetCommitted without the metadata, of which an update may always be in flight.
func (f *KeyInventory) IsTargetVersionCommitted() bool {
	return f.Target.Marker != nil && f.IsCommitted(&protocol.StateID{Version: f.Target.ID.Version})
}

// FindLagging returns the slots that replied and lack the target.
func (f *KeyInventory) FindLagging() protocol.SlotSet {
	return f.Replied &^ f.FindHolders(&f.Target.ID)
}

// HasHomeFragment reports whether slot lists its own fragment of a live target.
func (f *KeyInventory) HasHomeFragment(slot protocol.Slot) bool {
	return f.Replied.Contains(slot) && f.entries[slot].FindListed(f.Target.ID.Version.ID).Contains(slot)
}

// CountFragments returns the number of reachable indexes of a live target.
func (f *KeyInventory) CountFragments() int {
	return f.findReachable(f.Target.ID.Version.ID, (*protocol.ScanEntry).FindListed).Count()
}

// MayBeReadable reports whether reading the stored bytes can yield a live target of key. No report shows which chunks of a
// damaged fragment are intact, or whether a fragment of the copy slot is a whole copy, so only the attempt proves it. An empty object needs only its marker.
func (f *KeyInventory) MayBeReadable(key string) bool {
	stored := f.findReachable(f.Target.ID.Version.ID, (*protocol.ScanEntry).FindStored)
	return stored.Count() >= protocol.DataFragmentCount || f.Target.Marker.Size == 0 || f.Target.Marker.AllowsCopy() && stored.Contains(protocol.GetCopySlot(key))
}

// IsComplete reports whether all slots hold the target, each with its home fragment.
func (f *KeyInventory) IsComplete() bool {
	return f.isVersionComplete(f.Target.ID.Version.ID) &&
		!slices.ContainsFunc(f.entries[:], func(entry *protocol.ScanEntry) bool { return entry.State.ID != f.Target.ID })
}

// isVersionComplete is IsComplete for any version, whatever metadata the slots have.
func (f *KeyInventory) isVersionComplete(version protocol.VersionID) bool {
	for slot, entry := range f.entries {
		if entry == nil || entry.State.ID.Version.ID != version || entry.State.IsLive() && !entry.Held.Contains(protocol.Slot(slot)) {
			return false
		}
	}
	return true
}

// SelectHandoff returns the index that slot should hold besides its own, if the holders' fragments of the
// target would not survive two more losses. The servers decide separately, and agree because all pair the
// missing indexes with the free slots in the same order, from first.
func (f *KeyInventory) SelectHandoff(slot, first protocol.Slot) (_ protocol.Slot, exists bool) {
	var placements Placements
	for holder := range f.Replied.All() {
		placements[holder] = f.entries[holder].FindListed(f.Target.ID.Version.ID)
	}
	if placements.SurvivesTwoLosses() {
		return 0, false
	}
	missing := protocol.AllSlots &^ f.Replied &^ placements.findUnion(protocol.AllSlots)
	for offset := protocol.Slot(0); offset < protocol.SlotCount && missing != 0; offset++ {
		if free := (first + offset) % protocol.SlotCount; f.Voters.Contains(free) && placements[free] == 1<<free {
			if free == slot {
				return missing.GetLowest(), true
			}
			missing.Remove(missing.GetLowest())
		}
	}
	return 0, false
}

// IsAbandoned reports whether no read will ever need version, given a settled inventory query that began
// after its writer's deadline. A slot that had its marker during the inventory query and reports another has
// moved to a newer version, so the newest reported version must be one that supersedes it for good.
func (f *KeyInventory) IsAbandoned(version protocol.VersionID) bool {
	if mutation.IsDisabled("only abandoned fragments are collected") {
		return true
	}
	if f.Voters != protocol.AllSlots {
		return false
	}
	var newest protocol.Version
	for _, entry := range f.entries {
		if entry.State.ID.Version.ID == version {
			return false
		}
		if entry.State.ID.Version.Compare(newest) > 0 {
			newest = entry.State.ID.Version
		}
	}
	// A proposal can become a marker. A base or a confirmed state above all markers may have replaced that of version.
	for _, entry := range f.entries {
		if c := entry.Consensus; c != nil && c.Proposal != nil && !mutation.IsDisabled("the fragments of a proposal are not collected") &&
			(c.Proposal.State.ID.Version.ID == version || c.Proposal.Base.Version.Compare(newest) > 0) {
			return false
		}
	}
	// The accept of an open promise may be on a former holder, which can get a slot again. Only a higher accept voids it.
	for _, entry := range f.entries {
		if c := entry.Consensus; c != nil && c.Promise != c.Accepted && !mutation.IsDisabled("no fragment is collected while a promise lacks its accept") {
			return false
		}
	}
	// A create is above the reclaimed timestamp, unlike the confirm of a deleted version on a restored disk.
	isRestored := newest.IsZero() && f.Confirmed.Version.Timestamp.Compare(f.absentReclaimed) <= 0
	if !isRestored && f.Confirmed.Version.Compare(newest) > 0 && slices.ContainsFunc(f.entries[:], func(entry *protocol.ScanEntry) bool { return entry.Consensus != nil }) {
		return false
	}
	return f.FindReporters(newest) == protocol.AllSlots || !newest.IsZero() && f.Confirmed.Version == newest
}

// IsResolved reports whether the holders will never need a fragment of version from another server: it is
// complete, superseded or abandoned. The timestamp of version is zero if it is unknown. mayBeAbandoned says that the
// inventory query meets the conditions of IsAbandoned.
func (f *KeyInventory) IsResolved(version protocol.Version, mayBeAbandoned bool) bool {
	isSuperseded := !version.IsZero() && version.Compare(f.Confirmed.Version) < 0
	return isSuperseded || f.isVersionComplete(version.ID) || mayBeAbandoned && f.IsAbandoned(version.ID)
}

// MayForget reports whether slot may remove its marker, that of state, given a settled inventory query that began
// after its writer's deadline. VoteQuorum voters prove the version uncommitted, and SelectTarget has
// passed it over. Its holders take turns, so that only one abstains at a time.
func (f *KeyInventory) MayForget(slot protocol.Slot, state *protocol.State) bool {
	if mutation.IsDisabled("the markers of a committed version stay") {
		return f.CountFragments() < protocol.DataFragmentCount
	}
	if f.isUndecided && !mutation.IsDisabled("the markers of an undecidable version stay") {
		return false
	}
	if f.Voters != protocol.AllSlots || f.entries[slot].State.ID != state.ID || f.Target.ID.Covers(&state.ID) {
		return false
	}
	for other, entry := range f.entries {
		goesFirst := protocol.Slot(other) < slot && !f.Target.ID.Covers(&entry.State.ID) && !mutation.IsDisabled("abandoned markers are removed in turn")
		if goesFirst || len(entry.Inventory) == protocol.MaxInventory {
			return false
		}
	}
	// An unconfirmed older state may be committed only together with this marker.
	return f.Confirmed.Covers(&f.Target.ID)
}

// IsDecided reports whether version, or a newer one, is confirmed, and nothing that the 14 voters have can still make
// an absent key live below createWatermark.
func (f *KeyInventory) IsDecided(version protocol.Version, createWatermark protocol.DataTimestamp) bool {
	if f.Voters != protocol.AllSlots || f.Confirmed.Version.Compare(version) < 0 {
		return false
	}
	isLive := f.Target.IsLive() && f.IsTargetCommitted()
	return !slices.ContainsFunc(f.entries[:], func(entry *protocol.ScanEntry) bool {
		if c := entry.Consensus; c != nil && c.Proposal != nil && c.Proposal.IsCreate && c.Proposal.State.ID.Version.Timestamp.Compare(createWatermark) <= 0 {
			return true
		}
		return !isLive && (len(entry.Inventory) > 0 || entry.State.ID.Version.Compare(f.Confirmed.Version) > 0)
	})
}
