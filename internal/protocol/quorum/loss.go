package quorum

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// FindLostCommit returns the newest state that is committed if every slot without a non-empty replica has lost its marker, unless
// that version is confirmed. An accepted loss confirms the state first. The empty replicas that it promotes would otherwise outvote
// a write that may have been acknowledged, or stay without a vote on its key.
func (f *KeyInventory) FindLostCommit() (_ protocol.StateID, exists bool) {
	rank := min(protocol.VoteQuorum, f.NonEmptyReplicas.Count())
	if mutation.IsDisabled("an accepted loss confirms no write that 5 non-empty replicas lack") {
		rank = f.NonEmptyReplicas.Count()
	}
	if rank == 0 || mutation.IsDisabled("an accepted loss confirms the writes that may have been acknowledged") {
		return protocol.StateID{}, false
	}
	state := f.selectOldest(f.NonEmptyReplicas, rank, protocol.RegisterHeaders)
	id := protocol.StateID{Version: state.ID.Version}
	for register := range protocol.TimestampCount {
		id.Metadata[register] = f.selectOldest(f.NonEmptyReplicas, rank, register).ID.Metadata[register]
	}
	// A conditional change has passed such a version, so it was never committed.
	isPassed := f.IsFenced(state) || id.Version.IsBelowWriteWatermark(f.writeWatermark)
	return id, id.Version.Compare(f.Confirmed.Version) > 0 && !isPassed
}
