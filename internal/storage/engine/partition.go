package engine

import (
	"slices"
	"unsafe"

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
	// changes holds, in no order, the entries whose latest change the key tables may lack.
	changes []recentChange
	// usage is indexed by usageCounter.prefix. recentUsage, if not nil, saves the cache misses of a lookup.
	usage       map[string]*usageCounter
	recentUsage *usageCounter
}

// recentChange repeats a part of the summary of entry, so that a scan reads consecutive memory.
type recentChange struct {
	entry    *entry
	sequence Sequence
	matches  [statelog.FilterCount]bool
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

// recordChange updates what the scans use after the summary of e has changed from before.
func (s *Store) recordChange(e *entry, before statelog.Summary) {
	p := e.changeList
	if p == nil || p.id != e.summary.Partition {
		e.unlinkChange()
		p = s.getPartition(e.summary.Partition)
		e.changeList, e.changeIndex, p.changes = p, len(p.changes), append(p.changes, recentChange{entry: e})
		storeAddress(&e.addresses.partition, unsafe.Pointer(p))
		storeAddress(&e.addresses.change, unsafe.Pointer(&p.changes[e.changeIndex]))
	}
	if before.Exists() && before.Partition != p.id {
		s.countKey(s.getPartition(before.Partition), &before, -1)
	} else {
		s.countKey(p, &before, -1)
	}
	s.countKey(p, &e.summary, 1)
	change := &p.changes[e.changeIndex]
	p.lastSequence, change.sequence, change.matches = e.summary.Sequence, e.summary.Sequence, e.summary.Matches
	if d := &s.checkpointer.dirty; e.unindexedGeneration != d.generation && e.summary.Exists() && getStateTable(&before) != getStateTable(&e.summary) {
		e.unindexedGeneration, d.unindexed.keys = d.generation, append(d.unindexed.keys, e.key)
	}
}

func (s *Store) countKey(p *partitionState, summary *statelog.Summary, delta int64) {
	for filter, isMatch := range summary.Matches[:statelog.CountedFilterCount] {
		if isMatch {
			p.keyCounts[filter] += delta
			s.keyCounts[filter] += delta
		}
	}
	if p.generation != s.checkpointer.dirty.generation {
		p.generation = s.checkpointer.dirty.generation
		s.checkpointer.dirty.partitions = append(s.checkpointer.dirty.partitions, p)
	}
}

func (e *entry) unlinkChange() {
	p := e.changeList
	if p == nil {
		return
	}
	last := len(p.changes) - 1
	p.changes[last].entry.changeIndex = e.changeIndex
	p.changes[e.changeIndex], p.changes[last] = p.changes[last], recentChange{}
	p.changes, e.changeList = p.changes[:last], nil
	if last == 0 {
		p.changes = nil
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
