package replicate

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"ecstore/internal/s3api/feedapi"
)

const (
	// maxQueuedKeys suspends the reading of further batches.
	maxQueuedKeys = 200_000
	// From maxFinishedBatches on, a finished batch that waits for an earlier one is replaced by the next.
	maxFinishedBatches = 1000
	// A key that has failed maxBlockingFailures times becomes a failing key, which no longer holds back the position. There are at
	// most maxFailingKeys, because they are stored with it.
	maxBlockingFailures = 5
	maxFailingKeys      = 100
	failingKeyInterval  = 10 * time.Second
)

// work is what has to be done for one key. Each attempt reads the current state, so one that begins later covers all earlier work.
type work struct {
	key string
	// sequencer is the highest of the events, or empty for a comparison.
	sequencer   string
	hasOnlyTags bool
	// isNew says that a comparison need not read the destination, which was empty at its start.
	isNew bool
	// mayDelete says that the operator has permitted the deletion of the key.
	mayDelete bool
	// removalSequencer is the highest of the events of deletions, or empty.
	removalSequencer string
}

func (w *work) merge(other *work) {
	if other.sequencer == "" || w.sequencer != "" && other.sequencer > w.sequencer {
		w.sequencer = other.sequencer
	}
	w.hasOnlyTags, w.mayDelete = w.hasOnlyTags && other.hasOnlyTags, w.mayDelete || other.mayDelete
	w.removalSequencer = max(w.removalSequencer, other.removalSequencer)
}

// position is a cursor of the feed with its watermark, or the last key of a part of a listing.
type position struct {
	value     string
	watermark time.Time
	// segments is empty unless value stems from a page.
	segments feedapi.Position
}

func getPagePosition(page *feedapi.Page) position {
	return position{page.Cursor, page.Watermark, page.Position}
}

// batch is the work that precedes a position.
type batch struct {
	position
	unfinishedCount int
}

type task struct {
	work
	// batch is the earliest one that waits for the task. It is nil for a failing key, which has failingSince instead.
	batch        *batch
	failingSince time.Time
	failureCount int
	isRunning    bool
	// successor has the work that has arrived during the running attempt, or is nil.
	successor *task
}

// failingKey is the stored form of a task that no batch waits for.
type failingKey struct {
	Key              string    `json:"key"`
	Since            time.Time `json:"since"`
	MayDelete        bool      `json:"may_delete,omitempty"`
	RemovalSequencer string    `json:"removal_sequencer,omitempty"`
}

// queue runs one attempt at a time for each key, and merges the work that waits. It is safe for concurrent use.
type queue struct {
	// capacity is the number of keys from which addBatch waits.
	capacity int

	mutex sync.Mutex
	// hasWork is signaled for each ready task, and hasFinished after each finished one.
	hasWork, hasFinished *sync.Cond
	isClosed             bool
	tasks, failing       map[string]*task
	ready                []*task
	batches              []*batch
	// passed follows the latest batch that is finished together with all earlier ones.
	passed position
}

// newQueue returns a queue that is closed when ctx ends.
func newQueue(ctx context.Context, capacity int, start position) *queue {
	q := &queue{capacity: capacity, tasks: map[string]*task{}, failing: map[string]*task{}, passed: start}
	q.hasWork, q.hasFinished = sync.NewCond(&q.mutex), sync.NewCond(&q.mutex)
	context.AfterFunc(ctx, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.isClosed = true
		q.hasWork.Broadcast()
		q.hasFinished.Broadcast()
	})
	return q
}

// addBatch waits for room, unless the queue is closed.
func (q *queue) addBatch(works []work, end position) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.tasks)-len(q.failing) >= q.capacity && !q.isClosed {
		q.hasFinished.Wait()
	}
	added := &batch{position: end}
	for index := range works {
		next := &task{work: works[index], batch: added}
		switch t := q.tasks[next.key]; {
		case t == nil:
			added.unfinishedCount++
			q.startTask(next)
		case !t.isRunning:
			t.merge(&next.work)
		case t.successor != nil:
			t.successor.merge(&next.work)
		default:
			added.unfinishedCount++
			t.successor = next
		}
	}
	// While one key holds back the position, the finished batches behind it would otherwise accumulate.
	if last := len(q.batches) - 1; last >= maxFinishedBatches && q.batches[last].unfinishedCount == 0 {
		q.batches = q.batches[:last]
	}
	q.batches = append(q.batches, added)
	q.advancePosition()
}

// addFailingKeys continues the failing keys of an earlier run.
func (q *queue) addFailingKeys(keys []failingKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range keys {
		t := &task{work: work{key: key.Key, mayDelete: key.MayDelete, removalSequencer: key.RemovalSequencer}, failingSince: key.Since, failureCount: maxBlockingFailures}
		if earlier := q.failing[key.Key]; earlier != nil {
			earlier.merge(&t.work)
			continue
		}
		q.failing[t.key] = t
		q.startTask(t)
	}
}

func (q *queue) startTask(t *task) {
	q.tasks[t.key], q.ready = t, append(q.ready, t)
	q.hasWork.Signal()
}

func (q *queue) advancePosition() {
	for len(q.batches) > 0 && q.batches[0].unfinishedCount == 0 {
		q.passed, q.batches = q.batches[0].position, q.batches[1:]
	}
}

func (q *queue) releaseBatch(t *task) {
	if t.batch != nil {
		t.batch.unfinishedCount--
		t.batch = nil
		q.advancePosition()
	}
}

// takeTask returns nil once the queue is closed. The caller may read the task until it calls finishTask.
func (q *queue) takeTask() *task {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.ready) == 0 && !q.isClosed {
		q.hasWork.Wait()
	}
	if q.isClosed {
		return nil
	}
	t := q.ready[0]
	q.ready[0], q.ready, t.isRunning = nil, q.ready[1:], true
	return t
}

func (q *queue) finishTask(t *task, hasSucceeded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer q.hasFinished.Broadcast()
	successor := t.successor
	t.isRunning, t.successor = false, nil
	if hasSucceeded {
		delete(q.tasks, t.key)
		delete(q.failing, t.key)
		q.releaseBatch(t)
		if successor != nil {
			q.startTask(successor)
		}
		return
	}
	if successor != nil {
		t.merge(&successor.work)
		q.releaseBatch(successor)
	}
	t.failureCount++
	if t.batch != nil && (t.failureCount < maxBlockingFailures || len(q.failing) >= maxFailingKeys) {
		q.startTask(t)
		return
	}
	if t.batch != nil {
		q.failing[t.key], t.failingSince = t, q.passed.watermark
		if t.failingSince.IsZero() {
			t.failingSince = time.Now()
		}
		q.releaseBatch(t)
	}
	time.AfterFunc(failingKeyInterval, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.startTask(t)
	})
}

// waitForBatches returns once all batches are passed, or the queue is closed.
func (q *queue) waitForBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.batches) > 0 && !q.isClosed {
		q.hasFinished.Wait()
	}
}

// progress says that all work before passed is done, except for that of failingKeys.
type progress struct {
	passed      position
	failingKeys []failingKey
	queuedCount int
}

func (q *queue) getProgress() progress {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p := progress{passed: q.passed, queuedCount: len(q.tasks)}
	for _, t := range q.failing {
		p.failingKeys = append(p.failingKeys, failingKey{t.key, t.failingSince, t.mayDelete, t.removalSequencer})
	}
	slices.SortFunc(p.failingKeys, func(a, b failingKey) int { return strings.Compare(a.Key, b.Key) })
	return p
}
