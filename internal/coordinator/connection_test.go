package coordinator

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

func TestLateFragmentMovesChangesOnlyForItsServer(t *testing.T) {
	f := newFixture(t, 0)
	const slowSlot = 3
	deadline := f.cluster.config.Timing.Deadline
	commit := &protocol.Request{Kind: protocol.RequestCommit}
	f.run.now = getUptime()
	f.run.Nodes[slowSlot].observeReplyQueue(classFetch, deadline/10, f.run.now)

	for slot := range protocol.AllSlots.All() {
		expected := rpc.LaneInteractive
		if slot == slowSlot {
			expected = rpc.LaneChange
		}
		require.Equal(t, expected, f.run.chooseConnection(slot, commit), "slot=%d", slot)
	}
	f.run.now += 2 * deadline
	require.Equal(t, rpc.LaneChange, f.run.chooseConnection(slowSlot, commit), "a later request of the Run must not overtake an earlier one")
}

func TestLateFragmentMovesChangesForAllServersOfItsConnection(t *testing.T) {
	const hostSlotCount = 2
	f, host, credentials := newFixture(t, 0), rpc.NewHost(), security.GenerateCredentials()
	t.Cleanup(host.Close)
	client := rpc.NewClient(rpc.ClientConfig{Credentials: credentials, StallTimeout: time.Hour, IdleTimeout: time.Hour})
	t.Cleanup(client.Close)
	for slot := range uint32(hostSlotCount) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		config := rpc.ServerConfig{Host: host, NodeID: slot + 1, Credentials: credentials}
		server := rpc.NewServer(config, rpc.HandlerFunc(func(call rpc.Call, _ []byte) { call.Reply(rpc.Bytes("reply")) }))
		t.Cleanup(server.Close)
		go server.Serve(listener)
		f.run.Nodes[slot] = newNode(f.cluster, client.GetPeer(slot+1, listener.Addr().String()))
	}
	// After the exchanges on LaneBulk both servers listen, so the first hello on LaneInteractive has the route to the second.
	for _, lane := range []rpc.Lane{rpc.LaneBulk, rpc.LaneInteractive} {
		for _, node := range f.run.Nodes[:hostSlotCount] {
			_, err := node.Peer.Exchange(t.Context(), lane, rpc.Bytes("request"))
			require.NoError(t, err)
		}
	}
	f.run.now = getUptime()
	f.run.Nodes[0].observeReplyQueue(classFetch, f.cluster.config.Timing.Deadline/10, f.run.now)

	commit := &protocol.Request{Kind: protocol.RequestCommit}
	require.Equal(t, rpc.LaneChange, f.run.chooseConnection(1, commit))
	require.Equal(t, rpc.LaneInteractive, f.run.chooseConnection(hostSlotCount, commit))
}
