package rpc

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/testutil/testloop"
)

const (
	testNodeID  = 7
	testTimeout = 20 * time.Second
)

var testCredentials = security.GenerateCredentials()

var echoHandler = HandlerFunc(func(call Call, payload []byte) { call.Reply(Bytes(payload)) })

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serveListener(t testing.TB, listener net.Listener, config ServerConfig, handler Handler) *Server {
	config.NodeID, config.Credentials, config.Loops = testNodeID, testCredentials, testloop.Pool
	server := NewServer(config, handler)
	go server.Serve(listener)
	t.Cleanup(server.Close)
	return server
}

func startServer(t testing.TB, config ServerConfig, handler Handler) (address string) {
	listener := listenOnLoopback(t)
	serveListener(t, listener, config, handler)
	return listener.Addr().String()
}

func newTestPeer(t testing.TB, config ClientConfig, address string) *Peer {
	if config.Credentials == nil {
		config.Credentials = testCredentials
	}
	client := NewClient(config)
	t.Cleanup(client.Close)
	return client.GetPeer(testNodeID, address)
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, config ServerConfig)) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("tls=%v", usesTLS), func(t *testing.T) { test(t, ServerConfig{RequireTLS: usesTLS}) })
	}
}

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	content := make([]byte, MaxMessageSize)
	rand.NewChaCha8([32]byte{1}).Read(content)
	handler := HandlerFunc(func(call Call, payload []byte) {
		if len(payload)%2 == 0 {
			call.Reply(Bytes(payload))
		} else {
			go call.Reply(Bytes(bytes.Clone(payload)))
		}
	})
	runWithAndWithoutTLS(t, func(t *testing.T, config ServerConfig) {
		peer := newTestPeer(t, ClientConfig{MaxQueuedBytes: 1 << 30}, startServer(t, config, handler))
		var callers sync.WaitGroup
		for seed := range uint64(12) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for index := range 200 {
					size := random.IntN(1 << random.IntN(20))
					if index == 100 {
						size = MaxMessageSize - int(seed%2)
					}
					expected := content[random.IntN(len(content)-size+1):][:size]
					reply, err := peer.Exchange(t.Context(), Lane(seed%3), Bytes(expected))
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(expected, reply), "reply differs for size=%d", size)
				}
			})
		}
		callers.Wait()
	})
}

type callOutcome struct {
	payload string
	err     error
}

// awaitCall also returns an error of Call itself, since a connection can fail before its first call is queued.
func awaitCall(t *testing.T, peer *Peer, payload string) error {
	outcomes, err := tryStartCall(t, peer, payload)
	if err != nil {
		return err
	}
	return awaitValue(t, outcomes).err
}

func startCall(t *testing.T, peer *Peer, payload string) <-chan callOutcome {
	outcomes, err := tryStartCall(t, peer, payload)
	require.NoError(t, err)
	return outcomes
}

func tryStartCall(t *testing.T, peer *Peer, payload string) (<-chan callOutcome, error) {
	outcomes := make(chan callOutcome, 1)
	var deliveryCount atomic.Int32
	return outcomes, peer.Call(LaneInteractive, Bytes(payload), ReceiverFunc(func(_ uint32, payload []byte, err error) {
		if assert.EqualValues(t, 1, deliveryCount.Add(1)) {
			outcomes <- callOutcome{string(payload), err}
		}
	}), 0)
}

func awaitValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no value within %v", testTimeout)
	}
	return value
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func waitUntilReachable(t *testing.T, peer *Peer) {
	t.Helper()
	waitUntil(t, func() bool {
		_, err := peer.Exchange(t.Context(), LaneInteractive, Bytes("echo"))
		return err == nil
	})
}

// startManualServer echoes the payload "echo" and passes all other calls to the test.
func startManualServer(t *testing.T, config ServerConfig) (address string, calls <-chan Call) {
	received := make(chan Call, 1000)
	return startServer(t, config, HandlerFunc(func(call Call, payload []byte) {
		if string(payload) == "echo" {
			call.Reply(Bytes(payload))
		} else {
			received <- call
		}
	})), received
}

func TestMessagesAreHandledInOrder(t *testing.T) {
	const messageCount = 20000
	received := make(chan string, messageCount)
	address := startServer(t, ServerConfig{}, HandlerFunc(func(call Call, payload []byte) {
		received <- fmt.Sprintf("%s %s %v %s", call.ClientName(), call.Lane(), call.IsOneWay(), payload)
		call.Reply(nil)
	}))
	peer := newTestPeer(t, ClientConfig{Name: "proxy-0"}, address)
	for lane := range laneCount {
		// The last message is one-way, so only the timer can flush it.
		for index := range messageCount {
			payload := Bytes(fmt.Sprint(index))
			if index%2 == 1 {
				require.NoError(t, peer.Notify(lane, payload))
			} else {
				require.NoError(t, peer.Call(lane, payload, ReceiverFunc(func(uint32, []byte, error) {}), 0))
			}
		}
		for index := range messageCount {
			require.Equal(t, fmt.Sprintf("proxy-0 %s %v %d", lane.getWireLane(), index%2 == 1, index), awaitValue(t, received))
		}
		require.NoError(t, peer.Notify(lane, Bytes("last")))
		require.Contains(t, awaitValue(t, received), "last")
	}
}

func TestReplyBatchAnswersSeveralConnections(t *testing.T) {
	address, calls := startManualServer(t, ServerConfig{})
	var batch ReplyBatch
	var outcomes []<-chan callOutcome
	peers := []*Peer{newTestPeer(t, ClientConfig{}, address), newTestPeer(t, ClientConfig{}, address)}
	for index := range 6 {
		outcomes = append(outcomes, startCall(t, peers[index%2], ""))
		batch.AddReply(awaitValue(t, calls), Bytes(fmt.Sprint(index)))
	}
	batch.Flush()
	for index, outcome := range outcomes {
		require.Equal(t, callOutcome{payload: fmt.Sprint(index)}, awaitValue(t, outcome))
	}
}

func TestBatchedReplyToAPacingClientWaitsForAnotherWrite(t *testing.T) {
	calls := make(chan Call, 1)
	address := startServer(t, ServerConfig{}, HandlerFunc(func(call Call, _ []byte) {
		calls <- call
	}))
	tcp, callID := dialAuthenticated(t, address), encodeReplyDelay(maxReplyDelay)|1
	_, err := tcp.Write(encodeTestFrame(t, kindRequest, callID, nil))
	require.NoError(t, err)
	var batch ReplyBatch
	call, start := awaitValue(t, calls), time.Now()
	batch.AddReply(call, Bytes("committed"))
	batch.Flush()
	expected := encodeTestFrame(t, kindReply, replaceReplyDelay(callID, 0), []byte("committed"))
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(tcp, actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.GreaterOrEqual(t, time.Since(start), maxReplyDelay)
}

func TestBlockedHandlerDelaysNeitherEarlierRepliesNorOtherLanes(t *testing.T) {
	address := startServer(t, ServerConfig{}, HandlerFunc(func(call Call, payload []byte) {
		if string(payload) == "block" {
			<-t.Context().Done()
		}
		call.Reply(Bytes(payload))
	}))
	tcp := dialAuthenticated(t, address)
	_, err := tcp.Write(append(encodeTestFrame(t, kindRequest, 1, nil), encodeTestFrame(t, kindRequest, 2, []byte("block"))...))
	require.NoError(t, err)
	reply := make([]byte, headerSize)
	_, err = io.ReadFull(tcp, reply)
	require.NoError(t, err)
	require.Equal(t, encodeTestFrame(t, kindReply, 1, nil), reply)

	peer := newTestPeer(t, ClientConfig{}, address)
	require.NoError(t, peer.Notify(LaneBulk, Bytes("block")))
	require.NoError(t, awaitValue(t, startCall(t, peer, "")).err)
}

// callChain issues the next call from Receive until remainingCount is 0.
type callChain struct {
	peer *Peer
	done chan error
}

func (c *callChain) AppendTo(destination []byte) []byte { return append(destination, "payload"...) }

func (c *callChain) Receive(remainingCount uint32, _ []byte, err error) {
	if err == nil && remainingCount > 0 {
		err = c.peer.Call(LaneInteractive, c, c, remainingCount-1)
		if err == nil {
			return
		}
	}
	c.done <- err
}

func newCallChain(t testing.TB) *callChain {
	chain := &callChain{done: make(chan error, 1)}
	address := startServer(t, ServerConfig{}, HandlerFunc(func(call Call, _ []byte) { call.Reply(chain) }))
	chain.peer = newTestPeer(t, ClientConfig{}, address)
	return chain
}

func TestReceiverMayIssueCalls(t *testing.T) {
	chain := newCallChain(t)
	chain.Receive(100, nil, nil)
	require.NoError(t, awaitValue(t, chain.done))
}

func BenchmarkSequentialCalls(b *testing.B) {
	chain := newCallChain(b)
	b.ReportAllocs()
	b.ResetTimer()
	chain.Receive(uint32(b.N), nil, nil)
	require.NoError(b, <-chain.done)
}
