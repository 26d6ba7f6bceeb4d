package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires a version ages while its tags change
func TestRetaggedVersionReachesTheSlotsThatItsProxyCannot(t *testing.T) {
	runScript(t, func(s *script) {
		s.hold(commitsTo(span(0, 1)), confirmsTo(span(0, 1)))
		v2 := s.putWithout(span(0, 1))
		require.Equal(s.t, span(2, 13), s.findFragments(v2))
		s.enableRepair()
		s.retagUntil("all slots have a fragment", func() bool { return s.findFragments(v2) == allSlots })
	})
}

//mutation:requires a version ages while its tags change
func TestRetaggedVersionGetsHandoffsInALongOutage(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.putWithout(span(0, 1))
		s.stop(span(0, 3))
		s.enableRepair()
		s.retagUntil("the running slots have every index", func() bool { return s.findIndexesOn(span(4, 13), v2).Count() == protocol.SlotCount })
	})
}
