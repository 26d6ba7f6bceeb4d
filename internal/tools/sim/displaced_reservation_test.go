package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// replaceAndUpdateWithout commits a new version and an update of it through proxy 0. lagging gets only the reservation of that update.
func (s *script) replaceAndUpdateWithout(lagging protocol.SlotSet) (put *clientRequest) {
	defer s.hold(s.via(0, commitsTo(lagging)), s.via(0, confirmsTo(lagging))).discard()
	put = s.put()
	s.change(0, requestUpdateHeaders)
	require.Equal(s.t, lagging, s.findStoredTagReservations(put.version)&s.findMarkers(s.v1))
	return put
}

// failUpdateBeforeClockStep leaves the reservation of a failed update on slots 0 to 9, a minute ahead of the clocks.
func (s *script) failUpdateBeforeClockStep(kind requestKind) *clientRequest {
	defer s.settle()
	defer s.hold(reservationsTo(span(10, 13))).discard()
	return s.failWithClockSkew(kind, 0, time.Minute)
}

// Slots 10 to 13 vote before the version is replaced. The fifth vote is from slot 9, which has missed the new version, and has
// replaced the reservation of the failed update by one for that version.
//
//mutation:requires the reservation of a newer version is no vote for an update
func TestUpdateReadsAgainIfAVoterHasDisplacedAReservation(t *testing.T) {
	for _, kind := range []requestKind{requestUpdateTags, requestUpdateHeaders} {
		runScript(t, func(s *script) {
			s.failUpdateBeforeClockStep(kind)
			fifthRead := s.hold(s.via(1, requestsTo(protocol.RequestRead, only(9))))
			otherReads := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(0, 8))))
			update := s.begin(1, kind)
			put := s.replaceAndUpdateWithout(only(9))
			otherReads.discard()
			fifthRead.release()
			require.Equal(s.t, put.id, s.requireOutcome(update, outcomeSuccess).observedData)
		})
	}
}

// Slots 9 to 13 vote before the version is replaced, but their clocks disagree. The replies with the further clocks have the
// reservation of an update of the new version.
//
//mutation:requires an update keeps the reservations of each version
func TestUpdateOfAReplacedVersionExceedsAFailedOne(t *testing.T) {
	runScript(t, func(s *script) {
		failed := s.failUpdateBeforeClockStep(requestUpdateTags)
		s.getHolder(13).wallSkew += time.Second
		lateReads := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(0, 8))))
		update := s.begin(1, requestUpdateTags)
		s.put()
		s.interrupt(requestUpdateHeaders, allSlots, 0)
		lateReads.release()
		require.Equal(s.t, s.v1.id, s.requireOutcome(update, outcomeSuccess).observedData)
		require.Positive(s.t, update.sentID.CompareRegister(&failed.sentID, protocol.RegisterTags))
	})
}

// Only `repair accept-loss` leaves the reservation of a version that no read finds.
//
//mutation:requires an update ignores the reservation of a lost version
func TestUpdateSucceedsBesideTheReservationOfALostVersion(t *testing.T) {
	runScript(t, func(s *script) {
		lost := protocol.StateID{Version: s.v1.version.BuildSuccessor(s.v1.version.ID)}
		s.forEachHolder(allSlots, func(holder *server) {
			state := holder.records[0].KeyState
			state.Consensus = &protocol.Consensus{Reserved: protocol.Reservation{Update: lost}}
			holder.changeRecord(s.key, state, true)
		})
		s.requireVersion(s.v1, s.change(1, requestUpdateTags))
	})
}

// Nine promises precede the marker of a failed update, which a HEAD then returns. The tenth is from a slot that has missed the next version.
//
//mutation:requires a guard keeps the reservations of its version
func TestExpiryYieldsToAReservationThatOneSlotHasDisplaced(t *testing.T) {
	runScript(t, func(s *script) {
		markers := s.hold(s.via(0, commitsTo(allSlots)))
		update := s.begin(0, requestUpdateTags)
		s.crashProxy(0)
		markers.discard()
		lastPrepare := s.hold(s.via(1, preparesTo(only(9))))
		otherPrepares := s.hold(s.via(1, preparesTo(span(10, 13))))
		expiry := s.beginExpiry(1)
		for _, marker := range markers.held {
			if marker.call.slot != 9 {
				s.transmit(marker)
			}
		}
		s.settle()
		writeBack := s.hold(s.via(0, commitsTo(only(9))))
		s.requireState(s.begin(0, requestHead), s.v1, update)
		writeBack.discard()
		s.replaceAndUpdateWithout(only(9))
		otherPrepares.discard()
		lastPrepare.release()
		s.waitUntil("the expiry ends", func() bool { return expiry.outcome != outcomePending })
		require.NotEqual(s.t, outcomeSuccess, expiry.outcome)
	})
}
