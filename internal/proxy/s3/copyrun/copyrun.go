// Package copyrun keeps a delayed write of one run of `ecstore copy` or `ecstore replicate` from undoing the work of a later run.
//
// Each run registers its prefix in a hidden record of the destination bucket, and receives a token. A write carries a
// token that its sender held before it read the source. The write is refused if a run whose prefix covers its key has
// registered after that token. Every accepted write therefore has a state that the source had after the start of each
// registered run. A refused sender may continue with the newest token, provided that it reads the source again.
package copyrun

import (
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

const (
	// TokenLength is the length of every token.
	TokenLength = 26
	// maxRecordLength bounds the bytes that each write reads. The oldest registrations are dropped first, which is safe,
	// because a write with an unknown token is refused.
	maxRecordLength = 64 << 10
	// entryTerminator cannot occur in a prefix, because no key contains NUL.
	entryTerminator = "\x00"
	// maxAppendAttemptCount bounds the conditional writes of one registration.
	maxAppendAttemptCount = 4
)

// ErrSuperseded refuses a write whose token precedes the registration of a run that covers its key.
var ErrSuperseded = errors.New("a later copy run covers the key")

// record is the list of registrations, oldest first. Each is a token, a prefix and entryTerminator.
type record string

func (r record) appendRun(token, prefix string) record {
	entries := string(r) + token + prefix + entryTerminator
	for len(entries) > maxRecordLength {
		_, entries, _ = strings.Cut(entries, entryTerminator)
	}
	return record(entries)
}

// allowsWrite reports whether r has token, and no later registration whose prefix covers key.
func (r record) allowsWrite(token, key string) (isAllowed bool) {
	for entry := range strings.SplitSeq(string(r), entryTerminator) {
		if len(entry) < TokenLength {
			continue
		}
		if entry[:TokenLength] == token {
			isAllowed = true
		} else if strings.HasPrefix(key, entry[TokenLength:]) {
			isAllowed = false
		}
	}
	return isAllowed
}

// Registry is the record of one bucket name.
type Registry struct {
	store    object.Store
	storeKey string
	cache    *Cache
}

// NewRegistry does not retain bucketName.
func NewRegistry(store object.Store, bucketName string, cache *Cache) Registry {
	return Registry{store: store, storeKey: object.FormatCopyRunsKey(bucketName), cache: cache}
}

// GetStartDelay returns how long a run must wait between Register and its first read of the destination. A write with
// an earlier token passes its last check within confirmationLifetime of the registration, and ends within a deadline of that.
func GetStartDelay() time.Duration {
	return protocol.Timing{Deadline: confirmationLifetime + protocol.DefaultTiming.Deadline}.GetDeadlineWait()
}

// Register adds a run that covers the keys with prefix, which must not contain NUL, and returns its token.
func (r Registry) Register(prefix string) (token string, _ error) {
	defer r.cache.confirmations.Delete(r.storeKey)
	for range maxAppendAttemptCount {
		current, condition, err := r.readRecord()
		if err != nil {
			break
		}
		token = generateToken()
		if r.writeRecord(current.appendRun(token, prefix), condition) == nil {
			return token, nil
		}
	}
	// A record that has lost its fragments must not prevent the restore of a bucket. Replacing it makes every other
	// token unknown, which costs the other runs one repetition of their writes in progress.
	token = generateToken()
	return token, r.writeRecord(record("").appendRun(token, prefix), nil)
}

// ReadNewestToken returns the token of the latest registration, or object.ErrNotFound if there is none.
func (r Registry) ReadNewestToken() (string, error) {
	current, _, err := r.readRecord()
	if err != nil {
		return "", err
	}
	entries := strings.TrimSuffix(string(current), entryTerminator)
	newest := entries[strings.LastIndex(entries, entryTerminator)+1:]
	if len(newest) < TokenLength {
		return "", object.ErrNotFound
	}
	return newest[:TokenLength], nil
}

func generateToken() string { return rand.Text()[:TokenLength] }

// readRecord also returns the condition that the record is unchanged. An absent record is empty.
func (r Registry) readRecord() (record, *object.Condition, error) {
	content, info, err := object.ReadContent(r.store, r.storeKey)
	if errors.Is(err, object.ErrNotFound) {
		return "", &object.Condition{}, nil
	}
	isUnchanged := func(current object.Info) bool { return current.Version == info.Version }
	return record(content), &object.Condition{Matches: isUnchanged}, err
}

func (r Registry) writeRecord(content record, condition *object.Condition) error {
	_, err := r.store.Put(object.PutRequest{
		Key: r.storeKey, Body: strings.NewReader(string(content)), Size: int64(len(content)), Condition: condition,
		Finish: func(uint64) (string, error) { return "", nil },
	})
	return err
}
