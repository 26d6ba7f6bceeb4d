package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerYieldsToClientsAndAlwaysProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1 << 20
		p := newPacer(bytesPerSecond)
		var requestCount uint64
		for _, test := range []struct{ requestRate, slowdown, expectedSeconds float64 }{
			{0, 1, 1}, {halvingRequestRate, 1, 2}, {halvingRequestRate, 2, 4}, {1e9, 1, 1 / minShare}, {1e9, maxSlowdown, 1 / minShare},
		} {
			p.recordLoad(requestCount, 1, time.Now().Add(time.Nanosecond))
			time.Sleep(time.Second)
			requestCount += uint64(test.requestRate)
			p.recordLoad(requestCount, test.slowdown, time.Now())
			start := time.Now()
			require.NoError(t, p.wait(t.Context(), bytesPerSecond))
			require.InEpsilon(t, test.expectedSeconds, time.Since(start).Seconds(), 0.05)
		}
	})
}

func TestPrioritySemaphoreAdmitsLeastRedundancyFirstWithoutStarvation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newPrioritySemaphore(1)
		require.NoError(t, g.acquire(t.Context(), 0))
		priorities := []int{13, 12}
		for range fairTurnInterval {
			priorities = append(priorities, 10)
		}
		admitted := make(chan int, len(priorities))
		for _, priority := range priorities {
			go func() {
				if g.acquire(t.Context(), priority) == nil {
					admitted <- priority
					g.release()
				}
			}()
		}
		synctest.Wait()
		g.release()
		for range fairTurnInterval - 1 {
			require.Equal(t, 10, <-admitted)
		}
		require.Equal(t, []int{13, 10, 12}, []int{<-admitted, <-admitted, <-admitted})
	})
}

func TestCancelledWaiterTakesNoCapacity(t *testing.T) {
	g := newPrioritySemaphore(1)
	require.NoError(t, g.acquire(t.Context(), 0))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, g.acquire(ctx, 0), context.Canceled)
	g.release()
	require.False(t, g.isExhausted())
}
