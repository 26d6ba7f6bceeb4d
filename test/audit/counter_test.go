package audit

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

// TestCounterLosesNoIncrement has 8 writers race for one key, and requires progress during each fault.
func TestCounterLosesNoIncrement(t *testing.T) {
	const writerCount, incrementsPerStep = 8, 20
	c := startCluster(t, 14)
	var successCount atomic.Int64
	writers := newWorkerGroup()
	writers.startWorkers(writerCount, 5*time.Millisecond, func() {
		if IncrementCounter(c.pickClient, counterPrefix+"0").Status == http.StatusOK {
			successCount.Add(1)
		}
	})
	defer func() {
		writers.stopWorkers()
		c.readAllKeys(c.clients[uncachedProxy])
		require.EqualValues(t, successCount.Load(), c.checkHistory().IncrementCount)
	}()
	waitForIncrements := func() {
		t.Helper()
		target := successCount.Load() + incrementsPerStep
		require.Eventually(t, func() bool { return successCount.Load() >= target }, time.Minute, 10*time.Millisecond)
		c.logEvent("%d increments", successCount.Load())
	}
	waitForIncrements()
	c.setFaults(fault.Settings{ReplyDelayMilliseconds: 200}, c.servers[:3]...)
	waitForIncrements()
	c.clearFaults(c.servers[:3]...)
	for index := range proxyCount {
		c.crashProxy(index)
		waitForIncrements()
	}
	c.killServers(c.servers[:4]...)
	waitForIncrements()
	c.replaceDisks("", c.servers[:2]...)
	c.Restart(c.servers[:4]...)
	waitForIncrements()
	c.waitUntilRepaired()
	c.killServers(c.servers[4:8]...)
	waitForIncrements()
}
