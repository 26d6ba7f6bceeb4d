package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
)

// These scripts show which evidence lets a read or a repair commit the version of a dead writer.

func (s *script) corrupt(put *clientRequest, slots protocol.SlotSet) {
	s.forEachHolder(slots, func(holder *server) {
		holder.corruptFragments(s.key, func(f *protocol.Fragment) bool { return f.Version == put.version.ID })
	})
}

// waitForScrub returns when slots have found their corrupt fragments of put, and removes those.
func (s *script) waitForScrub(put *clientRequest, slots protocol.SlotSet) {
	s.waitUntil("the fragments are marked", func() bool {
		return slots&s.findSlots(func(holder *server, _ *protocol.KeyState) bool { return holder.getHeld(put) != 0 }) == 0
	})
	s.forEachHolder(slots, func(holder *server) {
		for _, f := range holder.records[0].Fragments {
			if f.Version == put.version.ID {
				holder.applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: f})
			}
		}
	})
}

// forEachRead runs body for each kind of request that can write back, with small and large objects.
func forEachRead(t *testing.T, body func(s *script, kind requestKind)) {
	for _, kind := range []requestKind{requestGet, requestConditionalGet, requestHead, requestUpdateTags} {
		for _, isStreamed := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, " streamed=", isStreamed), func(t *testing.T) {
				for _, run := range []func(*testing.T, func(*script)){runScript, runProbeScript} {
					run(t, func(s *script) {
						s.config.streamsFragments = isStreamed
						body(s, kind)
					})
				}
			})
		}
	}
}

//mutation:requires an opened stream is not verified
//mutation:requires a read counts old fragments only after their verification
func TestReadDoesNotCommitCorruptVersion(t *testing.T) {
	forEachRead(t, func(s *script, kind requestKind) {
		for _, corrupted := range []protocol.SlotSet{span(0, 2), span(9, 11)} {
			v2 := s.interrupt(requestPut, span(0, 11), span(0, 7))
			s.wait(2 * time.Second)
			s.corrupt(v2, corrupted)
			missed := s.hold(s.via(1, repliesFrom(span(12, 13))))
			s.requireOutcome(s.begin(1, kind), outcomeRefused)
			missed.discard()
			require.Equal(s.t, span(0, 7), s.findMarkers(v2))
			s.requireData(s.v1)
		}
	})
}

func TestReadDoesNotCountScrubbedFragments(t *testing.T) {
	forEachRead(t, func(s *script, kind requestKind) {
		v2 := s.interrupt(requestPut, span(0, 11), span(0, 7))
		s.wait(2 * time.Second)
		s.corrupt(v2, span(9, 11))
		s.wait(time.Minute)
		missed := s.hold(s.via(1, repliesFrom(span(12, 13))))
		s.requireOutcome(s.begin(1, kind), outcomeRefused)
		require.Equal(s.t, span(0, 7), s.findMarkers(v2))
		missed.discard()
		s.requireData(s.v1)
	})
}

func TestReadVerifiesAndCommitsIntactVersion(t *testing.T) {
	for silentCount := range protocol.Slot(4) {
		forEachRead(t, func(s *script, kind requestKind) {
			// Four reachable slots lack the marker, and the silent ones use up a request each.
			lastReachable := 12 - silentCount
			v2 := s.interrupt(requestPut, allSlots, span(0, lastReachable-4))
			s.wait(2 * time.Second)
			s.hold(s.via(1, repliesFrom(span(lastReachable+1, 13))))
			require.Equal(s.t, v2.id, s.requireOutcome(s.begin(1, kind), outcomeSuccess).observedData)
		})
	}
}

//mutation:requires a first reply verifies old unconfirmed fragments
func TestNonVotersVerifyWithoutProbe(t *testing.T) {
	forEachRead(t, func(s *script, kind requestKind) {
		v2 := s.interrupt(requestPut, allSlots, only(0))
		s.restart(allSlots)
		s.hold(s.via(1, repliesFrom(span(10, 13))))
		require.Equal(s.t, v2.id, s.requireOutcome(s.begin(1, kind), outcomeSuccess).observedData)
	})
}

//mutation:requires a recent write needs no verification
func TestReadThatOverlapsWriteSendsNoProbe(t *testing.T) {
	forEachRead(t, func(s *script, kind requestKind) {
		v2 := s.interrupt(requestPut, allSlots, span(0, 6))
		s.hold(s.via(1, repliesFrom(span(11, 13))))
		r := s.requireOutcome(s.begin(1, kind), outcomeSuccess)
		require.Equal(s.t, v2.id, r.observedData)
		require.Less(s.t, r.ended-r.started, timing.GetReplyTimeout())
		for _, call := range r.driver.calls {
			// The first request to a slot verifies if a hedge has left no budget for a probe.
			require.False(s.t, call.request.Verify && call.tag != 0)
		}
	})
}

//mutation:requires a read does not count a retired copy as intact
func TestRetiredCopyDoesNotCountForWriteBack(t *testing.T) {
	runScript(t, func(s *script) {
		// A repeated land retires the first copy on slot 9, which stays readable for the grace period.
		lands := s.hold(landsTo(only(9)))
		s.loseLands(span(12, 13))
		commits := s.hold(commitsTo(allSlots), handoffs)
		v2 := s.begin(0, requestPut)
		lands.held = append(lands.held, lands.held[0])
		lands.release()
		s.proxies[0].crash()
		s.proxies[0].restart()
		commits.held = slices.DeleteFunc(commits.held, func(m *message) bool { return !commitsTo(span(0, 7))(m) })
		commits.release()
		s.wait(2 * time.Second)
		s.isScrubDisabled = true
		s.corrupt(v2, span(9, 11))
		holder := s.getHolder(9)
		holder.applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: protocol.Fragment{Version: v2.version.ID, Index: 9}})
		s.hold(s.via(1, repliesFrom(span(12, 13))))
		s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
		require.Equal(s.t, span(0, 7), s.findMarkers(v2))
	})
}

//mutation:requires the slot list counts within one boot
func TestRecentSlotListDoesNotCountWipedDisks(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), span(0, 5))
		s.wipeDisks(span(9, 11))
		s.hold(s.via(1, repliesFrom(span(12, 13))))
		s.requireOutcome(s.begin(1, requestHead), outcomeRefused)
		require.Equal(s.t, span(0, 5), s.findMarkers(v2))
	})
}

// Ten probes and nine write-backs exceed the budget. V1 is not rebuildable, so promise 4 applies.
func TestReadsCommitUnfinishedVersionInStepsBesideUnrebuildableOne(t *testing.T) {
	runProbeScript(t, func(s *script) {
		s.loseFragments(only(9))
		v2 := s.interrupt(requestPut, allSlots, only(0))
		s.wait(2 * time.Second)
		s.hold(s.via(1, repliesFrom(span(10, 13))))
		first := s.begin(1, requestGet)
		s.waitUntil("the first read ends", func() bool { return first.outcome != outcomePending })
		// With a rotation, a first request can follow the reply of slot 0, which saves a probe.
		if s.config.rotatesSlots && first.outcome == outcomeSuccess {
			s.requireState(first, v2, v2)
		} else {
			s.requireOutcome(first, outcomeRefused)
			require.Equal(s.t, 1, s.counters[reasonVerifyBudget])
		}
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}

func TestProbesLeaveBudgetForWriteBack(t *testing.T) {
	runProbeScript(t, func(s *script) {
		// V1 has nine reachable fragments. Twelve probes would leave two requests for four write-backs.
		s.config.streamsFragments = true
		s.loseFragments(span(9, 11))
		s.wait(2 * timing.GetGracePeriod())
		v2 := s.interrupt(requestPut, allSlots, span(0, 5))
		s.wait(2 * time.Second)
		s.hold(s.via(1, repliesFrom(span(12, 13))))
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}

//mutation:requires repair verifies a version before it commits it
func TestRepairDoesNotCommitCorruptVersion(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseFragments(only(13))
		v2 := s.interrupt(requestPut, span(0, 11), only(0))
		s.wait(2 * time.Second)
		s.isScrubDisabled = true
		s.corrupt(v2, span(9, 11))
		s.requireRepairDoesNotSpread(v2)
		s.requireData(s.v1)
		require.Equal(s.t, allSlots, s.findFragments(s.v1), "repair must fall back to V1")
	})
}

//mutation:requires repair counts no retired copy
func TestRepairDoesNotCountRetiredCopy(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), only(0))
		s.wait(2 * time.Second)
		s.isScrubDisabled = true
		s.corrupt(v2, span(10, 11))
		reads := s.hold(requestsTo(protocol.RequestRead, allSlots))
		s.enableRepair()
		s.waitUntil("repair verifies V2", func() bool { return len(reads.held) > 0 })
		s.getHolder(9).applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: protocol.Fragment{Version: v2.version.ID, Index: 9}})
		reads.deliver()
		s.requireRepairDoesNotSpread(v2)
		s.requireData(s.v1)
	})
}

//mutation:requires abandoned markers are removed
//mutation:requires abandoned markers are removed in turn
func TestMarkersOfUnrebuildableVersionAreCollectedInTurn(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), span(0, 4))
		s.corrupt(v2, span(9, 11))
		s.waitForScrub(v2, span(9, 11))
		s.wait(3 * timing.Deadline)
		s.setLag(allSlots, 400*time.Millisecond) // The queries overlap.
		s.enableRepair()
		s.waitUntil("no slot has V2", func() bool {
			abstaining := s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.Abstention != protocol.ReplicaVoter })
			require.LessOrEqual(s.t, abstaining.Count(), 1)
			return s.findMarkers(v2) == 0
		})
		s.requireConvergence()
		s.requireData(s.v1)
	})
}

//mutation:requires the markers of a committed version stay
func TestMarkersOfUnrebuildableCommittedVersionStay(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), span(0, 9))
		s.corrupt(v2, span(9, 11))
		s.waitForScrub(v2, span(9, 11))
		s.hold(repairChanges(protocol.RequestCommit), repairChanges(protocol.RequestConfirm))
		s.enableRepair()
		s.wait(5 * time.Minute)
		require.Equal(s.t, span(0, 9), s.findMarkers(v2))
		require.Zero(s.t, s.counters["collection: dropped abandoned markers"])
	})
}

// blockWithUnfinishedWrite returns a PUT with fragments of fragmentSize bytes, and too many markers for the votes to prove it uncommitted.
func (s *script) blockWithUnfinishedWrite(fragmentSize int64) *clientRequest {
	s.config.streamsFragments = true
	v2 := s.interrupt(requestPut, allSlots, span(0, 8))
	s.forEachHolder(allSlots, func(holder *server) {
		fragments := holder.records[s.key.index].Fragments
		for index := range fragments {
			if fragments[index].Version == v2.version.ID {
				fragments[index].Size = fragmentSize
			}
		}
	})
	s.stop(only(13))
	s.wait(2 * time.Second)
	return v2
}

func TestReadCommitsUnfinishedWriteAtTheVerificationLimit(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.blockWithUnfinishedWrite(256 << 20)
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}

func TestKnownIssueUnfinishedWriteAboveTheVerificationLimitBlocksReads(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.blockWithUnfinishedWrite(256<<20 + 1)
		get := s.runRequest(s.proxies[1], s.newRequest(requestGet, s.key))
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.NoError(t, get.err) })
		require.ErrorIs(s.t, get.err, protocol.ErrUncommitted)
		// The refusal check knows no sizes, and reports the same defect in some orders.
		if s.violation != nil && s.violation.Check == CheckRefusal {
			s.violation = nil
		}
		s.enableRepair()
		s.wait(time.Minute)
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}
