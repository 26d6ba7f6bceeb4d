package mirror

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"

	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// Log holds the changes of the catalog, one object each, in series of consecutive numbers. A series begins
// with a checkpoint, and a new one only when a restore abandons the rest of the previous. Trim replaces the
// old entries by a snapshot.
type Log struct {
	store object.Store
	// secretCipher keeps the secrets of access keys from a reader of the storage servers' disks.
	secretCipher cipher.AEAD
}

// seriesLength exceeds the number of changes in the life of a cluster.
const seriesLength = 1 << 32

// GetNextSeriesStart returns the number at which a log starts again, beyond all entries that may follow sequence.
func GetNextSeriesStart(sequence int64) int64 { return (sequence/seriesLength+1)*seriesLength + 1 }

// NewLog returns the log in store.
func NewLog(store object.Store, credentials *security.Credentials) *Log {
	// Neither call fails for a key of security.MACSize bytes.
	block, _ := aes.NewCipher(credentials.ComputeMAC("catalog log", nil))
	secretCipher, _ := cipher.NewGCMWithRandomNonce(block)
	return &Log{store, secretCipher}
}

// StoreChange stores the entry with number sequence. A checkpoint may have a later LogSequence.
func (l *Log) StoreChange(sequence int64, change catalog.Change) error {
	content, err := l.encodeChange(change)
	if err == nil {
		err = storeRecord(l.store, object.FormatLogKey(sequence), content)
	}
	if err != nil {
		return fmt.Errorf("write entry %d of the catalog's log to the storage servers: %w", sequence, err)
	}
	return nil
}

func (l *Log) encodeChange(change catalog.Change) ([]byte, error) {
	change.Contents = change.Clone()
	for id, key := range change.AccessKeys {
		if key != nil {
			encrypted := *key
			encrypted.Secret = base64.StdEncoding.EncodeToString(l.secretCipher.Seal(nil, nil, []byte(key.Secret), []byte(id)))
			change.AccessKeys[id] = &encrypted
		}
	}
	return json.Marshal(change)
}

// readChange returns nil at the end of the log.
func (l *Log) readChange(sequence int64) (*catalog.Change, error) {
	return l.readChangeRecord(object.FormatLogKey(sequence), fmt.Sprint("entry ", sequence))
}

// readChangeRecord returns nil if key does not exist. Its error names the record by description.
func (l *Log) readChangeRecord(key, description string) (change *catalog.Change, _ error) {
	content, exists, err := readRecord(l.store, key)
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
		secret, err := base64.StdEncoding.DecodeString(key.Secret)
		if err == nil {
			secret, err = l.secretCipher.Open(nil, nil, secret, []byte(id))
		}
		if key.Secret = string(secret); err != nil {
			key.Secret = ""
			slog.Warn("an access key in the catalog's log was encrypted with another cluster secret", "access_key_id", id)
		}
	}
}

// UpdateContents applies the changes after contents.LogSequence, with one read for each and three more.
// After an error, contents has the changes that preceded it.
func (l *Log) UpdateContents(contents *catalog.Contents) error {
	for {
		change, err := l.readChange(contents.LogSequence + 1)
		var seriesError, snapshotError error
		if change == nil {
			change, seriesError = l.readChange(GetNextSeriesStart(contents.LogSequence))
		}
		// The snapshot is read last, because it is stored before the entries that it replaces are deleted.
		if change == nil {
			change, snapshotError = l.readSnapshotAfter(contents.LogSequence)
		}
		if change == nil {
			return cmp.Or(err, seriesError, snapshotError)
		}
		l.decryptSecrets(change)
		contents.ApplyChange(change)
	}
}

// ExtendToContents stores checkpoints of contents until the log ends with contents.LogSequence. A backup can
// hold changes that its control plane had not copied to the log yet.
func (l *Log) ExtendToContents(contents catalog.Contents) error {
	lastSequence, err := l.findLastEntry(contents.LogSequence, true)
	if err != nil {
		return err
	}
	for sequence := lastSequence + 1; sequence <= contents.LogSequence; sequence++ {
		if err := l.StoreChange(sequence, catalog.Change{Contents: contents, IsCheckpoint: true}); err != nil {
			return err
		}
	}
	return nil
}

// findLastEntry returns the highest number up to sequence whose entry exists or, without exists, does not. It stops
// at the number before the series. An entry that has lost its fragments exists.
func (l *Log) findLastEntry(sequence int64, exists bool) (int64, error) {
	for ; sequence%seriesLength > 0; sequence-- {
		_, err := l.store.Get(object.GetRequest{Key: object.FormatLogKey(sequence), MetadataOnly: true})
		if err != nil && !errors.Is(err, object.ErrNotFound) {
			return 0, fmt.Errorf("look up entry %d of the catalog's log on the storage servers: %w", sequence, err)
		} else if (err == nil) == exists {
			break
		}
	}
	return sequence, nil
}
