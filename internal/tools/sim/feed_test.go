package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
)

// feedScript is a script with a reader of the change feed in proxy 1. Its sources are the slots 0 to 4, as long as those
// are the most suitable ones. Every round is checked as in a seeded run.
type feedScript struct {
	*script
	log    *feedLog
	reader *feedReader
}

// runFeedScript begins with v1, which the feed has logged and passed with its checkpoint.
func runFeedScript(t *testing.T, body func(s *feedScript)) {
	configure := func(c *config) { c.keyCount, c.spareCount = 2, 4 }
	runConfiguredScript(t, configure, func(base *script) {
		s := &feedScript{script: base, log: base.newFeedLog()}
		s.restartReader()
		s.v1 = s.put()
		s.requireEvents(s.v1)
		s.advanceCheckpoint()
		body(s)
	})
}

func (s *feedScript) restartReader() {
	s.reader = s.log.newReader(&feedHost{proxy: s.proxies[1], log: s.log})
}

func (s *feedScript) runFeedRound() (round *feed.Round, isComplete bool) {
	s.t.Helper()
	startNanos := s.reader.host.GetWallNanos()
	s.reader.runTask(func() { round, _ = s.reader.runRound() })
	s.requireNoViolation()
	return round, round.WatermarkNanos >= startNanos
}

// requireEvents requires that the next round is complete, and logs exactly the versions of changes.
func (s *feedScript) requireEvents(changes ...*clientRequest) []feed.Event {
	s.t.Helper()
	round, isComplete := s.runFeedRound()
	var expected, actual []int
	for _, change := range changes {
		expected = append(expected, change.id)
	}
	for _, event := range round.Events {
		actual = append(actual, getRequestID(event.ID.Version.ID))
	}
	require.Equal(s.t, expected, actual)
	require.True(s.t, isComplete)
	require.False(s.t, round.HasGap)
	return round.Events
}

func (s *feedScript) storeCheckpoint() {
	s.reader.runTask(func() { s.reader.storeCheckpoint() })
}

// advanceCheckpoint stores a checkpoint with the present positions of all servers.
func (s *feedScript) advanceCheckpoint() {
	s.t.Helper()
	s.storeCheckpoint()
	s.requireEvents()
	s.storeCheckpoint()
}

// putWithoutMarkers runs a PUT that slots get only the fragments of.
func (s *feedScript) putWithoutMarkers(slots protocol.SlotSet) *clientRequest {
	defer s.hold(commitsTo(slots), confirmsTo(slots)).discard()
	return s.put()
}

func (s *feedScript) putOtherKey() *clientRequest {
	return s.requireOutcome(s.runRequest(s.proxies[0], s.newRequest(requestPut, s.keys[1])), outcomeSuccess)
}

// hideFromCluster leaves servers reachable only for the reader, so that they learn of no new epoch.
func (s *feedScript) hideFromCluster(servers ...*server) {
	for _, hidden := range servers {
		s.controller.cutOff.put(&hidden.process, true)
	}
	s.hold(func(m *message) bool {
		isHidden := slices.ContainsFunc(servers, func(hidden *server) bool { return m.to == &hidden.process || m.from == &hidden.process })
		return isHidden && m.from != &s.proxies[1].process && m.to != &s.proxies[1].process
	})
}

func TestFeedLogsEachKindOfChangeOnce(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.change(0, requestUpdateTags)
		require.Equal(s.t, feed.KindTagged, s.requireEvents(s.v1)[0].Kind)
		s.change(0, requestUpdateHeaders)
		require.Equal(s.t, feed.KindCreated, s.requireEvents(s.v1)[0].Kind)
		v2 := s.put()
		s.change(0, requestUpdateTags)
		require.Equal(s.t, feed.KindCreated, s.requireEvents(v2)[0].Kind, "a tag update must not hide the PUT of the same round")
		deletion := s.change(0, requestDelete)
		require.Equal(s.t, feed.KindDeleted, s.requireEvents(deletion)[0].Kind)
		s.requireEvents()
	})
}

func TestFeedTellsATagUpdateFromAPutWithoutMemory(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.wait(2 * time.Minute)
		s.advanceCheckpoint()
		s.restartReader()
		s.change(0, requestUpdateTags)
		require.Equal(s.t, feed.KindTagged, s.requireEvents(s.v1)[0].Kind)

		s.advanceCheckpoint()
		s.restartReader()
		v2 := s.put()
		s.wait(2 * time.Minute)
		s.change(0, requestUpdateTags)
		require.Equal(s.t, feed.KindCreated, s.requireEvents(v2)[0].Kind, "the watermark precedes the PUT")
	})
}

// No source has the marker of the failed PUT until it takes effect, so the reader cannot know of it earlier.
//
//mutation:requires a tag event needs content that was confirmed before the checkpoint
func TestTagUpdateDoesNotHideAFailedPutThatTakesEffectLate(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		v2 := s.interrupt(requestPut, allSlots, span(10, 13))
		s.stop(span(10, 13))
		s.wait(5 * time.Minute)
		s.runFeedRound()
		s.advanceCheckpoint()
		s.restartReader()
		s.restart(span(10, 13))
		s.waitForVoters(allSlots)
		s.enableRepair()
		s.waitUntil("repair has committed the PUT", func() bool { return s.findMarkers(v2) == allSlots })
		s.change(0, requestUpdateTags)
		require.Equal(s.t, feed.KindCreated, s.requireEvents(v2)[0].Kind)
	})
}

func TestFeedRepeatsNoOldVersionForAWriteInProgress(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.restartReader()
		commits := s.hold(commitsTo(allSlots))
		v2 := s.begin(0, requestPut)
		s.schedule(50*time.Millisecond, commits.deliver)
		s.requireEvents(v2)
	})
}

//mutation:requires a feed scans 5 voters
func TestFeedFindsAWriteThatFourSourcesHaveMissed(t *testing.T) {
	runFeedScript(t, func(s *feedScript) { s.requireEvents(s.putWithoutMarkers(span(0, 3))) })
}

//mutation:requires the sources of a feed are voters
func TestFeedReplacesASourceWithAnOldDisk(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		beforePut := s.now
		s.wait(time.Second)
		v2 := s.putWithoutMarkers(span(0, 3))
		s.restoreDisks(only(4), beforePut)
		s.requireEvents(v2)
	})
}

//mutation:requires a feed resolves the cursor of an earlier boot
func TestFeedFindsChangesUnderReusedSequences(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		beforeUpdates := s.now
		s.wait(time.Second)
		for range 10 {
			s.change(0, requestUpdateTags)
		}
		s.requireEvents(s.v1)
		s.restoreDisks(span(0, 4), beforeUpdates)
		s.waitForVoters(allSlots)
		s.enableRepair()
		s.wait(4 * timing.Deadline)
		s.requireEvents(s.put())
	})
}

//mutation:requires a feed reads an unconfirmed key
func TestFeedFindsAWriteWithoutConfirms(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.hold(confirmsTo(allSlots))
		s.requireEvents(s.put())
	})
}

//mutation:requires a feed logs only committed states
func TestFeedOmitsAFailedWrite(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.interrupt(requestPut, allSlots, only(0))
		s.hold(commitsTo(allSlots))
		s.requireEvents()
	})
}

//mutation:requires a failed read stops the checkpoint of a feed
func TestFeedWaitsForAnUnreadableKeyButLogsOthers(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		confirms := s.hold(confirmsTo(allSlots))
		v2 := s.put()
		confirms.discard()
		s.putOtherKey()
		reads := s.hold(s.via(1, requestsTo(protocol.RequestRead, allSlots)))
		round, isComplete := s.runFeedRound()
		require.False(s.t, isComplete)
		require.Len(s.t, round.Events, 1)
		reads.discard()
		s.requireEvents(v2)
	})
}

// The write is acknowledged after the feed has passed its marker, and no source's record changes again.
//
//mutation:requires a feed asks again for an uncommitted state
func TestFeedFindsALateCommitOnOtherServers(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.hold(confirmsTo(allSlots), commitsTo(span(1, 4)))
		late := s.hold(commitsTo(span(5, 13)))
		v2 := s.begin(0, requestPut)
		s.requireEvents()
		late.release()
		s.requireOutcome(v2, outcomeSuccess)
		s.requireEvents(v2)
	})
}

//mutation:requires a new source of a feed lists its unconfirmed records
func TestFeedFindsAnUnconfirmedWriteBeforeItsCursor(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.hold(confirmsTo(allSlots), s.via(0, commitsTo(span(1, 4))))
		late := s.hold(commitsTo(only(0)))
		v2 := s.begin(0, requestPut)
		s.requireEvents()
		s.advanceCheckpoint()
		late.release()
		s.requireOutcome(v2, outcomeSuccess)
		s.stop(only(0))
		s.requireEvents(v2)
	})
}

//mutation:requires a feed reads a key on which a source abstains
func TestFeedDoesNotCountAnAbstention(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		beforePut := s.now
		s.wait(time.Second)
		s.hold(confirmsTo(allSlots))
		v2 := s.putWithoutMarkers(span(0, 3))
		s.hold(func(m *message) bool { return m.call != nil && m.call.driver.owner == &s.getHolder(4).process })
		s.restoreDisks(only(4), beforePut)
		s.waitForVoters(only(4))
		require.Equal(s.t, protocol.ReplicaStale, s.getHolder(4).records[0].Abstention)
		s.requireEvents(v2)
	})
}

//mutation:requires an event has the votes of all sources
func TestFeedDoesNotGoBackToTheStateOfALaggingSource(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.hold(requestsTo(protocol.RequestReserve, only(0)))
		v2 := s.putWithout(only(0))
		s.requireEvents(v2)
		s.advanceCheckpoint()
		s.restartReader()
		lagging := s.getHolder(0)
		lagging.changeRecord(s.key, lagging.records[0].KeyState, true)
		s.requireEvents(v2)
	})
}

//mutation:requires a feed scans its sources to their ends
func TestFeedContinuesItsPages(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.put()
		other := s.putOtherKey()
		s.settle()
		s.config.hasTinyPages = true
		round, isComplete := s.runFeedRound()
		require.True(s.t, round.HasMore)
		require.False(s.t, isComplete)
		s.requireEvents(other)
	})
}

//mutation:requires the cursors of a feed precede its round
func TestFeedFindsAWriteDuringTheRoundOfItsCheckpoint(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.interrupt(requestPut, allSlots, only(0))
		s.hold(s.via(1, commitsTo(allSlots)))
		other := s.newRequest(requestPut, s.keys[1])
		s.schedule(20*time.Millisecond, func() { s.proxies[0].startRequest(other) })
		s.requireEvents()
		require.Equal(s.t, outcomeSuccess, other.outcome)
		s.storeCheckpoint()
		s.restartReader()
		s.requireEvents(s.v1, other)
	})
}

//mutation:requires a feed follows a newer epoch
func TestFeedDoesNotCountReplacedServers(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		outdated := s.assignment
		s.hideFromCluster(s.servers[:4]...)
		s.moveSlots(span(0, 3))
		s.waitForJoins()
		v2 := s.putWithoutMarkers(only(4))
		s.proxies[1].assignment = outdated
		round, isComplete := s.runFeedRound()
		require.True(s.t, round.HasMore)
		require.False(s.t, isComplete)
		s.requireEvents(v2)
	})
}

//mutation:requires a feed ignores an earlier assignment of a joining slot
func TestFeedDoesNotCountAServerThatHasMissedItsAbsence(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.hideFromCluster(s.servers[0])
		s.moveSlots(only(0))
		s.waitForJoins()
		v2 := s.putWithoutMarkers(span(1, 4))
		require.True(s.t, s.tryChangeHolder(0, s.servers[0]))
		s.settle()
		s.requireEvents(v2)
	})
}

func TestFeedRepeatsNoKeyAfterAllSourcesHaveLostTheirDisks(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.enableRepair()
		for slot := range allSlots.All() {
			s.wipeDisks(only(slot))
			s.advanceCheckpoint()
			s.requireConvergence()
			s.advanceCheckpoint()
		}
		s.restartReader()
		s.requireEvents()
	})
}

//mutation:requires a feed holds the tombstones above its checkpoint
func TestStuckFeedKeepsItsTombstones(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		deletion := s.change(0, requestDelete)
		s.enableRepair()
		s.wait(4 * timing.ReclaimAge)
		s.requireEvents(deletion)
		for range 2 {
			s.wait(2 * timing.Deadline)
			s.advanceCheckpoint()
		}
		s.waitForReclaim(allSlots)
		s.requireEvents()
	})
}

//mutation:requires the hold of a stuck feed expires
//mutation:requires a reclaim beyond the checkpoint is a gap
func TestFeedThatStaysStuckGetsAGap(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.change(0, requestDelete)
		s.enableRepair()
		s.wait(timing.GetFeedHoldAge())
		s.waitForReclaim(allSlots)
		round, _ := s.runFeedRound()
		require.True(s.t, round.HasGap)
		s.requireEvents(s.put())
	})
}

// A server that catches up learns of reclaimed tombstones, which says nothing about the feed.
func TestFeedHasNoGapAfterARestartOfAllServers(t *testing.T) {
	runFeedScript(t, func(s *feedScript) {
		s.enableRepair()
		s.requireEvents(s.change(0, requestDelete))
		for range 12 {
			s.wait(2 * timing.Deadline)
			s.advanceCheckpoint()
		}
		s.waitForReclaim(allSlots)
		s.stop(allSlots)
		s.wait(2 * timing.GetFeedHoldAge())
		s.restart(allSlots)
		s.waitForVoters(allSlots)
		s.restartReader()
		s.requireEvents(s.put())
	})
}
