package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// moveSlotsDuringAccept begins a conditional completion, holds the accepts of its proposal, and changes the holders of slots.
func (s *script) moveSlotsDuringAccept(slots protocol.SlotSet) (completion *clientRequest, accepts *rule) {
	accepts = s.hold(s.via(0, ofKey(s.key, acceptsTo(allSlots))))
	completion = s.beginCreatingCompletion()
	s.waitUntil("the proposal is sent", func() bool { return len(accepts.held) > 0 })
	s.moveSlots(slots)
	return completion, accepts
}

//mutation:requires a proposed completion needs no link on a new holder
func TestConditionalCompletionSucceedsAfterMoveDuringAccept(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		completion, accepts := s.moveSlotsDuringAccept(only(0))
		accepts.release()
		s.requireOutcome(completion, outcomeSuccess)
		require.Zero(s.t, s.counters["upload: copied the part"])
		s.stop(span(10, 13))
		s.requireData(u.conditionalWrites[0])
		s.restart(span(10, 13))
		s.requireRepaired(u.conditionalWrites[0])
	})
}

func TestProposedCompletionNeedsTwelveLinksOnCurrentHolders(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.keyCount, c.spareCount = keyCapacity, 3 }, func(s *script) {
		s.upload = s.newUpload()
		for range 2 {
			s.requireOutcome(s.sendRequest(0, s.upload.drawRequest()), outcomeSuccess)
		}
		completion, accepts := s.moveSlotsDuringAccept(span(0, 2))
		accepts.release()
		s.requireFailure(completion, protocol.ErrUndecided)
	})
}

//mutation:requires each new proposal of a completion needs all links
func TestSecondProposalAfterMoveCopiesThePart(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		completion, accepts := s.moveSlotsDuringAccept(only(0))
		winner := s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeSuccess)
		s.requireOutcome(s.beginIf(1, requestDelete, winner), outcomeSuccess)
		accepts.release()
		s.requireOutcome(completion, outcomeSuccess)
		require.Positive(s.t, s.counters["upload: copied the part"])
		s.requireRepaired(u.conditionalWrites[0])
	})
}

// An accept shows the restart, and the reply timeout passes before the server has answered the repeated link.
//
//mutation:requires a proposed completion needs no link on a restarted server
func TestSlowConditionalCompletionSucceedsAfterARestart(t *testing.T) {
	for _, acceptDelay := range []time.Duration{timing.GetReplyTimeout() / 2, timing.GetReplyTimeout()} {
		runUploadScript(t, func(s *script, u *upload) {
			completion, accepts := s.moveSlotsDuringAccept(0)
			s.stop(only(0))
			s.restart(only(0))
			s.setLag(span(1, 13), 100*time.Millisecond)
			s.wait(acceptDelay)
			links := s.hold(landsTo(only(0)))
			accepts.release()
			s.requireOutcome(completion, outcomeSuccess)
			require.NotEmpty(s.t, links.held)
			links.release()
			s.requireRepaired(u.conditionalWrites[0])
		})
	}
}
