package rpc

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// replaceBBR selects Reno, which every kernel has and permits, for a socket whose congestion control is BBR. Any other
// algorithm is kept. BBR paces a connection at the rate that it has measured, and an RPC connection is mostly idle or shares
// its link, so a large reply can take several times longer than the link needs. A failure costs only that latency.
// journal/admission.md has the measurements.
func replaceBBR(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) {
		algorithm, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if err == nil && strings.HasPrefix(algorithm, "bbr") {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
