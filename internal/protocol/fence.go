package protocol

import (
	"cmp"
	"time"

	"ecstore/internal/base/mutation"
)

// The marker of a conditional version of format 3 fences the unconditional versions that sort above it but are much older: its
// server refuses their commits. VoteQuorum such servers keep a failed change from ever being committed. A fence changes no
// order, so it can cause a refusal but no stale read. Format 4 creates no fences, so the files fence*.go serve only a cluster
// at version 3 and the markers that it has stored. See docs/formats/fences.md.

// FenceMargin is how much older than the write of a conditional version a fenced one is. A concurrent PUT needs a renewal only
// if its commit follows its timestamp by more than that. A failed change is fenced by each that begins
// FailedChangeWindow plus this long after the failure.
const FenceMargin = 2 * time.Second

// Fence is what a conditional state refuses: the unconditional versions above version that were written and renewed before cutoff.
// The zero fence refuses nothing.
type Fence struct {
	version Version
	Cutoff  DataTimestamp
}

// GetWriteTime returns the header timestamp with which a conditional version was written, unless a repeated completion has raised it.
func (id *StateID) GetWriteTime() DataTimestamp {
	return cmp.Or(NewDataTimestamp(id.Metadata[RegisterDate].writer), id.GetLatestTime())
}

// SaveWriteTime precedes an update of the headers. It keeps GetWriteTime in the writer of the date's timestamp, which breaks no ties.
// Unlike a conditional write, an update commits no unfinished version first, so it must not fence one.
func (id *StateID) SaveWriteTime() {
	if id.Version.Rank != 0 && id.IsFence() && !mutation.IsDisabled("a header update moves no fence") {
		id.Metadata[RegisterDate].writer = id.GetWriteTime().Nanos()
	}
}

// RaiseWriteTime reports whether nanos exceeds the saved write time of id, which it then replaces.
func (id *StateID) RaiseWriteTime(nanos uint64) (changed bool) {
	date := &id.Metadata[RegisterDate]
	changed, date.writer = nanos > date.writer, max(nanos, date.writer)
	return changed
}

// mergeCommit is Merge that keeps the later write time of one version, even if the other state has the later date.
func (s *State) mergeCommit(other *State) (changed bool) {
	if s.ID.Version != other.ID.Version || mutation.IsDisabled("a concurrent date update removes no fence") {
		return s.Merge(other)
	}
	writeNanos := max(s.ID.Metadata[RegisterDate].writer, other.ID.Metadata[RegisterDate].writer)
	changed = s.Merge(other)
	return s.ID.RaiseWriteTime(writeNanos) || changed
}

// IsFence reports whether id is a conditional version of format 3, or that of a repeated completion with a write time.
func (id *StateID) IsFence() bool {
	return !id.HasLineage() && (id.Version.Rank != 0 || id.Metadata[RegisterDate].writer != 0)
}

// GetFence returns the zero Fence unless IsFence is true.
func (id *StateID) GetFence() Fence {
	if !id.IsFence() {
		return Fence{}
	}
	nanos := id.GetWriteTime().Nanos()
	return Fence{id.Version, NewDataTimestamp(nanos - min(nanos, uint64(FenceMargin)))}
}

// RefusesVersion reports whether f refuses the version of id, whatever its metadata.
func (f Fence) RefusesVersion(id *StateID) bool {
	return id.Version.Rank == 0 && id.Version.Timestamp.Max(id.GetRenewalTime()).Compare(f.Cutoff) < 0 && id.Version.Compare(f.version) > 0
}

// RefusesState exempts a state with a metadata update, which only a committed version gets, and an object with a later
// header timestamp, such as that of a retried completion. A tombstone has only inherited its header timestamp.
func (f Fence) RefusesState(state *State) bool {
	id := &state.ID
	return f.RefusesVersion(id) && id.Metadata[RegisterTags].Nanos() == 0 && !id.hasChecksumRegister() && (!id.HasDate() || id.hasRetryDate()) &&
		(!state.IsLive() || id.GetLatestTime().Compare(f.Cutoff) < 0)
}

// refusesCommit reports whether the marker of k fences the state of m, and nothing shows that to be committed.
func (k *KeyState) refusesCommit(m *Mutation) bool {
	version := m.State.ID.Version
	return m.ChecksFence && k.State.ID.GetFence().RefusesState(&m.State) && m.Confirmed.Version.Compare(version) < 0 &&
		k.Confirmed.Version.Compare(version) < 0 && !mutation.IsDisabled("a server refuses a fenced commit")
}

// GetRenewalTime returns zero for a version that was not renewed. The time is the writer of a tag timestamp without
// nanoseconds, which sorts below every tag update.
func (id *StateID) GetRenewalTime() DataTimestamp {
	if tags := id.Metadata[RegisterTags]; tags.Nanos() == 0 {
		return NewDataTimestamp(tags.writer)
	}
	return DataTimestamp{}
}
