package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// The snapshot is one record with a checkpoint that stands in for the trimmed entries of a Log. Its attributes are
// its LogSequence in decimal, which never decreases.

// RetainedEntryCount is the number of entries that Trim leaves in a log term.
const RetainedEntryCount = 256

// Trim deletes the entries that precede the RetainedEntryCount up to lastSequence, which must be stored. It calls
// readCatalog if the snapshot lacks one of them. It deletes the oldest first, so the next call continues a failed one.
func (l *Log) Trim(ctx context.Context, lastSequence int64, readCatalog func() (catalog.Contents, error)) (err error) {
	defer func() { l.lacksSnapshotSpace.Store(errors.Is(err, object.ErrNoSpace)) }()
	if lastSequence%termLength <= RetainedEntryCount {
		return nil
	}
	lastExpired := lastSequence - RetainedEntryCount
	lastTrimmed, err := l.findLastEntry(ctx, lastExpired, false)
	if err != nil || lastTrimmed == lastExpired {
		return err
	}
	snapshotSequence, err := l.readSnapshotSequence()
	if err == nil && snapshotSequence < lastExpired {
		err = l.advanceSnapshot(snapshotSequence, lastExpired, readCatalog)
	}
	for sequence := lastTrimmed + 1; err == nil && sequence <= lastExpired; sequence++ {
		err = ctx.Err()
		if err == nil {
			err = l.store.Delete(object.FormatLogKey(sequence), nil)
		}
	}
	if errors.Is(err, object.ErrPreconditionFailed) {
		return nil // Another process has replaced the snapshot, and trims.
	}
	return err
}

// LacksSnapshotSpace reports whether the latest Trim has failed with object.ErrNoSpace.
func (l *Log) LacksSnapshotSpace() bool { return l.lacksSnapshotSpace.Load() }

// StoreSnapshot replaces the snapshot by contents, unless it has a later change.
func (l *Log) StoreSnapshot(contents catalog.Contents) error {
	previousSequence, err := l.readSnapshotSequence()
	if err != nil || previousSequence > contents.LogSequence {
		return err
	}
	return l.advanceSnapshot(previousSequence, contents.LogSequence, func() (catalog.Contents, error) { return contents, nil })
}

// advanceSnapshot replaces the snapshot if it still has previousSequence, which is 0 if it does not exist.
func (l *Log) advanceSnapshot(previousSequence, minSequence int64, readCatalog func() (catalog.Contents, error)) error {
	contents, err := readCatalog()
	if err != nil {
		return err
	} else if contents.LogSequence < minSequence {
		return fmt.Errorf("the catalog has been restored to log_sequence=%d, which is below min_sequence=%d", contents.LogSequence, minSequence)
	}
	condition := new(object.Condition)
	if previousSequence != 0 {
		condition.Matches = func(current object.Info) bool { return current.Attributes == strconv.FormatInt(previousSequence, 10) }
	}
	return l.storeSnapshot(contents, condition)
}

func (l *Log) storeSnapshot(contents catalog.Contents, condition *object.Condition) error {
	content, err := l.encodeChange(catalog.Change{Contents: contents, IsCheckpoint: true})
	if err != nil {
		return err
	}
	request := newRecordRequest(object.LogSnapshotKey, content, strconv.FormatInt(contents.LogSequence, 10))
	request.Condition = condition
	_, err = l.store.Put(request)
	return err
}

// readSnapshotSequence returns 0 if there is no snapshot.
func (l *Log) readSnapshotSequence() (int64, error) {
	snapshot, err := l.store.Get(object.GetRequest{Key: object.LogSnapshotKey, MetadataOnly: true})
	if errors.Is(err, object.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read the snapshot of the catalog's log from the storage servers: %w", err)
	}
	return strconv.ParseInt(snapshot.Attributes, 10, 64)
}

// MayHaveTrimmed reports whether the snapshot is known to include the entry with sequence, whose absence then proves nothing.
func (l *Log) MayHaveTrimmed(sequence int64) bool {
	snapshotSequence, err := l.readSnapshotSequence()
	return err == nil && snapshotSequence >= sequence
}

// readSnapshotAfter returns nil unless the snapshot has a change after sequence.
func (l *Log) readSnapshotAfter(sequence int64) (*catalog.Change, error) {
	if snapshotSequence, err := l.readSnapshotSequence(); err != nil || snapshotSequence <= sequence {
		return nil, err
	}
	return l.readChangeRecord(object.LogSnapshotKey, "the snapshot")
}

// ErrUnknownTerm means that a copy of the catalog is from a restore that the log has no trace of.
var ErrUnknownTerm = errors.New("the catalog's log lacks the log term of this copy, which is from a rehearsal with an older release: restore another file")

// CheckTerm fails unless the log has begun the log term of sequence. Before cluster version 4, a control plane that
// never reached the storage servers may have begun it, and the previous log term then continues. Later copies need no check.
func (l *Log) CheckTerm(sequence int64) error {
	if sequence < termLength || !l.mayHaveUnlinkedTerm() {
		return nil
	}
	start := getTermStart(sequence)
	exists, entryError := l.hasEntry(start)
	if exists {
		return nil
	}
	snapshotSequence, snapshotError := l.readSnapshotSequence()
	if snapshotSequence >= start {
		return nil
	}
	return cmp.Or(entryError, snapshotError, ErrUnknownTerm)
}
