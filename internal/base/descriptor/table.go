package descriptor

import "golang.org/x/sys/unix"

// maxReservedCount takes 256 KiB of kernel memory.
const maxReservedCount = 32768

// ReserveTable grows the kernel's table of descriptors at start-up. Otherwise it doubles during a burst of new
// connections, and each time every call that opens a descriptor waits about 30 ms for an RCU grace period.
func ReserveTable() {
	// A failure costs only that latency.
	source, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return
	}
	defer unix.Close(source)
	if last, err := unix.FcntlInt(uintptr(source), unix.F_DUPFD_CLOEXEC, int(min(getProcessLimit(), maxReservedCount))-1); err == nil {
		unix.Close(last)
	}
}
