package rpc

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// socketListener is a recordingListener that exposes its socket.
type socketListener struct {
	*recordingListener
	syscall.Conn
}

func controlSocket(t *testing.T, socket any, control func(descriptor int) error) (err error) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) }))
	return err
}

func TestAcceptedConnectionsReplaceOnlyBBR(t *testing.T) {
	for algorithm, expected := range map[string]string{"bbr": "reno", "cubic": "cubic"} {
		t.Run(algorithm, func(t *testing.T) {
			tcp := listenOnLoopback(t)
			if err := controlSocket(t, tcp, func(descriptor int) error {
				return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
			}); err != nil {
				t.Skipf("algorithm=%s is unavailable: %v", algorithm, err)
			}
			listener := socketListener{&recordingListener{tcp, make(chan net.Conn, 100)}, tcp.(syscall.Conn)}
			serveListener(t, listener, ServerConfig{}, echoHandler)
			// The first connection can precede the start of Serve.
			var accepted net.Conn
			for range 2 {
				waitUntilReachable(t, newTestPeer(t, ClientConfig{}, tcp.Addr().String()))
				accepted = awaitValue(t, listener.accepted)
			}
			require.NoError(t, controlSocket(t, accepted, func(descriptor int) error {
				actual, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
				require.Equal(t, expected, actual)
				return err
			}))
		})
	}
}
