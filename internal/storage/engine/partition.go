package engine

import (
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// partitionState is guarded by Store.mutex.
type partitionState struct {
	id protocol.PartitionID
	// keyCounts is indexed by Filter.
	keyCounts    [statelog.CountedFilterCount]int64
	lastSequence Sequence
	generation   generation
	// usage is indexed by usageCounter.prefix. recentUsage, if not nil, saves the cache misses of a lookup.
	usage       map[string]*usageCounter
	recentUsage *usageCounter
}

// getPartition requires Store.mutex, as do the functions below up to PartitionStats.
func (s *Store) getPartition(id protocol.PartitionID) *partitionState {
	p := s.partitions[id]
	if p == nil {
		p = &partitionState{id: id}
		s.partitions[id] = p
	}
	return p
}

// recordChange updates the counters, and what the scans use, after the state of e has changed from before, which had usageBefore.
func (s *Store) recordChange(e *entry, before *statelog.Summary, usageBefore objectUsage) {
	if e.partition == nil || e.partition.id != e.summary.Partition {
		e.partition = s.getPartition(e.summary.Partition)
	}
	p, usage := e.partition, getObjectUsage(e.state.State.Marker)
	if before.Exists() && before.Partition != p.id {
		previous := s.getPartition(before.Partition)
		s.countKey(previous, before, -1)
		s.addUsage(previous, e.key.Name, objectUsage{}.subtract(usageBefore))
		s.countKey(p, &e.summary, 1)
		usageBefore = objectUsage{}
	} else if before.Matches != e.summary.Matches {
		s.countKey(p, before, -1)
		s.countKey(p, &e.summary, 1)
	}
	s.addUsage(p, e.key.Name, usage.subtract(usageBefore))
	p.lastSequence = e.summary.Sequence
	s.markPartitionDirty(p)
	if d := &s.checkpointer.dirty; getStateTable(before) != getStateTable(&e.summary) && e.unindexedGeneration != d.generation && e.summary.Exists() {
		e.unindexedGeneration = d.generation
		d.unindexed.addKey(e.key.Name)
	}
}

func (s *Store) countKey(p *partitionState, summary *statelog.Summary, delta int64) {
	for filter, isMatch := range summary.Matches[:statelog.CountedFilterCount] {
		if isMatch {
			p.keyCounts[filter] += delta
			s.keyCounts[filter] += delta
		}
	}
	s.markPartitionDirty(p)
}

func (s *Store) markPartitionDirty(p *partitionState) {
	if p.generation != s.checkpointer.dirty.generation {
		p.generation = s.checkpointer.dirty.generation
		s.checkpointer.dirty.partitions = append(s.checkpointer.dirty.partitions, p)
	}
}

// PartitionStats describes one partition.
type PartitionStats struct {
	KeyCount, NeedsRepairCount, ReclaimableCount int64
}

// GetPartitionStats does no I/O.
func (s *Store) GetPartitionStats(partition protocol.PartitionID) PartitionStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.partitions[partition]
	if p == nil {
		return PartitionStats{}
	}
	return PartitionStats{p.keyCounts[FilterAll], p.keyCounts[FilterNeedsRepair], p.keyCounts[FilterReclaimable]}
}

// ListPartitions returns, in ascending order and without I/O, the partitions in which a key matches filter, which
// must not be FilterConsensus.
func (s *Store) ListPartitions(filter Filter) (ids []protocol.PartitionID) {
	s.mutex.Lock()
	for id, p := range s.partitions {
		if p.keyCounts[filter] != 0 {
			ids = append(ids, id)
		}
	}
	s.mutex.Unlock()
	slices.Sort(ids)
	return ids
}

// operationBatch submits operations of the store itself, and waits for all of them.
type operationBatch struct {
	waiters []Waiter
	err     error
}

func (b *operationBatch) submit(s *Store, o *operation) {
	waiter := NewWaiter()
	o.completion = waiter
	if err := s.enqueue(o, controlQueueBytes); err != nil {
		b.err = err
		return
	}
	b.waiters = append(b.waiters, waiter)
}

// wait returns one of the errors, and resets the batch.
func (b *operationBatch) wait() error {
	err := b.err
	for _, waiter := range b.waiters {
		if outcome := <-waiter; err == nil {
			err = outcome
		}
	}
	*b = operationBatch{}
	return err
}
