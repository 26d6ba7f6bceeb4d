package member

import (
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// shutDownAcceptedSockets does to the connections of a stopped member what the exit of its process would do. etcd can leave one
// open that it has accepted during its shutdown. That still answers pings, so its client would never reach the next member on address.
func shutDownAcceptedSockets(t *testing.T, address string) {
	port := int(netip.MustParseAddrPort(address).Port())
	hasPort := func(descriptor int) bool {
		name, _ := syscall.Getsockname(descriptor)
		local, isIPv4 := name.(*syscall.SockaddrInet4)
		_, peerError := syscall.Getpeername(descriptor)
		return isIPv4 && local.Port == port && peerError == nil
	}
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		if !hasPort(descriptor) {
			continue
		}
		// The duplicate cannot be closed and reused between the second check and the shutdown.
		duplicate, err := syscall.Dup(descriptor)
		if err != nil {
			continue
		}
		if hasPort(duplicate) {
			_ = syscall.Shutdown(duplicate, syscall.SHUT_RDWR) // The peer may have closed the connection meanwhile.
		}
		syscall.Close(duplicate)
	}
}
