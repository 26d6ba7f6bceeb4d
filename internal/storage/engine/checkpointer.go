package engine

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

const (
	// checkpointLogBytes starts a checkpoint early, which bounds the replay after a crash.
	checkpointLogBytes = 256 << 20
	// busyLogBytes per CheckpointInterval put a checkpoint off until it is due by size: under load, it
	// rewrites the same hot keys however soon it follows the last one.
	busyLogBytes = 8 << 20
	// activeLogBytes put it off for up to maxActiveIntervals, because its syncs and its index file cost the same
	// for few changes as for many (journal/message-cost.md).
	activeLogBytes     = 32 << 10
	maxActiveIntervals = 12
	// backlogFactor times the threshold of a checkpoint makes commits wait for one.
	backlogFactor = 2
	// A checkpoint is also due when it may take half the spare bytes, and 1/dueMarginDivisor of diskSpace.marginBytes.
	dueMarginDivisor = 8
	// minRebuildMemoryBytes is the least such threshold in a rebuild, where a checkpoint frees no segment and adds padding and an index file.
	minRebuildMemoryBytes = 4 << 20
	// The copies that compact the state log are in memory until their checkpoint commits, so they end at 1/copyMemoryDivisor of
	// checkpointer.dueMemoryBytes. The next checkpoint is then due that much earlier, so that compaction still outruns the writes.
	copyMemoryDivisor = 4
	// entriesPerLock bounds the time for which a checkpoint delays a change.
	entriesPerLock = 32
)

// checkpointer makes the applied changes durable without the log, so that a restart replays little and segments can be freed.
type checkpointer struct {
	store *Store
	// dueMemoryBytes of dirty state start a checkpoint early, on average.
	dueMemoryBytes int64
	// stateBatch belongs to the goroutine that writes a checkpoint.
	stateBatch statelog.Batch

	// Store.mutex guards dirty and unfinished.
	dirty dirtySet
	// unfinished is the checkpoint that has begun and is not yet durable. Only the goroutine that writes it sets this field.
	unfinished *checkpoint

	durableGeneration atomic.Uint64
	// isBacklogged makes commits wait for a checkpoint, and isFailing says that the latest one has failed.
	isBacklogged, isFailing atomic.Bool
	// scheduled announces the first change after a checkpoint, due ends the wait for the next one, and finished follows it.
	scheduled, due, finished signal
}

func (cp *checkpointer) initialize(s *Store, dueMemoryBytes int64) {
	cp.store, cp.dueMemoryBytes = s, dueMemoryBytes
	cp.scheduled, cp.due, cp.finished = newSignal(), newSignal(), newSignal()
	cp.dirty = cp.newDirtySet(1)
}

func (cp *checkpointer) getDurableGeneration() generation {
	return generation(cp.durableGeneration.Load())
}

func (cp *checkpointer) newDirtySet(g generation) dirtySet {
	return dirtySet{
		generation: g, unindexed: new(unindexedKeys), releases: make(map[logrecord.BlobID]struct{}), named: make(map[string]struct{}),
		dueMemoryBytes: cp.dueMemoryBytes*3/4 + rand.Int64N(cp.dueMemoryBytes/2),
		dueLogBytes:    checkpointLogBytes - rand.Int64N(checkpointLogBytes*2/3),
	}
}

// scheduleCheckpoint is called after every change. It requires Store.mutex, as does the next function.
func (cp *checkpointer) scheduleCheckpoint() {
	s := cp.store
	d := &cp.dirty
	if !d.isScheduled {
		d.isScheduled = true
		cp.scheduled.notify()
		s.compactor.wakeup.notify()
	}
	cp.updateCheckpointBytes()
	dueDiskBytes := max(s.capacity.spareBytes.Load()/2, s.capacity.disk.Load().marginBytes/dueMarginDivisor)
	if s.isRebuilding() {
		dueDiskBytes = max(dueDiskBytes, minRebuildMemoryBytes)
	}
	if d.memoryBytes < min(d.dueMemoryBytes, dueDiskBytes) && d.logBytes < d.dueLogBytes {
		return
	}
	if !d.isDue {
		d.isDue = true
		cp.due.notify()
	}
	if d.memoryBytes >= backlogFactor*cp.dueMemoryBytes || d.logBytes >= backlogFactor*checkpointLogBytes {
		cp.isBacklogged.Store(true)
	}
}

// markEntryDirty makes the next checkpoint include the state of e, whose cost has risen by growth.
func (cp *checkpointer) markEntryDirty(e *entry, growth int64) {
	if cp.store.cache.changes.putEntry(e) {
		growth = e.getCost()
	}
	cp.dirty.memoryBytes += growth
	if growth != 0 {
		cp.scheduleCheckpoint()
	}
}

func (cp *checkpointer) run() {
	// The first checkpoint records this boot, so that its positions can be resolved after a crash.
	for isDue := cp.getDurableGeneration() == 0; isDue || cp.waitUntilDue(); isDue = false {
		err := cp.writeCheckpoint()
		cp.isFailing.Store(err != nil)
		if err != nil {
			cp.store.logFailure("checkpoint failed", err)
		}
	}
}

// waitUntilDue returns false when the store is closing.
func (cp *checkpointer) waitUntilDue() bool {
	s := cp.store
	delay, due := min(time.Second, s.options.CheckpointInterval), signal(nil)
	if !cp.isFailing.Load() {
		delay, due = s.options.CheckpointInterval, cp.due
		select {
		case <-cp.scheduled:
		case <-s.committer.stopped:
			return false
		}
	}
	for previousLogBytes, remainingCount := int64(0), maxActiveIntervals-1-rand.IntN(maxActiveIntervals/2); ; remainingCount-- {
		select {
		case <-time.After(delay):
		case <-due:
			return true
		case <-s.committer.stopped:
			return false
		}
		s.mutex.Lock()
		logBytes := cp.dirty.logBytes
		s.mutex.Unlock()
		if due == nil || !postponesCheckpoint(logBytes-previousLogBytes, remainingCount) || s.capacity.disk.Load().isLow {
			return true
		}
		previousLogBytes = logBytes
	}
}

// postponesCheckpoint reports whether an interval with addedLogBytes postpones a checkpoint. An active store
// may do so remainingCount more times.
func postponesCheckpoint(addedLogBytes int64, remainingCount int) bool {
	return addedLogBytes >= busyLogBytes || addedLogBytes >= activeLogBytes && remainingCount > 0
}

// writeCheckpoint makes every applied change durable without the log. One goroutine calls it at a time.
func (cp *checkpointer) writeCheckpoint() error {
	if cp.unfinished != nil {
		if err := cp.finishCheckpoint(); err != nil {
			return err
		}
	}
	cp.beginCheckpoint()
	return cp.finishCheckpoint()
}

// beginCheckpoint fixes the log position, between two groups, and encodes everything that has changed.
func (cp *checkpointer) beginCheckpoint() {
	s := cp.store
	c := &checkpoint{states: &cp.stateBatch}
	s.mutex.Lock()
	allowanceBytes := cp.getStateAllowance()
	s.mutex.Unlock()
	maxCopiedBytes := min(max(cp.dueMemoryBytes/copyMemoryDivisor, statelog.MinCompactionBytes), max(s.capacity.getReleasableBytes()/2, 0))
	if err := c.states.CopyOldestRecords(s.states, allowanceBytes, maxCopiedBytes, new(s.beginTimeSlice()).advance); err != nil {
		s.logFailure("cannot compact the state log", s.handleStateError(err))
	}
	s.delayCopies(c.states.CopiedBytes)
	cp.storeEntriesInChunks()

	s.committer.applyMutex.Lock()
	defer s.committer.applyMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.cache.changes.elements) != 0 {
		s.storeEntry(s.cache.changes.elements[len(s.cache.changes.elements)-1].entry, true)
	}
	c.states.Seal()
	c.dirtySet, cp.dirty, cp.unfinished = cp.dirty, cp.newDirtySet(cp.dirty.generation+1), c
	c.Batch = &c.keys.Batch
	cp.updateCheckpointBytes()
	if c.states.IsCopyLimited {
		cp.dirty.dueMemoryBytes /= copyMemoryDivisor
	}
	cp.isBacklogged.Store(false)
	cp.scheduled.clear()
	cp.due.clear()

	c.header = checkpointRecord{s.applied, append(slices.Clip(s.earlierBoots), Position{s.options.Boot, s.sequence}), &c.states.Next, s.copyBytes}
	c.allNamed = maps.Clone(s.named)
	for _, p := range c.partitions {
		c.value = appendPartition(c.value[:0], p)
		c.Put(indexdb.FormatNumericKey(indexdb.TablePartition, uint64(p.id)), c.value)
	}
	putUsage(c.Batch, c.usage)
	for _, g := range c.segments {
		c.putSegment(g)
	}
	for _, b := range c.blobs {
		c.value = c.value[:0]
		if b.referenceCount != 0 {
			c.value = appendBlob(c.value, b)
		}
		c.Put(indexdb.FormatNumericKey(indexdb.TableBlob, uint64(b.id)), c.value)
	}
	for id := range c.releases {
		c.putCount(indexdb.TableRelease, uint64(id), s.releases[id].count)
	}
	for name := range c.named {
		c.Put(indexdb.AppendKey(nil, indexdb.TableNamed, name), s.named[name])
	}
}

// finishCheckpoint writes cp.unfinished.
func (cp *checkpointer) finishCheckpoint() error {
	s := cp.store
	c := cp.unfinished
	if err := s.watchdog.checkDirectory(); err != nil {
		return err
	}
	if err := c.states.Write(); err != nil {
		return fmt.Errorf("append to the state log: %w", err)
	}
	c.Put([]byte{indexdb.TableCheckpoint}, c.header.encode())
	s.index.SetBusy(c.isDue)
	if err := s.index.Write(c.Batch); err != nil {
		return err
	}
	if err := cp.writeCheckpointCopy(checkpointCopy{c.header, c.allNamed}); err != nil {
		return err
	}
	if err := c.states.Commit(); err != nil {
		s.logFailure("cannot delete a file of the state log", err)
	}
	s.measureIndex()
	s.capacity.checkFreeSpace()
	s.mutex.Lock()
	cp.unfinished = nil
	cp.updateCheckpointBytes()
	cp.durableGeneration.Store(uint64(c.generation))
	if c.states.Next.GetExcessBytes() > 0 {
		cp.scheduleCheckpoint()
	}
	for _, b := range c.blobs {
		s.evictBlob(b)
	}
	s.mutex.Unlock()
	s.compactor.wakeup.notify()
	cp.finished.notify()
	return nil
}

func (s *Store) measureIndex() {
	_, tableBytes := s.states.MeasureTables()
	s.counters.tableBytes.Store(tableBytes)
	s.counters.indexBytes.Store(s.index.GetDiskBytes() + s.states.GetDiskBytes())
}

// storeEntriesInChunks writes back most dirty entries without holding Store.mutex for long, so that few remain for the start of the checkpoint.
func (cp *checkpointer) storeEntriesInChunks() {
	s := cp.store
	slice := s.beginTimeSlice()
	// Removing a change fills its element with the last one, which is new or has been skipped.
	for index := math.MaxInt; index > 0; slice.advance(entriesPerLock) {
		s.mutex.Lock()
		index = min(index, len(s.cache.changes.elements))
		chunk := s.cache.changes.elements[max(index-entriesPerLock, 0):index]
		for _, change := range chunk {
			prefetch.OwnValue(change.entry)
		}
		for _, change := range chunk {
			change.entry.key.PrefetchCandidates()
		}
		for range chunk {
			index--
			s.storeEntry(s.cache.changes.elements[index].entry, false)
		}
		s.mutex.Unlock()
	}
}

// getStateAllowance returns the further garbage that the state log may hold while the store is busy, and
// more while checkpoints are due by size. It requires Store.mutex.
func (cp *checkpointer) getStateAllowance() (byteCount int64) {
	liveBytes, disk := cp.store.states.Committed.LiveBytes, cp.store.capacity.disk.Load()
	if disk.isLow {
		return 0
	}
	if cp.dirty.isDue || cp.dirty.logBytes >= busyBytes {
		byteCount = liveBytes/statelog.StateGarbageDivisor - liveBytes/statelog.IdleStateGarbageDivisor
	}
	if cp.dirty.isDue {
		byteCount += min(liveBytes, disk.availableBytes/freeSpaceDivisor/2)
	}
	return byteCount
}
