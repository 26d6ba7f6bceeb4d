package engine

import (
	"errors"
	"fmt"
	"syscall"

	"ecstore/internal/base/format"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
)

// verifyCheckpointIsLatest follows the replay. It fails if segments may have been freed for a later checkpoint, because the opened
// index then lacks the copies of compaction. unlisted is the position of a checkpoint which the manifest does not list, or nil.
// If a crash has preceded the commit of that checkpoint, nothing was freed for it.
func (op *opener) verifyCheckpointIsLatest(unlisted *logrecord.Position) error {
	s := op.store
	lacksSegments := len(s.space.missing) != 0 || s.recovery.MayLackMarkers
	if unlisted != nil && (lacksSegments || unlisted.IsAfter(s.applied.Position)) {
		return errors.New("its manifest lacks a checkpoint, and segments of the previous one are missing")
	}
	// Below format 3 there is no checkpointCopy, so only missing segments reveal an older copy of the whole index.
	mayBeOldCopy := s.GetFormat() < format.Version3 && !s.recovery.IsNew && !op.isRebuilding
	if mayBeOldCopy && lacksSegments && !s.isReadOnly() {
		return errors.New("segments of its checkpoint are missing, so it may be an older copy")
	}
	return nil
}

// findUnlistedCheckpoint returns the latest log position, from opened on, of the checkpoint records in tables that
// the manifest does not list, or nil. The index must be read-only, because Pebble otherwise deletes those tables.
func findUnlistedCheckpoint(x *indexdb.Index, opened logrecord.Position) (latest *logrecord.Position, _ error) {
	names, err := x.ListUnlistedFiles()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var header checkpointRecord
		isFound, err := x.ReadFirstValue(name, indexdb.TableCheckpoint, header.decode)
		// Any other error means that a crash has interrupted the write of the table.
		switch {
		case errors.Is(err, syscall.EIO):
			// A torn sector fails every read, and the table may hold a checkpoint. %v hides the errno, so that the index is rebuilt.
			return nil, fmt.Errorf("read the unlisted table=%q: %v", name, err)
		case diskio.IsDiskFailure(err):
			return nil, err
		case err == nil && isFound && !opened.IsAfter(header.position.Position):
			opened, latest = header.position.Position, &header.position.Position
		}
	}
	return latest, nil
}
