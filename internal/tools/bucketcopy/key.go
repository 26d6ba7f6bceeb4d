package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"
)

// Each operation reads the destination before the source, and writes on the condition that its ETag is unchanged. That does
// not cover tags, headers or equal bytes, so a key is compared once more after a write, which may have undone an overlapping run.

func (j *Job) copyKey(ctx context.Context, key string, timer *time.Timer) (Summary, error) {
	if j.Destination.getPrefix()+key == "" {
		// The root of a bucket has no key, and needs no directory marker.
		if marker, err := j.Source.describeObject(ctx, key); err != nil || marker.size == 0 {
			return Summary{}, err
		}
	}
	return j.updateKey(ctx, key, timer, false)
}

// deleteExtraKey also updates a key that the source has, because its listing may have missed that key.
func (j *Job) deleteExtraKey(ctx context.Context, key string, timer *time.Timer) (Summary, error) {
	if j.Source.getPrefix()+key == "" {
		return Summary{}, nil // The directory marker of the destination's prefix corresponds to the source's root.
	}
	result, err := j.updateKey(ctx, key, timer, true)
	result.Unchanged = 0
	return result, err
}

func (j *Job) updateKey(ctx context.Context, key string, timer *time.Timer, mayDelete bool) (Summary, error) {
	var uploaded description
	result, err := j.applyDifference(ctx, key, timer, mayDelete, &uploaded)
	if err == nil && result.Copied+result.Retagged+result.Deleted > 0 {
		timer.Reset(requestTimeout)
		_, err = j.applyDifference(ctx, key, timer, mayDelete, &uploaded)
	}
	return result, err
}

// applyDifference keeps the ETags of its upload in uploaded for the next call, because the copy may have no room to record them.
func (j *Job) applyDifference(ctx context.Context, key string, timer *time.Timer, mayDelete bool, uploaded *description) (result Summary, _ error) {
	present, err := j.Destination.describeObject(ctx, key)
	exists := err == nil
	if !exists && !errors.Is(err, errNotFound) {
		return result, fmt.Errorf("destination: %w", err)
	}
	if present.etag == uploaded.etag && present.sourceETag == "" {
		present.sourceETag = uploaded.sourceETag
	}
	var original description
	if err = nil; exists {
		original, err = j.Source.describeObject(ctx, key)
	}
	isCopy := err == nil && exists && present.isCopyOf(original)
	if isCopy && present.size > 0 && uploaded.etag == "" && !mayDelete {
		if isCopy, err = j.Destination.isReadable(ctx, key); err != nil {
			return result, fmt.Errorf("destination: %w", err)
		}
	}
	var body io.ReadCloser
	if err == nil && !isCopy {
		original, body, err = j.Source.openObject(ctx, key)
	}
	switch {
	case errors.Is(err, errNotFound):
		if err = j.requireUnlisted(ctx, key); err != nil || !exists || !mayDelete {
			return result, err
		}
		result.Deleted, err = 1, j.Destination.deleteObject(ctx, key, present.etag)
	case err != nil:
		return result, fmt.Errorf("source: %w", err)
	case body != nil:
		defer body.Close()
		timer.Reset(requestTimeout)
		result.Copied, result.CopiedBytes = 1, original.size
		uploaded.sourceETag = original.etag
		uploaded.etag, err = j.Destination.putObject(ctx, key, present.etag, original, &timedReader{Reader: body, timer: timer, size: original.size})
	case maps.Equal(present.tags, original.tags):
		result.Unchanged = 1
	default:
		result.Retagged, err = 1, j.Destination.putTags(ctx, key, original.tags)
	}
	if err != nil {
		err = fmt.Errorf("destination: %w", translateConflict(err))
	}
	return result, err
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
	if r.readSize += int64(count); r.readSize == r.size {
		timeout += time.Duration(r.size/minBytesPerSecond) * time.Second
	}
	r.timer.Reset(timeout)
	return count, err
}
