package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires non-empty replicas propose a target if there are too few voters
func TestRepairFinishesAWriteOnWhichEveryServerAbstains(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, allSlots, span(0, 6))
		s.corruptDifferentStripes(span(2, 11)) // Only repair verifies stripe by stripe.
		s.restart(allSlots)
		s.wait(timing.Deadline / 2)
		s.restart(span(0, 6))
		s.waitForVoters(allSlots)
		require.Equal(s.t, allSlots, s.findSlots(func(_ *server, k *protocol.KeyState) bool { return k.Abstention == protocol.ReplicaStale }))
		s.requireConvergence()
		s.requireData(v2)
	})
}

//mutation:requires a failed read does not block the other keys of catch-up
func TestCatchUpEndsBesideAReadThatTakesItsWholeDeadline(t *testing.T) {
	runScriptWithTwoKeys(t, func(s *script) {
		s.stop(only(0))
		unconfirmed := s.hold(confirmsTo(allSlots))
		for _, k := range s.keys {
			s.requireOutcome(s.runRequest(s.proxies[0], s.newRequest(requestPut, k)), outcomeSuccess)
		}
		lost := s.hold(func(m *message) bool { return m.call != nil && m.call.driver.key == s.keys[1] })
		s.restart(only(0))
		s.waitForVoters(only(0))
		require.Less(s.t, s.now, 3*timing.Deadline, "the wait after the restart and the failed read take one deadline each")
		require.True(s.t, s.getHolder(0).records[0].State.IsLive())
		require.Equal(s.t, protocol.ReplicaStale, s.getHolder(0).records[1].Abstention)
		lost.discard()
		unconfirmed.discard()
		s.requireConvergence()
	})
}
