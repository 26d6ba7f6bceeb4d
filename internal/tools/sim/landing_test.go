package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires landing tolerates four losses
func TestPutSurvivesFourLossesBeforeItsCommit(t *testing.T) {
	for lagCount := range protocol.Slot(protocol.MaxUnavailableSlots + 1) {
		for _, committed := range []protocol.SlotSet{allSlots, span(8, 13)} {
			t.Run(fmt.Sprintf("lag_count=%d,marker_count=%d", lagCount, committed.Count()), func(t *testing.T) {
				runScript(t, func(s *script) {
					lost := s.hold(landsTo(only(lagCount)-1), commitsTo(allSlots&^committed))
					commits := s.hold(commitsTo(committed))
					v2 := s.begin(0, requestPut)
					require.NotEmpty(s.t, commits.held)
					s.proxies[0].crash()
					s.proxies[0].restart()
					s.wipeDisks(span(4, 7))
					lost.discard()
					commits.release()
					s.requireData(v2)
					require.False(s.t, s.key.mayBeUnreadable)
				})
			})
		}
	}
}

func TestRepeatedCompletionSurvivesFourLaterLosses(t *testing.T) {
	for _, lost := range []protocol.SlotSet{only(0), span(0, 1)} {
		runUploadScript(t, func(s *script, u *upload) {
			s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
			s.dropFragments(u.write, lost)
			s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
			require.Equal(s.t, allSlots, s.findFragments(u.write))
		})
	}
}
