package admission

import (
	"slices"
	"time"
)

const (
	// dropFactor times Policy.Target is the longest wait in a flow that is being shed.
	dropFactor = 4
	// A flow is growing if, in each of growthStepCount parts of a Policy.Interval, its length has risen by more than 1 for
	// every growthDivisor items served, and by minGrowth in all. Policy.MinLength then does not apply for
	// drainIntervalCount intervals.
	growthStepCount, growthDivisor, minGrowth = 3, 4, 20
	drainIntervalCount                        = 4
)

// Queue orders waiting items by start-time fair queueing: first among priorities, then among the tenants
// of one. It is not safe for concurrent use.
type Queue[T any] struct {
	policy Policy
	drop   func(T, error)
	length int

	classes [PriorityCount]class[T]
	// virtualTime is the start time of the class that was served last.
	virtualTime float64
	// flows also has the empty flows that were recently used or shed.
	flows       map[flowID]*flow[T]
	nextCleanup time.Time
	// sheddingStart is the time before which no flow is shed.
	sheddingStart time.Time
}

type flowID struct {
	tenant     Tenant
	priority   Priority
	hasStarted bool
}

func (r *Request) getFlowID() flowID { return flowID{r.Tenant, r.Priority, r.HasStarted} }

// class holds the flows of one priority that have waiting items.
type class[T any] struct {
	flows                  []*flow[T]
	startTime, virtualTime float64
}

type flow[T any] struct {
	class     *class[T]
	entries   []entry[T]
	startTime float64
	// delayedSince, if not zero, is since when the oldest entry has been older than the target.
	delayedSince, sheddingEnd time.Time
	// drainEnd is the time until which the flow is shed at any length.
	drainEnd time.Time
	growth   growth
}

// growth describes a flow at its latest checkpoint.
type growth struct {
	checkedAt time.Time
	// The flow has grown from firstLength to length in the last stepCount steps.
	firstLength, length, stepCount int
	// servedCount counts the items that were served since.
	servedCount int
}

type entry[T any] struct {
	request Request
	arrival time.Time
	item    T
}

// NewQueue returns an empty Queue. Its methods call drop for each accepted item that Pop will not return.
// drop must not use the Queue.
func NewQueue[T any](policy Policy, drop func(item T, reason error)) *Queue[T] {
	return &Queue[T]{policy: policy, drop: drop, flows: map[flowID]*flow[T]{}}
}

// GetLength returns the number of waiting items.
func (q *Queue[T]) GetLength() int { return q.length }

// Push adds item, or returns ErrExpired, ErrShed or ErrFull.
func (q *Queue[T]) Push(request Request, item T, now time.Time) error {
	if request.isExpired(now) {
		return ErrExpired
	}
	f := q.getOrCreateFlow(request.getFlowID(), now)
	if q.shedArrival(f, now) {
		return ErrShed
	}
	if q.length == q.policy.MaxLength && q.length > 0 {
		longest := q.findLongestFlow()
		if len(longest.entries) <= len(f.entries)+1 {
			return ErrFull
		}
		q.drop(q.removeOldest(longest).item, ErrFull)
	}
	if c := f.class; len(f.entries) == 0 {
		c.flows = append(c.flows, f)
		c.startTime, f.startTime = max(c.startTime, q.virtualTime), max(f.startTime, c.virtualTime)
	}
	f.entries = append(f.entries, entry[T]{request, now, item})
	q.length++
	return nil
}

// ShouldShed reports whether Push would return ErrShed. If so, the caller must refuse request.
func (q *Queue[T]) ShouldShed(request Request, now time.Time) bool {
	f := q.flows[request.getFlowID()]
	return f != nil && q.shedArrival(f, now)
}

// Pop removes the item that is next, if there is any.
func (q *Queue[T]) Pop(now time.Time) (item T, found bool) {
	return q.PopEligible(now, func(*Request) bool { return true })
}

// PopEligible is Pop among the flows whose oldest request is eligible.
func (q *Queue[T]) PopEligible(now time.Time, isEligible func(*Request) bool) (item T, found bool) {
	f := q.selectFlow(now, isEligible)
	if f == nil {
		return item, false
	}
	return q.serveFlow(f), true
}

// DropOverdue drops every item that has expired or is shed. Pop does so only for the items that it reaches.
func (q *Queue[T]) DropOverdue(now time.Time) {
	for priority := range q.classes {
		// A flow that becomes empty leaves this slice, which moves only those after it.
		for _, f := range slices.Backward(q.classes[priority].flows) {
			q.dropAllOverdue(f, now)
		}
	}
}

func (q *Queue[T]) dropAllOverdue(f *flow[T], now time.Time) {
	q.dropOldestOverdue(f, now)
	// An oldest entry that remains is not expired, so this does not empty the flow.
	f.entries = slices.DeleteFunc(f.entries, func(e entry[T]) bool {
		isExpired := e.request.isExpired(now)
		if isExpired {
			q.length--
			q.drop(e.item, ErrExpired)
		}
		return isExpired
	})
}

func (q *Queue[T]) getOrCreateFlow(id flowID, now time.Time) *flow[T] {
	if now.After(q.nextCleanup) {
		q.nextCleanup = now.Add(q.policy.Interval)
		for id, f := range q.flows {
			if len(f.entries) == 0 && !now.Before(f.sheddingEnd) {
				delete(q.flows, id)
			}
		}
	}
	f := q.flows[id]
	if f == nil {
		f = &flow[T]{class: &q.classes[id.priority]}
		q.flows[id] = f
	}
	return f
}

func (q *Queue[T]) findLongestFlow() (longest *flow[T]) {
	for _, f := range q.flows {
		if longest == nil || len(f.entries) > len(longest.entries) {
			longest = f
		}
	}
	return longest
}

func (q *Queue[T]) shedArrival(f *flow[T], now time.Time) bool {
	q.dropOldestOverdue(f, now)
	return len(f.entries) > 0 && q.shedIfDelayed(f, q.policy.Target, q.policy.MinLength, now)
}

// shedIfDelayed reports whether f, which is not empty, has a standing queue and a delay above limit.
func (q *Queue[T]) shedIfDelayed(f *flow[T], limit time.Duration, minLength int, now time.Time) bool {
	delay := now.Sub(f.entries[0].arrival)
	if delay <= q.policy.Target || f.entries[0].request.HasStarted {
		f.delayedSince = time.Time{}
		return false
	}
	// The interval starts at this observation, so a pause of the whole process is not a standing queue.
	if f.delayedSince.IsZero() {
		f.delayedSince, f.growth = now, growth{checkedAt: now, firstLength: len(f.entries), length: len(f.entries)}
	}
	if f.detectGrowth(q.policy.Interval/growthStepCount, now) {
		f.drainEnd = now.Add(drainIntervalCount * q.policy.Interval)
	}
	if delay <= limit || !q.isLong(f, minLength) && !now.Before(f.drainEnd) || now.Before(q.sheddingStart) || !q.isStanding(f, now) {
		return false
	}
	f.sheddingEnd = now.Add(max(q.policy.Interval, q.policy.Memory))
	return true
}

// isStanding requires f to be delayed.
func (q *Queue[T]) isStanding(f *flow[T], now time.Time) bool {
	if now.Sub(f.delayedSince) >= q.policy.Interval || now.Before(f.sheddingEnd) {
		return true
	}
	for id := f.entries[0].request.getFlowID(); id.priority > 0 && q.policy.Memory > 0; {
		id.priority--
		if higher := q.flows[id]; higher != nil && now.Before(higher.sheddingEnd) {
			return true
		}
	}
	return false
}

// isLong reports whether the queue has minLength items, and f at least the mean of its flows.
func (q *Queue[T]) isLong(f *flow[T], minLength int) bool {
	flowCount := 0
	for priority := range q.classes {
		flowCount += len(q.classes[priority].flows)
	}
	return q.length >= minLength && len(f.entries)*flowCount >= q.length
}

// detectGrowth takes a checkpoint once per step. A flow that is not served at all waits for a stall to end, and is not growing.
func (f *flow[T]) detectGrowth(step time.Duration, now time.Time) bool {
	last, length := f.growth, len(f.entries)
	if now.Sub(last.checkedAt) < step {
		return false
	}
	f.growth = growth{checkedAt: now, firstLength: length, length: length}
	if last.servedCount > 0 && growthDivisor*(length-last.length) > last.servedCount {
		f.growth.firstLength, f.growth.stepCount = last.firstLength, last.stepCount+1
	}
	return f.growth.stepCount >= growthStepCount && length-f.growth.firstLength >= minGrowth
}

func (q *Queue[T]) dropOldestOverdue(f *flow[T], now time.Time) {
	for len(f.entries) > 0 {
		if f.entries[0].request.isExpired(now) {
			q.drop(q.removeOldest(f).item, ErrExpired)
		} else if q.shedIfDelayed(f, dropFactor*q.policy.Target, q.policy.MinLength+1, now) {
			// At MinLength itself the arrivals are refused instead, which costs less than queueing and dropping them.
			q.drop(q.removeOldest(f).item, ErrShed)
		} else {
			return
		}
	}
}

// selectFlow returns the flow that is next among those whose requests are eligible, or nil. Its oldest
// entry is not overdue.
func (q *Queue[T]) selectFlow(now time.Time, isEligible func(*Request) bool) *flow[T] {
	for {
		var next *flow[T]
		for priority := range q.classes {
			for _, f := range q.classes[priority].flows {
				if (next == nil || f.startsBefore(next)) && isEligible(&f.entries[0].request) {
					next = f
				}
			}
		}
		if next == nil {
			return nil
		}
		q.dropOldestOverdue(next, now)
		if len(next.entries) > 0 {
			return next
		}
	}
}

func (f *flow[T]) startsBefore(other *flow[T]) bool {
	if f.class != other.class {
		return f.class.startTime < other.class.startTime
	}
	return f.startTime < other.startTime
}

// serveFlow removes the oldest entry of f, and charges its cost.
func (q *Queue[T]) serveFlow(f *flow[T]) T {
	e, c := q.removeOldest(f), f.class
	f.growth.servedCount++
	cost := float64(e.request.getCost())
	q.virtualTime, c.virtualTime = max(q.virtualTime, c.startTime), max(c.virtualTime, f.startTime)
	c.startTime, f.startTime = q.virtualTime+cost/priorityWeights[e.request.Priority], c.virtualTime+cost
	return e.item
}

func (q *Queue[T]) removeOldest(f *flow[T]) entry[T] {
	oldest := f.entries[0]
	f.entries[0] = entry[T]{}
	q.length--
	if len(f.entries) > 1 {
		f.entries = f.entries[1:]
	} else {
		// This keeps the capacity, so a queue that is mostly empty does not allocate.
		f.entries, f.delayedSince = f.entries[:0], time.Time{}
		f.class.flows = slices.DeleteFunc(f.class.flows, func(other *flow[T]) bool { return other == f })
	}
	return oldest
}
