package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"time"
)

// Each operation reads the destination before the source, and writes on the condition that its ETag is unchanged. That does
// not cover tags, headers or equal bytes, so a key is compared again after a write, which may have undone an overlapping run.

func (j *Job) copyKey(ctx context.Context, key string, timer *time.Timer) (Summary, error) {
	if j.Destination.getPrefix()+key == "" {
		// The root of a bucket has no key, and needs no directory marker.
		if marker, err := j.Source.describeObject(ctx, key); err != nil || marker.size == 0 {
			return Summary{}, err
		}
	}
	// Only the pass that examines every key of the destination verifies.
	update := keyUpdate{Job: j, key: key, timer: timer, needsVerification: !j.DeleteExtraKeys || j.IsDryRun}
	return update.updateKey(ctx)
}

// examineDestinationKey also updates a key that the source has, because its listing may have missed that key.
func (j *Job) examineDestinationKey(ctx context.Context, key string, timer *time.Timer, mayDelete bool) (Summary, error) {
	if j.Source.getPrefix()+key == "" {
		return Summary{}, nil // The directory marker of the destination's prefix corresponds to the source's root.
	}
	update := keyUpdate{Job: j, key: key, timer: timer, mayDelete: mayDelete, needsVerification: !j.IsDryRun}
	result, err := update.updateKey(ctx)
	result.Unchanged = 0
	if j.IsDryRun {
		result.Copied, result.CopiedBytes, result.Retagged = 0, 0, 0 // The first pass has counted the same difference.
	}
	return result, err
}

// keyUpdate is the state of one attempt for one key.
type keyUpdate struct {
	*Job
	key                          string
	timer                        *time.Timer
	mayDelete, needsVerification bool
	// removalSequencer, unless it is empty, permits the deletion of a state that precedes it.
	removalSequencer string
	// lostOffset is nil unless verifyPresent has found the destination's object unreadable, and no write has replaced that.
	lostOffset *int64
	isVerified bool
	// copiesTombstones permits a deletion without mayDelete, if the source has the tombstone of the key.
	copiesTombstones bool
	// requiresStamp also writes a state that looks equal, unless the destination has its stamp. Only that refuses a delayed write of a
	// state in between, as when the source has created and deleted the key.
	requiresStamp bool
	// isInSource says that a comparison has found the key in the source.
	isInSource bool
	// written has the ETags, headers and tags that the last write has given the destination. It is empty after a delete.
	written    description
	writeCount int
	// readTime is the start of the last read of the source, and writeDuration the time from that to the end of the last write.
	readTime      time.Time
	writeDuration time.Duration
}

// updateKey ends with a comparison that needs no write, and returns the outcome of the first comparison.
func (u *keyUpdate) updateKey(ctx context.Context) (Summary, error) {
	if createdAt, isTemporary := parseTemporaryKey(u.key); isTemporary && u.IsDryRun {
		return Summary{}, nil
	} else if isTemporary {
		return Summary{}, u.Destination.collectTemporaryKey(ctx, u.key, createdAt)
	}
	compareKey := u.applyDifference
	// The source refuses to read a key that is too long under its prefix, and so gives no stamp for it.
	if u.Destination.usesStamps && len(u.Source.getPrefix())+len(u.key) <= maxKeyLength {
		compareKey = u.compareStamped
	}
	result, err := compareKey(ctx)
	for comparisonCount := 1; err == nil && u.writeCount == comparisonCount; comparisonCount++ {
		if comparisonCount > maxAttempts {
			return result, errUnconfirmed
		}
		u.timer.Reset(requestTimeout)
		u.lostOffset = nil
		_, err = compareKey(ctx)
	}
	return result, err
}

// isLastWriteFinal ends the comparisons of a key that changes constantly. It requires that the last write
// can have undone no later run, and that present is no mix of it with another run's write.
func (u *keyUpdate) isLastWriteFinal(present description) bool {
	return u.writeCount > 1 && u.writeDuration < startDelay &&
		present.etag == u.written.etag && present.hasHeadersOf(u.written) && maps.Equal(present.tags, u.written.tags)
}

func (u *keyUpdate) applyDifference(ctx context.Context) (result Summary, _ error) {
	present, err := u.Destination.describeObject(ctx, u.key)
	exists := err == nil
	if !exists && !errors.Is(err, errNotFound) {
		return result, fmt.Errorf("destination: %w", err)
	}
	if present.etag == u.written.etag && present.sourceETag == "" {
		present.sourceETag = u.written.sourceETag // The copy may have no room to record it.
	}
	if u.isLastWriteFinal(present) {
		return result, nil
	}
	write := destinationWrite{Bucket: u.Destination, key: u.key, presentETag: present.etag, runToken: u.Destination.getRunToken()}
	original, body, isCopy, err := u.readOriginal(ctx, present, exists)
	if body != nil {
		defer body.Close()
	}
	// A key of the destination can exceed the source's limit under the source's prefix.
	isTooLong := len(u.Source.getPrefix())+len(u.key) > maxKeyLength && getStatusCode(err) == http.StatusBadRequest
	isAbsent := isTooLong || errors.Is(err, errNotFound)
	switch {
	case isAbsent:
		err = nil
		if !isTooLong {
			err = u.requireUnlisted(ctx, u.key)
		}
		if err != nil || !exists {
			return result, err
		} else if !u.mayDelete {
			return Summary{Extra: 1}, nil
		}
	case err != nil:
		return result, err
	case isCopy && maps.Equal(present.tags, original.tags):
		return Summary{Unchanged: 1}, nil
	case u.RestoresOnlyLost && exists:
		if err := u.verifyPresent(ctx, present); err != nil || u.lostOffset == nil {
			return Summary{Kept: 1}, err
		}
	}
	if u.IsDryRun {
		return planWrite(isAbsent, isCopy, original), nil
	}
	if u.writeCount == maxAttempts {
		return result, errUnconfirmed
	}
	u.timer.Reset(requestTimeout)
	switch {
	case isAbsent:
		result.Deleted, err = 1, write.deleteObject(ctx)
		u.written = description{}
	case isCopy:
		result.Retagged, err = 1, write.putTags(ctx, original.tags)
		u.written = present
		u.written.tags = original.tags
	default:
		result.Copied, result.CopiedBytes = 1, original.size
		u.written = description{sourceETag: original.etag, headers: original.headers, tags: original.tags}
		u.written.etag, err = write.putObject(ctx, original, &timedReader{Reader: body, timer: u.timer, size: original.size})
	}
	if err != nil {
		return result, u.translateWriteError(ctx, err)
	}
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	u.writeCount, u.writeDuration = u.writeCount+1, max(time.Since(u.readTime), time.Since(u.readTime.Round(0)))
	return result, nil
}

// readOriginal reads the source, and opens its body unless present is a readable copy of it. present is valid if exists is set.
func (u *keyUpdate) readOriginal(ctx context.Context, present description, exists bool) (original description, body io.ReadCloser, isCopy bool, err error) {
	u.readTime = time.Now()
	if exists || u.IsDryRun {
		original, err = u.Source.describeObject(ctx, u.key)
	}
	isCopy = err == nil && exists && present.isCopyOf(original)
	if isCopy && u.needsVerification {
		if err := u.verifyPresent(ctx, present); err != nil {
			return original, nil, false, err
		}
		isCopy = u.lostOffset == nil
	}
	u.needsVerification = false
	if err == nil && !isCopy && !u.IsDryRun {
		u.readTime = time.Now()
		original, body, err = u.Source.openObject(ctx, u.key, u.timer)
	}
	if err != nil {
		return original, nil, false, fmt.Errorf("source: %w", err)
	}
	u.isInSource = true
	return original, body, isCopy, nil
}

// planWrite returns the outcome of the write that a dry run omits.
func planWrite(isDeletion, hasOnlyTags bool, original description) Summary {
	switch {
	case isDeletion:
		return Summary{Deleted: 1}
	case hasOnlyTags:
		return Summary{Retagged: 1}
	}
	return Summary{Copied: 1, CopiedBytes: original.size}
}

// translateWriteError returns nil for nil.
func (u *keyUpdate) translateWriteError(ctx context.Context, err error) error {
	if getErrorCode(err) == supersededCode {
		err = u.Destination.adoptNewestToken(ctx)
	}
	if _, isRefused := findRefusal(err); isRefused {
		return fmt.Errorf("destination: %w: %w", errChanged, err)
	} else if err != nil {
		return fmt.Errorf("destination: %w", translateConflict(err))
	}
	return nil
}

// requireUnlisted confirms a 404 of the source. Swift also answers 404 while an object's replicas are unreachable, and S3
// for a deleted bucket. A listing alone proves nothing either, because that of Swift can omit an object that exists.
func (j *Job) requireUnlisted(ctx context.Context, key string) error {
	for firstKey, err := range j.Source.listKeys(ctx, key, 1) {
		if err == nil && firstKey == key {
			return errUnservedKey
		}
		return err
	}
	return nil
}

// timedReader resets timer after each read of a body of size bytes.
type timedReader struct {
	io.Reader
	timer          *time.Timer
	size, readSize int64
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	timeout := requestTimeout
	r.readSize += int64(count)
	if r.readSize == r.size {
		timeout = getProcessingTimeout(r.size)
	}
	r.timer.Reset(timeout)
	return count, err
}

// getProcessingTimeout returns how long a server may stay silent while it processes byteCount bytes.
func getProcessingTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}
