package sim

import "time"

// event is a callback at a virtual time. An event with an owner is part of that process: it waits
// while the process is paused, and is discarded once the process has crashed.
type event struct {
	at          time.Duration
	sequence    uint32
	incarnation uint32
	owner       *process
	run         func()
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventQueue is a min-heap by time, and first-in first-out within one time. It does not use
// container/heap, whose interface would allocate for every event.
type eventQueue struct {
	heap         []event
	nextSequence uint32
}

func (q *eventQueue) push(e event) {
	q.nextSequence++
	e.sequence = q.nextSequence
	q.heap = append(q.heap, e)
	index := len(q.heap) - 1
	for index > 0 && e.isBefore(&q.heap[(index-1)/2]) {
		q.heap[index] = q.heap[(index-1)/2]
		index = (index - 1) / 2
	}
	q.heap[index] = e
}

func (q *eventQueue) pop() event {
	first, last := q.heap[0], q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	if len(q.heap) == 0 {
		return first
	}
	index := 0
	for child := 1; child < len(q.heap); child = 2*index + 1 {
		if child+1 < len(q.heap) && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(&last) {
			break
		}
		q.heap[index] = q.heap[child]
		index = child
	}
	q.heap[index] = last
	return first
}

// schedule runs callback after delay, outside any process.
func (c *cluster) schedule(delay time.Duration, callback func()) {
	c.queue.push(event{at: c.now + delay, run: callback})
}

// maxResumeDelay bounds how long after a pause the events of a process run.
const maxResumeDelay = 200 * time.Microsecond

// runUntil executes events until isSatisfied returns true, a violation is found or the next event
// is later than timeout from now. It reports whether isSatisfied did. isSatisfied may be nil.
func (c *cluster) runUntil(timeout time.Duration, isSatisfied func() bool) bool {
	end := c.now + timeout
	for c.violation == nil {
		if isSatisfied != nil && isSatisfied() {
			return true
		}
		if len(c.queue.heap) == 0 || c.queue.heap[0].at > end {
			c.now = end
			break
		}
		e := c.queue.pop()
		c.now = e.at
		switch p := e.owner; {
		case p != nil && p.incarnation != e.incarnation:
		case p != nil && p.pausedUntil > c.now:
			// The events of a pause resume in any order, as goroutines do.
			e.at = p.pausedUntil + c.drawDuration(0, maxResumeDelay)
			c.queue.push(e)
		default:
			e.run()
		}
	}
	return false
}
