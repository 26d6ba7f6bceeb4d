package transfer

import (
	"sync/atomic"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

// Each read moves AssemblyBudget.meanSize by 1/sizeSmoothing of its difference.
const sizeSmoothing = 32

// AssemblyBudget bounds the memory in which Sinks assemble inline objects. A read learns its size only from
// its replies, and cannot wait then, so it first waits for as much memory as recent reads have needed.
type AssemblyBudget struct {
	// Reads that have to wait for lagging servers hold their memory a thousand times longer than the others,
	// and would soon hold all of it. They reserve from laggingEstimates, or move to overdueEstimates if they
	// have already started.
	estimates, laggingEstimates, overdueEstimates *admission.Semaphore
	// meanSize starts at the largest object. Concurrent steps may overwrite each other.
	meanSize atomic.Int64
	// used is the memory that Sinks really hold. Beyond limit, a read fails.
	used  atomic.Int64
	limit int64
}

// NewAssemblyBudget returns an AssemblyBudget of limit bytes. Reads wait once their estimates reach a
// third of that, and lagging reads at a quarter.
func NewAssemblyBudget(limit int64) *AssemblyBudget {
	newSemaphore := func(capacity int64) *admission.Semaphore {
		return admission.NewSemaphore(admission.Config{Policy: memoryPolicy, Capacity: capacity})
	}
	b := &AssemblyBudget{estimates: newSemaphore(limit / 3), laggingEstimates: newSemaphore(limit / 4), overdueEstimates: newSemaphore(limit / 3), limit: limit}
	b.meanSize.Store(stripeMemory)
	return b
}

// IsScarce reports whether lagging reads have reserved more than half of what they can without waiting.
func (b *AssemblyBudget) IsScarce() bool {
	return 2*b.laggingEstimates.GetUsed() > b.laggingEstimates.GetCapacity()
}

// estimate is the reservation of one read. The zero estimate holds nothing.
type estimate struct {
	memory  *admission.Semaphore
	request admission.Request
}

func (b *AssemblyBudget) reserveEstimate(key string, isLagging bool) (estimate, error) {
	e := estimate{b.estimates, admission.Request{Tenant: object.GetTenant(key), Cost: b.meanSize.Load()}}
	timeout := startTimeout
	if isLagging {
		e.memory, timeout = b.laggingEstimates, laggingTimeout
	}
	if err := waitForMemory(e.memory, e.request, timeout); err != nil {
		return estimate{}, err
	}
	return e, nil
}

func (e *estimate) releaseMemory() {
	if e.memory != nil {
		e.memory.Release(e.request)
		e.memory = nil
	}
}

func (b *AssemblyBudget) observeSize(neededSize int) {
	mean := b.meanSize.Load()
	b.meanSize.Store(mean + (int64(neededSize)-mean)/sizeSmoothing)
}

func (b *AssemblyBudget) claimMemory(size int) bool {
	if b.used.Add(int64(size)) > b.limit {
		b.releaseMemory(size)
		return false
	}
	return true
}

func (b *AssemblyBudget) releaseMemory(size int) { b.used.Add(-int64(size)) }
