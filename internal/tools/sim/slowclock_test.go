package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// The time of a change decides when lifecycle rules expire the object.
//
//mutation:requires 5 clocks behind the coordinator's give no time
func TestFiveSlowClocksDoNotBackdateAChange(t *testing.T) {
	for _, kind := range []requestKind{requestPut, requestDelete} {
		runEmptyScript(t, func(s *script) {
			s.config.rotatesSlots = false
			s.forEachHolder(span(0, 4), func(holder *server) { holder.wallSkew = -time.Hour })
			s.setLag(span(5, 13), 2*time.Millisecond)
			earliest := s.proxies[0].getWallNanos()
			var change *clientRequest
			if kind == requestPut {
				change = s.requireOutcome(s.beginIf(0, kind, nil), outcomeSuccess)
			} else {
				change = s.change(0, kind)
			}
			require.GreaterOrEqual(s.t, change.sentID.GetLatestTime().Compare(protocol.NewDataTimestamp(earliest)), 0)
		})
	}
}
