// Package transfer moves the bytes of objects between a coordinator and the storage servers, in
// bounded memory. Package protocol decides which version is read and when a write counts.
package transfer

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ecstore/internal/object"
)

const (
	// A transfer waits startTimeout for its first memory, and resumeTimeout once it has made progress.
	startTimeout  = 2 * time.Second
	resumeTimeout = 20 * time.Second
	// relayLength is the memory that a transfer holds while it waits for its client without a pin.
	relayLength = 16 << 10
	// maxRelayCount bounds the open downloads and the spools of one Budget.
	maxRelayCount = 4096
)

// Budget bounds the buffer memory of the transfers that share it. A transfer may hold memory while it
// waits for its client only if it has pinned it. A third of the memory cannot be pinned, so no number
// of slow clients stops the other transfers. journal/slow-clients.md has the measurements.
type Budget struct {
	limit                    int64
	spoolDirectory           string
	used, pinned, relayCount atomic.Int64
	semaphore                *semaphore.Weighted
}

// NewBudget returns a Budget of limit bytes. Transfers that cannot pin memory use temporary files in
// spoolDirectory, or in the system's default directory if that is empty.
func NewBudget(limit int64, spoolDirectory string) *Budget {
	return &Budget{limit: limit, spoolDirectory: spoolDirectory, semaphore: semaphore.NewWeighted(limit)}
}

// reserve takes the memory without which a transfer cannot continue.
func (b *Budget) reserve(size int, hasProgress bool) error {
	if !b.semaphore.TryAcquire(int64(size)) {
		timeout := startTimeout
		if hasProgress {
			timeout = resumeTimeout
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if b.semaphore.Acquire(ctx, int64(size)) != nil {
			return fmt.Errorf("%w: transfers use all %d bytes of buffer memory", object.ErrOverloaded, b.limit)
		}
	}
	b.used.Add(int64(size))
	return nil
}

// IsScarce reports whether more than half of the memory that is not pinned is in use.
func (b *Budget) IsScarce() bool { return 2*b.used.Load() > b.limit+b.pinned.Load() }

// reserveSpare takes memory that only makes a transfer quicker.
func (b *Budget) reserveSpare(size int) bool {
	if b.IsScarce() || !b.semaphore.TryAcquire(int64(size)) {
		return false
	}
	b.used.Add(int64(size))
	return true
}

func (b *Budget) release(size int) {
	b.used.Add(-int64(size))
	b.semaphore.Release(int64(size))
}

// pin reports whether the caller may wait for its client while it holds size bytes, until Unpin.
func (b *Budget) pin(size int) bool {
	if 3*b.pinned.Add(int64(size)) > 2*b.limit {
		b.Unpin(size)
		return false
	}
	return true
}

// Unpin implements object.Pinner.
func (b *Budget) Unpin(size int) { b.pinned.Add(-int64(size)) }

// reserveRelay permits a buffer of relayLength bytes, until releaseRelay.
func (b *Budget) reserveRelay() error {
	if b.relayCount.Add(1) > maxRelayCount {
		b.releaseRelay()
		return fmt.Errorf("%w: %d transfers are in progress", object.ErrOverloaded, maxRelayCount)
	}
	return nil
}

func (b *Budget) releaseRelay() { b.relayCount.Add(-1) }
