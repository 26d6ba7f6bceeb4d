package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runWithFastClock sets the clocks of proxy 0 and of slots a minute ahead. They answer a change of kind
// first, which then fails on two slots. Those stay hidden during the change of laterKind.
func runWithFastClock(t *testing.T, slots protocol.SlotSet, kind, laterKind requestKind) {
	runScript(t, func(s *script) {
		s.config.rotatesSlots, s.proxies[0].wallSkew = false, time.Minute
		s.forEachHolder(slots, func(holder *server) { holder.wallSkew = time.Minute })
		s.setLag(allSlots&^slots, 2*time.Millisecond)
		failed := s.interrupt(kind, allSlots, span(0, 1))
		require.LessOrEqual(s.t, time.Duration(failed.sentID.GetLatestTime().Nanos()), wallEpoch+s.now, "the change is dated in the future")
		s.stop(span(0, 1))
		s.wait(failedChangeWindow)
		later := s.change(1, laterKind)
		s.restart(span(0, 1))
		s.requireConvergence()
		if laterKind == requestPut {
			s.requireData(later)
		} else {
			s.requireVersion(s.v1, later)
		}
	})
}

//mutation:requires timestamps come from the servers' clocks
func TestFailedChangeOfProxyWithFastClock(t *testing.T) {
	runWithFastClock(t, 0, requestDelete, requestPut)
	runWithFastClock(t, 0, requestPut, requestPut)
	runWithFastClock(t, 0, requestUpdateTags, requestUpdateTags)
}

//mutation:requires 5 clocks that disagree give no time
func TestFailedChangeBesideHostWithFastClock(t *testing.T) {
	runWithFastClock(t, span(0, 3), requestDelete, requestPut)
	runWithFastClock(t, span(0, 3), requestUpdateTags, requestUpdateTags)
}
