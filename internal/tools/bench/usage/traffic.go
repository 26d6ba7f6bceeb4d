package usage

import (
	"net/netip"
	"syscall"

	"github.com/vishvananda/netlink"

	"ecstore/internal/tools/clusterfile"
)

// readSentBytes returns, by socket cookie, the acknowledged bytes of the open TCP connections
// that the storage servers among processes have accepted. It is empty without sock_diag.
func readSentBytes(processes []clusterfile.Process) map[[2]uint32]uint64 {
	isStorageAddress := map[netip.AddrPort]bool{}
	for _, process := range processes {
		for _, server := range process.ListServers() {
			if address, err := netip.ParseAddrPort(server.Address); err == nil && process.Role == clusterfile.RoleStorage {
				isStorageAddress[address] = true
			}
		}
	}
	sentBytes := map[[2]uint32]uint64{}
	if len(isStorageAddress) == 0 {
		return sentBytes
	}
	sockets, _ := netlink.SocketDiagTCPInfo(syscall.AF_INET)
	for _, socket := range sockets {
		id := socket.InetDiagMsg.ID
		source, _ := netip.AddrFromSlice(id.Source)
		if socket.TCPInfo != nil && isStorageAddress[netip.AddrPortFrom(source.Unmap(), id.SourcePort)] {
			sentBytes[id.Cookie] = socket.TCPInfo.Bytes_acked
		}
	}
	return sentBytes
}

// StartTrafficCounter returns a function that counts the bytes that the storage servers among
// processes have sent in replies since. It omits the connections that have closed by then.
func StartTrafficCounter(processes []clusterfile.Process) (countSentBytes func() uint64) {
	initial := readSentBytes(processes)
	return func() (total uint64) {
		for cookie, count := range readSentBytes(processes) {
			total += count - initial[cookie]
		}
		return total
	}
}
