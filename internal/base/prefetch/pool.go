package prefetch

import (
	"sync"
	"sync/atomic"
)

// Pool is a sync.Pool for values that leave the processor cache between their uses. Each Get prefetches
// the result of the next. The zero Pool is ready for use.
type Pool[T any] struct {
	next   atomic.Pointer[T]
	values sync.Pool
}

// Get returns a value that was passed to Put, or a new one.
func (p *Pool[T]) Get() *T {
	next, isReused := p.values.Get().(*T)
	if !isReused {
		next = new(T)
	}
	value := p.next.Swap(next)
	OwnValue(next)
	if value == nil {
		return new(T)
	}
	return value
}

// Put makes value available to Get.
func (p *Pool[T]) Put(value *T) { p.values.Put(value) }
