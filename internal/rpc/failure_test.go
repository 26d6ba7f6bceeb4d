package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

// shortStallTimeout lets tests reach a timeout, and still allows for a busy machine.
const shortStallTimeout = time.Second

func TestRestartedServerIsReachableAgain(t *testing.T) {
	listener := listenOnLoopback(t)
	address := listener.Addr().String()
	server := serveListener(t, listener, ServerConfig{}, echoHandler)
	peer := newTestPeer(t, ClientConfig{StallTimeout: time.Hour}, address)
	waitUntilReachable(t, peer)
	server.Close()
	waitUntil(t, func() bool {
		_, err := peer.Exchange(t.Context(), LaneInteractive, nil)
		return errors.Is(err, ErrUnreachable)
	})
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	serveListener(t, listener, ServerConfig{}, echoHandler)
	waitUntilReachable(t, peer)
}

func TestEveryAcceptedCallCompletesOnceAcrossDisconnectsAndClose(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config ServerConfig) {
		const callerCount, callsPerCaller = 8, 1 << 14
		var handledCount atomic.Int32
		address := startServer(t, config, HandlerFunc(func(call Call, payload []byte) {
			call.Reply(Bytes(payload))
			if handledCount.Add(1)%500 == 0 {
				call.channel.connection.closeLink(ErrClosed)
			}
		}))
		peer := newTestPeer(t, ClientConfig{MaxOutstandingCalls: 64}, address)
		balances := make([]atomic.Int32, callerCount*callsPerCaller)
		receiver := ReceiverFunc(func(token uint32, payload []byte, err error) {
			balances[token].Add(-1)
			if err == nil {
				assert.Equal(t, fmt.Sprint(token), string(payload))
			}
		})
		var callers sync.WaitGroup
		for caller := range uint32(callerCount) {
			callers.Go(func() {
				for token := caller * callsPerCaller; token < (caller+1)*callsPerCaller; {
					switch peer.Call(Lane(caller%2), Bytes(fmt.Sprint(token)), receiver, token) {
					case nil:
						balances[token].Add(1)
						token++
					case ErrClosed:
						return
					default:
						time.Sleep(100 * time.Microsecond)
					}
				}
			})
		}
		waitUntil(t, func() bool { return handledCount.Load() > 10000 })
		peer.client.Close()
		callers.Wait()
		for token := range balances {
			require.Zero(t, balances[token].Load(), "token=%d", token)
		}
	})
}

func TestStalledServerFailsCallsAndReportsTheirAge(t *testing.T) {
	t.Parallel()
	address, _ := startManualServer(t, ServerConfig{})
	peer := newTestPeer(t, ClientConfig{StallTimeout: shortStallTimeout}, address)
	waitUntilReachable(t, peer)
	require.Zero(t, peer.GetOldestCallAge(LaneInteractive, time.Now()))
	outcome := startCall(t, peer, "")
	require.GreaterOrEqual(t, peer.GetOldestCallAge(LaneInteractive, time.Now().Add(time.Hour)), time.Hour)
	require.Zero(t, peer.GetOldestCallAge(LaneBulk, time.Now()))
	require.ErrorIs(t, awaitValue(t, outcome).err, ErrTimeout)
	require.Zero(t, peer.GetOldestCallAge(LaneInteractive, time.Now()))
}

func TestAnyReplyResetsTheCallAge(t *testing.T) {
	address, calls := startManualServer(t, ServerConfig{})
	peer := newTestPeer(t, ClientConfig{}, address)
	startCall(t, peer, "")
	awaitValue(t, calls)
	beforeReply := time.Now()
	require.Positive(t, peer.GetOldestCallAge(LaneInteractive, beforeReply))
	waitUntilReachable(t, peer)
	require.Zero(t, peer.GetOldestCallAge(LaneInteractive, beforeReply))
	require.Positive(t, peer.GetOldestCallAge(LaneInteractive, time.Now().Add(time.Second)))
}

func TestUnansweredCallExpiresOnABusyConnection(t *testing.T) {
	t.Parallel()
	address, calls := startManualServer(t, ServerConfig{})
	peer := newTestPeer(t, ClientConfig{StallTimeout: 2 * shortStallTimeout, CallTimeout: time.Second}, address)
	outcome := startCall(t, peer, "")
	expired := awaitValue(t, calls)
	waitUntil(t, func() bool {
		_, err := peer.Exchange(t.Context(), LaneInteractive, Bytes("echo"))
		return err == nil && len(outcome) > 0
	})
	require.ErrorContains(t, awaitValue(t, outcome).err, "no reply")

	// The next two calls reuse both slots, which the late reply must not match.
	outcomes := []<-chan callOutcome{startCall(t, peer, ""), startCall(t, peer, "")}
	current := []Call{awaitValue(t, calls), awaitValue(t, calls)}
	expired.Reply(Bytes("late"))
	for index, call := range current {
		call.Reply(Bytes("current"))
		require.Equal(t, callOutcome{payload: "current"}, awaitValue(t, outcomes[index]))
	}
}

func TestIdleConnectionClosesAndReopens(t *testing.T) {
	t.Parallel()
	address, calls := startManualServer(t, ServerConfig{})
	peer := newTestPeer(t, ClientConfig{StallTimeout: shortStallTimeout, IdleTimeout: time.Millisecond}, address)
	require.NoError(t, peer.Notify(LaneInteractive, nil))
	awaitValue(t, awaitValue(t, calls).channel.connection.lifetime.Done())
	waitUntil(t, func() bool {
		peer.client.mutex.RLock()
		defer peer.client.mutex.RUnlock()
		return !peer.client.hasWatchdog
	})
	require.NoError(t, awaitValue(t, startCall(t, peer, "echo")).err)
	require.ErrorIs(t, awaitValue(t, startCall(t, peer, "")).err, ErrTimeout)
}

func TestClientQueuesAreBounded(t *testing.T) {
	// This server never completes the handshake, so nothing leaves the queues.
	peer := newTestPeer(t, ClientConfig{MaxOutstandingCalls: 2, MaxQueuedBytes: 1000}, listenOnLoopback(t).Addr().String())
	outcome := startCall(t, peer, "")
	startCall(t, peer, "")
	_, err := peer.Exchange(t.Context(), LaneInteractive, nil)
	require.ErrorIs(t, err, ErrQueueFull)
	require.NoError(t, peer.Notify(LaneBulk, make(Bytes, 1000)))
	require.ErrorIs(t, peer.Notify(LaneBulk, nil), ErrQueueFull)
	peer.client.Close()
	require.ErrorIs(t, awaitValue(t, outcome).err, ErrClosed)
	require.ErrorIs(t, peer.Notify(LaneRepair, nil), ErrClosed)
}

func TestStalledPeersShareOneQueueBudget(t *testing.T) {
	const peerCount, maxQueuedBytes = 12, 8 << 20
	// This server never completes a handshake, so nothing leaves the queues.
	address, message := listenOnLoopback(t).Addr().String(), make(Bytes, 64<<10)
	client := newTestPeer(t, ClientConfig{MaxQueuedBytes: maxQueuedBytes, StallTimeout: time.Hour}, address).client
	queuedBytes := 0
	for range maxQueuedBytes / len(message) {
		for id := range uint32(peerCount) {
			if err := client.GetPeer(id+1, address).Notify(LaneInteractive, message); err == nil {
				queuedBytes += len(message)
			} else {
				require.ErrorIs(t, err, ErrQueueFull)
			}
		}
	}
	require.InDelta(t, totalQueueFactor*maxQueuedBytes*peerCount/(peerCount+1), queuedBytes, float64(peerCount*len(message)))
	for range 1 << 20 / len(message) {
		require.NoError(t, client.GetPeer(peerCount+1, address).Notify(LaneInteractive, message))
	}
	client.Close()
	require.Zero(t, client.queues[LaneInteractive].used.Load())
}

func TestOversizedMessageFailsOnlyItsCall(t *testing.T) {
	address, calls := startManualServer(t, ServerConfig{})
	peer := newTestPeer(t, ClientConfig{}, address)
	oversized := make(Bytes, MaxMessageSize+1)
	require.ErrorIs(t, peer.Notify(LaneInteractive, oversized), ErrMessageTooLarge)
	first, second := startCall(t, peer, ""), startCall(t, peer, "")
	awaitValue(t, calls).Reply(oversized)
	require.ErrorIs(t, awaitValue(t, first).err, ErrMessageTooLarge)
	awaitValue(t, calls).Reply(nil)
	require.NoError(t, awaitValue(t, second).err)
}

func TestClientThatDoesNotReadIsPausedAndDisconnected(t *testing.T) {
	t.Parallel()
	const requestCount = 1000
	reply := make(Bytes, 1<<20)
	calls := make(chan Call, requestCount)
	tcp := dialAuthenticated(t, startServer(t, ServerConfig{StallTimeout: shortStallTimeout}, HandlerFunc(func(call Call, _ []byte) {
		call.Reply(reply)
		calls <- call
	})))
	_, err := tcp.Write(bytes.Repeat(encodeTestFrame(t, kindRequest, 1, nil), requestCount))
	require.NoError(t, err)
	awaitValue(t, awaitValue(t, calls).channel.connection.lifetime.Done())
	require.Less(t, len(calls), requestCount/10)
}

func TestAsynchronousRepliesBeyondTheLimitFailTheirCalls(t *testing.T) {
	const callCount = 100
	address, calls := startManualServer(t, ServerConfig{MaxQueuedBytes: 1 << 20})
	peer := newTestPeer(t, ClientConfig{}, address)
	resumeReading := make(chan struct{})
	outcomes := make(chan error, callCount)
	var received []Call
	for range callCount {
		require.NoError(t, peer.Call(LaneBulk, nil, ReceiverFunc(func(_ uint32, _ []byte, err error) {
			<-resumeReading
			outcomes <- err
		}), 0))
		received = append(received, awaitValue(t, calls))
	}
	for _, call := range received {
		call.Reply(make(Bytes, 1<<20))
	}
	close(resumeReading)
	failureCount := 0
	for range callCount {
		if err := awaitValue(t, outcomes); err != nil {
			require.ErrorIs(t, err, ErrQueueFull)
			failureCount++
		}
	}
	require.Greater(t, failureCount, callCount/2)
	require.Less(t, failureCount, callCount)
}

func TestCorruptFrameClosesTheConnection(t *testing.T) {
	corrupt := encodeTestFrame(t, kindRequest, 1, []byte("payload"))
	corrupt[headerSize] ^= 1
	for _, invalid := range [][]byte{corrupt, encodeTestFrame(t, kindReply, 1, nil), encodeTestFrame(t, kindRequest, 0, nil)} {
		tcp := dialAuthenticated(t, startServer(t, ServerConfig{}, newForbiddenHandler(t)))
		_, err := tcp.Write(invalid)
		require.NoError(t, err)
		requireClosed(t, tcp)
	}
	address := startMockServer(t, func(tcp net.Conn) {
		runServerHandshake(&socket{tcp: tcp}, NewServer(ServerConfig{NodeID: testNodeID, Credentials: testCredentials}, nil), false)
		io.ReadFull(tcp, make([]byte, headerSize))
		tcp.Write(corrupt)
	})
	require.ErrorIs(t, awaitCall(t, newTestPeer(t, ClientConfig{}, address), ""), ErrProtocol)
}

func TestInjectedReplyDelayDoesNotSerializeCalls(t *testing.T) {
	t.Parallel()
	// Sequential delays would exceed testTimeout 10 times.
	const callCount, delay = 1000, 200 * time.Millisecond
	faults := fault.NewInjector(fault.Settings{ReplyDelayMilliseconds: delay.Milliseconds()})
	peer := newTestPeer(t, ClientConfig{}, startServer(t, ServerConfig{Faults: faults}, echoHandler))
	start := time.Now()
	var outcomes []<-chan callOutcome
	for index := range callCount {
		outcomes = append(outcomes, startCall(t, peer, fmt.Sprint(index)))
	}
	for index, outcome := range outcomes {
		require.Equal(t, callOutcome{payload: fmt.Sprint(index)}, awaitValue(t, outcome))
		require.GreaterOrEqual(t, time.Since(start), delay)
	}
	require.Less(t, time.Since(start), testTimeout)
}

func TestInjectedBlocksAreSilentAndHeal(t *testing.T) {
	for name, test := range map[string]struct {
		client, server fault.Settings
		isExecuted     bool
	}{
		"server inbound":  {server: fault.Settings{BlockInbound: []string{"proxy-0"}}},
		"server outbound": {server: fault.Settings{BlockOutbound: []string{fault.AllPeers}}, isExecuted: true},
		"client inbound":  {client: fault.Settings{BlockInbound: []string{"storage-7"}}, isExecuted: true},
		"client outbound": {client: fault.Settings{BlockOutbound: []string{"storage-7"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clientFaults, serverFaults := fault.NewInjector(test.client), fault.NewInjector(test.server)
			var executionCount atomic.Int32
			address := startServer(t, ServerConfig{Faults: serverFaults}, HandlerFunc(func(call Call, _ []byte) {
				executionCount.Add(1)
				call.Reply(nil)
			}))
			peer := newTestPeer(t, ClientConfig{Name: "proxy-0", Faults: clientFaults, StallTimeout: shortStallTimeout}, address)
			require.ErrorIs(t, awaitValue(t, startCall(t, peer, "")).err, ErrTimeout)
			require.Equal(t, test.isExecuted, executionCount.Load() == 1)

			peer = newTestPeer(t, ClientConfig{Name: "proxy-0", Faults: clientFaults, StallTimeout: time.Hour}, address)
			outcome := startCall(t, peer, "")
			time.Sleep(100 * time.Millisecond)
			require.Empty(t, outcome)
			clientFaults.SetSettings(fault.Settings{})
			serverFaults.SetSettings(fault.Settings{})
			awaitValue(t, outcome)
			waitUntilReachable(t, peer)
		})
	}
}
