package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"ecstore/internal/protocol"
)

// prioritySemaphore is a counting semaphore that admits the lowest priority value first. A priority is a number
// of surviving fragments, from 0 to protocol.SlotCount.
type prioritySemaphore struct {
	mutex   sync.Mutex
	free    int
	waiters [protocol.SlotCount + 1][]chan struct{}
	// admissionCount drives the turns that keep any priority from starving.
	admissionCount int
}

// fairTurnInterval is how often the last priority goes first.
const fairTurnInterval = 16

func newPrioritySemaphore(capacity int) *prioritySemaphore { return &prioritySemaphore{free: capacity} }

// acquire fails only if ctx ends.
func (s *prioritySemaphore) acquire(ctx context.Context, priority int) error {
	s.mutex.Lock()
	if s.free > 0 {
		s.free--
		s.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	s.waiters[priority] = append(s.waiters[priority], admitted)
	s.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.waiters[priority], admitted)
	if index < 0 {
		return nil
	}
	s.waiters[priority] = slices.Delete(s.waiters[priority], index, index+1)
	return ctx.Err()
}

func (s *prioritySemaphore) isExhausted() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.free == 0
}

// releaseAfter returns at once, and releases the semaphore after delay.
func (s *prioritySemaphore) releaseAfter(delay time.Duration) {
	if delay > 0 {
		time.AfterFunc(delay, s.release)
	} else {
		s.release()
	}
}

func (s *prioritySemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	order := slices.All(s.waiters[:])
	if s.admissionCount++; s.admissionCount%fairTurnInterval == 0 {
		order = slices.Backward(s.waiters[:])
	}
	for priority, queue := range order {
		if len(queue) > 0 {
			close(queue[0])
			s.waiters[priority] = queue[1:]
			return
		}
	}
	s.free++
}
