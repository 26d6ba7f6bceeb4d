package background

import (
	"context"
	"slices"
	"sync"
)

// fairTurnInterval is how often the last priority goes first.
const fairTurnInterval = 16

// prioritySemaphore is a weighted semaphore that admits the lowest priority value first.
type prioritySemaphore struct {
	mutex   sync.Mutex
	free    int
	waiters [LastPriority + 1][]waiter
	// admissionCount drives the turns that keep the last priority from starving.
	admissionCount int
}

type waiter struct {
	weight   int
	admitted chan struct{}
}

// acquire fails only if ctx ends.
func (s *prioritySemaphore) acquire(ctx context.Context, priority, weight int) error {
	w := waiter{weight, make(chan struct{})}
	s.mutex.Lock()
	s.waiters[priority] = append(s.waiters[priority], w)
	s.admitWaiters()
	s.mutex.Unlock()
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.waiters[priority], w); index >= 0 {
		s.waiters[priority] = slices.Delete(s.waiters[priority], index, index+1)
	} else {
		s.free += weight
	}
	s.admitWaiters()
	return ctx.Err()
}

func (s *prioritySemaphore) isExhausted() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.free == 0
}

func (s *prioritySemaphore) release(weight int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.free += weight
	s.admitWaiters()
}

// admitWaiters stops at a waiter that does not fit, so that lighter ones cannot starve it.
func (s *prioritySemaphore) admitWaiters() {
	for queue := s.selectQueue(); queue != nil && (*queue)[0].weight <= s.free; queue = s.selectQueue() {
		s.free -= (*queue)[0].weight
		s.admissionCount++
		close((*queue)[0].admitted)
		*queue = (*queue)[1:]
	}
}

func (s *prioritySemaphore) selectQueue() *[]waiter {
	for priority := range s.waiters {
		if s.admissionCount%fairTurnInterval == 0 {
			priority = LastPriority - priority
		}
		if len(s.waiters[priority]) > 0 {
			return &s.waiters[priority]
		}
	}
	return nil
}
