package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
)

// recordingListener passes on every connection that it accepts.
type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

// plainConn hides the type of a TCP connection, which a server then does not move to another descriptor.
type plainConn struct{ *net.TCPConn }

func (l *recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.accepted <- connection
	return plainConn{connection.(*net.TCPConn)}, nil
}

// The kernel's retransmission interval grows with an outage, so the connection must not outlive one.
func TestUnacknowledgedBytesCloseTheConnectionBeforeTheStallTimeout(t *testing.T) {
	t.Parallel()
	listener := &recordingListener{listenOnLoopback(t), make(chan net.Conn, 100)}
	serveListener(t, listener, ServerConfig{}, echoHandler)
	peer := newTestPeer(t, ClientConfig{StallTimeout: time.Hour}, listener.Addr().String())
	waitUntilReachable(t, peer)
	testport.DropPackets(t, awaitValue(t, listener.accepted))
	require.ErrorIs(t, awaitValue(t, startCall(t, peer, "lost")).err, ErrConnectionLost)
	waitUntilReachable(t, peer)
}
