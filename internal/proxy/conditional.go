package proxy

import (
	"hash/maphash"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// convertCondition returns nil for nil.
func (p *Proxy) convertCondition(condition *object.Condition) (*protocol.Condition, error) {
	if condition == nil {
		return nil, nil
	}
	if err := p.GetClusterVersion().Require(format.Version2, "a conditional write"); err != nil {
		return nil, err
	}
	return &protocol.Condition{DependsOnMetadata: condition.DependsOnTags, Check: func(current *protocol.State, _ uint64) error {
		if !current.IsLive() {
			return condition.Check(nil)
		}
		return condition.Check(new(buildInfo(current)))
	}}, nil
}

// keyQueue lets one conditional change of a key run at a time. Those behind it then fail their check with 5 requests,
// instead of landing fragments and outbidding each other. Keys with the same hash share a queue.
type keyQueue [shareSlotCount]chan struct{}

func newKeyQueue() *keyQueue {
	queue := new(keyQueue)
	for index := range queue {
		queue[index] = make(chan struct{}, 1)
	}
	return queue
}

// enter waits for at most maxShareDelay, and returns the function that ends the turn.
func (q *keyQueue) enter(key string) (leave func()) {
	turn := q[maphash.String(shareSeed, key)%shareSlotCount]
	timer := time.NewTimer(maxShareDelay)
	defer timer.Stop()
	select {
	case turn <- struct{}{}:
		return func() { <-turn }
	case <-timer.C:
		return func() {}
	}
}
