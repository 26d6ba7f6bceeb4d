package background

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPrioritySemaphoreAdmitsLeastRedundancyFirstWithoutStarvation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &prioritySemaphore{free: 1}
		require.NoError(t, g.acquire(t.Context(), 0, 1))
		priorities := []int{13, 12}
		for range fairTurnInterval {
			priorities = append(priorities, 10)
		}
		admitted := make(chan int, len(priorities))
		for _, priority := range priorities {
			go func() {
				if g.acquire(t.Context(), priority, 1) == nil {
					admitted <- priority
					g.release(1)
				}
			}()
		}
		synctest.Wait()
		g.release(1)
		for range fairTurnInterval - 1 {
			require.Equal(t, 10, <-admitted)
		}
		require.Equal(t, []int{13, 10, 12}, []int{<-admitted, <-admitted, <-admitted})
	})
}
