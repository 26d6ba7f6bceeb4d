package rpc

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
)

// testHost runs Servers that prefix each reply with their node id and incarnation, and never answer "stall".
type testHost struct {
	*Host
	t       *testing.T
	client  *Client
	servers []*Server
	peers   []*Peer
	// superseded receives the arguments of OnSuperseded.
	superseded chan uint64
}

func startTestHost(t *testing.T, serverCount int, config ClientConfig) *testHost {
	config.Credentials = testCredentials
	h := &testHost{Host: NewHost(), t: t, client: NewClient(config), servers: make([]*Server, serverCount), superseded: make(chan uint64, 16)}
	t.Cleanup(h.Close)
	t.Cleanup(h.client.Close)
	for id := range serverCount {
		listener := listenOnLoopback(t)
		h.startServer(id, 1, listener)
		h.peers = append(h.peers, h.client.GetPeer(uint32(id), listener.Addr().String()))
	}
	return h
}

func (h *testHost) startServer(id int, incarnation uint64, listener net.Listener) {
	config := ServerConfig{Host: h.Host, NodeID: uint32(id), Incarnation: incarnation, Credentials: testCredentials}
	config.OnSuperseded = func(newer uint64) { h.superseded <- newer }
	h.servers[id] = NewServer(config, HandlerFunc(func(call Call, payload []byte) {
		if string(payload) != "stall" {
			call.Reply(Bytes(fmt.Sprintf("%d/%d %s", id, incarnation, payload)))
		}
	}))
	h.t.Cleanup(h.servers[id].Close)
	go h.servers[id].Serve(listener)
}

func (h *testHost) requireReply(id int, incarnation uint64) {
	h.t.Helper()
	require.Equal(h.t, callOutcome{payload: fmt.Sprintf("%d/%d ping", id, incarnation)}, awaitValue(h.t, startCall(h.t, h.peers[id], "ping")))
}

func (h *testHost) getConnection(id int) *clientConnection {
	return h.peers[id].loadChannel(LaneInteractive).connection
}

func TestConcurrentDialsMergeIntoOneConnectionInOrder(t *testing.T) {
	const messageCount = 2000
	host := startTestHost(t, 8, ClientConfig{})
	var replies sync.WaitGroup
	replies.Add(messageCount * len(host.peers))
	for id, peer := range host.peers {
		var expectedIndex uint32
		receiver := ReceiverFunc(func(index uint32, payload []byte, err error) {
			defer replies.Done()
			assert.NoError(t, err)
			assert.Equal(t, expectedIndex, index)
			assert.Equal(t, fmt.Sprintf("%d/1 %d", id, index), string(payload))
			expectedIndex++
		})
		go func() {
			for index := range uint32(messageCount) {
				assert.NoError(t, peer.Notify(LaneInteractive, Bytes("notification")))
				assert.NoError(t, peer.Call(LaneInteractive, Bytes(fmt.Sprint(index)), receiver, index))
			}
		}()
	}
	replies.Wait()
	for id := range host.peers {
		require.Same(t, host.getConnection(0), host.getConnection(id))
	}
}

func TestServerRestartsWithoutDisturbingItsHost(t *testing.T) {
	host := startTestHost(t, 2, ClientConfig{})
	host.requireReply(0, 1)
	stopped, unaffected := startCall(t, host.peers[0], "stall"), startCall(t, host.peers[1], "stall")
	host.requireReply(1, 1)
	connection := host.getConnection(0)

	host.servers[0].Close()
	require.ErrorIs(t, awaitValue(t, stopped).err, ErrConnectionLost)
	require.ErrorIs(t, awaitCall(t, host.peers[0], "ping"), ErrUnreachable)
	host.requireReply(1, 1)

	listener := listenOnLoopback(t)
	host.startServer(0, 2, listener)
	host.peers[0] = host.client.GetPeer(0, listener.Addr().String())
	host.requireReply(0, 2)
	require.Same(t, connection, host.getConnection(0))
	require.Empty(t, unaffected)
}

func TestStalledServerUsesOnlyItsOwnCallLimit(t *testing.T) {
	host := startTestHost(t, 2, ClientConfig{MaxOutstandingCalls: 1})
	host.requireReply(0, 1)
	startCall(t, host.peers[0], "stall")
	require.ErrorIs(t, awaitCall(t, host.peers[0], "ping"), ErrQueueFull)
	host.requireReply(1, 1)
	later := time.Now().Add(time.Hour)
	require.GreaterOrEqual(t, host.peers[0].GetOldestCallAge(LaneInteractive, later), time.Hour)
	require.Zero(t, host.peers[1].GetOldestCallAge(LaneInteractive, later))
}

func TestSharedConnectionFencesEachServer(t *testing.T) {
	host := startTestHost(t, 2, ClientConfig{})
	host.requireReply(0, 1)
	host.requireReply(1, 1)
	misplaced := host.client.GetPeer(1, host.peers[0].Address())
	require.ErrorIs(t, awaitCall(t, misplaced, "ping"), ErrWrongNode)

	outstanding := startCall(t, host.peers[1], "stall")
	host.client.ObserveIncarnation(1, 2)
	require.ErrorIs(t, awaitValue(t, outstanding).err, ErrSuperseded)
	require.ErrorIs(t, awaitCall(t, host.peers[1], "ping"), ErrSuperseded)
	require.EqualValues(t, 2, awaitValue(t, host.superseded))
	host.requireReply(0, 1)
}

func TestStalledServerOfAnAnsweringHostIsSilent(t *testing.T) {
	const stallTime = 20 * time.Millisecond
	host := startTestHost(t, 2, ClientConfig{})
	host.requireReply(0, 1)
	host.requireReply(1, 1)
	startCall(t, host.peers[0], "stall")
	time.Sleep(stallTime)
	host.requireReply(1, 1)
	beforeReply := time.Now()
	host.requireReply(1, 1)
	require.GreaterOrEqual(t, host.peers[0].GetOldestCallAge(LaneInteractive, beforeReply), stallTime)

	host.requireReply(0, 1)
	require.Zero(t, host.peers[0].GetOldestCallAge(LaneInteractive, beforeReply))
}

// countingListener counts the connections that it accepts.
type countingListener struct {
	net.Listener
	acceptCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.acceptCount.Add(1)
	}
	return connection, err
}

func TestConcurrentCallsToOneHostShareADial(t *testing.T) {
	const serverCount = 8
	host := startTestHost(t, 0, ClientConfig{SharedDialTimeout: time.Minute})
	host.servers = make([]*Server, serverCount)
	var acceptCount atomic.Int64
	for id := range serverCount {
		listener := countingListener{listenOnLoopback(t), &acceptCount}
		host.startServer(id, 1, listener)
		host.peers = append(host.peers, host.client.GetPeer(uint32(id), listener.Addr().String()))
	}
	require.Eventually(t, func() bool { return len(host.listRoutes(format.Latest)) == serverCount }, time.Minute, time.Millisecond)
	var calls []<-chan callOutcome
	for _, peer := range host.peers {
		calls = append(calls, startCall(t, peer, "ping"))
	}
	for id, call := range calls {
		require.Equal(t, callOutcome{payload: fmt.Sprintf("%d/1 ping", id)}, awaitValue(t, call))
	}
	require.EqualValues(t, 1, acceptCount.Load())
}

func TestStalledDialDoesNotBlockOtherServersOfItsMachine(t *testing.T) {
	host := startTestHost(t, 1, ClientConfig{StallTimeout: time.Hour})
	stalled := startCall(t, host.client.GetPeer(9, listenOnLoopback(t).Addr().String()), "ping")
	host.requireReply(0, 1)
	require.Empty(t, stalled)
}
