package proxy

import (
	"sync/atomic"

	"ecstore/internal/object"
)

// Reads and writes have separate limits, so that writes that wait for slow disks cannot shut out
// reads.
const (
	maxConcurrentReads  = 8192
	maxConcurrentWrites = 8192
)

// admission bounds the operations in progress, and refuses further ones at once.
type admission struct {
	active atomic.Int64
	limit  int64
}

// enter must be followed by leave if it succeeds.
func (a *admission) enter() error {
	if a.active.Add(1) > a.limit {
		a.leave()
		return object.ErrOverloaded
	}
	return nil
}

func (a *admission) leave() { a.active.Add(-1) }
