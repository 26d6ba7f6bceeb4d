package background

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorIsSharedByCPUPriorityAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, permits := newTestScheduler(), &prioritySemaphore{free: 1}
		newProcessor := func(cpuPriority CPUPriority) *Processor {
			return &Processor{CPUPriority: cpuPriority, scheduler: s, permits: permits}
		}
		start, first := time.Now(), newProcessor(CPUPriorityRepair)
		first.Acquire()
		require.Equal(t, 1, permits.free, "a server without clients needs no permit")

		s.hasClients.Store(true)
		first.Acquire()
		first.Acquire()
		waitTimes := make(chan [2]time.Duration, 2)
		for _, cpuPriority := range []CPUPriority{CPUPriorityRepair, CPUPriorityCatchUp} {
			go func() {
				p := newProcessor(cpuPriority)
				p.Acquire()
				waitTimes <- [2]time.Duration{time.Duration(cpuPriority), time.Since(start)}
				time.Sleep(time.Millisecond)
				p.Release()
			}()
			synctest.Wait()
		}
		require.Equal(t, [2]time.Duration{time.Duration(CPUPriorityCatchUp), maxPermitHold}, <-waitTimes)
		require.Equal(t, [2]time.Duration{time.Duration(CPUPriorityRepair), maxPermitHold + time.Millisecond}, <-waitTimes)
		first.Release()
		time.Sleep(time.Second)
		require.True(t, permits.acquire(t.Context(), 0, 1) == nil && permits.isExhausted(), "each permit returns once")
	})
}
