package protocol

import (
	"cmp"
	"slices"
	"time"

	"ecstore/internal/base/mutation"
)

// The marker of a conditional version of format 3 fences the unconditional versions that sort above it but are much older: its
// server refuses their commits. VoteQuorum such servers keep a failed change from ever being committed. A fence changes no
// order, so it can cause a refusal but no stale read. Format 4 creates no fences, so the files fence*.go serve only a cluster
// at version 3 and the markers that it has stored. See docs/formats/fences.md.

// fenceMargin is how much older than the write of a conditional version a fenced one is. A concurrent PUT needs a renewal only
// if its commit follows its timestamp by more than that. A failed change is fenced by each that begins
// FailedChangeWindow plus this long after the failure.
const fenceMargin = 2 * time.Second

// fence is what a conditional state refuses: the unconditional versions above version that were written and renewed before cutoff.
// The zero fence refuses nothing.
type fence struct {
	version Version
	cutoff  DataTimestamp
}

// getWriteTime returns the header timestamp with which a conditional version was written, unless a repeated completion has raised it.
func (id *StateID) getWriteTime() DataTimestamp {
	return cmp.Or(NewDataTimestamp(id.Metadata[RegisterDate].writer), id.GetLatestTime())
}

// saveWriteTime precedes an update of the headers. It keeps getWriteTime in the writer of the date's timestamp, which breaks no ties.
// Unlike a conditional write, an update commits no unfinished version first, so it must not fence one.
func (id *StateID) saveWriteTime() {
	if id.Version.Rank != 0 && id.isFence() && !mutation.IsDisabled("a header update moves no fence") {
		id.Metadata[RegisterDate].writer = id.getWriteTime().Nanos()
	}
}

// raiseWriteTime reports whether nanos exceeds the saved write time of id, which it then replaces.
func (id *StateID) raiseWriteTime(nanos uint64) (changed bool) {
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
	return s.ID.raiseWriteTime(writeNanos) || changed
}

// isFence reports whether id is a conditional version of format 3, or that of a repeated completion with a write time.
func (id *StateID) isFence() bool {
	return !id.hasLineage() && (id.Version.Rank != 0 || id.Metadata[RegisterDate].writer != 0)
}

func (id *StateID) getFence() fence {
	if !id.isFence() {
		return fence{}
	}
	nanos := id.getWriteTime().Nanos()
	return fence{id.Version, NewDataTimestamp(nanos - min(nanos, uint64(fenceMargin)))}
}

func (f fence) refusesVersion(id *StateID) bool {
	return id.Version.Rank == 0 && id.Version.Timestamp.Max(id.getRenewalTime()).Compare(f.cutoff) < 0 && id.Version.Compare(f.version) > 0
}

// refusesState exempts a state with a metadata update, which only a committed version gets, and an object with a later
// header timestamp, such as that of a retried completion. A tombstone has only inherited its header timestamp.
func (f fence) refusesState(state *State) bool {
	id := &state.ID
	return f.refusesVersion(id) && id.Metadata[RegisterTags].Nanos() == 0 && !id.hasChecksumRegister() && (!id.hasDate() || id.hasRetryDate()) &&
		(!state.IsLive() || id.GetLatestTime().Compare(f.cutoff) < 0)
}

// refusesCommit reports whether the marker of k fences the state of m, and nothing shows that to be committed.
func (k *KeyState) refusesCommit(m *Mutation) bool {
	version := m.State.ID.Version
	return m.ChecksFence && k.State.ID.getFence().refusesState(&m.State) && m.Confirmed.Version.Compare(version) < 0 &&
		k.Confirmed.Version.Compare(version) < 0 && !mutation.IsDisabled("a server refuses a fenced commit")
}

// recordFence keeps the fence of a reported state.
func (e *evidence) recordFence(id *StateID) {
	if f := id.getFence(); !f.cutoff.IsZero() && !slices.Contains(e.fences, f) {
		e.fences = append(e.fences, f)
	}
}

// isFenced reports whether a reply has shown a fence against state, and fewer than CommitQuorum slots hold its version
// or would store it. A slot with a newer version does not count, because that may have replaced a fence. Nor does one
// without a vote, whose disk may have lost one.
func (e *evidence) isFenced(state *State) bool {
	version := state.ID.Version
	if e.confirmed.Version == version || !slices.ContainsFunc(e.fences, func(f fence) bool { return f.refusesState(state) }) {
		return false
	}
	openCount := 0
	for slot := range (e.replied &^ e.findFencing(state)).All() {
		isIntact := e.voters.Contains(slot) || mutation.IsDisabled("a server without a vote may have lost a fence")
		if order := e.latest[slot].Version.Compare(version); order == 0 || order < 0 && isIntact {
			openCount++
		}
	}
	return openCount < CommitQuorum
}

// isUndecidable reports whether the version of state has CommitQuorum holders only together with newer markers, which may have
// replaced either its markers or fences against it. watermark is a result of findWatermark. If that is nil or newer, the replies can omit every fence.
func (e *evidence) isUndecidable(state, watermark *State) bool {
	id := StateID{Version: state.ID.Version}
	if e.confirmed.Covers(&id) || !e.mayBeFenced(id.Version) || !e.isCommitted(&id) {
		return false
	}
	if e.isFenced(state) {
		return !mutation.IsDisabled("newer markers commit no fenced version")
	}
	return (watermark == nil || watermark.ID.Version.Compare(id.Version) > 0) && !mutation.IsDisabled("newer markers may have replaced every reachable fence")
}

// mayBeFenced is isFenced for replies that can omit a fence, as those of a listing omit confirmed tombstones.
func (e *evidence) mayBeFenced(version Version) bool {
	if version.Rank != 0 || e.confirmed.Version == version {
		return false
	}
	holderCount := 0
	for slot := range e.replied.All() {
		if e.latest[slot].Version == version {
			holderCount++
		}
	}
	return holderCount < CommitQuorum
}

// findFencing returns the slots whose latest marker fences state.
func (e *evidence) findFencing(state *State) (slots SlotSet) {
	for slot := range e.replied.All() {
		if e.latest[slot].getFence().refusesState(state) {
			slots.Add(slot)
		}
	}
	return slots
}

// isFenceComplete reports whether holders, which hold the state of c or a newer one, keep every version that it fences from being committed.
func (c *committer) isFenceComplete(holders SlotSet) bool {
	return !c.needsFence || (holders&^c.fencedHolders).Count() >= VoteQuorum || mutation.IsDisabled("a conditional change needs 5 servers with its fence")
}

// spreadFence follows the quorum of a commit, and reports whether it has started a second round. A holder of a fenced version
// has stored nothing of the state. That round stores it as confirmed, so that every quorum shows its fence even if disks are lost.
func (c *committer) spreadFence() (isStarted bool) {
	if !c.needsFence || (c.holders&^c.fencedHolders).Count() >= CommitQuorum || mutation.IsDisabled("10 servers store a fence before the success") {
		return false
	}
	c.needsFence, c.spreadsFence = false, true
	c.startRound()
	return true
}

// mayLackFence reports whether only newer markers prove candidates[index] committed, and a committed candidate is over
// fenceMargin later. That one can have replaced every fence against it after the votes of the read. From the second reply
// timeout on, it counts only if the read has its bytes.
func (r *Read) mayLackFence(index int) bool {
	version := r.candidates[index].described.ID.Version
	if r.ignoresReplacedFences || r.candidates[index].isConfirmed || r.options.Known.ID.Version == version {
		return false
	}
	for i := index + 1; i < len(r.candidates); i++ {
		id := &r.candidates[i].described.ID
		isLater := version.Timestamp.Nanos()+uint64(fenceMargin) < id.GetLatestTime().Max(id.getRenewalTime()).Nanos()
		if isLater && r.candidates[i].describers != 0 && r.isCommitted(&StateID{Version: id.Version}) {
			isTimedOut := r.sources.timeoutCount > 1 && !mutation.IsDisabled("a read skips no version after its second reply timeout")
			return !version.IsZero() && r.mayBeFenced(version) && !(isTimedOut && r.lacksBytes(&r.candidates[i], &r.candidates[i].described))
		}
	}
	return false
}
