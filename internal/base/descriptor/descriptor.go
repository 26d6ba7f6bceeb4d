// Package descriptor keeps what clients cause a process to open, their connections and their spool files, from
// taking the file descriptors that it needs to reach other processes.
package descriptor

import (
	"math"
	"sync/atomic"
	"syscall"
)

// An eighth of the limit on open files is kept from clients. Of a low limit it is half, up to minReserve.
const minReserve = 256

// Quota counts open descriptors against a limit.
type Quota struct {
	// A Limit of 0 follows the process's limit on open files, which can change while it runs.
	Limit int64
	used  atomic.Int64
}

// ClientQuota is the process's quota for its clients.
var ClientQuota = &Quota{}

func getProcessLimit() int64 {
	var limits syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limits) // It fails only for an invalid argument.
	return int64(min(limits.Cur, math.MaxInt32))
}

// GetLimit returns the current limit.
func (q *Quota) GetLimit() int64 {
	if q.Limit != 0 {
		return q.Limit
	}
	limit := getProcessLimit()
	return limit - max(limit/8, min(limit/2, minReserve))
}

// TryAcquire reports whether the caller may hold one descriptor, until Release.
func (q *Quota) TryAcquire() bool {
	if q.used.Add(1) > q.GetLimit() {
		q.Release()
		return false
	}
	return true
}

// Release undoes TryAcquire.
func (q *Quota) Release() { q.used.Add(-1) }
