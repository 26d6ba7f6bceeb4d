package mirror

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// SequenceRange is the entries from First to Last, inclusive.
type SequenceRange struct {
	First int64 `json:"first"`
	Last  int64 `json:"last"`
}

// String returns "FIRST-LAST", or the number of a single entry.
func (r SequenceRange) String() string {
	if r.First == r.Last {
		return strconv.FormatInt(r.First, 10)
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// LossCheck takes the store key of a record whose read has failed with readError. It returns nil if that record cannot be recovered.
type LossCheck func(key string, readError error) error

// ApplyRemainingEntries applies every readable change after contents.LogSequence, and returns the numbers of the changes that contents
// then lacks. It lists the log, so that no gap hides an entry, and therefore needs a quorum in every partition.
func (l *Log) ApplyRemainingEntries(contents *catalog.Contents, checkLoss LossCheck) (skipped []SequenceRange, _ error) {
	sequences, err := l.listEntries()
	if err != nil {
		return nil, err
	}
	snapshotSequence, err := l.readSnapshotSequence()
	if err != nil {
		err = checkLoss(object.LogSnapshotKey, err)
	}
	if err != nil {
		return nil, err
	}
	skipUntil := func(last int64) {
		// The numbers between two log terms have never been in use.
		first := max(contents.LogSequence+1, getTermStart(last))
		if last <= contents.LogSequence || last < first {
			return
		}
		contents.LogSequence = last
		if count := len(skipped); count > 0 && skipped[count-1].Last == first-1 {
			skipped[count-1].Last = last
		} else {
			skipped = append(skipped, SequenceRange{first, last})
		}
	}
	applyRecord := func(key string, sequence int64) error {
		if sequence <= contents.LogSequence {
			return nil
		}
		change, err := l.readChangeRecord(key, fmt.Sprint("change ", sequence))
		if err != nil {
			return checkLoss(key, err)
		} else if change == nil {
			return fmt.Errorf("change %d of the catalog's log was deleted after its listing", sequence)
		}
		skipUntil(sequence - 1)
		if change.IsCheckpoint {
			skipped = nil
		}
		l.decryptSecrets(change)
		contents.ApplyChange(change)
		return nil
	}
	if err := applyRecord(object.LogSnapshotKey, snapshotSequence); err != nil {
		return nil, err
	}
	for _, sequence := range sequences {
		if err := applyRecord(object.FormatLogKey(sequence), sequence); err != nil {
			return nil, err
		}
		skipUntil(sequence)
	}
	skipUntil(snapshotSequence)
	return skipped, nil
}

// listPageLength exceeds the number of entries in a trimmed log term.
const listPageLength = 1000

// listEntries returns the numbers of the entries that exist, in ascending order.
func (l *Log) listEntries() (sequences []int64, _ error) {
	request := object.ListRequest{Prefix: object.LogKeyPrefix, Limit: listPageLength}
	for isTruncated := true; isTruncated; {
		page, err := l.store.List(request)
		// A record without enough fragments may be impossible to resolve. It counts as existing, so that its read decides.
		if unresolved, isUnresolved := errors.AsType[*object.UnresolvedKeyError](err); isUnresolved {
			page = object.ListPage{Entries: []object.ListEntry{{Key: unresolved.Key}}, Truncated: true}
		} else if err != nil {
			return nil, fmt.Errorf("list the catalog's log on the storage servers: %w", err)
		}
		for _, entry := range page.Entries {
			if sequence, err := strconv.ParseInt(strings.TrimPrefix(entry.Key, object.LogKeyPrefix), 10, 64); err == nil {
				sequences = append(sequences, sequence)
			}
			request.StartAfter = entry.Key
		}
		isTruncated = page.Truncated
	}
	slices.Sort(sequences)
	return sequences, nil
}

// BeginNextTerm stores contents as the snapshot, with the first number of the next log term. That number exceeds the number of
// every lost entry, so each copy of the catalog adopts the snapshot, also one that has read those entries.
func (l *Log) BeginNextTerm(contents catalog.Contents, checkLoss LossCheck) error {
	checkpoint := contents.BuildCheckpoint().Contents
	checkpoint.LogSequence = GetNextTermStart(contents.LogSequence)
	previousSequence, err := l.readSnapshotSequence()
	switch {
	case err != nil:
		if err := checkLoss(object.LogSnapshotKey, err); err != nil {
			return err
		}
		return l.storeSnapshot(checkpoint, nil) // No condition can be evaluated on a lost record.
	case previousSequence > contents.LogSequence:
		return fmt.Errorf("another process has advanced the catalog's log to sequence=%d", previousSequence)
	}
	return l.advanceSnapshot(previousSequence, checkpoint.LogSequence, func() (catalog.Contents, error) { return checkpoint, nil })
}
