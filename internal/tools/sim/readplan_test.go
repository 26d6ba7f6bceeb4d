package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts show that lag, full disks and a change of target do not make a readable object fail.

//mutation:requires later first requests of a conditional read fetch
//mutation:requires a read fetches before late votes arrive
func TestStaleConditionalGetWaitsOnceForLaggingSlots(t *testing.T) {
	for _, lag := range []time.Duration{2200 * time.Millisecond, 2600 * time.Millisecond, 4500 * time.Millisecond} {
		for _, lagging := range []protocol.SlotSet{span(0, 4), span(3, 7), span(9, 13), allSlots} {
			t.Run(fmt.Sprint(lag, formatSlots(lagging)), func(t *testing.T) {
				runScript(t, func(s *script) {
					s.setLag(lagging, lag)
					get := s.begin(1, requestConditionalGet)
					s.requireState(get, s.v1, s.v1)
					require.Less(s.t, get.ended-get.started, lag+200*time.Millisecond)
				})
			})
		}
	}
}

//mutation:requires a slot that refuses a write-back remains a source
func TestReadAfterDeleteThatFailedOnFullDisks(t *testing.T) {
	for _, kind := range []requestKind{requestGet, requestConditionalGet, requestHead} {
		for _, full := range []protocol.SlotSet{span(0, 4), span(9, 13)} {
			runScript(t, func(s *script) {
				s.forEachHolder(full, func(holder *server) { holder.isDiskFull = true })
				s.requireOutcome(s.begin(0, requestDelete), outcomeRefused)
				// Until the fifth vote for V1 arrives, only the tombstone is current, and its write-backs fail.
				late := s.hold(s.via(1, repliesFrom(only(full.GetLowest()))))
				read := s.begin(1, kind)
				late.release()
				s.requireState(read, s.v1, s.v1)
			})
		}
	}
}

func TestConditionalGetKeepsBudgetForSecondVersion(t *testing.T) {
	runScript(t, func(s *script) {
		// V1 lists ten fragments, of which one is corrupt. All slots are asked before the read can know that.
		s.loseFragments(span(10, 13))
		s.isScrubDisabled = true
		s.corrupt(s.v1, only(2))
		v2 := s.interrupt(requestPut, allSlots, span(6, 13))
		s.setLag(allSlots, 12*time.Millisecond)
		s.requireState(s.begin(1, requestConditionalGet), v2, v2)
	})
}
