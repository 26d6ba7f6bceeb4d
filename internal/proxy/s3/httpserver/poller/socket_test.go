package poller

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectSocket(t *testing.T) (socket *Socket[string], remote net.Conn, notified chan string) {
	notified = make(chan string, 1)
	p, err := New(func(owners []string) { notified <- owners[0] })
	require.NoError(t, err)
	t.Cleanup(func() { p.Close() })
	socket, remote = addSocket(t, p)
	return socket, remote, notified
}

func addSocket(t *testing.T, p *Poller[string]) (socket *Socket[string], remote net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	remote, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	socket, err = p.AdoptConnection(accepted, "owner")
	require.NoError(t, err)
	t.Cleanup(func() { remote.Close(); socket.Close() })
	return socket, remote
}

func TestReadTimesOutAndWatchReportsInput(t *testing.T) {
	socket, remote, notified := connectSocket(t)
	data := make([]byte, 2)
	require.ErrorIs(t, socket.WaitForInput(time.Millisecond), os.ErrDeadlineExceeded)
	require.True(t, socket.WatchInput())
	io.WriteString(remote, "abc")
	require.Equal(t, "owner", <-notified)
	for _, expected := range []string{"ab", "c"} {
		require.False(t, socket.WatchInput())
		count, err := socket.ReadAvailable(data)
		require.NoError(t, err)
		require.Equal(t, expected, string(data[:count]))
	}
	require.False(t, socket.HasInput())
	_, err := socket.ReadAvailable(data)
	require.Equal(t, syscall.EAGAIN, err)
}

func TestInterruptEndsBothWaits(t *testing.T) {
	socket, _, _ := connectSocket(t)
	writeUntilError := func(timeout time.Duration) (err error) {
		for block := make([]byte, 1<<20); err == nil; {
			_, err = socket.WritePair(nil, block, timeout)
		}
		return err
	}
	require.ErrorIs(t, writeUntilError(10*time.Millisecond), os.ErrDeadlineExceeded)
	written := make(chan error)
	go func() { written <- writeUntilError(time.Minute) }()
	time.AfterFunc(10*time.Millisecond, socket.Interrupt)
	require.NoError(t, socket.WaitForInput(time.Minute))
	_, err := socket.ReadAvailable(make([]byte, 1))
	require.Equal(t, io.EOF, err)
	require.ErrorIs(t, <-written, syscall.EPIPE)
}

func TestHangUpOfAClosedSocketDoesNotReachItsSuccessor(t *testing.T) {
	closed, closedRemote, _ := connectSocket(t)
	successor, remote := addSocket(t, closed.poller)
	// The table has this state if the descriptor is reused between epoll_pwait and the lookup.
	closed.poller.setSocket(closed.descriptor, successor)
	closedRemote.Close()
	io.WriteString(remote, "a")
	require.NoError(t, successor.WaitForInput(time.Minute))
	require.False(t, successor.isHungUp.Load(), "a worker would poll this socket without a pause")
}
