package repair

import (
	"context"
	"slices"
	"sync"

	"ecstore/internal/protocol"
)

// gate is a counting semaphore that admits the lowest priority value first. A priority is a number
// of surviving fragments, from 0 to protocol.SlotCount.
type gate struct {
	mutex   sync.Mutex
	free    int
	waiters [protocol.SlotCount + 1][]chan struct{}
	// admissionCount drives the turns that keep any priority from starving.
	admissionCount int
}

// fairTurnInterval is how often the last priority goes first.
const fairTurnInterval = 16

func newGate(capacity int) *gate { return &gate{free: capacity} }

// enter fails only if ctx ends. The gate is not used again after that.
func (g *gate) enter(ctx context.Context, priority int) error {
	g.mutex.Lock()
	if g.free > 0 {
		g.free--
		g.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	g.waiters[priority] = append(g.waiters[priority], admitted)
	g.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *gate) leave() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	order := slices.All(g.waiters[:])
	if g.admissionCount++; g.admissionCount%fairTurnInterval == 0 {
		order = slices.Backward(g.waiters[:])
	}
	for priority, queue := range order {
		if len(queue) > 0 {
			close(queue[0])
			g.waiters[priority] = queue[1:]
			return
		}
	}
	g.free++
}
