package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// In these scripts a change of one key fails, a later tombstone of another key is
// reclaimed by cluster version 1 before repair has finished that change, and all servers restart. From cluster version 2, the watermarks
// would keep that tombstone.

func runScriptWithTwoKeys(t *testing.T, body func(s *script)) {
	runConfiguredScript(t, func(c *config) { c.keyCount = 2 }, body)
}

func (s *script) restartAfterLaterTombstone() {
	s.eraseReservations()
	writeBacks := s.hold(repairChanges(protocol.RequestCommit))
	s.enableRepair()
	for _, kind := range []requestKind{requestPut, requestDelete} {
		s.requireOutcome(s.runRequest(s.proxies[0], s.newRequest(kind, s.keys[1])), outcomeSuccess)
	}
	s.settle()
	s.forEachHolder(allSlots, (*server).storeCursors)
	s.permitReclaim(s.keys[1])
	s.wait(2 * timing.ReclaimAge)
	s.eraseMarkerWatermarks()
	s.restart(allSlots)
	writeBacks.discard()
}

//mutation:requires an older marker shows that no tombstone was reclaimed
func TestFailedDeleteBelowTheReclaimedTimestampDoesNotHideTheObject(t *testing.T) {
	runScriptWithTwoKeys(t, func(s *script) {
		missed := s.hold(landsTo(only(13)), commitsTo(only(13)))
		v1 := s.put()
		missed.discard()
		failed := s.interrupt(requestDelete, 0, span(0, 3))
		s.restartAfterLaterTombstone()
		s.requireData(v1)
		// With 9 non-empty replicas of the object, only the tombstone is current, so a 404 has to commit it.
		s.wipeDisks(only(12))
		for _, kind := range []requestKind{requestHead, requestGet} {
			s.requireOutcome(s.begin(0, kind), outcomeNotFound)
		}
		require.GreaterOrEqual(s.t, s.findMarkers(failed).Count(), protocol.CommitQuorum)
		s.requireConvergence()
		s.requireNotFound()
	})
}

//mutation:requires no tombstone is reclaimed beside an unconfirmed first write
//mutation:requires a lower reclaimed timestamp shows that no tombstone was reclaimed
func TestFailedFirstWriteConvergesAfterARestartOfAll(t *testing.T) {
	for name, landed := range map[string]protocol.SlotSet{"14 fragments": allSlots, "12 fragments": span(0, 11)} {
		t.Run(name, func(t *testing.T) {
			runScriptWithTwoKeys(t, func(s *script) {
				failed := s.interrupt(requestPut, landed, span(0, 4))
				s.restartAfterLaterTombstone()
				// The servers with the marker catch up last, when the others already abstain.
				s.wait(timing.Deadline / 2)
				s.restart(span(0, 4))
				s.requireConvergence()
				s.requireData(failed)
			})
		})
	}
}

func TestRestoredFragmentWithOnlyAConfirmIsCollected(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		commits := s.hold(commitsTo(only(13)))
		s.put()
		commits.discard()
		withConfirm := s.now
		s.enableRepair()
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		s.restoreDisks(only(13), withConfirm)
		s.abandonProposal(requestPut, nil, 0, 0) // Its promises can be reclaimed only after that fragment.
		s.requireConvergence()
	})
}

func TestRestoredFragmentThatLandedAfterItsConfirmIsCollected(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		commits, lands := s.hold(commitsTo(only(13))), s.hold(landsTo(only(13)))
		put := s.put()
		commits.discard()
		// The server ignores a confirm of a key without a record, so it first gets a handoff fragment.
		holder, key := s.getHolder(13), s.keys[0]
		handoff := s.getHolder(0).records[0].Fragments[0]
		holder.applyMutation(key, &protocol.Mutation{Kind: protocol.MutationLand, Fragment: handoff})
		holder.applyMutation(key, &protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: protocol.StateID{Version: put.version}})
		lands.release()
		s.settle()
		require.Nil(s.t, holder.records[0].State.Marker)
		require.True(s.t, holder.records[0].Fragments[1].Timestamp.IsZero())
		withConfirm := s.now
		s.enableRepair()
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		s.restoreDisks(only(13), withConfirm)
		s.requireConvergence()
	})
}
