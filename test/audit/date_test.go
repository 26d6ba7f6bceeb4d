package audit

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

// A delete chooses its timestamp, servers with fast clocks date a self-copy, and then the delete commits.
func TestDateOfSelfCopyInsideDeleteValidatesNoLaterVersion(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14)
	defer c.checkHistory()
	const key, replyDelay = "tile", 3 * time.Second
	normal, fast := c.clients[0], c.clients[2]
	normal.PutObject(key, 1000)
	c.setFaults(fault.Settings{ClockSkewMilliseconds: 600_000}, formatProxyName(fast.ProxyIndex))
	c.setFaults(fault.Settings{ReplyDelayMilliseconds: replyDelay.Milliseconds()}, c.servers...)
	var deleter sync.WaitGroup
	deleter.Go(func() { normal.DeleteObject(key) })
	time.Sleep(replyDelay / 6)
	c.setFaults(fault.Settings{ClockSkewMilliseconds: 600_000}, c.servers...)
	validator := fast.UpdateHeader(key).GetValidator()
	c.clearFaults(c.servers...)
	require.Greater(t, time.Until(validator.Date), time.Minute, "the self-copy did not precede the delete's commit")
	deleter.Wait()
	// The servers then agree on the tombstone again, and keep it across a restart.
	c.waitUntilRepaired()
	c.Kill(c.servers...)
	c.Restart(c.servers...)
	time.Sleep(healDelay)
	require.Equal(t, http.StatusNotFound, normal.HeadObject(key).Status)
	normal.PutObject(key, 1000)
	require.Equal(t, http.StatusOK, fast.GetObject(key, GetOptions{IfModifiedSince: validator}).Status)
}
