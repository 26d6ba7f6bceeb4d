package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func survivesByBruteForce(placements *Placements, lossCount int) bool {
	for lost := range AllSlots {
		if lost.Count() == lossCount && placements.findUnion(AllSlots&^lost).Count() < DataFragmentCount {
			return false
		}
	}
	return placements.FindServers().Count() >= CommitQuorum
}

func TestSurvivesLossesMatchesBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slotGenerator := rapid.Map(rapid.IntRange(0, SlotCount-1), func(slot int) Slot { return Slot(slot) })
		var placements Placements
		for slot := range AllSlots.All() {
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
var voteGenerator = rapid.Custom(func(t *rapid.T) State {
	index := rapid.Uint64Range(0, 3).Draw(t, "version")
	version := Version{Timestamp: NewDataTimestamp(1 + index/2), ID: VersionID{byte(1 + index)}}
	state := State{ID: StateID{Version: version}, Marker: &Marker{Deleted: index == 3}}
	if state.IsLive() {
		for register := range TimestampCount {
			state.ID.Metadata[register] = NewMetadataTimestamp(rapid.Uint64Range(0, 3).Draw(t, "nanos"), rapid.Uint64Range(0, 1).Draw(t, "writer"))
		}
	}
	return state
})

func TestWatermarkIsOldestStateWithVotes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var v votes
		states := rapid.SliceOfN(voteGenerator, SlotCount-5, SlotCount).Draw(t, "states")
		replicaStates := make([]ReplicaState, len(states))
		for slot, state := range states {
			replicaStates[slot] = rapid.SampledFrom([]ReplicaState{ReplicaVoter, ReplicaStale, ReplicaStale, ReplicaVoter, ReplicaEmpty, ReplicaJoining}).Draw(t, "standing")
			v.recordVote(Slot(slot), replicaStates[slot], &Reply{State: state})
		}
		exhausted := rapid.Bool().Draw(t, "exhausted")
		watermark := v.findWatermark(RegisterTags, exhausted)
		for _, candidate := range states {
			voterCount, diskCount := 0, 0
			for slot, state := range states {
				if state.ID.compareRegister(&candidate.ID, RegisterTags) <= 0 && replicaStates[slot] <= ReplicaStale {
					diskCount++
					if replicaStates[slot] == ReplicaVoter {
						voterCount++
					}
				}
			}
			isCurrent := watermark != nil && candidate.ID.compareRegister(&watermark.ID, RegisterTags) >= 0
			require.Equal(t, voterCount >= 5 || exhausted && diskCount >= 10, isCurrent)
		}
	})
}

func TestTranslatedDeadlineIsNeverLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		durationGenerator := rapid.Map(rapid.Int64Range(0, 600_000), func(millis int64) time.Duration { return time.Duration(millis) * time.Millisecond })
		offset, ratePerThousand := durationGenerator.Draw(t, "offset"), time.Duration(rapid.IntRange(990, 1010).Draw(t, "rate"))
		getRemoteUptime := func(local time.Duration) time.Duration { return offset + local*ratePerThousand/1000 }
		var clock PeerClock
		var now time.Duration
		for range rapid.IntRange(1, 5).Draw(t, "sample_count") {
			now += durationGenerator.Draw(t, "interval")
			sentAt := max(now-durationGenerator.Draw(t, "latency"), 0)
			clock.Observe(Instant{Boot: 1, Uptime: getRemoteUptime(sentAt)}, sentAt, now)
		}
		deadline := now + durationGenerator.Draw(t, "remaining")
		require.LessOrEqual(t, clock.Translate(deadline).Uptime, getRemoteUptime(deadline))
	})
}

func TestLateReplyDoesNotRestoreEarlierBoot(t *testing.T) {
	var clock PeerClock
	clock.Observe(Instant{Boot: 2, Uptime: time.Second}, 10*time.Second, 11*time.Second)
	clock.Observe(Instant{Boot: 1, Uptime: time.Hour}, 8*time.Second, 12*time.Second)
	require.Equal(t, BootID(2), clock.Translate(13*time.Second).Boot)
	clock.Observe(Instant{Boot: 3, Uptime: time.Second}, 14*time.Second, 15*time.Second)
	require.Equal(t, BootID(3), clock.Translate(16*time.Second).Boot)
}

func TestAdmit(t *testing.T) {
	now := Instant{Boot: 7, Uptime: time.Minute}
	holder := &Partition{Assignment: Assignment{Epoch: 2}, IsHolder: true}
	for name, test := range map[string]struct {
		partition *Partition
		request   Request
		expected  Status
	}{
		"unknown partition":           {nil, Request{Kind: RequestRead, Epoch: 2}, StatusNotHolder},
		"read of a former holder":     {&Partition{}, Request{Kind: RequestRead, Epoch: 2}, StatusOK},
		"land on a former holder":     {&Partition{}, Request{Kind: RequestLand, Epoch: 2}, StatusNotHolder},
		"read of an older epoch":      {holder, Request{Kind: RequestRead, Epoch: 1}, StatusOK},
		"land of an older epoch":      {holder, Request{Kind: RequestLand, Epoch: 1}, StatusStaleEpoch},
		"commit of an older epoch":    {holder, Request{Kind: RequestCommit, Epoch: 1, Deadline: now}, StatusStaleEpoch},
		"commit at its deadline":      {holder, Request{Kind: RequestCommit, Epoch: 2, Deadline: now}, StatusOK},
		"commit after its deadline":   {holder, Request{Kind: RequestCommit, Epoch: 2, Deadline: Instant{7, time.Minute - 1}}, StatusExpired},
		"confirm for an earlier boot": {holder, Request{Kind: RequestConfirm, Epoch: 2, Deadline: Instant{6, time.Hour}}, StatusExpired},
	} {
		require.Equal(t, test.expected, test.partition.Admit(&test.request, now), name)
	}
}
