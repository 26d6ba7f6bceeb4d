package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/base/codec"
	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
)

const (
	segmentSuffix       = ".segment"
	maxOpenSegmentCount = 1024
)

// segment is one file of the log. Its ID has a counter in the upper half, which orders the log, and
// a random lower half, so that the bytes of a fragment cannot imitate a group of a later segment.
type segment struct {
	id   uint64
	tier *tier
	// output is the writer of a segment that a compaction has begun in this boot.
	output *logWriter
	// pinCount keeps the file open and prevents recycling. It rises from 0 only under segmentTable.mutex.
	pinCount atomic.Int32
	file     atomic.Pointer[vfs.File]
	// descriptor is that of file. Asking the file would cost each read three cache misses.
	descriptor atomic.Uintptr

	// The remaining fields are guarded by Store.mutex.
	fileBytes int64
	// liveBytes is the length of the records that a key state or a blob refers to.
	liveBytes int64
	isActive  bool
	// isUnsorted says that the segment may have live records that belong in the other tier. It is false if there is only one.
	isUnsorted bool
	// lastRecord is the last one that has been live. It is zero in a segment that a release before format 5 has written, except with a bulk tier.
	lastRecord protocol.Location
	// generation is that of the checkpoint that records the latest change.
	generation generation
	// readableUntil is the end of the grace period of the last record that was retired.
	readableUntil time.Duration
	retired       retiredBytes
	// nextCompaction postpones another attempt after compaction has left live records behind.
	nextCompaction time.Duration
	// tally is set while a scrub reads the segment.
	tally *recordTally
	// readers has the location of the record that each FragmentReader has open in the segment.
	readers map[*FragmentReader]protocol.Location
}

// retiredBytes sums the records that are in their grace period, in buckets by expiry.
type retiredBytes [4]struct {
	expiry    time.Duration
	byteCount int64
}

func (r *retiredBytes) add(byteCount int64, expiry, gracePeriod time.Duration) {
	width := gracePeriod/time.Duration(len(r)-1) + 1
	number := expiry/width + 1
	bucket := &r[number%time.Duration(len(r))]
	if bucket.expiry < number*width {
		bucket.expiry, bucket.byteCount = number*width, 0
	}
	bucket.byteCount += byteCount
}

func (r *retiredBytes) getSum(now time.Duration) (byteCount int64) {
	for _, bucket := range r {
		if bucket.expiry > now {
			byteCount += bucket.byteCount
		}
	}
	return byteCount
}

func (g *segment) getPath() string { return g.tier.getPath(g.id) }

// getMinFileBytes returns a lower bound on the length of the intact file. It requires Store.mutex.
func (g *segment) getMinFileBytes() int64 {
	return max(g.liveBytes, int64(g.lastRecord.Offset)+int64(g.lastRecord.Length))
}

// putSegment stores the live bytes of g, whether it is sorted, and its last record. It requires Store.mutex.
func (c *checkpoint) putSegment(g *segment) {
	c.value = c.value[:0]
	if g.liveBytes != 0 {
		c.value = codec.AppendUvarint(c.value, uint64(g.liveBytes))
		if s := g.tier.store; s.bulk != nil || s.GetFormat() >= format.Version5 {
			c.value = codec.AppendBool(c.value, s.bulk != nil && !g.isUnsorted)
			c.value = codec.AppendUvarint(codec.AppendUvarint(c.value, uint64(g.lastRecord.Offset)), uint64(g.lastRecord.Length))
		}
	}
	c.Put(indexdb.FormatNumericKey(indexdb.TableSegment, g.id), c.value)
}

func (g *segment) unpin() { g.pinCount.Add(-1) }

// segmentTable finds segments by ID for readers, and bounds the number of open files.
type segmentTable struct {
	fs vfs.FS

	// mutex guards the maps. byID changes only under Store.mutex too, so either one permits reading it.
	mutex    sync.RWMutex
	byID     map[uint64]*segment
	ids      map[uint32]uint64
	open     map[*segment]struct{}
	isClosed bool
}

// add gives a counter to the segment that has live records, or else to the first one. Two share a counter only if the hard disk
// has been used with another copy of the flash directory.
func (t *segmentTable) add(g *segment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[g.id] = g
	if counter := logrecord.GetSegmentCounter(g.id); t.ids[counter] == 0 || g.liveBytes != 0 {
		t.ids[counter] = g.id
	}
}

// findID returns the ID of the segment with counter, or 0.
func (t *segmentTable) findID(counter uint32) uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.ids[counter]
}

// findTier returns nil if the segment has been recycled.
func (t *segmentTable) findTier(id uint64) *tier {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if g := t.byID[id]; g != nil {
		return g.tier
	}
	return nil
}

func (t *segmentTable) cloneIndex() map[uint64]*segment {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return maps.Clone(t.byID)
}

// pin returns ErrNotFound if the segment has been recycled.
func (t *segmentTable) pin(id uint64) (*segment, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.isClosed {
		return nil, ErrClosed
	}
	g := t.byID[id]
	if g == nil {
		return nil, fmt.Errorf("%w: segment=%016x has been recycled", ErrNotFound, id)
	}
	g.pinCount.Add(1)
	return g, nil
}

// getFile returns the file of a pinned segment, and opens it if necessary.
func (t *segmentTable) getFile(g *segment) (vfs.File, error) {
	if file := g.file.Load(); file != nil {
		return *file, nil
	}
	file, err := t.fs.Open(g.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	return t.attachFile(g, file)
}

// attachFile makes file that of the pinned segment g, unless it has one, and returns the one in use.
func (t *segmentTable) attachFile(g *segment, file vfs.File) (vfs.File, error) {
	diskio.DisableAccessTimes(file)
	if g.tier.isBulk() {
		diskio.DisableReadAhead(file)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, errors.Join(ErrClosed, file.Close())
	}
	if attached := g.file.Load(); attached != nil {
		_ = file.Close()
		return *attached, nil
	}
	g.descriptor.Store(file.Fd())
	g.file.Store(&file)
	t.open[g] = struct{}{}
	for other := range t.open {
		if len(t.open) <= maxOpenSegmentCount {
			break
		}
		if other.pinCount.Load() == 0 {
			t.closeFile(other)
		}
	}
	return file, nil
}

// closeFile ignores the result of Close, because every acknowledged write has been synced.
func (t *segmentTable) closeFile(g *segment) {
	if file := g.file.Swap(nil); file != nil {
		_ = (*file).Close()
		delete(t.open, g)
	}
}

// tryRemove makes g unreachable for readers, unless it is pinned.
func (t *segmentTable) tryRemove(g *segment) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g.pinCount.Load() != 0 {
		return false
	}
	t.closeFile(g)
	delete(t.byID, g.id)
	if counter := logrecord.GetSegmentCounter(g.id); t.ids[counter] == g.id {
		delete(t.ids, counter)
	}
	return true
}

func (t *segmentTable) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for g := range t.open {
		t.closeFile(g)
	}
}
