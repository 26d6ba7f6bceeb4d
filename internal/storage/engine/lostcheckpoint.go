package engine

import (
	"errors"
	"fmt"
	"syscall"

	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
)

// verifyUnlistedCheckpoint follows the replay. position is that of a checkpoint which the manifest does not list. If a crash has
// preceded its commit, nothing was freed for it. Otherwise the manifest has lost its end, and the index lacks the copies of compaction.
func (op *opener) verifyUnlistedCheckpoint(position logrecord.Position) error {
	s := op.store
	if len(s.space.missing) != 0 || s.recovery.MayLackMarkers || position.IsAfter(s.applied.Position) {
		return errors.New("its manifest lacks a checkpoint, and segments of the previous one are missing")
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
