package transfer

import (
	"fmt"
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
)

// Each read moves AssemblyBudget.meanSize by 1/sizeSmoothing of its difference.
const sizeSmoothing = 32

// spoolFactor is the ratio of the spool space of an AssemblyBudget to its memory.
const spoolFactor = 10

// AssemblyBudget bounds the memory in which Sinks assemble inline objects. A read learns its size only from
// its replies, and cannot wait then, so it first waits for as much memory as recent reads have needed.
type AssemblyBudget struct {
	// Reads that have to wait for lagging servers hold their memory a thousand times longer than the others,
	// and would soon hold all of it. They reserve from laggingEstimates, or move to overdueEstimates if they
	// have already started.
	estimates, laggingEstimates, overdueEstimates *admission.Semaphore
	// spools bounds the files in spoolDirectory of the lagging reads that exceed laggingEstimates, at stripeMemory each.
	spools         *admission.Semaphore
	spoolDirectory string
	// meanSize starts at the largest object. Concurrent steps may overwrite each other.
	meanSize atomic.Int64
	// used is the memory that Sinks really hold. Beyond limit, a read fails.
	used  atomic.Int64
	limit int64
}

// NewAssemblyBudget returns an AssemblyBudget of limit bytes. Reads wait once their estimates reach a
// third of that. Lagging reads get a quarter, and beyond that use files in spoolDirectory.
func NewAssemblyBudget(limit int64, spoolDirectory string) *AssemblyBudget {
	newSemaphore := func(capacity int64) *admission.Semaphore {
		return admission.NewSemaphore(admission.Config{Policy: memoryPolicy, Capacity: capacity})
	}
	b := &AssemblyBudget{estimates: newSemaphore(limit / 3), laggingEstimates: newSemaphore(limit / 4), overdueEstimates: newSemaphore(limit / 3), limit: limit}
	b.spools, b.spoolDirectory = newSemaphore(spoolFactor*limit), spoolDirectory
	b.meanSize.Store(stripeMemory)
	return b
}

// IsUnderPressure reports whether lagging reads have reserved more than half of what they can without waiting.
func (b *AssemblyBudget) IsUnderPressure() bool { return 2*b.spools.GetUsed() > b.spools.GetCapacity() }

// estimate is the reservation of one read. The zero estimate holds nothing.
type estimate struct {
	memory  *admission.Semaphore
	request admission.Request
}

// reserveMemory requires that e holds nothing.
func (e *estimate) reserveMemory(memory *admission.Semaphore, timeout time.Duration) error {
	err := waitForMemory(memory, e.request, timeout)
	if err == nil {
		e.memory = memory
	}
	return err
}

func (b *AssemblyBudget) openChunkSpool(tenant admission.Tenant) (*chunkSpool, error) {
	reservation := estimate{request: admission.Request{Tenant: tenant, Cost: stripeMemory}}
	if err := reservation.reserveMemory(b.spools, laggingTimeout); err != nil {
		return nil, fmt.Errorf("spooling a read of lagging servers: %w", err)
	}
	file, err := createSpoolFile(b.spoolDirectory)
	if err != nil {
		reservation.releaseMemory()
		return nil, wrapSpoolError(err)
	}
	return &chunkSpool{file: file, reservation: reservation}, nil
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
