// Package bucketcopy copies the objects of an S3 bucket or a Swift container to an S3 bucket, with their
// headers, metadata and tags. It keeps no state: a second run transfers only what differs.
package bucketcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/s3api/s3err"
)

const (
	// An attempt ends after requestTimeout without progress. A completion also gets the time to copy its object at minBytesPerSecond.
	requestTimeout    = time.Minute
	minBytesPerSecond = 100_000
	maxAttempts       = 6
	listingPageSize   = 1000
	maxKeyLength      = 1024
	// abortTimeout bounds the abort of an upload, which also follows a canceled attempt.
	abortTimeout = 5 * time.Second
	// startDelay precedes the first comparison of a run. A write that ends within startDelay of its read of the
	// source is therefore visible to every run that has started after that read.
	startDelay = 2 * time.Second
)

var (
	// errNotFound is the status 404 for a key.
	errNotFound    = errors.New("no such key")
	errUnservedKey = errors.New("the source lists the key, but answers 404 for it")
	errChanged     = errors.New("the object was changed during its copy")
	errUnconfirmed = fmt.Errorf("the copy differs from the source after each of %d writes, and the last may have undone an overlapping run", maxAttempts)
)

// Source is a bucket or container. Its keys are relative to its prefix.
type Source interface {
	getPrefix() string
	// listKeys yields the keys that start with keyPrefix, in order.
	listKeys(ctx context.Context, keyPrefix string, pageSize int) iter.Seq2[string, error]
	describeObject(ctx context.Context, key string) (description, error)
	// openObject resets timer while it makes progress.
	openObject(ctx context.Context, key string, timer *time.Timer) (description, io.ReadCloser, error)
}

// Summary counts the keys of one run by their outcome.
type Summary struct {
	Copied, Retagged, Unchanged, Deleted, Failed, CopiedBytes int64
	// Extra counts the keys that the source lacks, and that were not deleted.
	Extra int64
	// Kept counts the keys that differ, and that Job.RestoresOnlyLost has left as they are.
	Kept int64
	// FoundInventoryKeys and AbsentInventoryKeys count the inventory's keys that the source has and lacks.
	FoundInventoryKeys, AbsentInventoryKeys int64
}

// Add adds the counts of other to s.
func (s *Summary) Add(other Summary) {
	s.Copied, s.Retagged, s.Unchanged = s.Copied+other.Copied, s.Retagged+other.Retagged, s.Unchanged+other.Unchanged
	s.Deleted, s.Failed, s.CopiedBytes, s.Extra = s.Deleted+other.Deleted, s.Failed+other.Failed, s.CopiedBytes+other.CopiedBytes, s.Extra+other.Extra
	s.Kept += other.Kept
	s.FoundInventoryKeys += other.FoundInventoryKeys
	s.AbsentInventoryKeys += other.AbsentInventoryKeys
}

// Job is one run.
type Job struct {
	Source      Source
	Destination *Bucket
	Concurrency int
	// DeleteExtraKeys removes the destination's keys that the source lacks.
	DeleteExtraKeys bool
	// MaxDeleteCount, if not nil, makes the run delete nothing if the destination has more extra keys.
	MaxDeleteCount *int
	// RestoresOnlyLost writes only the keys that the destination has lost.
	RestoresOnlyLost bool
	// Overwrites permits the replacement of a state by a copy of an older state of the same key, or by older tags.
	Overwrites bool
	// IsDryRun omits every write. The Summary then counts the omitted ones.
	IsDryRun bool
	// ReportChange, if not nil, is called, one call at a time, with "copy", "tag" or "delete" for each key that differs.
	ReportChange func(action, key string)
	// Inventory, if not nil, names keys that are copied even if the source does not list them.
	Inventory *Inventory
	// TrustsListing says that the source lists all its keys, even if it is MinIO.
	TrustsListing bool
	// ReportFailure is called, one call at a time, for each key that is given up.
	ReportFailure func(key string, err error)

	mutex   sync.Mutex
	summary Summary
	// mayOmitKeys says that the source is MinIO, and the run has neither Inventory nor TrustsListing.
	mayOmitKeys bool
	// absentKeyExample is one of the AbsentInventoryKeys.
	absentKeyExample string
}

// GetSummary may be called while the job runs.
func (j *Job) GetSummary() Summary {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.summary
}

func (j *Job) recordResult(key string, other Summary) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	switch {
	case j.ReportChange == nil:
	case other.Copied > 0:
		j.ReportChange("copy", key)
	case other.Retagged > 0:
		j.ReportChange("tag", key)
	case other.Deleted > 0:
		j.ReportChange("delete", key)
	}
	j.summary.Add(other)
}

// Run continues after a key fails, and then returns an error at the end.
func (j *Job) Run(ctx context.Context) error {
	if err := j.startRun(ctx); err != nil {
		return err
	}
	sourceKeys, destinationKeys := j.Source.listKeys(ctx, "", listingPageSize), j.Destination.listKeys(ctx, "", listingPageSize)
	// The source's listing misses a key that is deleted and written again, so the destination's keys are always examined too.
	if j.DeleteExtraKeys {
		sourceKeyCount, err := j.processKeys(ctx, sourceKeys, j.copyKey)
		if err != nil {
			return fmt.Errorf("list the source: %w", err)
		}
		if sourceKeyCount == 0 && j.Inventory == nil {
			return errors.New("the source has no keys other than directory markers, so nothing was deleted: check its bucket and prefix")
		}
	} else if j.RestoresOnlyLost {
		if _, err := j.processKeys(ctx, sourceKeys, j.copyKey); err != nil {
			return fmt.Errorf("list the source: %w", err)
		}
	} else if _, err := j.processKeys(ctx, j.mergeKeys(sourceKeys, destinationKeys), j.copyKey); err != nil {
		return err
	}
	if err := j.copyInventory(ctx); err != nil {
		return err
	}
	if j.DeleteExtraKeys {
		if err := j.deleteExtraKeys(ctx, destinationKeys); err != nil {
			return err
		}
	}
	if failedCount := j.GetSummary().Failed; failedCount > 0 {
		return fmt.Errorf("%d keys failed", failedCount)
	}
	if j.mayOmitKeys {
		return errors.New("the listed keys were copied, but the copy may be incomplete: " + unlistedKeysAdvice)
	}
	return nil
}

// deleteExtraKeys counts the extra keys before it deletes any, if there is a limit.
func (j *Job) deleteExtraKeys(ctx context.Context, destinationKeys iter.Seq2[string, error]) error {
	var extraKeys []string
	extraCount := 0
	if _, err := j.processKeys(ctx, destinationKeys, func(ctx context.Context, key string, timer *time.Timer) (Summary, error) {
		result, err := j.examineDestinationKey(ctx, key, timer, j.MaxDeleteCount == nil)
		if err == nil && result.Extra > 0 && j.MaxDeleteCount != nil {
			j.mutex.Lock()
			defer j.mutex.Unlock()
			extraCount++
			if extraCount <= *j.MaxDeleteCount {
				extraKeys = append(extraKeys, key)
			}
		}
		return result, err
	}); err != nil {
		return fmt.Errorf("list the destination: %w", err)
	}
	if extraCount > len(extraKeys) {
		return fmt.Errorf("the source lacks %d keys of the destination, which exceeds --max-delete=%d, so nothing was deleted", extraCount, *j.MaxDeleteCount)
	}
	_, err := j.processKeys(ctx, func(yield func(string, error) bool) {
		for _, key := range extraKeys {
			if !yield(key, nil) {
				return
			}
		}
	}, func(ctx context.Context, key string, timer *time.Timer) (Summary, error) {
		return j.examineDestinationKey(ctx, key, timer, true)
	})
	return err
}

// startRun checks the locations, and returns once the writes of earlier runs can no longer undo a comparison.
func (j *Job) startRun(ctx context.Context) error {
	startTime := time.Now()
	if err := CheckPrefixes(j.Source.getPrefix(), j.Destination.getPrefix()); err != nil {
		return err
	}
	// A key that cannot be read fails the listing, and the run may be about to replace it.
	if _, err := j.Destination.readFirstPage(ctx); err != nil && getErrorCode(err) != s3err.ServiceUnavailable.Name {
		return fmt.Errorf("destination: %w", err)
	}
	if source, isBucket := j.Source.(*Bucket); isBucket {
		sourceID, sourceError := source.ProbeIdentity(ctx)
		destinationID, destinationError := j.Destination.ProbeIdentity(ctx)
		if err := cmp.Or(sourceError, destinationError); err != nil {
			return fmt.Errorf("identify the buckets: %w", err)
		}
		hasIdentities := sourceID != "" && destinationID != ""
		if err := checkOverlap(ctx, source, j.Destination, hasIdentities && sourceID == destinationID, !hasIdentities && !j.IsDryRun); err != nil {
			return err
		}
		if hasIdentities {
			j.EnableStamps()
		}
		if err := j.checkListing(ctx, source); err != nil {
			return err
		}
	}
	if j.IsDryRun {
		return nil
	}
	fenceDelay, err := j.Destination.RegisterRun(ctx)
	if err != nil {
		return fmt.Errorf("register the run with the destination: %w", err)
	}
	select {
	case <-time.After(max(fenceDelay, startDelay-time.Since(startTime))):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CheckPrefixes refuses to replace a prefix that ends within a path segment: the destination "monday" would
// receive "monday0/0/0.png", and its extra keys would include those under "monday2/".
func CheckPrefixes(source, destination string) error {
	isDirectory := func(prefix string) bool { return prefix == "" || strings.HasSuffix(prefix, "/") }
	if source != destination && !(isDirectory(source) && isDirectory(destination)) {
		return fmt.Errorf("the prefixes %q and %q differ, so they must both be empty or end with a slash", source, destination)
	}
	return nil
}

// mergeKeys yields the union of two ordered listings. An error of the destination's listing follows all keys of the source.
func (j *Job) mergeKeys(sourceKeys, destinationKeys iter.Seq2[string, error]) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		readSourceKey, stopSource := iter.Pull2(sourceKeys)
		defer stopSource()
		readDestinationKey, stopDestination := iter.Pull2(destinationKeys)
		defer stopDestination()
		sourceKey, sourceError, hasSourceKey := readSourceKey()
		destinationKey, destinationError, hasDestinationKey := readDestinationKey()
		for hasSourceKey || hasDestinationKey {
			if sourceError != nil {
				yield("", fmt.Errorf("list the source: %w", sourceError))
				return
			} else if hasDestinationKey && destinationError != nil {
				hasDestinationKey = false
				continue
			}
			key := sourceKey
			if !hasSourceKey || hasDestinationKey && destinationKey < sourceKey {
				key = destinationKey
			}
			// A key of the destination can be empty or too long under the source's prefix.
			length := len(j.Source.getPrefix()) + len(key)
			if (hasSourceKey && sourceKey == key || length > 0 && length <= maxKeyLength) && !yield(key, nil) {
				return
			}
			if hasSourceKey && sourceKey == key {
				sourceKey, sourceError, hasSourceKey = readSourceKey()
			}
			if hasDestinationKey && destinationKey == key {
				destinationKey, destinationError, hasDestinationKey = readDestinationKey()
			}
		}
		if destinationError != nil {
			yield("", fmt.Errorf("list the destination: %w", destinationError))
		}
	}
}

// keyOperation is one attempt. It resets timer, which cancels ctx, if it needs more than requestTimeout.
type keyOperation func(ctx context.Context, key string, timer *time.Timer) (Summary, error)

// isDataKey is false for a directory marker, and for a key that a killed run has left.
func isDataKey(key string) bool {
	_, isTemporary := parseTemporaryKey(key)
	return key != "" && !strings.HasSuffix(key, "/") && !strings.Contains(key, probeName) && !isTemporary
}

// processKeys counts the keys for which isDataKey is true.
func (j *Job) processKeys(ctx context.Context, keys iter.Seq2[string, error], operation keyOperation) (keyCount int64, _ error) {
	retrier := &overloadRetrier{changed: sync.NewCond(new(sync.Mutex))}
	var workers errgroup.Group
	workers.SetLimit(j.Concurrency)
	defer workers.Wait()
	for key, err := range keys {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return keyCount, err
		}
		if isDataKey(key) {
			keyCount++
		}
		workers.Go(func() error {
			var result Summary
			if err := retrier.retryKey(ctx, func(ctx context.Context, timer *time.Timer) (err error) {
				result, err = operation(ctx, key, timer)
				return err
			}); err == nil {
				j.recordResult(key, result)
			} else {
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
		err := runAttempt(ctx, attempt)
		if isPermanent(err) && !errors.Is(err, errChanged) || errors.Is(err, errSourceIsOlder) || errors.Is(err, errDestinationIsNewer) || errors.Is(err, errUnconfirmed) || errors.Is(err, errMalformedKey) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxTries(maxAttempts), backoff.WithMaxElapsedTime(0))
	return err
}

func runAttempt(ctx context.Context, attempt func(context.Context, *time.Timer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(requestTimeout, cancel)
	defer timer.Stop()
	return attempt(ctx, timer)
}
