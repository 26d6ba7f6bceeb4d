// Package bucketcopy copies the objects of an S3 bucket or a Swift container to an S3 bucket, with their
// headers, metadata and tags. It keeps no state: a second run transfers only what differs.
package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"
)

const (
	// An attempt has requestTimeout, plus the time to transfer its object at minBytesPerSecond.
	requestTimeout    = time.Minute
	minBytesPerSecond = 100_000
	maxAttempts       = 6
	listingPageSize   = 1000
)

var (
	// errNotFound is the status 404 for a key.
	errNotFound    = errors.New("no such key")
	errUnservedKey = errors.New("the source lists the key, but answers 404 for it")
)

// Source is a bucket or container. Its keys are relative to its prefix.
type Source interface {
	getPrefix() string
	// listKeys yields the keys that start with keyPrefix, in order.
	listKeys(ctx context.Context, keyPrefix string, pageSize int) iter.Seq2[string, error]
	describeObject(ctx context.Context, key string) (description, error)
	openObject(ctx context.Context, key string) (description, io.ReadCloser, error)
}

// Summary counts the keys of one run by their outcome.
type Summary struct {
	Copied, Retagged, Unchanged, Deleted, Failed, CopiedBytes int64
}

// Job is one run.
type Job struct {
	Source      Source
	Destination *Bucket
	Concurrency int
	// DeleteExtraKeys removes the destination's keys that the source lacks.
	DeleteExtraKeys bool
	// ReportFailure is called, one call at a time, for each key that is given up.
	ReportFailure func(key string, err error)

	mutex   sync.Mutex
	summary Summary
}

// GetSummary may be called while the job runs.
func (j *Job) GetSummary() Summary {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.summary
}

func (j *Job) addCount(counter *int64, amount int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	*counter += amount
}

// Run continues after a key fails, and then returns an error at the end.
func (j *Job) Run(ctx context.Context) error {
	if err := checkPrefixes(j.Source.getPrefix(), j.Destination.getPrefix()); err != nil {
		return err
	}
	if err := j.Destination.checkAccess(ctx); err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	sourceKeyCount, err := j.processKeys(ctx, j.Source, j.copyKey)
	if err != nil {
		return fmt.Errorf("list the source: %w", err)
	}
	if j.DeleteExtraKeys {
		if sourceKeyCount == 0 {
			return errors.New("the source has no keys, so nothing was deleted: check its bucket and prefix")
		}
		if _, err := j.processKeys(ctx, j.Destination, j.deleteExtraKey); err != nil {
			return fmt.Errorf("list the destination: %w", err)
		}
	}
	if failedCount := j.GetSummary().Failed; failedCount > 0 {
		return fmt.Errorf("%d keys failed", failedCount)
	}
	return nil
}

// checkPrefixes refuses to replace a prefix that ends within a path segment: the destination "monday" would
// receive "monday0/0/0.png", and its extra keys would include those under "monday2/".
func checkPrefixes(source, destination string) error {
	isDirectory := func(prefix string) bool { return prefix == "" || strings.HasSuffix(prefix, "/") }
	if source != destination && !(isDirectory(source) && isDirectory(destination)) {
		return fmt.Errorf("the prefixes %q and %q differ, so they must both be empty or end with a slash", source, destination)
	}
	return nil
}

// keyOperation is one attempt. It resets timer, which cancels ctx, if it needs more than requestTimeout.
type keyOperation func(ctx context.Context, key string, timer *time.Timer) error

func (j *Job) processKeys(ctx context.Context, store Source, operation keyOperation) (keyCount int64, _ error) {
	var workers errgroup.Group
	workers.SetLimit(j.Concurrency)
	defer workers.Wait()
	for key, err := range store.listKeys(ctx, "", listingPageSize) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return keyCount, err
		}
		keyCount++
		workers.Go(func() error {
			if err := retryAttempts(ctx, func(ctx context.Context, timer *time.Timer) error { return operation(ctx, key, timer) }); err != nil {
				j.mutex.Lock()
				defer j.mutex.Unlock()
				j.summary.Failed++
				j.ReportFailure(key, err)
			}
			return nil
		})
	}
	return keyCount, nil
}

func retryAttempts(ctx context.Context, attempt func(context.Context, *time.Timer) error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		timer := time.AfterFunc(requestTimeout, cancel)
		defer timer.Stop()
		err := attempt(ctx, timer)
		if isPermanent(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxTries(maxAttempts), backoff.WithMaxElapsedTime(0))
	return err
}

func (j *Job) copyKey(ctx context.Context, key string, timer *time.Timer) error {
	if j.Destination.getPrefix()+key == "" {
		// The root of a bucket has no key, and needs no directory marker.
		if marker, err := j.Source.describeObject(ctx, key); err != nil || marker.size == 0 {
			return err
		}
	}
	err := j.updateKey(ctx, key, timer)
	if errors.Is(err, errNotFound) {
		return j.requireUnlisted(ctx, key)
	}
	return err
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

func (j *Job) updateKey(ctx context.Context, key string, timer *time.Timer) error {
	present, err := j.Destination.describeObject(ctx, key)
	if errors.Is(err, errNotFound) {
		return j.transferObject(ctx, key, timer)
	} else if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	original, err := j.Source.describeObject(ctx, key)
	switch {
	case err != nil:
		return fmt.Errorf("source: %w", err)
	case !present.isCopyOf(original):
		return j.transferObject(ctx, key, timer)
	case maps.Equal(present.tags, original.tags):
		j.addCount(&j.summary.Unchanged, 1)
	default:
		if err := j.Destination.putTags(ctx, key, original.tags); err != nil {
			return fmt.Errorf("destination: %w", err)
		}
		j.addCount(&j.summary.Retagged, 1)
	}
	return nil
}

func (j *Job) transferObject(ctx context.Context, key string, timer *time.Timer) error {
	original, body, err := j.Source.openObject(ctx, key)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	defer body.Close()
	timer.Reset(requestTimeout + time.Duration(original.size/minBytesPerSecond)*time.Second)
	if err := j.Destination.putObject(ctx, key, original, body); err != nil {
		return fmt.Errorf("upload: %w", err)
	}
	j.addCount(&j.summary.Copied, 1)
	j.addCount(&j.summary.CopiedBytes, original.size)
	return nil
}

func (j *Job) deleteExtraKey(ctx context.Context, key string, _ *time.Timer) error {
	if j.Source.getPrefix()+key == "" {
		return nil // The directory marker of the destination's prefix corresponds to the source's root.
	}
	if _, err := j.Source.describeObject(ctx, key); !errors.Is(err, errNotFound) {
		return err
	}
	if err := j.requireUnlisted(ctx, key); err != nil {
		return err
	}
	if err := j.Destination.deleteObject(ctx, key); err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	j.addCount(&j.summary.Deleted, 1)
	return nil
}
