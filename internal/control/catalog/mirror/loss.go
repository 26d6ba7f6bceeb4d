package mirror

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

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

// FillGaps lets readers pass the entries up to that of current which no server knows any more. They would otherwise take
// such an entry for the end of the log.
func (l *Log) FillGaps(ctx context.Context, current catalog.Contents) error {
	snapshotSequence, err := l.readSnapshotSequence()
	if err != nil || snapshotSequence >= current.LogSequence {
		return err
	}
	err = l.advanceSnapshot(snapshotSequence, current.LogSequence, func() (catalog.Contents, error) { return current, nil })
	if errors.Is(err, object.ErrNoSpace) && l.hasAllEntries(ctx, snapshotSequence, current.LogSequence) {
		return nil
	}
	return err
}

// hasAllEntries reports whether the entries are known to lead a reader from snapshotSequence to lastSequence.
func (l *Log) hasAllEntries(ctx context.Context, snapshotSequence, lastSequence int64) bool {
	missingSequence, err := l.findLastEntry(ctx, lastSequence, false)
	return err == nil && (missingSequence <= snapshotSequence || l.mayHaveUnlinkedTerm() && missingSequence+1 == GetNextTermStart(snapshotSequence))
}

// minLossDuration is a lower bound on the time from the write of an entry until it reads as missing, which takes the
// loss of its disks, their replacement, and `repair accept-loss`. Reads of it fail in between.
const minLossDuration = 5 * time.Second

// logEnd records that the log had no entry after sequence at checkTime.
type logEnd struct {
	sequence  int64
	checkTime time.Time
}

// excludesGapAfter reports whether an entry after sequence would be too new to be lost. e may be nil.
func (e *logEnd) excludesGapAfter(sequence int64) bool {
	// The monotonic clock stops while the machine is suspended.
	return e != nil && sequence >= e.sequence && max(time.Since(e.checkTime), time.Since(e.checkTime.Round(0))) < minLossDuration
}

// maxGapLength bounds the search of FindEntryAfterGap. Consecutive entries are in independent partitions.
const maxGapLength = 64

// FindEntryAfterGap returns the number of the first entry after missingSequence that is known to exist, or 0.
func (l *Log) FindEntryAfterGap(missingSequence int64) int64 {
	var exists [maxGapLength]bool
	var reads sync.WaitGroup
	for index := range exists {
		// An error is ignored, because a restore would otherwise need nearly every partition.
		reads.Go(func() { exists[index], _ = l.hasEntry(missingSequence + 1 + int64(index)) })
	}
	reads.Wait()
	if index := slices.Index(exists[:], true); index >= 0 {
		return missingSequence + 1 + int64(index)
	}
	return 0
}

// ErrLostSnapshot means that the log does not lead to a copy of the catalog, so the absence of the next entry proves nothing.
var ErrLostSnapshot = errors.New("the catalog's log has lost the snapshot that replaces its old entries: run `ecstore repair accept-loss`")

// CheckSnapshotLoss returns ErrLostSnapshot if the entry with sequence may have been trimmed for a snapshot that no server knows any more.
// Trim deletes the oldest entries first, so the entry that follows the remaining snapshot is then missing too. As in FindEntryAfterGap,
// an unreadable record is ignored.
func (l *Log) CheckSnapshotLoss(sequence int64) error {
	// A copy can have the first number before its entry is stored.
	if sequence <= 1 || l.mayHaveUnlinkedTerm() || !l.isEntryMissing(sequence) {
		return nil
	}
	snapshotSequence, err := l.readSnapshotSequence()
	if err != nil || snapshotSequence >= sequence || !l.isEntryMissing(snapshotSequence+1) {
		return nil
	}
	return ErrLostSnapshot
}

func (l *Log) isEntryMissing(sequence int64) bool {
	exists, err := l.hasEntry(sequence)
	return err == nil && !exists
}
