package sim

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

var (
	searchSeedCount = flag.Uint64("search-seeds", 0, "number of seeds of each search for refusals, or 0 for a brief one")
	firstSearchSeed = flag.Uint64("first-search-seed", 1, "first of those seeds")
	traceDirectory  = flag.String("trace-directory", "", "directory for the trace of each failure of a search")
)

// A search takes searchStepCount steps, and begins at searchRate of the client requests of a seed.
const searchStepCount, searchRate = 600, 0.03

// TestSearchFindsNoAvoidableRefusal finds rare refusals sooner than seeds do, by hill climbing. It forks the
// cluster of a seed, adds a fault or an interrupted write, and keeps that unless it makes a read cheaper or impossible.
func TestSearchFindsNoAvoidableRefusal(t *testing.T) {
	var searchCount atomic.Uint64
	forEachSearchSeed(3, func(seed uint64) { searchCount.Add(searchFromSeed(t, seed)) })
	t.Logf("search_count=%d", searchCount.Load())
	require.NotZero(t, searchCount.Load())
}

// forEachSearchSeed calls run on all processors, for defaultCount seeds unless the flags say otherwise.
func forEachSearchSeed(defaultCount uint64, run func(seed uint64)) {
	var nextIndex atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1); index <= cmp.Or(*searchSeedCount, defaultCount); index = nextIndex.Add(1) {
				run(*firstSearchSeed + index - 1)
			}
		})
	}
	workers.Wait()
}

// reportViolation fails t, and saves the trace that replay writes.
func reportViolation(t *testing.T, seed uint64, violation *Violation, replay func(trace io.Writer)) {
	t.Errorf("seed %d: %v", seed, violation)
	if *traceDirectory != "" {
		var trace bytes.Buffer
		replay(&trace)
		assert.NoError(t, os.WriteFile(filepath.Join(*traceDirectory, fmt.Sprint(seed, ".trace")), trace.Bytes(), 0o644))
	}
}

// isFirstRequest reports whether m begins an operation of a client request.
func isFirstRequest(m *message) bool {
	return m.call != nil && !m.isReply && m.call.driver.opensStreams && len(m.call.driver.calls) == 1
}

// searchFromSeed runs seed until one of its searches finds a violation.
func searchFromSeed(t *testing.T, seed uint64) (searchCount uint64) {
	c, random := newSeededCluster(seed, nil), rand.New(rand.NewPCG(seed, 0))
	defer c.stopTasks()
	c.intercept = func(m *message) bool {
		if isFirstRequest(m) && c.violation == nil && random.Float64() < searchRate {
			searchCount++
			var replay func(io.Writer)
			c.violation, replay = c.searchViolation(m.call.driver.key.index, random)
			if c.violation != nil {
				reportViolation(t, seed, c.violation, replay)
			}
		}
		return false
	}
	c.runSchedule()
	return searchCount
}

func (c *cluster) searchViolation(keyIndex int, random *rand.Rand) (_ *Violation, replay func(io.Writer)) {
	state, highestCost := c.fork(0, nil), 0
	state.config.probeOnlyServerCount = drawOne(random, c.config.probeOnlyServerCount, maxServerCount)
	for range searchStepCount {
		next := state.fork(random.Uint64(), nil)
		next.worsenKey(next.keys[keyIndex])
		next.runUntil(drawOne(random, 10*next.drawExchangeTime(), 1500*time.Millisecond), nil)
		next.stopTasks()
		if next.violation != nil {
			return next.violation, func(io.Writer) {}
		}
		readSeed := random.Uint64()
		r := next.fork(readSeed, nil).runRandomRead(keyIndex)
		if r.cluster.violation != nil {
			return r.cluster.violation, func(trace io.Writer) { next.fork(readSeed, trace).runRandomRead(keyIndex) }
		}
		// The limit decays, or one unlucky read would end the search.
		highestCost--
		if r.outcome <= outcomeNotFound && r.countNeededRequests() >= highestCost {
			state, highestCost = next, r.countNeededRequests()
		}
	}
	return nil, nil
}

// worsenKey interrupts a write of k or injects a fault.
func (c *cluster) worsenKey(k *key) {
	switch c.random.IntN(6) {
	case 0:
		c.proxies[0].restart()
		put := c.newRequest(requestPut, k)
		put.interruption = c.drawInterruption()
		c.proxies[0].startRequest(put)
	case 1:
		if spare := c.drawSpare(); spare != nil {
			// Only a boot starts recovery in a fork.
			spare.crash(false)
			spare.restart()
			c.tryChangeHolder(c.drawSlots(1).GetLowest(), spare)
		}
	case 2:
		s := c.drawServers(1)[0]
		s.crash(c.drawChance(0.5))
		if c.drawChance(0.5) {
			s.restart()
		}
	case 3:
		faults[c.random.IntN(faultKindCount)].inject(c)
	}
}

func (c *cluster) runRandomRead(keyIndex int) *clientRequest {
	defer c.stopTasks()
	c.log("%+v", c.config)
	p, k := drawOne(c.random, c.proxies[1:]...), c.keys[keyIndex]
	if c.drawChance(0.3) {
		c.schedule(c.drawExchangeTime(), func() { c.worsenKey(k) })
		c.runUntil(c.drawExchangeTime(), nil)
	}
	p.restart()
	return c.runRequest(p, c.newRequest(drawOne(c.random, requestGet, requestConditionalGet, requestHead), k))
}

// countNeededRequests leaves out the follow-ups that r did not wait for.
func (r *clientRequest) countNeededRequests() (count int) {
	for _, call := range r.driver.calls {
		if !call.isUnsent && (call.isResolved || call.tag == 0) {
			count++
		}
	}
	return count
}

// fork returns a copy of c without its pending events, in which no background work runs.
func (c *cluster) fork(seed uint64, trace io.Writer) *cluster {
	f := new(*c)
	f.now++
	f.random, f.trace, f.counters, f.queue = rand.New(rand.NewPCG(seed, 0)), trace, Counters{}, eventQueue{}
	f.tasks, f.idleTasks, f.intercept, f.onScan = nil, nil, nil, nil
	f.controller.cluster, f.controller.isStepPending, f.isRepairDisabled = f, true, true
	f.payloads, f.corruptedAt = slices.Clone(c.payloads), maps.Clone(c.corruptedAt)
	f.keys, f.requests, f.servers, f.proxies = cloneAll(c.keys), cloneAll(c.requests), cloneAll(c.servers), cloneAll(c.proxies)
	for _, k := range f.keys {
		k.history = slices.Clone(k.history)
		for index, r := range k.history {
			k.history[index] = f.requests[r.id-1]
		}
	}
	for _, r := range f.requests {
		r.cluster, r.key = f, f.keys[r.key.index]
	}
	for _, s := range f.servers {
		s.cluster, s.records, s.peerClocks = f, slices.Clone(s.records), slices.Clone(s.peerClocks)
		partitionMemory := new(protocol.PartitionMemory)
		if s.isUp {
			for _, registration := range s.partitionMemory.GetRegistrations(s.getUptime()) {
				partitionMemory.RegisterBoot(registration, &c.assignment)
			}
		}
		s.memory = memory{sequence: s.sequence, retired: s.retired, knownMapVersion: s.knownMapVersion, isTickPending: true, partitionMemory: partitionMemory}
		s.reservations, s.tags = new(protocol.ReservationLog), new(protocol.TagReservations)
		s.tags.SetCeiling(s.disk.tagCeilingNanos)
		for index := range s.retired {
			s.retired[index] = slices.Clone(s.retired[index])
		}
	}
	for _, p := range f.proxies {
		p.cluster, p.cache, p.peerClocks, p.pending = f, slices.Clone(p.cache), slices.Clone(p.peerClocks), nil
		p.clockAgreement = new(change.ClockAgreement)
	}
	return f
}

func cloneAll[T any](originals []*T) []*T {
	copies, pointers := make([]T, len(originals)), make([]*T, len(originals))
	for index, original := range originals {
		copies[index], pointers[index] = *original, &copies[index]
	}
	return pointers
}
