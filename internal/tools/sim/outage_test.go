package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires a change in a known outage waits for 10 replies
func TestChangeInKnownOutageLeavesObjectReadable(t *testing.T) {
	for _, kind := range []requestKind{requestUpdateTags, requestUpdateHeaders, requestDelete} {
		runScript(t, func(s *script) {
			s.stop(span(0, 4))
			markDown := func(holder *server) { s.proxies[0].slow.put(&holder.process, true) }
			s.forEachHolder(span(0, 4), markDown)
			s.requireOutcome(s.begin(0, kind), outcomeRefused)
			require.Zero(s.t, s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.Consensus != nil }), "the change has left a reservation")
			s.requireState(s.begin(1, requestHead), s.v1, s.v1)

			// An outdated mark refuses nothing.
			s.restart(only(4))
			s.forEachHolder(span(0, 4), markDown)
			s.change(0, kind)
		})
	}
}
