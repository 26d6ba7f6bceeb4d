package transfer

import (
	"sync/atomic"
)

// Each read moves AssemblyBudget.meanSize by 1/sizeSmoothing of its difference.
const sizeSmoothing = 32

// AssemblyBudget bounds the memory in which Sinks assemble inline objects. A read learns its size only from
// its replies, and cannot wait then, so it first waits for as much memory as recent reads have needed.
type AssemblyBudget struct {
	// Reads that have to wait for lagging servers hold their memory a thousand times longer than the others,
	// and would soon hold all of it. They reserve from laggingEstimates.
	estimates, laggingEstimates *Budget
	// meanSize starts at the largest object. Concurrent steps may overwrite each other.
	meanSize atomic.Int64
	// used is the memory that Sinks really hold. Beyond limit, a read fails.
	used  atomic.Int64
	limit int64
}

// NewAssemblyBudget returns an AssemblyBudget of limit bytes. Reads wait once their estimates reach a
// third of that, and lagging reads at a quarter.
func NewAssemblyBudget(limit int64) *AssemblyBudget {
	b := &AssemblyBudget{estimates: NewBudget(limit/3, ""), laggingEstimates: NewBudget(limit/4, ""), limit: limit}
	b.meanSize.Store(stripeMemory)
	return b
}

// IsScarce reports whether lagging reads have reserved more than half of what they can without waiting.
func (b *AssemblyBudget) IsScarce() bool { return b.laggingEstimates.IsScarce() }

// estimate is the reservation of one read.
type estimate struct {
	budget *Budget
	size   int
}

func (b *AssemblyBudget) reserveEstimate(isLagging bool) (estimate, error) {
	e := estimate{b.estimates, max(int(b.meanSize.Load()), 1)}
	if isLagging {
		e.budget = b.laggingEstimates
	}
	if err := e.budget.reserve(e.size, false); err != nil {
		return estimate{}, err
	}
	return e, nil
}

func (b *AssemblyBudget) releaseEstimate(e estimate, neededSize int) {
	mean := b.meanSize.Load()
	b.meanSize.Store(mean + (int64(neededSize)-mean)/sizeSmoothing)
	e.budget.release(e.size)
}

func (b *AssemblyBudget) claimMemory(size int) bool {
	if b.used.Add(int64(size)) > b.limit {
		b.releaseMemory(size)
		return false
	}
	return true
}

func (b *AssemblyBudget) releaseMemory(size int) { b.used.Add(-int64(size)) }
