package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

// clientLostAtProbe disconnects at its first probe, which follows the reservation of an unconditional change.
type clientLostAtProbe struct {
	constantClient
	isProbed bool
}

func (c *clientLostAtProbe) IsCanceled() bool { return c.isProbed }

func (c *clientLostAtProbe) PollProbe(*time.Duration) bool {
	c.isProbed = true
	return false
}

func TestConditionalPutSettlesAFailedDelete(t *testing.T) {
	virtualtime.Test(t, testConditionalPutSettlesAFailedDelete)
}

func testConditionalPutSettlesAFailedDelete(t *testing.T) {
	const key = "b/settled"
	p, cluster := newSmallProxy(t, t.TempDir())
	created, err := putIf(p, key, generateBody(100), &object.Condition{})
	require.NoError(t, err)
	require.ErrorIs(t, p.Delete(key, new(clientLostAtProbe)), object.ErrAbandoned)
	body := generateBody(200)
	requireRefusal := func(cause string) {
		t.Helper()
		_, err := putIf(p, key, body, matchVersion(created))
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.ErrorAs(t, err, new(object.UnsettledError))
		require.ErrorContains(t, err, cause)
	}
	started := time.Now()
	requireRefusal("deadline")
	require.GreaterOrEqual(t, time.Since(started), 2*time.Second, "the change must wait for a writer that may be running")

	time.Sleep(protocol.DefaultTiming.GetDeadlineWait())
	holder := cluster.GetHolder(key, 3)
	holder.Stop()
	requireRefusal("all 14 servers")

	holder.Start(protocol.ReplicaVoter)
	time.Sleep(2 * protocol.DefaultTiming.GetDeadlineWait())
	settled, err := putIf(p, key, body, matchVersion(created))
	require.NoError(t, err)
	checkContent(t, p, key, body, func(int) {})

	holder.Stop()
	_, err = putIf(p, key, body, matchVersion(settled))
	require.NoError(t, err, "a settled reservation must not refuse a later change")
}
