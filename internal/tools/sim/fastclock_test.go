package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// measureLeadAfterFastClocks deletes the key while the clocks of slots are a year ahead, corrects them, and waits for the
// reclaim of the tombstone. It returns how far the timestamp of the next PUT is in the future.
func (s *script) measureLeadAfterFastClocks(slots protocol.SlotSet) time.Duration {
	s.forEachHolder(slots, func(holder *server) { holder.wallSkew = 365 * 24 * time.Hour })
	s.setLag(allSlots&^slots, 2*time.Millisecond)
	s.change(0, requestDelete)
	s.forEachHolder(slots, func(holder *server) { holder.wallSkew = 0 })
	s.enableRepair()
	s.waitForReclaim(allSlots)
	return time.Duration(s.put().version.Timestamp.Nanos()) - (wallEpoch + s.now)
}

//mutation:requires 5 clocks ahead of the coordinator's give no time
func TestFiveFastClocksPostdateNoLaterPut(t *testing.T) {
	runScript(t, func(s *script) { require.Less(s.t, s.measureLeadAfterFastClocks(span(0, 4)), time.Minute) })
}
