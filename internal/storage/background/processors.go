package background

import (
	"context"
	"sync"
	"time"

	"ecstore/internal/base/cpuload"
)

// The Go scheduler has no priorities, and polls the network only every 10 ms while all its processors are busy.
// The background work of all disks of a process therefore shares a few of them (journal/restart-latency.md).
const (
	processorShareDivisor = 4
	// maxPermitHold is about the CPU time of a full page. A task that takes longer is waiting for its disk.
	maxPermitHold = 4 * time.Millisecond
)

var getProcessorPermits = sync.OnceValue(func() *prioritySemaphore {
	return &prioritySemaphore{free: max(cpuload.GetProcessorCount()/processorShareDivisor, 1)}
})

// CPUPriority orders the tasks that wait for a processor.
type CPUPriority uint8

const (
	// CPUPriorityReport is for answers with a short timeout.
	CPUPriorityReport CPUPriority = iota
	// CPUPriorityCatchUp is for work that a vote depends on.
	CPUPriorityCatchUp
	// CPUPriorityRepair is for all other work.
	CPUPriorityRepair CPUPriority = LastPriority
)

// Processor is the permission of one goroutine to compute. It is held from Acquire until Release, or for
// maxPermitHold. The goroutine then continues without it, so a stalled disk delays no other.
type Processor struct {
	CPUPriority CPUPriority
	scheduler   *Scheduler
	permits     *prioritySemaphore
	// expiry is nil after Release.
	expiry *time.Timer
}

// NewProcessor returns a Processor that is not held.
func (s *Scheduler) NewProcessor(cpuPriority CPUPriority) *Processor {
	return &Processor{CPUPriority: cpuPriority, scheduler: s, permits: getProcessorPermits()}
}

// Acquire waits for a permit, unless the server has no clients or Release has not followed the previous call.
func (p *Processor) Acquire() {
	if p.expiry == nil && p.scheduler.hasClients.Load() {
		_ = p.permits.acquire(context.Background(), int(p.CPUPriority), 1) // It fails only when its context ends.
		p.expiry = time.AfterFunc(maxPermitHold, func() { p.permits.release(1) })
	}
}

// Release must precede a wait for another goroutine or server. It does nothing if p is not held.
func (p *Processor) Release() {
	if p.expiry != nil && p.expiry.Stop() {
		p.permits.release(1)
	}
	p.expiry = nil
}
