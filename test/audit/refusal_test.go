package audit

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

// In these tests five servers are impaired, one more than a write tolerates, and the objects stay readable.

const impairedCount = 5

// repeatConcurrently calls action in a closed loop from clientCount goroutines.
func repeatConcurrently(clientCount int, duration time.Duration, action func(clientIndex int)) {
	var clients sync.WaitGroup
	deadline := time.Now().Add(duration)
	for clientIndex := range clientCount {
		clients.Go(func() {
			for time.Now().Before(deadline) {
				action(clientIndex)
			}
		})
	}
	clients.Wait()
}

func (c *cluster) putNumberedObjects(count int, size int64) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("key-", index))
		c.clients[0].PutObject(keys[index], size)
	}
	c.waitUntilRepaired()
	return keys
}

func TestStaleConditionalGetsBesideFiveLaggingServers(t *testing.T) {
	requireAllScenarios(t)
	for _, delay := range []time.Duration{2200 * time.Millisecond, 2600 * time.Millisecond} {
		for _, size := range []int64{1000, 200 << 10} {
			t.Run(fmt.Sprint(delay, "_", size), func(t *testing.T) {
				c := startCluster(t, 14)
				defer c.checkHistory()
				keys := c.putNumberedObjects(40, size)
				c.setFaults(fault.Settings{ReplyDelayMilliseconds: delay.Milliseconds()}, c.servers[:impairedCount]...)
				repeatConcurrently(len(keys), 15*time.Second, func(index int) {
					c.clients[uncachedProxy].GetObject(keys[index], GetOptions{IfNoneMatch: `"stale"`})
				})
			})
		}
	}
}

// Reads that wait for a lagging server must succeed too, although together they exceed the buffer memory.
func TestLaggingPartitionsDoNotFailReadsOfOthers(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 28)
	defer c.checkHistory()
	// Servers of one key lag, which gives the most different numbers of lagging servers per partition.
	keys, lagging := c.putNumberedObjects(300, 600_000), c.findServers("key-0")[:impairedCount]
	laggingCounts := make([]int, len(keys))
	for index, key := range keys {
		laggingCounts[index] = len(slices.DeleteFunc(c.findServers(key), func(name string) bool { return !slices.Contains(lagging, name) }))
	}
	c.setFaults(fault.Settings{ReplyDelayMilliseconds: 3000}, lagging...)
	var pauses sync.WaitGroup
	defer pauses.Wait()
	pauses.Go(func() { c.pauseOtherServersBriefly(lagging) })
	var mutex sync.Mutex
	var getCounts, refusalCounts [impairedCount + 1]int
	repeatConcurrently(len(keys), 15*time.Second, func(int) {
		index := rand.IntN(len(keys))
		r := c.clients[uncachedProxy].GetObject(keys[index], GetOptions{})
		mutex.Lock()
		defer mutex.Unlock()
		getCounts[laggingCounts[index]]++
		if r.Status != http.StatusOK {
			refusalCounts[laggingCounts[index]]++
		}
	})
	t.Logf("RESULT by number of lagging servers: gets=%v refusals=%v", getCounts, refusalCounts)
	require.Positive(t, getCounts[impairedCount])
	require.NotEqual(t, make([]int, impairedCount), getCounts[:impairedCount])
}

// pauseOtherServersBriefly gives the keys with four lagging servers a fifth, for 0.3 to 1.8 s at a time.
func (c *cluster) pauseOtherServersBriefly(lagging []string) {
	others := slices.DeleteFunc(slices.Clone(c.servers), func(name string) bool { return slices.Contains(lagging, name) })
	for index, name := range others[:6] {
		time.Sleep(1200 * time.Millisecond)
		assert.NoError(c.t, c.GetProcess(name).SignalGroup(syscall.SIGSTOP))
		time.Sleep(time.Duration(index+1) * 300 * time.Millisecond)
		assert.NoError(c.t, c.GetProcess(name).SignalGroup(syscall.SIGCONT))
	}
}

func TestReadsAfterDeletesThatFailedOnFiveFullDisks(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14)
	defer c.checkHistory()
	keys := c.putNumberedObjects(8, 200<<10)
	c.setFaults(fault.Settings{DiskFull: true}, c.servers[:impairedCount]...)
	c.PermitRefusals(reasonTooMany, AllProxies, func() {
		for _, key := range keys {
			require.Equal(t, http.StatusServiceUnavailable, c.clients[0].DeleteObject(key).Status)
		}
	})
	repeatConcurrently(len(keys), 10*time.Second, func(index int) { c.pickClient().GetObject(keys[index], GetOptions{}) })
}
