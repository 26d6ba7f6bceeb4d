package mirror

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// Log holds the changes of the catalog, one object each, in log terms of consecutive numbers. A log term begins with
// a checkpoint, and a new one only when an operator accepts the loss of entries. Trim replaces the old entries by a snapshot.
type Log struct {
	store object.Store
	// secretCiphers keep the secrets of access keys from a reader of the storage servers' disks. The first one encrypts,
	// and the others are those of the accepted cluster secrets.
	secretCiphers      []cipher.AEAD
	storedCount        atomic.Int64
	lacksSnapshotSpace atomic.Bool
	// lastEnd is nil until FindLaterSequence has found the end of the log, and after each of its errors.
	lastEnd atomic.Pointer[logEnd]
	// lastBound is lastEnd for EndsAtOrBefore.
	lastBound atomic.Pointer[logEnd]
}

// termLength exceeds the number of changes in the life of a cluster.
const termLength = 1 << 32

// GetNextTermStart returns the number at which a log starts again, beyond all entries that may follow sequence.
func GetNextTermStart(sequence int64) int64 { return (sequence/termLength+1)*termLength + 1 }

func getTermStart(sequence int64) int64 { return GetNextTermStart(sequence) - termLength }

// IsLaterTermStart reports whether sequence is the first of a log term other than the first.
func IsLaterTermStart(sequence int64) bool { return sequence > 1 && sequence%termLength == 1 }

// NewLog returns the log in store.
func NewLog(store object.Store, credentials *security.Credentials) *Log {
	log := &Log{store: store}
	for _, key := range credentials.ComputeAllMACs("catalog log", nil) {
		// Neither call fails for a key of security.MACSize bytes.
		block, _ := aes.NewCipher(key)
		secretCipher, _ := cipher.NewGCMWithRandomNonce(block)
		log.secretCiphers = append(log.secretCiphers, secretCipher)
	}
	return log
}

// GetClusterVersion returns the cluster version that the store of l knows.
func (l *Log) GetClusterVersion() format.Version { return l.store.GetClusterVersion() }

// ReadClock returns a time that the clocks of most servers of one partition have reached.
func (l *Log) ReadClock() (time.Time, error) { return l.store.ReadClock(object.LogSnapshotKey) }

// mayHaveUnlinkedTerm reports whether the log may have a log term that its snapshot does not lead to. Releases before
// version 4 began a log term with an entry alone, and the upgrade ends with a snapshot.
func (l *Log) mayHaveUnlinkedTerm() bool { return l.GetClusterVersion() < format.Version4 }

// ConflictError means that the log has another change with the same number.
type ConflictError struct {
	Sequence int64
	Stored   *catalog.Change
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("entry %d of the catalog's log is another change", e.Sequence)
}

const maxWriteAttempts = 3

// StoreChange stores the entry with number sequence, and never replaces one: it returns a *ConflictError if
// the entry exists and differs. A checkpoint may have a later LogSequence.
func (l *Log) StoreChange(sequence int64, change catalog.Change) error {
	// Another writer of the entry can leave the outcome unknown. The next attempt then finds or completes its write.
	err := object.ErrUndecided
	for attempt := 0; attempt < maxWriteAttempts && errors.Is(err, object.ErrUndecided); attempt++ {
		err = l.writeChange(sequence, change, new(object.Condition))
	}
	if errors.Is(err, object.ErrPreconditionFailed) {
		var stored *catalog.Change
		stored, err = l.ReadChange(sequence)
		if err == nil && stored == nil {
			err = fmt.Errorf("entry %d of the catalog's log was deleted during its comparison: %w", sequence, object.ErrUnavailable)
		} else if err == nil && !IsSameChange(*stored, change) {
			err = &ConflictError{sequence, stored}
		}
	}
	if err == nil {
		l.storedCount.Add(1)
	}
	return err
}

// GetStoredCount returns the number of successful calls of StoreChange.
func (l *Log) GetStoredCount() int64 { return l.storedCount.Load() }

// IsSameChange ignores the secrets of access keys, whose encryption is randomized.
func IsSameChange(a, b catalog.Change) bool {
	return a.IsCheckpoint == b.IsCheckpoint && a.LogSequence == b.LogSequence && a.AccessRemoval == b.AccessRemoval &&
		maps.EqualFunc(a.AccessKeys, b.AccessKeys, func(a, b *catalog.AccessKey) bool { return a == b || a != nil && a.HasSameState(b) }) &&
		maps.EqualFunc(a.GetLoggedBuckets(), b.GetLoggedBuckets(), func(a, b *catalog.Bucket) bool {
			if a == nil || b == nil {
				return a == b
			}
			withSameLocation := *b
			withSameLocation.Created = a.Created
			return a.HasSameIdentity(b) && *a == withSameLocation
		})
}

func (l *Log) writeChange(sequence int64, change catalog.Change, condition *object.Condition) error {
	content, err := l.encodeChange(change)
	if err == nil {
		request := newRecordRequest(object.FormatLogKey(sequence), content, l.formatMarkerCopy(content))
		request.Condition = condition
		_, err = l.store.Put(request)
	}
	if err != nil {
		return fmt.Errorf("write entry %d of the catalog's log to the storage servers: %w", sequence, err)
	}
	return nil
}

func (l *Log) encodeChange(change catalog.Change) ([]byte, error) {
	change.Buckets, change.AccessKeys = change.GetLoggedBuckets(), maps.Clone(change.AccessKeys)
	for id, key := range change.AccessKeys {
		if key != nil {
			encrypted := *key
			encrypted.Secret = base64.StdEncoding.EncodeToString(l.secretCiphers[0].Seal(nil, nil, []byte(key.Secret), []byte(id)))
			change.AccessKeys[id] = &encrypted
		}
	}
	return json.Marshal(change)
}

// ReadChange returns nil if the entry does not exist. It leaves the secrets of access keys encrypted.
func (l *Log) ReadChange(sequence int64) (*catalog.Change, error) {
	return l.readChangeRecord(object.FormatLogKey(sequence), fmt.Sprint("entry ", sequence))
}

// readChangeRecord returns nil if key does not exist. Its error names the record by description.
func (l *Log) readChangeRecord(key, description string) (change *catalog.Change, _ error) {
	content, exists, err := readRecord(l.store, key)
	if err != nil && key != object.LogSnapshotKey {
		content, exists = l.readMarkerCopy(key)
	}
	if exists {
		err = json.Unmarshal(content, &change)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s of the catalog's log from the storage servers: %w", description, err)
	}
	return change, nil
}

func (l *Log) decryptSecrets(change *catalog.Change) {
	for id, key := range change.AccessKeys {
		if key == nil {
			continue
		}
		key.Secret = l.decryptSecret(id, key.Secret)
		if key.Secret == "" {
			slog.Warn("an access key in the catalog's log was encrypted with another cluster secret", "access_key_id", id)
		}
	}
}

// decryptSecret returns an empty string if no cipher fits.
func (l *Log) decryptSecret(id, encoded string) string {
	encrypted, _ := base64.StdEncoding.DecodeString(encoded) // Open refuses a partial result.
	for _, secretCipher := range l.secretCiphers {
		if secret, err := secretCipher.Open(nil, nil, encrypted, []byte(id)); err == nil {
			return string(secret)
		}
	}
	return ""
}

// UpdateContents applies the changes after contents.LogSequence, with one read for each and up to three more.
// After an error, contents has the changes that preceded it.
func (l *Log) UpdateContents(contents *catalog.Contents) error {
	return l.UpdateContentsUntil(contents, math.MaxInt64)
}

// UpdateContentsUntil is UpdateContents that reads no further once contents has lastSequence.
func (l *Log) UpdateContentsUntil(contents *catalog.Contents, lastSequence int64) error {
	for contents.LogSequence < lastSequence {
		change, err := l.ReadChange(contents.LogSequence + 1)
		var termError, snapshotError error
		if change == nil && l.mayHaveUnlinkedTerm() {
			change, termError = l.ReadChange(GetNextTermStart(contents.LogSequence))
		}
		// The snapshot is read last, because it is stored before the entries that it replaces are deleted.
		if change == nil {
			change, snapshotError = l.readSnapshotAfter(contents.LogSequence)
		}
		if change == nil {
			return cmp.Or(err, termError, snapshotError)
		}
		l.decryptSecrets(change)
		contents.ApplyChange(change)
	}
	return nil
}

// FindLaterSequence returns the number of a change after sequence that the log has, or 0 if it ends there.
func (l *Log) FindLaterSequence(sequence int64) (int64, error) {
	return l.findLaterSequence(sequence, sequence, &l.lastEnd)
}

// EndsAtOrBefore reports whether the log is known to have no change after sequence. It does not read the entry with that number.
func (l *Log) EndsAtOrBefore(sequence int64) bool {
	laterSequence, err := l.findLaterSequence(sequence, sequence-1, &l.lastBound)
	return err == nil && laterSequence == 0
}

// findLaterSequence expects the log to have the change with knownSequence.
func (l *Log) findLaterSequence(sequence, knownSequence int64, lastEnd *atomic.Pointer[logEnd]) (int64, error) {
	// The candidates are the next entry, the start of the next log term, the snapshot, and an entry after a gap.
	candidates := []int64{sequence + 1, 0, 0, 0}
	if l.mayHaveUnlinkedTerm() {
		candidates[1] = GetNextTermStart(sequence)
	}
	var reads errgroup.Group
	for index := range candidates[:2] {
		if candidates[index] == 0 {
			continue
		}
		reads.Go(func() error {
			exists, err := l.hasEntry(candidates[index])
			if !exists {
				candidates[index] = 0
			}
			return err
		})
	}
	reads.Go(func() (err error) {
		candidates[2], err = l.readSnapshotSequence()
		return err
	})
	if !lastEnd.Load().excludesGapAfter(sequence) {
		reads.Go(func() error { return l.CheckSnapshotLoss(knownSequence) })
		candidates[3] = l.FindEntryAfterGap(sequence + 1)
	}
	err := reads.Wait()
	if newest := slices.Max(candidates); newest > sequence {
		return newest, nil
	} else if err != nil {
		lastEnd.Store(nil)
		return 0, err
	}
	lastEnd.Store(&logEnd{sequence, time.Now()})
	return 0, nil
}

// ExtendToContents stores checkpoints of contents until the log ends with contents.LogSequence. A backup can
// hold changes that its control plane had not copied to the log yet. It returns ErrUnknownTerm instead of beginning
// a later log term, whose checkpoint would replace the changes of the current one.
func (l *Log) ExtendToContents(ctx context.Context, contents catalog.Contents) error {
	lastSequence, err := l.findLastEntry(ctx, contents.LogSequence, true)
	if err == nil && lastSequence%termLength == 0 {
		err = l.CheckTerm(contents.LogSequence)
	}
	if err != nil {
		return err
	}
	for sequence := lastSequence + 1; sequence <= contents.LogSequence; sequence++ {
		if err := cmp.Or(l.StoreChange(sequence, contents.BuildCheckpoint()), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// findLastEntry returns the highest number up to sequence whose entry exists or, without exists, does not. It stops
// at the number before the log term.
func (l *Log) findLastEntry(ctx context.Context, sequence int64, exists bool) (int64, error) {
	for ; sequence%termLength > 0; sequence-- {
		if err := ctx.Err(); err != nil {
			return 0, err
		} else if isStored, err := l.hasEntry(sequence); err != nil {
			return 0, err
		} else if isStored == exists {
			break
		}
	}
	return sequence, nil
}

// hasEntry is true for an entry that has lost its fragments too.
func (l *Log) hasEntry(sequence int64) (bool, error) {
	_, err := l.store.Get(object.GetRequest{Key: object.FormatLogKey(sequence), MetadataOnly: true})
	if err != nil && !errors.Is(err, object.ErrNotFound) {
		return false, fmt.Errorf("look up entry %d of the catalog's log on the storage servers: %w", sequence, err)
	}
	return err == nil, nil
}
