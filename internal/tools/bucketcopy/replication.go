package bucketcopy

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ecstore/internal/protocol/stamp"
	"ecstore/internal/s3api/s3err"
)

// The methods in this file serve a caller that chooses the keys and the retries itself, in place of Run. They need EnableStamps.

// Change names a key that the destination probably lacks, or has in an older state.
type Change struct {
	Key         string
	HasOnlyTags bool
	// MayDelete permits the deletion of a key of which the source has no tombstone, as after the loss of its object.
	MayDelete bool
	// RemovalSequencer is that of the latest event of a deletion, or empty. It permits the same for a state that precedes it.
	RemovalSequencer string
	// RequiresStamp makes CompareKey write an equal state whose stamp the destination lacks, because an earlier write may still arrive.
	RequiresStamp bool
	// Copied is an earlier result of CopyChange for the key, or zero.
	Copied stamp.Stamp
}

// CopyChange makes one attempt to copy the current state of a key, which can be a deletion. It returns a stamp that the
// destination has reached, or zero.
func (j *Job) CopyChange(ctx context.Context, change Change) (copied stamp.Stamp, _ error) {
	err := j.attemptKey(ctx, change.Key, func(ctx context.Context, u *keyUpdate) (result Summary, err error) {
		result, copied, err = u.copyChange(ctx, change)
		if errors.Is(err, errChanged) {
			change.RequiresStamp, copied = true, stamp.Stamp{}
			return u.compareChange(ctx, change)
		}
		return result, err
	})
	return copied, err
}

// CompareKey makes one attempt to make the destination's key equal to the source's. Unlike CopyChange, it reads the destination first.
func (j *Job) CompareKey(ctx context.Context, change Change) error {
	return j.attemptKey(ctx, change.Key, func(ctx context.Context, u *keyUpdate) (Summary, error) { return u.compareChange(ctx, change) })
}

func (u *keyUpdate) compareChange(ctx context.Context, change Change) (Summary, error) {
	u.mayDelete, u.copiesTombstones, u.requiresStamp = change.MayDelete, true, change.RequiresStamp
	u.removalSequencer = change.RemovalSequencer
	return u.updateKey(ctx)
}

func (j *Job) attemptKey(ctx context.Context, key string, attempt func(context.Context, *keyUpdate) (Summary, error)) error {
	if j.Destination.prefix+key == "" || j.Source.getPrefix()+key == "" {
		return nil // The root of a bucket has no key.
	}
	return runAttempt(ctx, func(ctx context.Context, timer *time.Timer) error {
		result, err := attempt(ctx, &keyUpdate{Job: j, key: key, timer: timer})
		if err == nil {
			j.recordResult(key, result)
		}
		return err
	})
}

// ListKeys yields the keys after startAfter that either bucket has, in order. It ends at the first error of either listing.
func (j *Job) ListKeys(ctx context.Context, startAfter string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var destinationError error
		destinationKeys := func(yield func(string, error) bool) {
			for key, err := range j.Destination.listKeysAfter(ctx, "", startAfter, listingPageSize) {
				destinationError = err
				if !yield(key, err) {
					return
				}
			}
		}
		for key, err := range j.mergeKeys(j.Source.(*Bucket).listKeysAfter(ctx, "", startAfter, listingPageSize), destinationKeys) {
			err = errors.Join(err, destinationError)
			if !yield(key, err) || err != nil {
				return
			}
		}
	}
}

// IsEmpty reports whether b has no key.
func (b *Bucket) IsEmpty(ctx context.Context) (bool, error) {
	page, err := b.readFirstPage(ctx)
	return err == nil && len(page.Contents) == 0, err
}

// GetClient returns the client for the calls on the bucket itself.
func (b *Bucket) GetClient() *s3.Client { return b.client }

// SetResponseTimeout limits the wait for the head of a response. It must precede the first request.
func (b *Bucket) SetResponseTimeout(timeout time.Duration) {
	b.endpoints.transport.ResponseHeaderTimeout = timeout
}

// IsAccessError reports whether err will recur for every key, because the access key is refused or a bucket is gone.
func IsAccessError(err error) bool {
	switch getErrorCode(err) {
	case s3err.NoSuchBucket.Name, s3err.ExpiredToken.Name:
		return true
	case s3err.QuotaExceeded.Name, s3err.RequestTimeTooSkewed.Name:
		return false
	}
	return getStatusCode(err) == http.StatusForbidden || errors.Is(err, errNoStamp)
}

// IsTransient reports whether a request that has failed with err can succeed when it is repeated.
func IsTransient(err error) bool {
	return !isPermanent(err) || getStatusCode(err) == http.StatusInsufficientStorage
}
