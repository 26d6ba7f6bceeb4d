package heap

import (
	"reflect"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// collapseText asks the kernel to back the code of the program with huge pages. A request runs through a few hundred
// pages of code, and after each wake-up on another processor every one of them misses the TLB. The pages stay in the
// page cache, so all processes of the program share them. A kernel that cannot do this refuses, which costs only speed.
func collapseText() error {
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := process.ProcMaps()
	address := reflect.ValueOf(collapseText).Pointer()
	for _, mapping := range mappings {
		if mapping.StartAddr > address || address >= mapping.EndAddr {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE); errno != 0 {
			return errno
		}
	}
	return err
}
