package audit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

const (
	sharedKey    = "shared"
	sharingProxy = 0
	// sharingClientCount bounds the concurrent changes, in which the cost of RuleOrder is exponential.
	sharingClientCount = 8
)

// startSharedChanges sends PUTs and tag updates of one key to one proxy, which lets them share rounds. Each is
// followed by a read through another proxy. With hasOtherWriter, those proxies also delete and overwrite the key,
// which can hide a lost change.
func (c *cluster) startSharedChanges(putPercent int, hasOtherWriter bool) (stop func()) {
	pickOtherClient := func() *Client { return c.clients[(sharingProxy+1+rand.N(proxyCount-1))%proxyCount] }
	workers := newWorkerGroup()
	workers.startWorkers(sharingClientCount, 5*time.Millisecond, func() {
		if rand.N(100) < putPercent {
			c.clients[sharingProxy].PutObject(sharedKey, pickSmallSize())
		} else {
			c.clients[sharingProxy].UpdateTag(sharedKey)
		}
		pickOtherClient().GetObject(sharedKey, GetOptions{})
	})
	if !hasOtherWriter {
		return workers.stopWorkers
	}
	workers.startWorkers(1, 200*time.Millisecond, func() {
		pickOtherClient().DeleteObject(sharedKey)
		c.clients[sharingProxy].GetObject(sharedKey, GetOptions{})
		pickOtherClient().PutObject(sharedKey, pickSmallSize())
	})
	return workers.stopWorkers
}

func (c *cluster) countSuccesses(kinds ...Kind) (count int) {
	for _, r := range c.GetHistory().Requests {
		if r.isSuccess() && slices.Contains(kinds, r.Kind) {
			count++
		}
	}
	return count
}

func TestChangesThatShareARoundAreLinearizable(t *testing.T) {
	t.Parallel()
	for name, putPercent := range map[string]int{"Puts": 100, "Tags": 0, "Mixed": 50} {
		t.Run(name, func(t *testing.T) {
			if name != "Puts" {
				requireAllScenarios(t)
			}
			c := startCluster(t, 14)
			defer c.checkHistory()
			// The delay makes the changes overlap on a fast disk, and lets crashes fall between their phases.
			c.setFaults(fault.Settings{ReplyDelayMilliseconds: 10}, c.servers...)
			stopLoad := c.startSharedChanges(putPercent, true)
			time.Sleep(2 * time.Second)
			stopLoad()
			changeCount, commitCount := c.countSuccesses(KindWrite, KindTag, KindDelete), c.scrapeRequestCounts(c.servers[0])["commit"]
			t.Logf("RESULT acknowledged_changes=%d commits_at_one_server=%d", changeCount, commitCount)
			if !*isLongRun {
				return
			}
			require.Less(t, commitCount, changeCount, "no changes shared a round")

			defer c.startSharedChanges(putPercent, false)()
			for range 15 {
				time.Sleep(c.pickDuration(500 * time.Millisecond))
				c.crashProxy(sharingProxy)
			}
			// Rounds fail before and during their commits, while the other proxies can read the key.
			for _, settings := range []fault.Settings{{BlockOutbound: c.servers[:5]}, {BlockInbound: c.servers[:5]}} {
				c.PermitRefusals(reasonTooMany, sharingProxy, func() {
					c.setFaults(settings, formatProxyName(sharingProxy))
					time.Sleep(faultDuration)
					c.clearFaults(formatProxyName(sharingProxy))
					time.Sleep(healDelay)
				})
				time.Sleep(time.Second)
			}
		})
	}
}
