package fault

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrentUsersShareTheRateOfADevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := NewInjector(Settings{DiskReadsPerSecond: 100, DiskLatencyMilliseconds: 30, LinkMegabitsPerSecond: 8})
		measureUsers := func(useDevice func()) time.Duration {
			start := time.Now()
			var users sync.WaitGroup
			for range 50 {
				users.Go(useDevice)
			}
			users.Wait()
			return time.Since(start) + sleepSlack
		}
		require.Equal(t, 530*time.Millisecond, measureUsers(injector.WaitForDiskRead))
		require.Equal(t, time.Second, measureUsers(func() { injector.WaitForLink(Inbound, 20_000) }))
	})
}
