package testport

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DropPackets makes the kernel discard every packet for socket, which is a TCP listener or
// connection. To its peers, the machine has lost power or its network.
func DropPackets(t testing.TB, socket any) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}))
	require.NoError(t, err)
}
