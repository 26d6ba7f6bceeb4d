package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// Every read in these scripts is also checked for its 28 requests, for repeated fragments and for
// the version of each fragment that it decodes.

func TestThreeLaggingServersWithUnfinishedFragments(t *testing.T) {
	runScript(t, func(s *script) {
		lagging := span(0, 2)
		for range 12 {
			// The lagging servers have the fragment of every overwrite, and the commit of none.
			commits := s.hold(commitsTo(lagging), confirmsTo(lagging))
			overwrite := s.put()
			commits.discard()
			s.interrupt(requestPut, lagging, 0)
			s.setLag(allSlots&^lagging, time.Millisecond)
			s.requireData(overwrite)
			s.setLag(allSlots, 0)
		}
		require.Equal(s.t, lagging, s.findMarkers(s.v1))
	})
}

func TestTagTimestampNewerThanUnfinishedVersion(t *testing.T) {
	for name, skew := range map[string]time.Duration{"tags after data": time.Minute, "tags before data": -time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.proxies[1].wallSkew = skew
				missed := s.hold(commitsTo(span(3, 4)), confirmsTo(span(3, 4)))
				tags := s.change(1, requestUpdateTags)
				missed.discard()
				s.interrupt(requestPut, span(0, 4), 0)
				s.requireVersion(s.v1, tags)
				s.stop(span(10, 13))
				s.requireVersion(s.v1, tags)
			})
		})
	}
}

func TestTagTimestampNewerThanAcknowledgedOverwrite(t *testing.T) {
	runScript(t, func(s *script) {
		s.proxies[1].wallSkew = time.Minute
		s.change(1, requestUpdateTags)
		missed := s.hold(commitsTo(span(0, 3)), confirmsTo(allSlots))
		v2 := s.put()
		missed.discard()
		s.requireData(v2)
	})
}

func TestNonDurableFragmentsBesideDurableVersion(t *testing.T) {
	runScript(t, func(s *script) {
		for _, landed := range []protocol.SlotSet{span(0, 2), span(0, 9), allSlots, allSlots, allSlots, allSlots, allSlots} {
			s.interrupt(requestPut, landed, 0)
			s.requireData(s.v1)
		}
		s.stop(span(0, 3))
		s.requireData(s.v1)
	})
}

func TestRestartedServersAnswerFirstWithOldVersion(t *testing.T) {
	runScript(t, func(s *script) {
		s.stop(span(0, 1))
		v2 := s.put()
		s.restart(span(0, 1))
		s.setLag(span(2, 13), 2*time.Millisecond)
		s.requireData(v2)
	})
}

func TestMarkersLostOnFiveServersThatKeepFragments(t *testing.T) {
	runScript(t, func(s *script) {
		commits := s.hold(commitsTo(allSlots))
		v2 := s.begin(0, requestPut)
		beforeCommit := s.now - time.Millisecond
		commits.release()
		s.requireOutcome(v2, outcomeSuccess)
		s.restoreDisks(span(0, 4), beforeCommit)
		require.Equal(s.t, span(5, 13), s.findMarkers(v2))
		s.requireData(v2)
		s.requireConvergence()
		require.Zero(s.t, s.counters["repair: rebuilt a fragment"])
	})
}

func TestThirteenServersRefuseFragments(t *testing.T) {
	runScript(t, func(s *script) {
		s.forEachHolder(span(1, 13), func(holder *server) { holder.isDiskFull = true })
		v2 := s.requireOutcome(s.begin(0, requestPut), outcomeRefused)
		require.False(s.t, v2.isCommitSent)
		require.Equal(s.t, allSlots, s.findFragments(s.v1))
		s.requireData(s.v1)
	})
}

func TestOlderCommitArrivesAfterNewerOverwrite(t *testing.T) {
	runScript(t, func(s *script) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		v2 := s.begin(0, requestPut)
		v3 := s.change(1, requestPut)
		require.Zero(s.t, s.findFragments(s.v1))
		commits.release()
		s.requireOutcome(v2, outcomeSuccess)
		s.requireData(v3)
		s.requireConvergence()
		s.requireData(v3)
	})
}

func TestCollectionBetweenLandAndCommit(t *testing.T) {
	for name, skew := range map[string]time.Duration{"correct clock": 0, "timestamp older than the reclaim age": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			runEmptyScript(t, func(s *script) {
				s.proxies[0].wallSkew = skew
				s.put()
				s.enableRepair()
				s.wait(3 * timing.Deadline)

				commits := s.hold(commitsTo(allSlots))
				v2 := s.begin(0, requestPut)
				s.wait(timing.Deadline * 9 / 10)
				commits.release()
				s.requireData(s.requireOutcome(v2, outcomeSuccess))

				commits = s.hold(commitsTo(allSlots))
				v3 := s.begin(0, requestPut)
				s.waitUntil("V3 is collected", func() bool { return s.findFragments(v3) == 0 })
				commits.release()
				s.requireOutcome(v3, outcomeRefused)
				s.requireData(v2)
			})
		})
	}
}

func (s *server) corruptFragments(k *key, matches func(*protocol.Fragment) bool) {
	s.corruptStripes(k, allStripes, matches)
}

// loseFragments destroys the fragments on slots, and leaves their markers.
func (s *script) loseFragments(slots protocol.SlotSet) {
	s.forEachHolder(slots, func(holder *server) {
		state := holder.records[0].KeyState
		state.Fragments, state.Complete = nil, false
		s.destroyData(holder.listDiskLosses(), func() { holder.changeRecord(s.key, state, true) })
	})
	s.wait(recentWriteAge)
}

func TestRebuildAmongThreeMetadataTimestamps(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseFragments(only(13))
		s.change(0, requestUpdateTags)
		s.interrupt(requestUpdateTags, 0, span(0, 4))
		newest := s.interrupt(requestUpdateTags, 0, span(5, 8))
		s.requireConvergence()
		require.Equal(s.t, 1, s.counters["repair: rebuilt a fragment"])
		s.requireVersion(s.v1, newest)
	})
}

func TestOverwriteDuringRebuild(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseFragments(only(3))
		sourceReads := s.hold(func(m *message) bool { return m.call != nil && m.call.driver.name == "rebuild" })
		s.enableRepair()
		s.waitUntil("the rebuild begins", func() bool { return len(sourceReads.held) > 0 })
		v2 := s.put()
		sourceReads.release()
		s.requireConvergence()
		s.requireData(v2)
	})
}

func TestUnreachableHoldersNeverMeanNotFound(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.stop(span(12, 13))
		v1 := s.put()
		s.restart(span(12, 13))
		for _, unreachable := range []protocol.SlotSet{span(0, 2), span(0, 4), span(0, 11)} {
			s.stop(unreachable)
			// Handoff fragments can keep the object readable beyond 12 fragments on 12 servers.
			expected := outcomeRefused
			if s.findIndexesOn(allSlots&^unreachable, v1).Count() >= dataFragmentCount {
				expected = outcomeSuccess
			}
			s.requireOutcome(s.begin(1, requestGet), expected)
			for _, kind := range []requestKind{requestHead, requestUpdateTags} {
				r := s.begin(1, kind)
				s.wait(timing.Deadline)
				require.Contains(s.t, []outcome{outcomeSuccess, outcomeRefused}, r.outcome)
			}
		}
	})
}

func (s *script) findIndexesOn(slots protocol.SlotSet, put *clientRequest) (indexes protocol.SlotSet) {
	for slot := range slots.All() {
		indexes |= s.getHolder(slot).records[0].GetHeld(put.version.ID)
	}
	return indexes
}

func TestCollectionWhileFiveServersAreUnreachable(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		// Four of the nine reachable servers know V1 only as a non-durable fragment.
		missed := s.hold(commitsTo(span(5, 8)), confirmsTo(allSlots))
		v1 := s.put()
		missed.discard()
		s.stop(span(0, 4))
		s.enableRepair()
		s.wait(4 * timing.ReclaimAge)
		require.Equal(s.t, allSlots, s.findFragments(v1))
		s.restart(span(0, 4))
		s.requireData(v1)
		s.requireConvergence()
	})
}

func TestServersMissDelete(t *testing.T) {
	for name, outage := range map[string]time.Duration{"short outage": 0, "outage beyond the reclaim age": 3 * timing.ReclaimAge} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.enableRepair()
				s.stop(span(0, 1))
				s.change(0, requestDelete)
				s.wait(outage)
				s.restart(span(0, 1))
				for range 30 {
					s.requireNotFound()
					s.wait(2 * time.Second)
				}
				s.requireConvergence()
				require.Zero(s.t, s.findFragments(s.v1))
			})
		})
	}
}

func TestProxyClockFiveMinutesAhead(t *testing.T) {
	runScript(t, func(s *script) {
		s.proxies[1].wallSkew = 5 * time.Minute
		s.requireData(s.change(1, requestPut))
		v3 := s.put()
		s.requireData(v3)
		s.requireVersion(v3, s.change(1, requestUpdateTags))
		s.requireVersion(v3, s.change(0, requestUpdateTags))
		s.change(0, requestDelete)
		s.requireNotFound()
	})
}

func TestLatencyFollowsHedgeDelay(t *testing.T) {
	for _, delayed := range []protocol.SlotSet{only(0), span(0, 2), span(0, 3)} {
		runScript(t, func(s *script) {
			s.setLag(delayed, 3*time.Second)
			get := s.begin(1, requestGet)
			s.requireState(get, s.v1, s.v1)
			require.Less(s.t, get.ended-get.started, 2*s.config.hedgeDelay)
		})
	}
}
