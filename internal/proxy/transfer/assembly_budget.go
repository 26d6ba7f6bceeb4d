package transfer

import (
	"sync/atomic"

	"ecstore/internal/erasure"
)

// Each read moves AssemblyBudget.meanSize by 1/sizeSmoothing of its difference.
const sizeSmoothing = 32

// AssemblyBudget bounds the memory in which Sinks assemble inline objects. A read learns its size only from
// its replies, and cannot wait then, so it first waits for as much memory as recent reads have needed.
type AssemblyBudget struct {
	estimates *Budget
	// meanSize starts at the largest object. Concurrent steps may overwrite each other.
	meanSize atomic.Int64
	// used is the memory that Sinks really hold. Beyond limit, a read fails.
	used  atomic.Int64
	limit int64
}

// NewAssemblyBudget returns an AssemblyBudget of limit bytes. Reads wait once their estimates reach a
// third of that.
func NewAssemblyBudget(limit int64) *AssemblyBudget {
	b := &AssemblyBudget{estimates: NewBudget(limit/3, ""), limit: limit}
	b.meanSize.Store(erasure.MaxStripeLength)
	return b
}

// IsScarce reports whether reads have reserved more than half of what they can without waiting.
func (b *AssemblyBudget) IsScarce() bool { return b.estimates.IsScarce() }

func (b *AssemblyBudget) reserveEstimate() (size int, err error) {
	size = max(int(b.meanSize.Load()), 1)
	if err := b.estimates.reserve(size, false); err != nil {
		return 0, err
	}
	return size, nil
}

func (b *AssemblyBudget) releaseEstimate(estimatedSize, neededSize int) {
	mean := b.meanSize.Load()
	b.meanSize.Store(mean + (int64(neededSize)-mean)/sizeSmoothing)
	b.estimates.release(estimatedSize)
}

func (b *AssemblyBudget) claimMemory(size int) bool {
	if b.used.Add(int64(size)) > b.limit {
		b.releaseMemory(size)
		return false
	}
	return true
}

func (b *AssemblyBudget) releaseMemory(size int) { b.used.Add(-int64(size)) }
