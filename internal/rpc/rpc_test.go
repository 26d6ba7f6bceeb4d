package rpc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/security"
)

const testNodeID = 7

var testCredentials = security.GenerateCredentials()

var echoHandler = HandlerFunc(func(call Call, payload []byte) { call.Reply(Bytes(payload)) })

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serveListener(t testing.TB, listener net.Listener, config ServerConfig, handler Handler) *Server {
	config.NodeID, config.Credentials = testNodeID, testCredentials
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
