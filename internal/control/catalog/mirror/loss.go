package mirror

import (
	"fmt"
	"path"
	"strconv"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// ReplaceLostRecord overwrites or deletes the unreadable hidden record with the given store key. The caller
// then flushes the changes of current that the log lacks.
func (l *Log) ReplaceLostRecord(key string, current catalog.Contents) error {
	sequence, _ := strconv.ParseInt(path.Base(key), 10, 64)
	switch {
	case key == object.LogSnapshotKey:
		return l.storeSnapshot(current, nil)
	case key == object.FormatLogKey(sequence):
		// Every reader that reaches the checkpoint continues after its sequence, so that must not go back.
		if sequence > current.LogSequence {
			return fmt.Errorf("entry %d of the catalog's log is newer than the catalog, which ends with entry %d", sequence, current.LogSequence)
		}
		return l.writeChange(sequence, current.BuildCheckpoint(), nil)
	case object.GetPlacementKey(key) != key || path.Base(key) == "configuration":
		// A multipart upload cannot complete without its record or part, and the log has replaced configurations.
		return l.store.Delete(key, nil)
	}
	// A fence or a revocation has no content.
	return storeRecord(l.store, key, nil)
}
