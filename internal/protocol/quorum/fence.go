package quorum

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// recordFence keeps the fence of a reported state.
func (e *Evidence) recordFence(id *protocol.StateID) {
	if f := id.GetFence(); !f.Cutoff.IsZero() && !slices.Contains(e.Fences, f) {
		e.Fences = append(e.Fences, f)
	}
}

// IsFenced reports whether a reply has shown a fence against state, and fewer than CommitQuorum slots hold its version
// or would store it. A slot with a newer version does not count, because that may have replaced a fence. Nor does one
// without a vote, whose disk may have lost one.
func (e *Evidence) IsFenced(state *protocol.State) bool {
	version := state.ID.Version
	if e.Confirmed.Version == version || !slices.ContainsFunc(e.Fences, func(f protocol.Fence) bool { return f.RefusesState(state) }) {
		return false
	}
	openCount := 0
	for slot := range (e.Replied &^ e.FindFencing(state)).All() {
		isIntact := e.Voters.Contains(slot) || mutation.IsDisabled("a server without a vote may have lost a fence")
		if order := e.Latest[slot].Version.Compare(version); order == 0 || order < 0 && isIntact {
			openCount++
		}
	}
	return openCount < protocol.CommitQuorum
}

// isUndecidable reports whether the version of state has CommitQuorum holders only together with newer markers, which may have
// replaced either its markers or fences against it. watermark is a result of findOldestCurrent. If that is nil or newer, the replies can omit every fence.
func (e *Evidence) isUndecidable(state, watermark *protocol.State) bool {
	id := protocol.StateID{Version: state.ID.Version}
	if e.Confirmed.Covers(&id) || !e.MayBeFenced(id.Version) || !e.IsCommitted(&id) {
		return false
	}
	if e.IsFenced(state) {
		return !mutation.IsDisabled("newer markers commit no fenced version")
	}
	return (watermark == nil || watermark.ID.Version.Compare(id.Version) > 0) && !mutation.IsDisabled("newer markers may have replaced every reachable fence")
}

// MayBeFenced is IsFenced for replies that can omit a fence, as those of a listing omit confirmed tombstones.
func (e *Evidence) MayBeFenced(version protocol.Version) bool {
	if version.Rank != 0 || e.Confirmed.Version == version {
		return false
	}
	holderCount := 0
	for slot := range e.Replied.All() {
		if e.Latest[slot].Version == version {
			holderCount++
		}
	}
	return holderCount < protocol.CommitQuorum
}

// FindFencing returns the slots whose latest marker fences state.
func (e *Evidence) FindFencing(state *protocol.State) (slots protocol.SlotSet) {
	for slot := range e.Replied.All() {
		if e.Latest[slot].GetFence().RefusesState(state) {
			slots.Add(slot)
		}
	}
	return slots
}

// isInvalidated reports whether the votes show a possibly committed state that invalidates version. watermark is a result of
// findOldestCurrent, and older than version. If watermark is fenced, only a newer version can take its place.
func (e *Evidence) isInvalidated(version protocol.Version, watermark *protocol.State) bool {
	if e.IsFenced(watermark) && !mutation.IsDisabled("an invalidated version is preferred to a fenced one") {
		return false
	}
	for slot := range e.Replied.All() {
		if id := &e.First[slot].ID; id.Version.Compare(watermark.ID.Version) <= 0 && id.Invalidates(version) {
			return true
		}
	}
	return false
}
