package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
)

// A scrub reads the segments sequentially, because a hard disk would need days for a seek per fragment. A segment does not
// say which of its records are live, and damage can hide any of them, so the scrub proves a segment intact by counting: the
// valid live records must add up to its live bytes. Only for the other segments does it search the keys.

// scrubCursorPrefix sorts before every key, so a release whose cursor is a key starts such a scrub again.
const scrubCursorPrefix = "\x00"

// ScrubOptions configures Scrub.
type ScrubOptions struct {
	// Start is a cursor that Pace has received. With any other value the scrub starts at the beginning.
	Start string
	// Pace, if set, is called after each record with a cursor and the bytes verified. It may sleep, and an
	// error ends the scrub.
	Pace func(cursor string, byteCount int) error
}

// Scrub verifies the live records from options.Start on. It marks a fragment as damaged after any read error, and continues.
func (s *Store) Scrub(ctx context.Context, options ScrubOptions) error {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	s.watchdog.listingDue.notify() // A deleted segment stays readable while it is open.
	c := scrubber{store: s, ctx: ctx, options: options, suspects: make(map[uint64]bool)}
	var firstID uint64
	if digits, isCursor := strings.CutPrefix(options.Start, scrubCursorPrefix); isCursor {
		firstID, _ = diskio.ParseNumberedName(digits, "")
	}
	for _, id := range slices.Sorted(maps.Keys(s.segments.cloneIndex())) {
		if id < firstID {
			continue
		}
		// The suspects are only in memory, so the cursor stays at the first one.
		if len(c.suspects) == 0 {
			c.cursor = scrubCursorPrefix + diskio.FormatNumberedName(id, "")
		}
		if err := c.scrubSegment(id); err != nil {
			return err
		}
	}
	lacksRecord, err := s.hasIncompleteBlob()
	if err != nil || len(c.suspects) == 0 && !lacksRecord {
		return err
	}
	return s.visitFragments("", c.scrubFragment)
}

// recordTally counts down the records that were live in a segment when its scrub began. It is guarded by Store.mutex.
type recordTally struct {
	// pendingBytes is the length of those that have neither been verified nor been removed.
	pendingBytes int64
	// counted has the offsets of the others, and of the records that were added since.
	counted map[uint32]bool
}

// countRecord does nothing if t is nil.
func (t *recordTally) countRecord(location protocol.Location, isAdded bool) {
	if t == nil || t.counted[location.Offset] {
		return
	}
	t.counted[location.Offset] = true
	if !isAdded {
		t.pendingBytes -= int64(location.Length)
	}
}

// scrubSegment adds the segment to c.suspects unless it has verified every live record.
func (c *scrubber) scrubSegment(id uint64) error {
	s := c.store
	g, err := s.segments.pin(id)
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer g.unpin()
	s.mutex.Lock()
	g.tally = &recordTally{pendingBytes: g.liveBytes, counted: make(map[uint32]bool)}
	s.mutex.Unlock()
	err = c.verifyRecords(g)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g.tally.pendingBytes != 0 {
		c.suspects[id] = true
	}
	g.tally = nil
	return err
}

// verifyRecords ends without an error at a group that it cannot read.
func (c *scrubber) verifyRecords(g *segment) error {
	s := c.store
	file, err := s.segments.getFile(g)
	if err != nil {
		return s.watchdog.checkDirectory()
	}
	reader := groupReaders.Get().(*logrecord.GroupReader)
	defer groupReaders.Put(reader)
	*reader = logrecord.GroupReader{File: file, Segment: g.id, Window: reader.Window[:0]}
	for offset := uint32(0); c.hasPendingRecords(g); {
		c.yielder.yieldToReads(g.tier)
		header, group, isFound, err := reader.ReadGroup(offset)
		if !isFound || err != nil {
			break
		}
		for location, encoded := range logrecord.SplitRecords(&header, group) {
			if err := c.verifyRecord(g, location, encoded); err != nil {
				return err
			}
		}
		offset = header.GetEnd()
	}
	return c.ctx.Err()
}

func (c *scrubber) hasPendingRecords(g *segment) bool {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return g.tally.pendingBytes != 0
}

func (c *scrubber) verifyRecord(g *segment, location protocol.Location, encoded []byte) error {
	s := c.store
	var r logrecord.Record
	if !decodeLand(&r, encoded) {
		return nil
	}
	if isLive, err := (&compaction{store: s}).isRecordLive(&r, location); !isLive {
		return err
	}
	if cause := logrecord.VerifyChecksum(encoded, location); cause != nil {
		// The record may name the wrong fragment, and other objects may link its blob, so the segment stays a suspect.
		if err := s.markRecordDamaged(&r, cause); err != nil {
			return err
		}
	} else {
		s.mutex.Lock()
		g.tally.countRecord(location, false)
		s.mutex.Unlock()
	}
	return c.pace(len(encoded))
}

func (c *scrubber) pace(byteCount int) error {
	if err := c.ctx.Err(); err != nil || c.options.Pace == nil {
		return err
	}
	return c.options.Pace(c.cursor, byteCount)
}

// visitFragments calls visit with the fragments of the keys from start on, until it returns an error.
func (s *Store) visitFragments(start string, visit func(*Item, *protocol.Fragment) error) error {
	// Keys are read in pages so that no index snapshot stays pinned while visit sleeps.
	const pageLength = 256
	for {
		items, err := s.listItems(start, pageLength)
		if err != nil || len(items) == 0 {
			return err
		}
		for _, item := range items {
			for index := range item.State.Fragments {
				if err := visit(&item, &item.State.Fragments[index]); err != nil {
					return err
				}
			}
		}
		start = items[len(items)-1].Key + "\x00"
	}
}

func (s *Store) listItems(start string, limit int) (items []Item, err error) {
	iterator, err := s.NewKeyIterator(start)
	if err != nil {
		return nil, err
	}
	for len(items) < limit {
		item, isFound := iterator.Next()
		if !isFound {
			break
		}
		items = append(items, item)
	}
	return items, iterator.Close()
}

type scrubber struct {
	store   *Store
	ctx     context.Context
	options ScrubOptions
	cursor  string
	yielder readYielder
	// suspects has the IDs of the segments with a live record that was not verified.
	suspects map[uint64]bool
}

// scrubFragment reads a fragment only if it lacks a piece, or has a record in a suspect.
func (c *scrubber) scrubFragment(item *Item, fragment *protocol.Fragment) error {
	s := c.store
	isSuspect, err := s.hasRecord(fragment.Location, func(record protocol.Location) bool { return record == missingLocation || c.suspects[record.Segment] })
	if err != nil {
		return err
	}
	if isSuspect {
		if err := c.verifyFragment(item.Key, fragment); err != nil {
			return err
		}
	}
	if logrecord.IsBlobLocation(fragment.Location) && s.GetFormat() >= format.Version2 {
		if err := s.restoreCompositionRecord(item, fragment); err != nil {
			s.logFailure("cannot log a composition", err)
		}
	}
	return c.pace(0)
}

// verifyFragment returns no error for a fragment that it has marked as damaged, or that is gone.
func (c *scrubber) verifyFragment(key string, fragment *protocol.Fragment) error {
	s := c.store
	var readErr, paceErr error
	if logrecord.IsBlobLocation(fragment.Location) {
		readErr = s.visitPieces(logrecord.BlobID(fragment.Location.Segment), fragment.Size, func(data []byte) error {
			paceErr = c.pace(len(data))
			return paceErr
		})
		if paceErr == nil {
			readErr = s.handleReadError(key, fragment, readErr)
		}
	} else {
		readErr, paceErr = s.VerifyFragment(key, fragment), c.pace(int(fragment.Size))
	}
	if errors.Is(readErr, ErrClosed) {
		return readErr
	}
	return errors.Join(paceErr, s.watchdog.getFailure())
}

// hasIncompleteBlob reports whether a blob lacks a piece or its composition record, which no segment can show.
func (s *Store) hasIncompleteBlob() (isFound bool, _ error) {
	inspectBlob := func(b *blob) {
		// The only reference of an upload has a pending release, so an unfinished blob with another has lost its end.
		isFound = isFound || b.hasGap() || !b.isFinished && s.releases[b.id].count < b.referenceCount || b.lacksComposition() && s.GetFormat() >= format.Version2
	}
	// A blob leaves the memory only once the index has it, so this order misses none.
	s.mutex.Lock()
	for _, b := range s.blobs {
		inspectBlob(b)
	}
	s.mutex.Unlock()
	err := s.index.VisitNumericTable(indexdb.TableBlob, func(id uint64, value *diskformat.Reader) {
		b := blob{id: logrecord.BlobID(id)}
		readBlob(value, &b)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.blobs[b.id] == nil {
			inspectBlob(&b)
		}
	})
	return isFound, err
}

func (b *blob) lacksComposition() bool { return b.endRecord.Length == 0 && b.isComposed() }

// restoreCompositionRecord logs a composition of format 1 again, because compaction discards its record.
func (s *Store) restoreCompositionRecord(item *Item, fragment *protocol.Fragment) error {
	b, err := s.copyBlob(logrecord.BlobID(fragment.Location.Segment))
	if !b.lacksComposition() {
		return err
	}
	o := newOperation(len(item.Key))
	o.Record = logrecord.Record{Kind: logrecord.KindComposition, Key: item.Key, Partition: item.Partition, BlobID: b.id, Children: b.extents, MovedFrom: missingLocation}
	o.Mutation.Fragment = *fragment
	var batch operationBatch
	batch.submit(s, o)
	return batch.wait()
}
