package repair

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/testport"
)

// powerOff stops a server and discards the packets for its address, until the result is closed.
func (c *testCluster) powerOff(s *testServer) net.Listener {
	c.stop(s)
	var config net.ListenConfig
	config.SetMultipathTCP(false) // An MPTCP listener accepts no filter.
	listener, err := config.Listen(c.t.Context(), "tcp", s.node.Address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	testport.DropPackets(c.t, listener)
	return listener
}

func TestOperationsWithoutVotersDoNotAwaitDeadMachines(t *testing.T) {
	// Catch-up waits one deadline, so no server votes during this test.
	c := startCluster(t, 1, protocol.Timing{Deadline: time.Hour, ReclaimAge: 24 * time.Hour})
	c.putObjects("tile", 5)
	// A write survives four losses only once its last fragments have landed.
	c.waitUntil(func(t require.TestingT) {
		for key := range c.objects {
			for slot, s := range c.getHolders(key) {
				state := getState(t, s, key)
				require.True(t, state.GetHeld(state.State.ID.Version.ID).Contains(protocol.Slot(slot)))
			}
		}
	})
	c.stop(c.servers...)
	for _, s := range c.servers[:4] {
		c.powerOff(s)
	}
	c.start(c.servers[4:]...)
	c.checkObjects()

	// An operation that awaits a connection attempt lasts 3 s, so these would last 3 minutes.
	start := time.Now()
	for range 20 {
		c.putObject("b/key", 100)
		c.retry(func() error { return c.proxy.UpdateTags("b/key", "a=b", nil) })
		c.deleteObject("b/key")
		require.Less(t, time.Since(start), time.Minute)
	}
}

func TestDeadMachineDelaysOnlyOneCall(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	service, dead := c.servers[0].service, c.servers[1]
	listener := c.powerOff(dead)
	sendPing := func() error {
		_, err := service.callPeer(dead.node.ID, rpc.Bytes(wire.AppendPing(nil)), c.timing.GetReplyTimeout())
		return err
	}
	require.ErrorIs(t, sendPing(), context.DeadlineExceeded)
	// The loop outlasts the first connection attempt.
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(pollInterval) {
		err := sendPing()
		require.Error(t, err)
		require.NotErrorIs(t, err, context.DeadlineExceeded)
	}
	require.NoError(t, listener.Close())
	c.start(dead)
	c.waitUntil(func(t require.TestingT) { require.NoError(t, sendPing()) })
}
