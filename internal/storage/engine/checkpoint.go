package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/base/prefetch"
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
	// entriesPerLock bounds the time for which a checkpoint delays a change.
	entriesPerLock = 32
)

// generation numbers the checkpoints of one boot, from 1.
type generation uint64

func (s *Store) getDurableGeneration() generation { return generation(s.durableGeneration.Load()) }

// dirtySet is what has changed since the last checkpoint began. It is guarded by Store.mutex.
type dirtySet struct {
	generation generation
	entries    []*entry
	partitions []*partitionState
	usage      []*usageCounter
	segments   []*segment
	blobs      []*blob
	releases   map[blobID]struct{}
	named      map[string]struct{}
	unindexed  *unindexedKeys
	// moveRecords holds the state records of the fragments that compaction has moved in the tables.
	moveRecords []byte

	memoryBytes, logBytes int64
	// The thresholds are random, so that the servers of a partition do not all checkpoint at once.
	dueMemoryBytes, dueLogBytes int64
	// isScheduled and isDue say that the checkpointer has been told so.
	isScheduled, isDue bool
}

func (s *Store) newDirtySet(g generation) dirtySet {
	return dirtySet{
		generation: g, unindexed: new(unindexedKeys), releases: make(map[blobID]struct{}), named: make(map[string]struct{}),
		dueMemoryBytes: s.checkpointMemoryBytes*3/4 + rand.Int64N(s.checkpointMemoryBytes/2),
		dueLogBytes:    checkpointLogBytes - rand.Int64N(checkpointLogBytes*2/3),
	}
}

// checkpoint is the state of the store at one log position, on its way to the disk. Key states
// are copied on write: each is encoded by the checkpointer or by its next change, whichever is first.
type checkpoint struct {
	dirtySet
	keyBatch
	header checkpointRecord
	// allNamed holds every named record, for the checkpointCopy.
	allNamed map[string][]byte
	value    []byte
}

// keyBatch collects changed keys: their states for the state log, and their order for the index.
type keyBatch struct {
	indexBatch
	states *stateBatch
	key    []byte
}

// putEntry replaces e.indexed by the current state. An overwrite or a tag update leaves the index unchanged.
func (b *keyBatch) putEntry(e *entry) {
	before, after := getStateTable(&e.indexed), getStateTable(&e.summary)
	if before != after && before != 0 {
		b.key = appendStateKey(b.key[:0], before, e.key)
		b.put(b.key, nil)
	}
	if before != after && after != 0 {
		b.key = appendStateKey(b.key[:0], after, e.key)
		b.set(b.key, nil)
	}
	b.states.putState(e)
	e.indexed = e.summary
}

func (c *checkpoint) putCount(table byte, id, count uint64) {
	if c.value = c.value[:0]; count != 0 {
		c.value = codec.AppendUvarint(c.value, count)
	}
	c.put(formatNumericKey(table, id), c.value)
}

// scheduleCheckpoint is called after every change. It requires s.mutex, as do the next two functions.
func (s *Store) scheduleCheckpoint() {
	d := &s.dirty
	if !d.isScheduled {
		d.isScheduled = true
		s.checkpointScheduled.notify()
		s.maintenanceWakeup.notify()
	}
	s.updateCheckpointBytes()
	dueDiskBytes := max(s.spareBytes.Load()/2, s.disk.Load().marginBytes/dueMarginDivisor)
	if s.isRebuilding {
		dueDiskBytes = max(dueDiskBytes, minRebuildMemoryBytes)
	}
	if d.memoryBytes < min(d.dueMemoryBytes, dueDiskBytes) && d.logBytes < d.dueLogBytes {
		return
	}
	if !d.isDue {
		d.isDue = true
		s.checkpointDue.notify()
	}
	if d.memoryBytes >= backlogFactor*s.checkpointMemoryBytes || d.logBytes >= backlogFactor*checkpointLogBytes {
		s.isBacklogged.Store(true)
	}
}

// markEntryDirty pins e until the next checkpoint is durable.
func (s *Store) markEntryDirty(e *entry, growth int64) {
	if e.generation != s.dirty.generation {
		e.generation, growth = s.dirty.generation, e.cost
		e.pinCount.Add(1)
		s.dirty.entries = append(s.dirty.entries, e)
	}
	s.dirty.memoryBytes += growth
	s.scheduleCheckpoint()
}

// captureEntry encodes e into the unfinished checkpoint, if it belongs there and is not yet in it.
func (s *Store) captureEntry(e *entry) {
	c := s.unfinished
	if c == nil || e.generation != c.generation || e.capturedGeneration == c.generation {
		return
	}
	c.putEntry(e)
	e.capturedGeneration = c.generation
}

func (s *Store) runCheckpointer() {
	// The first checkpoint records this boot, so that its positions can be resolved after a crash.
	for isDue := s.getDurableGeneration() == 0; isDue || s.waitUntilCheckpointDue(); isDue = false {
		err := s.writeCheckpoint()
		if s.isCheckpointFailing.Store(err != nil); err != nil {
			s.logFailure("checkpoint failed", err)
		}
	}
}

// waitUntilCheckpointDue returns false when the store is closing.
func (s *Store) waitUntilCheckpointDue() bool {
	delay, due := min(time.Second, s.options.CheckpointInterval), signal(nil)
	if !s.isCheckpointFailing.Load() {
		delay, due = s.options.CheckpointInterval, s.checkpointDue
		select {
		case <-s.checkpointScheduled:
		case <-s.committerStopped:
			return false
		}
	}
	for previousLogBytes, remainingCount := int64(0), maxActiveIntervals-1-rand.IntN(maxActiveIntervals/2); ; remainingCount-- {
		select {
		case <-time.After(delay):
		case <-due:
			return true
		case <-s.committerStopped:
			return false
		}
		s.mutex.Lock()
		logBytes := s.dirty.logBytes
		s.mutex.Unlock()
		if due == nil || !postponesCheckpoint(logBytes-previousLogBytes, remainingCount) || s.disk.Load().isLow {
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
func (s *Store) writeCheckpoint() error {
	if s.unfinished != nil {
		if err := s.finishCheckpoint(); err != nil {
			return err
		}
	}
	s.beginCheckpoint()
	s.captureEntries()
	return s.finishCheckpoint()
}

// beginCheckpoint fixes the log position, between two groups, and encodes everything but key states.
func (s *Store) beginCheckpoint() {
	c := &checkpoint{keyBatch: keyBatch{states: &s.stateBatch}}
	s.mutex.Lock()
	allowanceBytes := s.getStateAllowance()
	s.mutex.Unlock()
	maxCopiedBytes := min(max(s.checkpointMemoryBytes/copyMemoryDivisor, minCompactionBytes), max(s.getReleasableBytes()/2, 0))
	if err := c.states.copyOldestRecords(s.states, allowanceBytes, maxCopiedBytes, s.beginTimeSlice()); err != nil {
		s.logFailure("cannot compact the state log", s.handleStateError(err))
	}
	s.delayCopies(int64(c.states.copiedBytes))
	// The batch is allocated in advance, because growing it would copy it under s.mutex. A state
	// takes about an eighth of the cost of an entry.
	const costPerBatchByte = 8
	s.mutex.Lock()
	byteCount, entryCount := int(s.dirty.memoryBytes/costPerBatchByte)+len(s.dirty.moveRecords), len(s.dirty.entries)
	s.mutex.Unlock()
	c.states.data, c.states.updates = slices.Grow(c.states.data, byteCount), slices.Grow(c.states.updates, entryCount+entryCount/8)

	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.dirtySet, s.dirty, s.unfinished = s.dirty, s.newDirtySet(s.dirty.generation+1), c
	s.updateCheckpointBytes()
	if c.states.isCopyLimited {
		s.dirty.dueMemoryBytes /= copyMemoryDivisor
	}
	s.isBacklogged.Store(false)
	s.checkpointScheduled.clear()
	s.checkpointDue.clear()

	c.header = checkpointRecord{s.applied, append(slices.Clip(s.earlierBoots), Position{s.options.Boot, s.sequence}), &c.states.next, s.copyBytes}
	c.allNamed = maps.Clone(s.named)
	// The moves precede the states, because a key is not moved in the table once it has changed.
	c.states.data = append(c.states.data, c.moveRecords...)
	for _, p := range c.partitions {
		c.value = appendPartition(c.value[:0], p)
		c.put(formatNumericKey(tablePartition, uint64(p.id)), c.value)
	}
	c.putUsage(c.usage)
	for _, g := range c.segments {
		c.putCount(tableSegment, g.id, uint64(g.liveBytes))
	}
	for _, b := range c.blobs {
		if c.value = c.value[:0]; b.referenceCount != 0 {
			c.value = appendBlob(c.value, b)
		}
		c.put(formatNumericKey(tableBlob, uint64(b.id)), c.value)
	}
	for id := range c.releases {
		c.putCount(tableRelease, uint64(id), s.releases[id].count)
	}
	for name := range c.named {
		c.put(appendStateKey(nil, tableNamed, name), s.named[name])
	}
}

// finishCheckpoint writes s.unfinished, and then lets the cache forget what the state log has.
func (s *Store) finishCheckpoint() error {
	c := s.unfinished
	if err := s.checkDirectory(); err != nil {
		return err
	}
	if err := c.states.write(); err != nil {
		return fmt.Errorf("append to the state log: %w", err)
	}
	c.put([]byte{tableCheckpoint}, c.header.encode())
	s.index.setBusy(c.isDue)
	if err := s.index.write(&c.indexBatch); err != nil {
		return err
	}
	if err := s.writeCheckpointCopy(checkpointCopy{c.header, c.allNamed}); err != nil {
		return err
	}
	if err := c.states.publish(s.beginTimeSlice()); err != nil {
		s.logFailure("cannot delete a file of the state log", err)
	}
	s.measureIndex()
	s.checkFreeSpace()
	s.mutex.Lock()
	s.unfinished = nil
	s.updateCheckpointBytes()
	s.durableGeneration.Store(uint64(c.generation))
	if c.states.next.getExcessBytes() > 0 {
		s.scheduleCheckpoint()
	}
	for _, b := range c.blobs {
		s.evictBlob(b)
	}
	s.mutex.Unlock()
	s.visitInChunks(c.entries, func(chunk []*entry) {
		s.releaseEntries(chunk, c.generation)
		// The next checkpoint will probably need the memory for as many other keys.
		if c.memoryBytes >= c.dueMemoryBytes {
			s.cache.evictEntries(chunk)
		}
	})
	s.maintenanceWakeup.notify()
	s.checkpointFinished.notify()
	return nil
}

func (s *Store) measureIndex() {
	_, tableBytes := s.states.measureTables()
	s.counters.tableBytes.Store(tableBytes)
	s.counters.indexBytes.Store(s.index.getDiskBytes() + s.states.getDiskBytes())
}

func (s *Store) captureEntries() {
	s.visitInChunks(s.unfinished.entries, func(chunk []*entry) {
		for _, e := range chunk {
			e.addresses.prefetchState(true)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, e := range chunk {
			s.captureEntry(e)
		}
	})
}

// releaseEntries unpins the entries of a durable checkpoint.
func (s *Store) releaseEntries(entries []*entry, durable generation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range entries {
		if e.generation == durable {
			e.unlinkChange()
		}
		e.unpin()
	}
}

func (s *Store) visitInChunks(entries []*entry, visit func(chunk []*entry)) {
	slice := s.beginTimeSlice()
	for chunk := range slices.Chunk(entries, entriesPerLock) {
		for _, e := range chunk {
			prefetch.OwnValue(e)
		}
		visit(chunk)
		slice.advance(len(chunk))
	}
}
