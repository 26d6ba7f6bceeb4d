package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runFastReadScript is runScript with digests and whole copies. body also gets the copy slot.
func runFastReadScript(t *testing.T, body func(s *script, copySlot protocol.SlotSet)) {
	runConfiguredScript(t, func(c *config) { c.usesFastReads = true }, func(s *script) {
		s.v1 = s.put()
		body(s, only(protocol.GetCopySlot(s.key.name)))
	})
}

// requireCost checks the requests of r, and its round trips under the lag of roundTrip.
func (s *script) requireCost(r *clientRequest, requestCount, roundCount int) {
	s.t.Helper()
	require.Equal(s.t, [2]int{requestCount, roundCount}, [2]int{r.driver.countRequests(), int((r.ended - r.started) / roundTrip)}, "%v", r)
}

// roundTrip is far above the jitter of a script, and three of them are below its hedge delay.
const roundTrip = 2500 * time.Microsecond

func TestUncachedReadTakesFiveRequests(t *testing.T) {
	runFastReadScript(t, func(s *script, _ protocol.SlotSet) {
		s.setLag(allSlots, roundTrip/2)
		for _, kind := range []requestKind{requestGet, requestHead} {
			digestCount, read := s.counters["read: received a digest"], s.newRequest(kind, s.key)
			s.proxies[1].startRequest(read)
			s.requireState(read, s.v1, s.v1)
			s.requireCost(read, 5, 1)
			require.EqualValues(s.t, 4, s.counters["read: received a digest"]-digestCount)
		}

		s.config.evictionRate = 0
		s.requireState(s.begin(1, requestGet), s.v1, s.v1)
		v2 := s.put()
		outdated := s.begin(1, requestGet)
		s.requireState(outdated, v2, v2)
		s.requireCost(outdated, 5, 1)

		s.config.evictionRate = 1
		conditional := s.begin(1, requestConditionalGet)
		s.requireState(conditional, v2, v2)
		s.requireCost(conditional, 6, 2)

		s.change(0, requestDelete)
		s.requireCost(s.requireOutcome(s.begin(1, requestGet), outcomeNotFound), 5, 1)
	})
}

func TestUncachedReadBesideAFormerHolderTakesFiveRequests(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		s.moveSlots(only(13))
		s.waitForJoins()
		require.Len(s.t, s.assignment.GetFormerHolders(), 1)
		s.requireState(s.begin(1, requestHead), s.v1, s.v1) // The proxy learns the epoch.
		s.setLag(allSlots, roundTrip/2)
		digestCount, get := s.counters["read: received a digest"], s.newRequest(requestGet, s.key)
		s.proxies[1].startRequest(get)
		s.requireState(get, s.v1, s.v1)
		s.requireCost(get, 5, 1)
		require.LessOrEqual(s.t, int(s.counters["read: received a digest"]-digestCount), 3)
	})
}

//mutation:requires a read restores a whole copy
func TestReadRestoresTheCopyOfRebuiltServer(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		s.wipeDisks(copySlot)
		s.requireConvergence()
		s.setLag(allSlots, roundTrip/2)
		for _, cost := range [][2]int{{14, 2}, {5, 1}} {
			get := s.begin(1, requestGet)
			s.requireState(get, s.v1, s.v1)
			s.requireCost(get, cost[0], cost[1])
		}
		s.requireConvergence()
	})
}

func TestLateRestoreRevivesNoDeletedObject(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		s.wipeDisks(copySlot)
		s.requireConvergence()
		restore := s.hold(landsTo(copySlot))
		s.requireState(s.begin(1, requestGet), s.v1, s.v1)
		require.Len(s.t, restore.held, 1)
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		restore.release()
		s.requireNotFound()
		s.requireConvergence()
	})
}

//mutation:requires a read does not wait for a lagging copy slot
func TestLaggingCopySlotCostsOneHedge(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		s.setLag(copySlot, time.Second)
		// The second read knows that the slot is slow.
		for _, limit := range []time.Duration{s.config.hedgeDelay + time.Millisecond, time.Millisecond} {
			get := s.begin(1, requestGet)
			s.requireState(get, s.v1, s.v1)
			require.Less(s.t, get.ended-get.started, limit)
		}
	})
}

func TestWholeCopyPermitsNoWriteBack(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		// V2 has 9 fragments and its copy, and the reachable slots cannot prove V1 current.
		v2 := s.interrupt(requestPut, allSlots, copySlot|span(0, 5))
		markers := s.findMarkers(v2)
		s.wait(2 * time.Second)
		s.loseFragments(span(10, 13) | only((span(0, 9) &^ markers).GetLowest()))
		s.stop(span(10, 13))
		get := s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
		require.Equal(s.t, span(0, 9), get.received[v2.version.ID])
		require.Equal(s.t, markers, s.findMarkers(v2))
	})
}

//mutation:requires a digest covers the metadata
//mutation:requires a digest agrees only with its own state
func TestDigestShowsTagUpdateThatDescriberMissed(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		s.hold(commitsTo(copySlot), confirmsTo(copySlot))
		s.requireVersion(s.v1, s.change(0, requestUpdateTags))
	})
}

//mutation:requires a slot whose digest matches no state is asked again
func TestReadNeedsSlotsWithUnmatchedDigests(t *testing.T) {
	runFastReadScript(t, func(s *script, _ protocol.SlotSet) {
		// Slot 4 describes V1, and only the four slots that send digests can describe V2.
		s.config.rotatesSlots = false
		s.hold(commitsTo(only(4)), confirmsTo(only(4)))
		v2 := s.put()
		s.stop(span(5, 13))
		s.requireState(s.begin(1, requestHead), v2, v2)
	})
}

//mutation:requires the digest of a replaced server is discarded
func TestDigestOfReplacedServerIsNoVote(t *testing.T) {
	runFastReadScript(t, func(s *script, _ protocol.SlotSet) {
		s.config.rotatesSlots = false
		s.hold(s.via(1, func(m *message) bool { return m.call != nil && !m.call.request.AllowsDigest && m.call.slot != 4 }))
		toDescriber := s.hold(s.via(1, requestsTo(protocol.RequestRead, only(4))))
		head := s.begin(1, requestHead)
		require.True(s.t, s.tryChangeHolder(0, s.servers[14]))
		s.wait(time.Second)
		toDescriber.release()
		require.Equal(s.t, outcomePending, head.outcome)
		require.Equal(s.t, s.servers[14].node, head.driver.calls[len(head.driver.calls)-1].server.node, "the new holder is asked")
	})
}

//mutation:requires a read finds the whole copy on a former holder
func TestReadFindsTheWholeCopyThatAMoveLeftBehind(t *testing.T) {
	runFastReadScript(t, func(s *script, copySlot protocol.SlotSet) {
		s.moveSlots(copySlot)
		s.waitForJoins()
		s.addFragment(copySlot.GetLowest(), s.v1, copySlot.GetLowest())
		var stopped protocol.SlotSet
		for slot := range (allSlots &^ copySlot).All() {
			if stopped.Count() <= protocol.MaxUnavailableSlots {
				stopped.Add(slot)
			}
		}
		s.stop(stopped)
		s.requireState(s.begin(1, requestGet), s.v1, s.v1)
	})
}
