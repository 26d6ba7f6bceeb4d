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

// budgetTimeout is how long a transfer waits for memory before it is refused.
const budgetTimeout = 2 * time.Second

// Budget bounds the buffer memory of the transfers that share it.
type Budget struct {
	limit     int64
	used      atomic.Int64
	semaphore *semaphore.Weighted
}

// NewBudget returns a Budget of limit bytes.
func NewBudget(limit int64) *Budget {
	return &Budget{limit: limit, semaphore: semaphore.NewWeighted(limit)}
}

// reserve takes the memory without which a transfer cannot run.
func (b *Budget) reserve(size int) error {
	if !b.semaphore.TryAcquire(int64(size)) {
		ctx, cancel := context.WithTimeout(context.Background(), budgetTimeout)
		defer cancel()
		if b.semaphore.Acquire(ctx, int64(size)) != nil {
			return fmt.Errorf("%w: transfers use all %d bytes of buffer memory", object.ErrOverloaded, b.limit)
		}
	}
	b.used.Add(int64(size))
	return nil
}

// reserveSpare takes memory that only makes a transfer quicker, while half of the budget is free.
func (b *Budget) reserveSpare(size int) bool {
	if b.used.Load() > b.limit/2 || !b.semaphore.TryAcquire(int64(size)) {
		return false
	}
	b.used.Add(int64(size))
	return true
}

func (b *Budget) release(size int) {
	b.used.Add(-int64(size))
	b.semaphore.Release(int64(size))
}
