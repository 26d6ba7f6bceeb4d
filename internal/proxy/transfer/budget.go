// Package transfer moves the bytes of objects between a coordinator and the storage servers, in
// bounded memory. Package protocol decides which version is read and when a write counts.
package transfer

import (
	"fmt"
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/timeout"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

const (
	// A transfer waits at most startTimeout for its first memory, and resumeTimeout once it has made progress.
	// That wait is repeated, up to maxResumeWait, while other transfers release memory.
	// A read that needs lagging servers waits at most laggingTimeout for a chunkSpool.
	startTimeout   = 10 * time.Second
	laggingTimeout = 2 * time.Second
	resumeTimeout  = timeout.TransferResume
	maxResumeWait  = timeout.MaxTransferResume
	// relayLength is the memory that a transfer holds while it waits for its client without a pin.
	relayLength = 16 << 10
	// maxRelayCount bounds the running downloads and the spools of one Budget. One bucket gets 4,096 long ones.
	maxRelayCount = 5202
	// Transfers above maxShortLength, which seldom fit in a socket's buffer, get longShare of the pins and relays.
	maxShortLength = 512 << 10
	longShare      = 0.9
)

var memoryPolicy = admission.Policy{Target: 50 * time.Millisecond, Interval: 750 * time.Millisecond, MinLength: 1024}

// memoryShares leaves memory for downloads, and for the uploads to partitions that do not lag.
var memoryShares = [...]float64{admission.PriorityWrite: 0.9, admission.PriorityBackground: 0.5}

// Budget bounds the buffer memory of the transfers that share it. A transfer may hold memory while it
// waits for its client only if it has pinned it. A third of the memory cannot be pinned, so no number
// of slow clients stops the other transfers. journal/slow-clients.md has the measurements.
type Budget struct {
	// PieceKeepAlive may be changed before the first transfer.
	PieceKeepAlive       time.Duration
	spoolDirectory       string
	memory, pins, relays *admission.Semaphore
	// releaseCount counts the releases of memory for which a transfer was waiting.
	releaseCount atomic.Int64
}

// NewBudget returns a Budget of limit bytes. Transfers that cannot pin memory use temporary files in
// spoolDirectory, or in the system's default directory if that is empty.
func NewBudget(limit int64, spoolDirectory string) *Budget {
	shares := [admission.PriorityCount]float64{admission.PriorityBulk: longShare}
	return &Budget{
		PieceKeepAlive: timeout.PieceKeepAlive,
		spoolDirectory: spoolDirectory,
		memory:         admission.NewSemaphore(admission.Config{Policy: memoryPolicy, Capacity: limit, Shares: memoryShares}),
		pins:           admission.NewSemaphore(admission.Config{Capacity: 2 * limit / 3, Shares: shares}),
		relays:         admission.NewSemaphore(admission.Config{Capacity: maxRelayCount, Shares: shares}),
	}
}

// IsUnderPressure reports whether more than half of the memory that is not pinned is in use, or a transfer waits for some.
func (b *Budget) IsUnderPressure() bool { return !b.hasSpareMemory(0) }

// hasSpareMemory reports whether size further bytes would cause no pressure.
func (b *Budget) hasSpareMemory(size int) bool {
	return 2*(b.memory.GetUsed()+int64(size)) <= b.memory.GetCapacity()+b.pins.GetUsed() && b.memory.GetWaiterCount() == 0
}

// getMaxPieceLength bounds a piece of one fragment, so that the memory has room for the pieces of several uploads.
func (b *Budget) getMaxPieceLength() int {
	const minPieceCount = 8
	return int(b.memory.GetCapacity() / (minPieceCount * protocol.SlotCount))
}

// Account is the use of a Budget by one bucket at one priority.
type Account struct {
	budget   *Budget
	tenant   admission.Tenant
	priority admission.Priority
}

// GetAccount returns the Account of the bucket of key.
func (b *Budget) GetAccount(key string, priority admission.Priority) Account {
	return Account{b, object.GetTenant(key), priority}
}

func (a Account) buildRequest(size int) admission.Request {
	return admission.Request{Tenant: a.tenant, Priority: a.priority, Cost: int64(size)}
}

// reserve takes the memory without which a transfer cannot continue.
func (a Account) reserve(size int, hasProgress bool) error {
	request := a.buildRequest(size)
	if !hasProgress {
		return waitForMemory(a.budget.memory, request, startTimeout)
	}
	request.HasStarted = true
	for start := time.Now(); ; {
		releaseCount := a.budget.releaseCount.Load()
		err := waitForMemory(a.budget.memory, request, resumeTimeout)
		if err == nil || a.budget.releaseCount.Load() == releaseCount || time.Since(start) >= maxResumeWait {
			return err
		}
	}
}

func waitForMemory(memory *admission.Semaphore, request admission.Request, timeout time.Duration) error {
	if memory.TryAcquire(request) {
		return nil
	}
	request.Deadline = time.Now().Add(timeout)
	if err := memory.Acquire(request); err != nil {
		return fmt.Errorf("%w: waiting for %d of %d bytes of buffer memory: %w", object.ErrOverloaded, request.Cost, memory.GetCapacity(), err)
	}
	return nil
}

// reserveSpare takes memory that only makes a transfer quicker.
func (a Account) reserveSpare(size int) bool {
	return a.budget.hasSpareMemory(size) && a.budget.memory.TryAcquire(a.buildRequest(size))
}

func (a Account) release(size int) {
	if a.budget.memory.GetWaiterCount() > 0 {
		a.budget.releaseCount.Add(1)
	}
	a.budget.memory.Release(a.buildRequest(size))
}

// buildHoldRequest describes what a transfer of length bytes holds while it waits for its client.
func (a Account) buildHoldRequest(length, cost int64) admission.Request {
	request := admission.Request{Tenant: a.tenant, Cost: cost}
	if length > maxShortLength {
		request.Priority = admission.PriorityBulk
	}
	return request
}

// pin reports whether the caller may wait for its client while it holds size bytes, until Unpin.
func (a Account) pin(size int) bool {
	return a.budget.pins.TryAcquire(a.buildHoldRequest(int64(size), int64(size)))
}

// Unpin implements object.Pinner.
func (a Account) Unpin(size int) { a.budget.pins.Release(a.buildHoldRequest(int64(size), int64(size))) }

// reserveRelay permits a transfer of length bytes a buffer of relayLength bytes, until releaseRelay.
func (a Account) reserveRelay(length int64) error {
	if !a.budget.relays.TryAcquire(a.buildHoldRequest(length, 1)) {
		return fmt.Errorf("%w: %d transfers are in progress", object.ErrOverloaded, a.budget.relays.GetUsed())
	}
	return nil
}

func (a Account) releaseRelay(length int64) { a.budget.relays.Release(a.buildHoldRequest(length, 1)) }
