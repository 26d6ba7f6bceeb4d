// Package background decides when the background work of a storage server runs. Clients come first,
// every class of work always progresses, and nothing is delayed while there is spare capacity.
// docs/design/recovery.md describes the behaviour.
package background

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/protocol"
)

// Class is a kind of work. Each has its own capacity, and a task waits only for tasks of later classes, on
// any server, so no wait is circular.
type Class uint8

const (
	// ClassCatchUp is a step of a partition in which the server does not vote yet.
	ClassCatchUp Class = iota
	// ClassEmptyCatchUp is ClassCatchUp for an empty slot, which compares all keys.
	ClassEmptyCatchUp
	// ClassRepair is a step of repair, collection, a move or a drop.
	ClassRepair
	// ClassTransfer fetches and stores fragments.
	ClassTransfer
	// ClassScrub and ClassPeriodicScrub verify fragments, with and without an operator's request.
	ClassScrub
	ClassPeriodicScrub
	// ClassExpiryScan looks for expired objects, and ClassExpiry deletes one.
	ClassExpiryScan
	ClassExpiry
	// The other classes serve a peer, which sets their pace. ClassPeerRead is the disk reads of the two before it.
	ClassPeerDecode
	ClassPeerCopy
	ClassPeerRead
	ClassPeerScan
	// ClassFeed lists changes for a proxy's reader of the change feed.
	ClassFeed
	classCount
)

// LastPriority is the highest value of Task.Priority.
const LastPriority = protocol.SlotCount

type classPolicy struct {
	// maxTasks bounds the running tasks, of which one with much memory counts as several.
	maxTasks int
	// scalesWithSlots multiplies maxTasks on a server with thousands of slots, because such a task lasts a
	// few round trips however few keys its partition has (journal/fault-runs.md).
	scalesWithSlots bool
	// backsOff delays the start of each task while most peers reply late.
	backsOff bool
	// minSlowdown is the slowdown without queueing. It is 0 for a class that never yields to clients.
	minSlowdown float64
	// clientSlowdown is the slowdown without queueing while the server has clients.
	clientSlowdown float64
}

var policies = [classCount]classPolicy{
	// Catch-up after a restart does not yield, because it is short, and many servers may lack their votes at once.
	ClassCatchUp:       {maxTasks: 16, scalesWithSlots: true, backsOff: true},
	ClassEmptyCatchUp:  {maxTasks: 16, scalesWithSlots: true, backsOff: true, minSlowdown: 1},
	ClassRepair:        {maxTasks: 8, scalesWithSlots: true, backsOff: true, minSlowdown: 1},
	ClassTransfer:      {maxTasks: 64, minSlowdown: 1},
	ClassScrub:         {maxTasks: 1, minSlowdown: 1},
	ClassPeriodicScrub: {maxTasks: 1, minSlowdown: 8},
	ClassExpiryScan:    {maxTasks: 1, minSlowdown: 2, clientSlowdown: 16},
	ClassExpiry:        {maxTasks: 4, backsOff: true, minSlowdown: 1, clientSlowdown: 64},
	ClassPeerDecode:    {maxTasks: 64},
	ClassPeerCopy:      {maxTasks: 64},
	ClassPeerRead:      {maxTasks: 4},
	ClassPeerScan:      {maxTasks: 16, scalesWithSlots: true},
	ClassFeed:          {maxTasks: 16},
}

const (
	// memoryPerTask makes the 64 tasks of a class share 32 MiB.
	memoryPerTask    = 512 << 10
	slotsPerMultiple = 1024
	maxMultiple      = 4
	// minClientRate is the requests per second from which a server has clients whose latency counts.
	minClientRate = 10
	// rebuildYieldDivisor shortens the longest yield of a step on a server that refills its disk. Its 8 steps
	// of 256 keys then rebuild 10,000 fragments a second if each takes 40 ms (journal/rebuild-rate.md).
	rebuildYieldDivisor = 6
	// catchUpPrecedenceDeadlines is the uptime until which repair waits for catch-up.
	catchUpPrecedenceDeadlines = 4
)

// Scheduler admits the background work of one storage server during one boot.
type Scheduler struct {
	rateLimit
	timing     protocol.Timing
	started    time.Time
	semaphores [classCount]prioritySemaphore

	congestion congestionControl
	queueing   queueingMeter
	hasClients atomic.Bool
	// IsRebuilding says that the server refills its disk, and that reads avoid it.
	IsRebuilding atomic.Bool
	// requestCount and sampled are those of the latest RecordLoad.
	requestCount uint64
	sampled      time.Time
}

// NewScheduler returns the Scheduler of a server that starts with slotCount slots.
func NewScheduler(timing protocol.Timing, slotCount int) *Scheduler {
	s := &Scheduler{rateLimit: newRateLimit(), timing: timing, started: time.Now(), sampled: time.Now(), congestion: congestionControl{timing: timing}}
	for class, policy := range policies {
		s.semaphores[class].free = policy.maxTasks
		if policy.scalesWithSlots {
			s.semaphores[class].free *= min(max(slotCount/slotsPerMultiple, 1), maxMultiple)
		}
	}
	return s
}

// Task describes a bounded amount of work.
type Task struct {
	Class Class
	// Priority orders the tasks of a class, lowest first. For repair it is a number of surviving fragments.
	Priority    int
	MemoryBytes int
}

// Grant is the permission to run a Task.
type Grant struct {
	scheduler *Scheduler
	task      Task
	weight    int
	started   time.Time
}

// Acquire waits until task may run. It fails only if ctx ends; otherwise Release must follow.
func (s *Scheduler) Acquire(ctx context.Context, task Task) (*Grant, error) {
	// After a start, both compete for the processors. A long catch-up loses its precedence.
	for task.Class == ClassRepair && time.Since(s.started) < catchUpPrecedenceDeadlines*s.timing.Deadline && s.semaphores[ClassCatchUp].isExhausted() {
		if !interruptible.Sleep(ctx, s.timing.GetRecoveryInterval()) {
			return nil, ctx.Err()
		}
	}
	policy, semaphore := &policies[task.Class], &s.semaphores[task.Class]
	weight := min(1+task.MemoryBytes/memoryPerTask, policy.maxTasks)
	if err := semaphore.acquire(ctx, task.Priority, weight); err != nil {
		return nil, err
	}
	if delay := s.congestion.getDelay(time.Now()); policy.backsOff && delay > 0 {
		if !interruptible.Sleep(ctx, delay) {
			semaphore.release(weight)
			return nil, ctx.Err()
		}
	}
	return &Grant{s, task, weight, time.Now()}, nil
}

// GetDuration returns how long the task has run, without its waits in ChargeBytes.
func (g *Grant) GetDuration() time.Duration { return time.Since(g.started) }

// ChargeBytes is Scheduler.ChargeBytes for a running task.
func (g *Grant) ChargeBytes(ctx context.Context, byteCount int) error {
	duration := g.GetDuration()
	err := g.scheduler.ChargeBytes(ctx, byteCount)
	g.started = time.Now().Add(-duration)
	return err
}

// Release returns at once. A task that yields keeps its capacity for the slowdown times its duration, but at
// most one recovery interval longer. Unlike a lower capacity, that lets no single long task block its class.
func (g *Grant) Release() {
	s, class, weight := g.scheduler, g.task.Class, g.weight
	g.weight = 0
	release := func() { s.semaphores[class].release(weight) }
	slowdown := policies[class].minSlowdown
	if slowdown > 0 {
		slowdown = max(slowdown, s.GetSlowdown())
	}
	if s.hasClients.Load() {
		slowdown = max(slowdown, policies[class].clientSlowdown*s.GetSlowdown())
	}
	maxYield := s.timing.GetRecoveryInterval()
	if class == ClassRepair && s.IsRebuilding.Load() {
		maxYield /= rebuildYieldDivisor
	}
	if slowdown > 1 {
		time.AfterFunc(min(time.Duration(float64(g.GetDuration())*(slowdown-1)), maxYield), release)
	} else {
		release()
	}
}

// Renew ends the task and begins another like it. Release must follow even if it fails.
func (g *Grant) Renew(ctx context.Context) error {
	g.Release()
	next, err := g.scheduler.Acquire(ctx, g.task)
	if err == nil {
		*g = *next
	}
	return err
}

// GetSlowdown returns the factor by which background work yields to clients whose requests are queueing.
func (s *Scheduler) GetSlowdown() float64 {
	if !s.hasClients.Load() {
		return 1
	}
	return s.queueing.getSlowdown(time.Now())
}

// GetOffset returns a partition's point in a period over which a server with clients spreads the
// work of all its partitions, and 0 without clients. Done at once, that work occupies every processor,
// and the requests in progress wait for it (journal/restart-latency.md).
func (s *Scheduler) GetOffset(node protocol.NodeID, partition protocol.PartitionID, period time.Duration) time.Duration {
	if !s.hasClients.Load() {
		return 0
	}
	// Multiples of the golden ratio are evenly spaced, and the node shifts them apart between servers.
	_, fraction := math.Modf(float64(partition)*math.Phi + float64(node)*math.Sqrt2)
	return time.Duration(fraction * float64(period))
}

// RecordLoad takes the number of client requests that the server has answered. Calls must not overlap.
func (s *Scheduler) RecordLoad(requestCount uint64) {
	s.hasClients.Store(float64(requestCount-s.requestCount) > minClientRate*time.Since(s.sampled).Seconds())
	s.requestCount, s.sampled = requestCount, time.Now()
}

// RecordScan takes the latencies of the replies to one scan, at least one, and uses their median, which a lagging
// minority does not move. Peers that are down or paused say nothing about congestion.
func (s *Scheduler) RecordScan(isProbe bool, latencies []time.Duration) {
	slices.Sort(latencies)
	median, now := latencies[(len(latencies)-1)/2], time.Now()
	s.congestion.recordScan(median, now)
	if isProbe {
		s.queueing.recordProbe(median, now)
	}
}

// RecordWork notes a step that has loaded the server or its peers. ClaimProbe does so too.
func (s *Scheduler) RecordWork() { s.queueing.recordWork(time.Now()) }

// NeedsIdleProbe reports whether the caller should probe its peers, to learn the queueing that clients cause by themselves.
func (s *Scheduler) NeedsIdleProbe() bool {
	return s.hasClients.Load() && s.queueing.isIdleProbeDue(time.Now())
}

// ClaimProbe reports whether the caller should probe its peers, to keep the slowdown current.
func (s *Scheduler) ClaimProbe() bool {
	return s.hasClients.Load() && s.queueing.claimProbe(time.Now())
}
