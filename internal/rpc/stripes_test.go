package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStripeDepthFollowsTheReplyRate(t *testing.T) {
	const maxRate = 30_000
	for rate, expected := range map[int]int{1000: -1, 9000: -1, 11_000: 0, 29_000: 0, 31_000: 1} {
		var load stripeLoad
		depthChange := 0
		for now := time.Millisecond; now < 2*mergeDelay && depthChange == 0; now += time.Millisecond {
			depthChange = load.recordReplies(rate/1000, maxRate, now)
		}
		require.Equal(t, expected, depthChange, "rate=%d", rate)
	}
}

// countConnections calls every server, and returns the number of connections that their peers use.
func (h *testHost) countConnections() int {
	connections := map[*clientConnection]bool{}
	for id, peer := range h.peers {
		h.requireReply(id, 1)
		if channel := peer.loadChannel(LaneInteractive); channel != nil {
			connections[channel.connection] = true
		}
	}
	return len(connections)
}

func TestBusyHostIsStripedAndStillFenced(t *testing.T) {
	const serverCount = 4
	host := startTestHost(t, serverCount, ClientConfig{MaxReplyRate: 1})
	host.requireReply(0, 1)
	outstanding := startCall(t, host.peers[0], "stall")
	waitUntil(t, func() bool { return host.countConnections() == serverCount })
	require.NotZero(t, host.peers[0].getStripe(LaneInteractive))
	require.Empty(t, outstanding)
	host.client.ObserveIncarnation(0, 2)
	require.ErrorIs(t, awaitValue(t, outstanding).err, ErrSuperseded)
}

func TestMergedStripesReuseTheFirstConnection(t *testing.T) {
	host := startTestHost(t, 4, ClientConfig{})
	require.Equal(t, 1, host.countConnections())
	first := host.getConnection(0)
	restripe := func(connection *clientConnection, depthChange int) {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		connection.restripeLocked(depthChange)
	}
	restripe(first, 1)
	require.Equal(t, 2, host.countConnections())
	restripe(host.getConnection(0), -1)
	require.Equal(t, 1, host.countConnections())
	require.Same(t, first, host.getConnection(0))
}
