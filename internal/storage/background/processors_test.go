package background

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorIsSharedByUrgencyAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, permits := newTestScheduler(), &prioritySemaphore{free: 1}
		newProcessor := func(urgency Urgency) *Processor { return &Processor{Urgency: urgency, scheduler: s, permits: permits} }
		start, first := time.Now(), newProcessor(UrgencyRepair)
		first.Acquire()
		require.Equal(t, 1, permits.free, "a server without clients needs no permit")

		s.hasClients.Store(true)
		first.Acquire()
		first.Acquire()
		waitTimes := make(chan [2]time.Duration, 2)
		for _, urgency := range []Urgency{UrgencyRepair, UrgencyCatchUp} {
			go func() {
				p := newProcessor(urgency)
				p.Acquire()
				waitTimes <- [2]time.Duration{time.Duration(urgency), time.Since(start)}
				time.Sleep(time.Millisecond)
				p.Release()
			}()
			synctest.Wait()
		}
		require.Equal(t, [2]time.Duration{time.Duration(UrgencyCatchUp), maxPermitHold}, <-waitTimes)
		require.Equal(t, [2]time.Duration{time.Duration(UrgencyRepair), maxPermitHold + time.Millisecond}, <-waitTimes)
		first.Release()
		time.Sleep(time.Second)
		require.True(t, permits.acquire(t.Context(), 0, 1) == nil && permits.isExhausted(), "each permit returns once")
	})
}
