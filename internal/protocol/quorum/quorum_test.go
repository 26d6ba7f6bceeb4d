package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ecstore/internal/protocol"
)

func survivesByBruteForce(placements *Placements, lossCount int) bool {
	for lost := range protocol.AllSlots {
		if lost.Count() == lossCount && placements.findUnion(protocol.AllSlots&^lost).Count() < protocol.DataFragmentCount {
			return false
		}
	}
	return placements.FindServers().Count() >= protocol.CommitQuorum
}

func TestSurvivesLossesMatchesBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slotGenerator := rapid.Map(rapid.IntRange(0, protocol.SlotCount-1), func(slot int) protocol.Slot { return protocol.Slot(slot) })
		var placements Placements
		for slot := range protocol.AllSlots.All() {
			placements[slot].Add(slot)
		}
		for _, missing := range rapid.SliceOfNDistinct(slotGenerator, 0, 6, rapid.ID).Draw(t, "missing") {
			placements[missing] = 0
			for range rapid.SampledFrom([]int{0, 1, 1, 1, 3, 5, 8}).Draw(t, "handoff_count") {
				placements[slotGenerator.Draw(t, "host")].Add(missing)
			}
		}
		require.Equal(t, survivesByBruteForce(&placements, 2), placements.SurvivesTwoLosses(), "%v", placements)
		require.Equal(t, survivesByBruteForce(&placements, 4), placements.SurvivesFourLosses(), "%v", placements)
	})
}

// voteGenerator draws from so few versions and tag timestamps that ties are common. The newest version is a tombstone.
var voteGenerator = rapid.Custom(func(t *rapid.T) protocol.State {
	index := rapid.Uint64Range(0, 3).Draw(t, "version")
	version := protocol.Version{Timestamp: protocol.NewDataTimestamp(1 + index/2), ID: protocol.VersionID{byte(1 + index)}}
	state := protocol.State{ID: protocol.StateID{Version: version}, Marker: &protocol.Marker{Deleted: index == 3}}
	if state.IsLive() {
		for register := range protocol.TimestampCount {
			state.ID.Metadata[register] = protocol.NewMetadataTimestamp(rapid.Uint64Range(0, 3).Draw(t, "nanos"), rapid.Uint64Range(0, 1).Draw(t, "writer"))
		}
	}
	return state
})

func TestOldestCurrentStateHasVotes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var v Votes
		states := rapid.SliceOfN(voteGenerator, protocol.SlotCount-5, protocol.SlotCount).Draw(t, "states")
		replicaStates := make([]protocol.ReplicaState, len(states))
		for slot, state := range states {
			replicaStates[slot] = rapid.SampledFrom([]protocol.ReplicaState{protocol.ReplicaVoter, protocol.ReplicaStale, protocol.ReplicaStale, protocol.ReplicaVoter, protocol.ReplicaEmpty, protocol.ReplicaJoining}).Draw(t, "standing")
			v.RecordVote(protocol.Slot(slot), replicaStates[slot], &protocol.Reply{State: state})
		}
		exhausted := rapid.Bool().Draw(t, "exhausted")
		watermark := v.findOldestCurrent(protocol.RegisterTags, exhausted)
		for _, candidate := range states {
			voterCount, diskCount := 0, 0
			for slot, state := range states {
				if state.ID.CompareRegister(&candidate.ID, protocol.RegisterTags) <= 0 && replicaStates[slot] <= protocol.ReplicaStale {
					diskCount++
					if replicaStates[slot] == protocol.ReplicaVoter {
						voterCount++
					}
				}
			}
			isCurrent := watermark != nil && candidate.ID.CompareRegister(&watermark.ID, protocol.RegisterTags) >= 0
			require.Equal(t, voterCount >= 5 || exhausted && diskCount >= 10, isCurrent)
		}
	})
}
