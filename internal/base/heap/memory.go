package heap

import "github.com/KimMachineGun/automemlimit/memlimit"

// GetMemoryBytes returns the physical memory, or the limit of the process's control group if that is
// lower. It returns 0 if neither is known.
func GetMemoryBytes() int64 {
	byteCount, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil && (byteCount == 0 || limit < byteCount) {
		byteCount = limit
	}
	return int64(byteCount)
}
