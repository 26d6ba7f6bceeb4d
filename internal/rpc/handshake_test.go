package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
)

var testHello = hello{nodeID: testNodeID, helloIdentity: newHelloIdentity("", 0)}

func newForbiddenHandler(t *testing.T) Handler {
	return HandlerFunc(func(Call, []byte) { t.Error("the handler received a message") })
}

func dialTestServer(t *testing.T, address string) net.Conn {
	tcp, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { tcp.Close() })
	require.NoError(t, tcp.SetDeadline(time.Now().Add(testTimeout)))
	return tcp
}

// requireClosed reads until the other side closes tcp.
func requireClosed(t *testing.T, tcp net.Conn) {
	_, err := io.Copy(io.Discard, tcp)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

// dialAuthenticated returns a plaintext connection that has completed the handshake.
func dialAuthenticated(t *testing.T, address string) net.Conn {
	tcp := dialTestServer(t, address)
	_, err := runClientHandshake(&socket{tcp: tcp}, testCredentials, testHello)
	require.NoError(t, err)
	require.NoError(t, tcp.SetDeadline(time.Now().Add(testTimeout)))
	return tcp
}

// startMockServer runs serve on the first accepted connection.
func startMockServer(t *testing.T, serve func(net.Conn)) (address string) {
	listener := listenOnLoopback(t)
	go func() {
		if tcp, err := listener.Accept(); err == nil {
			defer tcp.Close()
			serve(tcp)
			io.Copy(io.Discard, tcp)
		}
	}()
	return listener.Addr().String()
}

func TestWrongSecretIsRefused(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config ServerConfig) {
		address := startServer(t, config, newForbiddenHandler(t))
		peer := newTestPeer(t, ClientConfig{Credentials: security.GenerateCredentials()}, address)
		require.ErrorIs(t, awaitCall(t, peer, "request"), ErrAuthentication)
	})
}

func TestWrongNodeIDIsRefused(t *testing.T) {
	address := startServer(t, ServerConfig{}, newForbiddenHandler(t))
	peer := newTestPeer(t, ClientConfig{}, address).client.GetPeer(testNodeID+1, address)
	err := awaitCall(t, peer, "request")
	require.ErrorIs(t, err, ErrWrongNode)
	require.ErrorContains(t, err, "node_id=7, expected 8")
}

func TestOtherClusterIsRefused(t *testing.T) {
	address := startServer(t, ServerConfig{ClusterID: "a"}, newForbiddenHandler(t))
	for _, clusterID := range []string{"b", ""} {
		err := awaitCall(t, newTestPeer(t, ClientConfig{ClusterID: clusterID}, address), "request")
		require.ErrorIs(t, err, ErrWrongNode)
		require.ErrorContains(t, err, "different clusters")
	}
}

func TestNewerBootSupersedesAnOlderOne(t *testing.T) {
	reported := make(chan uint64, 1)
	config := ServerConfig{Incarnation: 1, OnSuperseded: func(incarnation uint64) { reported <- incarnation }}
	original := newTestPeer(t, ClientConfig{}, startServer(t, config, echoHandler))
	require.NoError(t, awaitCall(t, original, "request"))
	config.Incarnation = 2
	require.NoError(t, awaitCall(t, original.client.GetPeer(testNodeID, startServer(t, config, echoHandler)), "request"))
	require.ErrorIs(t, awaitCall(t, original, "request"), ErrSuperseded)
	require.EqualValues(t, 2, <-reported)
}

func TestRaisedMinVersionDisconnectsVersion3(t *testing.T) {
	listener, server := listenOnLoopback(t), NewServer(ServerConfig{NodeID: testNodeID, Credentials: testCredentials}, echoHandler)
	defer server.Close()
	go server.Serve(listener)
	dialVersion3 := func() (net.Conn, error) {
		h := handshake{stream: dialTestServer(t, listener.Addr().String()), credentials: testCredentials}
		require.NoError(t, h.readValue(new(greeting)))
		require.NoError(t, h.writeHello(hello{version: format.Version3, nodeID: testNodeID, name: "old-proxy", helloIdentity: newHelloIdentity("", 0)}, clientMACPurpose))
		_, err := h.readHello(serverMACPurpose, format.Version3)
		return h.stream, err
	}
	old, err := dialVersion3()
	require.NoError(t, err)
	require.NoError(t, awaitCall(t, newTestPeer(t, ClientConfig{}, listener.Addr().String()), "request"))
	require.Empty(t, server.TakeOldClient())
	_, err = old.Write(encodeTestFrame(t, kindRequest, 1, []byte("request")))
	require.NoError(t, err)
	_, err = io.ReadFull(old, make([]byte, headerSize+len("request")))
	require.NoError(t, err)
	require.Equal(t, "old-proxy", server.TakeOldClient())
	require.Empty(t, server.TakeOldClient())
	server.RaiseMinVersion(format.Version4)
	requireClosed(t, old)
	_, err = dialVersion3()
	require.Error(t, err)
	require.NoError(t, awaitCall(t, newTestPeer(t, ClientConfig{}, listener.Addr().String()), "request"))
}

func TestFramesWithoutHandshakeAreRefused(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config ServerConfig) {
		tcp := dialTestServer(t, startServer(t, config, newForbiddenHandler(t)))
		_, err := tcp.Write(bytes.Repeat(encodeTestFrame(t, kindRequest, 1, []byte("request")), 100))
		require.NoError(t, err)
		requireClosed(t, tcp)
	})
}

func TestSilentClientIsDisconnected(t *testing.T) {
	address := startServer(t, ServerConfig{StallTimeout: 50 * time.Millisecond}, newForbiddenHandler(t))
	requireClosed(t, dialTestServer(t, address))
}

// recordingConnection records the bytes written.
type recordingConnection struct {
	net.Conn
	written []byte
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.written = append(c.written, data...)
	return c.Conn.Write(data)
}

func TestReplayedHelloIsRefused(t *testing.T) {
	address := startServer(t, ServerConfig{}, newForbiddenHandler(t))
	first := &recordingConnection{Conn: dialTestServer(t, address)}
	_, err := runClientHandshake(&socket{tcp: first}, testCredentials, testHello)
	require.NoError(t, err)
	second := dialTestServer(t, address)
	_, err = second.Write(append(first.written, encodeTestFrame(t, kindRequest, 1, nil)...))
	require.NoError(t, err)
	requireClosed(t, second)
}

func TestServerThatEchoesTheHelloIsRefused(t *testing.T) {
	address := startMockServer(t, func(tcp net.Conn) {
		tcp.Write(appendValue(nil, greeting{Magic: wireMagic, MinVersion: format.Latest, MaxVersion: format.Latest}))
		io.Copy(tcp, tcp)
	})
	require.ErrorIs(t, awaitCall(t, newTestPeer(t, ClientConfig{}, address), ""), ErrAuthentication)
}

func TestIncompatibleGreetingIsRefused(t *testing.T) {
	for expected, encoded := range map[string][]byte{
		"wire versions 6 to 7": appendValue(nil, greeting{Magic: wireMagic, MinVersion: 6, MaxVersion: 7}),
		"wire versions 1 to 2": appendValue(nil, greeting{Magic: wireMagic, MinVersion: 1, MaxVersion: 2}),
		`starts with "HTTP"`:   []byte("HTTP/1.1 400 Bad Request\r\n\r\n"),
	} {
		address := startMockServer(t, func(tcp net.Conn) { tcp.Write(encoded) })
		err := awaitCall(t, newTestPeer(t, ClientConfig{}, address), "")
		require.ErrorIs(t, err, ErrProtocol)
		require.ErrorContains(t, err, expected)
	}
}

// wildcardListener is a loopback listener that reports the wildcard address.
type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func TestTLSIsRequiredBeyondLoopback(t *testing.T) {
	listener := listenOnLoopback(t)
	serveListener(t, wildcardListener{listener}, ServerConfig{}, echoHandler)
	var offer greeting
	require.NoError(t, binary.Read(dialTestServer(t, listener.Addr().String()), binary.LittleEndian, &offer))
	require.True(t, offer.UsesTLS)

	offer.UsesTLS = false
	require.ErrorIs(t, offer.validateOffer(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}), ErrAuthentication)
}

func FuzzHello(f *testing.F) {
	f.Add(append(appendValue(nil, helloHeader{Version: format.Latest, NameSize: 3}), make([]byte, 3+security.MACSize)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		local, remote := net.Pipe()
		defer local.Close()
		go func() {
			remote.Write(input)
			remote.Close()
		}()
		_, err := (&handshake{stream: local, credentials: testCredentials}).readHello(clientMACPurpose, format.Version3)
		require.Error(t, err)
	})
}
