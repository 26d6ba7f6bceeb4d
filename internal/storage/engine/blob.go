package engine

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
)

// blob holds the bytes of a fragment that arrived in pieces, is a part, or is composed of parts. It
// has its own index record, so that its extents stay out of the key record and can outlive the key.
// It is in memory while pinned or dirty, and guarded by Store.mutex.
type blob struct {
	id logrecord.BlobID
	// referenceCount counts the upload or the fragment, and the compositions. At 0 the blob is deleted.
	referenceCount uint64
	isFinished     bool
	extents        []logrecord.Extent
	// endRecord is the live record that has finished the blob without adding a piece: its composition, or an empty last piece.
	endRecord protocol.Location

	// hasCorruptPiece is set only during a replay.
	hasCorruptPiece bool
	pinCount        int
	generation      generation
}

func (b *blob) getSize() int64 { return b.getStart(len(b.extents)) }

func (b *blob) isComposed() bool {
	return slices.ContainsFunc(b.extents, func(e logrecord.Extent) bool { return logrecord.IsBlobLocation(e.Location) })
}

// appendGap extends b to end with bytes whose record is lost.
func (b *blob) appendGap(end int64) {
	if b.getSize() < end {
		b.extents = append(b.extents, logrecord.Extent{End: end, Location: missingLocation})
	}
}

func (b *blob) hasGap() bool {
	return slices.ContainsFunc(b.extents, func(e logrecord.Extent) bool { return e.Location == missingLocation })
}

// lacksBytes reports whether the record of a piece is lost or corrupt.
func (b *blob) lacksBytes() bool { return b.hasCorruptPiece || b.hasGap() }

// getStart returns the offset of the extent with the given index.
func (b *blob) getStart(index int) int64 {
	if index == 0 {
		return 0
	}
	return b.extents[index-1].End
}

// getLength returns that of the extent with the given index.
func (b *blob) getLength(index int) int64 { return b.extents[index].End - b.getStart(index) }

// findExtent returns the index of the extent that contains offset, or len(b.extents).
func (b *blob) findExtent(offset int64) int {
	return sort.Search(len(b.extents), func(index int) bool { return b.extents[index].End > offset })
}

// release is a deferred decrement of the reference count of a blob. Deferring it implements the
// grace period and the upload timeout, and lets a mutation retire a blob without loading it.
type release struct {
	count uint64
	due   time.Duration
	// isUpload says that due is the timeout of an unfinished upload.
	isUpload bool
}

func (r release) isDue(now, uploadTime time.Duration) bool {
	return r.due <= now || r.isUpload && r.due <= uploadTime
}

func (s *Store) newBlobID() logrecord.BlobID { return logrecord.BlobID(s.lastBlobID.Add(1)) }

// pinBlob loads a blob and prevents its deletion. See loadEntry for why the index value is current.
func (s *Store) pinBlob(id logrecord.BlobID) (*blob, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := s.blobs[id]
	for b == nil {
		durable := s.checkpointer.getDurableGeneration()
		s.mutex.Unlock()
		loaded, err := getBlob(s.index, id)
		s.mutex.Lock()
		if err != nil {
			return nil, err
		}
		b = s.blobs[id]
		if b == nil && durable == s.checkpointer.getDurableGeneration() {
			b = loaded
		}
	}
	if b.referenceCount == 0 {
		return nil, fmt.Errorf("%w: blob=%016x", ErrNotFound, uint64(id))
	}
	s.blobs[id] = b
	b.pinCount++
	return b, nil
}

func (s *Store) unpinBlob(b *blob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b.pinCount--
	s.evictBlob(b)
}

// evictBlob requires Store.mutex, as do the functions below up to releaseBlobs.
func (s *Store) evictBlob(b *blob) {
	if b.pinCount == 0 && b.generation <= s.checkpointer.getDurableGeneration() && s.blobs[b.id] == b {
		delete(s.blobs, b.id)
	}
}

func (cp *checkpointer) markBlobDirty(b *blob) {
	if b.generation != cp.dirty.generation {
		const blobBytes, extentBytes = 128, 24
		b.generation = cp.dirty.generation
		cp.store.blobs[b.id] = b
		cp.dirty.blobs = append(cp.dirty.blobs, b)
		cp.dirty.memoryBytes += blobBytes + extentBytes*int64(len(b.extents))
		cp.scheduleCheckpoint()
	}
}

func (s *Store) setRelease(id logrecord.BlobID, r release) {
	s.releases[id] = r
	if r.count == 0 {
		delete(s.releases, id)
	}
	s.checkpointer.dirty.releases[id] = struct{}{}
	s.checkpointer.scheduleCheckpoint()
}

func (s *Store) scheduleRelease(id logrecord.BlobID, due time.Duration) {
	pending := s.releases[id]
	s.setRelease(id, release{count: pending.count + 1, due: max(pending.due, due)})
}

// appendPiece keeps a release pending for an unfinished blob, which frees it if the upload stops.
func (s *Store) appendPiece(o *operation, now time.Duration) error {
	b, mayFollowGap := s.blobs[o.BlobID], s.isReplaying() && s.recovery.Damage != nil
	if b == nil && (o.PieceOffset == 0 || mayFollowGap) {
		b = &blob{id: o.BlobID, referenceCount: 1}
	}
	if mayFollowGap && !b.isFinished {
		b.appendGap(o.PieceOffset)
	}
	if b == nil || b.referenceCount == 0 || b.isFinished || b.getSize() != o.PieceOffset {
		return fmt.Errorf("%w: piece_offset=%d does not follow the stored pieces", ErrMissingPiece, o.PieceOffset)
	}
	if len(b.extents) == MaxPieceCount {
		return fmt.Errorf("%w: piece_count exceeds limit=%d", ErrInvalid, MaxPieceCount)
	}
	if len(o.Data) != 0 {
		b.extents = append(b.extents, logrecord.Extent{End: o.PieceOffset + int64(len(o.Data)), Location: o.location})
		s.space.addLiveRecord(o.location)
	}
	b.hasCorruptPiece = b.hasCorruptPiece || o.isCorrupt
	s.checkpointer.markBlobDirty(b)
	switch {
	case o.HasMore && s.isReplaying():
		s.setRelease(b.id, release{count: 1})
	case o.HasMore:
		s.setRelease(b.id, release{count: 1, due: now + s.options.UploadTimeout, isUpload: true})
	default:
		if o.PieceOffset != 0 || s.releases[b.id].count != 0 {
			s.setRelease(b.id, release{})
		}
		if len(o.Data) == 0 {
			s.keepEndRecord(b, o.Kind, o.location)
		}
		b.isFinished, o.Mutation.Fragment.IsDamaged = true, b.lacksBytes()
		s.uploads.finish(&o.Record)
		s.landFragment(o, b.id.GetLocation(), b.getSize(), now)
	}
	return nil
}

// findRecord returns where b keeps the location of the piece or composition r, or nil.
func (b *blob) findRecord(r *logrecord.Record) *protocol.Location {
	if len(r.Data) == 0 {
		return &b.endRecord
	}
	if index := b.findExtent(r.PieceOffset); index < len(b.extents) {
		return &b.extents[index].Location
	}
	return nil
}

func (s *Store) moveBlobRecord(o *operation) {
	b := s.blobs[o.BlobID]
	if b == nil || b.referenceCount == 0 {
		return
	}
	if location := b.findRecord(&o.Record); location != nil && (*location == protocol.Location{} || s.isOriginal(*location, o)) {
		s.space.addLiveRecord(o.location)
		s.space.removeLiveRecord(*location)
		*location = o.location
		s.checkpointer.markBlobDirty(b)
	}
}

// keepEndRecord keeps the record live, because a rebuild of the index needs it. Format 1 cannot move a composition, and format 4 an empty piece.
func (s *Store) keepEndRecord(b *blob, kind logrecord.Kind, location protocol.Location) {
	if s.GetFormat() >= format.Version5 || s.GetFormat() >= format.Version2 && kind == logrecord.KindComposition {
		b.endRecord = location
		s.space.addLiveRecord(location)
	}
}

// composeBlob takes a reference to each child, all of which o has pinned.
func (s *Store) composeBlob(o *operation, now time.Duration) error {
	for _, child := range o.blobs {
		if child.isComposed() {
			return fmt.Errorf("%w: source blob=%016x is itself composed", ErrInvalid, uint64(child.id))
		}
	}
	b := &blob{id: o.BlobID, referenceCount: 1, isFinished: true, extents: o.Children}
	for index, child := range o.blobs {
		child.referenceCount++
		// A replay may have lost any piece of a child, also its last.
		child.appendGap(b.getLength(index))
		o.Mutation.Fragment.IsDamaged = o.Mutation.Fragment.IsDamaged || child.lacksBytes()
		s.checkpointer.markBlobDirty(child)
	}
	s.keepEndRecord(b, o.Kind, o.location)
	s.checkpointer.markBlobDirty(b)
	o.Mutation.IsLink = true
	s.landFragment(o, b.id.GetLocation(), b.getSize(), now)
	return nil
}

// applyRelease frees the extents of b if the pending release drops its last reference.
func (s *Store) applyRelease(b *blob, now time.Duration) {
	b.referenceCount -= min(b.referenceCount, s.releases[b.id].count)
	s.setRelease(b.id, release{})
	s.checkpointer.markBlobDirty(b)
	if b.referenceCount != 0 {
		return
	}
	for _, e := range b.extents {
		if logrecord.IsBlobLocation(e.Location) {
			s.scheduleRelease(e.GetBlobID(), now)
		} else {
			// The grace period has already passed, and no reader has the blob pinned.
			s.space.removeLiveRecord(e.Location)
		}
	}
	s.space.removeLiveRecord(b.endRecord)
	b.extents = nil
}

// releaseBlobs applies the releases that are due, and reports whether others remain. It needs no log
// record, because a checkpoint holds either the pending release or its effect.
func (s *Store) releaseBlobs(now time.Duration) bool {
	uploadTime := s.getUploadTime(now)
	var due []logrecord.BlobID
	s.mutex.Lock()
	for id, pending := range s.releases {
		if pending.isDue(now, uploadTime) {
			due = append(due, id)
		}
	}
	s.mutex.Unlock()
	for _, id := range due {
		if s.isClosed.Load() || s.checkpointer.isBacklogged.Load() {
			break
		}
		if err := s.releaseBlob(id, now, uploadTime); err != nil {
			s.logFailure("cannot release a blob", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.releases) != 0
}

func (s *Store) releaseBlob(id logrecord.BlobID, now, uploadTime time.Duration) error {
	b, err := s.pinBlob(id)
	if err == nil {
		defer s.unpinBlob(b)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch pending, isPending := s.releases[id]; {
	case errors.Is(err, ErrNotFound):
		s.setRelease(id, release{})
		return nil
	case err == nil && isPending && pending.isDue(now, uploadTime) && b.pinCount == 1:
		s.applyRelease(b, now)
	}
	return err
}

// getBlob returns a blob without references if there is none.
func getBlob(x *indexdb.Index, id logrecord.BlobID) (*blob, error) {
	b := &blob{id: id}
	_, err := x.Get(indexdb.FormatNumericKey(indexdb.TableBlob, uint64(id)), func(value []byte) error { return decodeBlob(value, b) })
	return b, err
}
