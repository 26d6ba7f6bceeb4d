// Package replicate keeps a bucket of a second cluster equal to its source. It chooses the keys, by the source's change feed and by
// listings, and package bucketcopy transfers them. All its state is in stored cursors. docs/operator/replication.md describes it.
package replicate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/feedclient"
)

const (
	// checkpointInterval bounds the work that a crash repeats.
	checkpointInterval = time.Second
	// supervisionInterval is that of the check of the direction, and of the copy of the settings.
	supervisionInterval = 5 * time.Second
	comparisonBatchSize = 100
)

// errCurrent ends a run with StopsWhenCurrent.
var errCurrent = errors.New("the destination is current")

// Config configures a Replicator.
type Config struct {
	Source, Destination *Site
	// Concurrency bounds the changed keys in progress, and separately those of a comparison.
	Concurrency int
	// Overwrites permits a first copy into a destination with objects, and a failback that discards changes.
	Overwrites bool
	// Compares starts a comparison of all keys, unless one is in progress.
	Compares bool
	// DeletesExtraKeys lets the comparison with which the run starts delete a key of which the source has neither an object nor a
	// tombstone. A later one follows lost events, and so possibly lost objects.
	DeletesExtraKeys bool
	SkipsSettings    bool
	// StopsWhenCurrent ends Run once the destination has every change from before its start.
	StopsWhenCurrent bool
	// ReportDiscardedKey gets each key whose change a failback discards, or would discard with Overwrites.
	ReportDiscardedKey func(key string)
	Logger             *slog.Logger
}

// Replicator is one run. Several at once only repeat each other's work.
type Replicator struct {
	Config
	cursorName string
	// changeJob and comparisonJob count the results of the two queues.
	changeJob, comparisonJob *bucketcopy.Job
	// session is nil until the first checkpoint has been read.
	session      atomic.Pointer[session]
	failureCount atomic.Int64
	keyWarnings  rate.Sometimes
}

// session is the work from one checkpoint until an error, such as the expiry of the cursor.
type session struct {
	start                *checkpoint
	changes, comparisons *queue
	recent               recentStamps
	deletesExtraKeys     bool
	// target is nil until it is known, and without StopsWhenCurrent.
	target atomic.Pointer[feedTarget]
	// isComparing is cleared once all batches of comparisons are passed.
	isComparing atomic.Bool
	// extraKeyOffset is added to the count of Replicator.comparisonJob, which includes earlier sessions.
	extraKeyOffset int64
}

// New returns a Replicator that is ready for Run.
func New(config Config) *Replicator {
	r := &Replicator{Config: config, keyWarnings: rate.Sometimes{First: 10, Interval: time.Second}}
	r.changeJob, r.comparisonJob = r.newJob(), r.newJob()
	r.changeJob.EnableStamps()
	r.Destination.bucket.IsReplica = true
	return r
}

func (r *Replicator) newJob() *bucketcopy.Job {
	return &bucketcopy.Job{Source: r.Source.bucket, Destination: r.Destination.bucket}
}

// Run retries every failure that can end. It returns the others, the error of ctx, or nil because of StopsWhenCurrent.
func (r *Replicator) Run(ctx context.Context) error {
	if err := r.checkLocations(ctx); err != nil {
		return err
	}
	r.cursorName = r.Destination.formatCursorName()
	start, err := r.openCheckpoint(ctx)
	if err != nil {
		return err
	}
	if err := r.Source.retryRequest(ctx, "copy the settings", func() error { return r.copySettings(ctx) }); err != nil {
		return fmt.Errorf("%w; --skip-settings replicates only the objects", err)
	}
	if err := r.Destination.joinRun(ctx); err != nil {
		return err
	}
	for deletesExtraKeys := r.DeletesExtraKeys; ; deletesExtraKeys = false {
		err = r.runSession(ctx, start, deletesExtraKeys)
		if errors.Is(err, errCurrent) {
			return nil
		} else if !feedclient.HasCode(err, s3err.CursorExpired) {
			return err
		}
		r.Logger.Warn("the change feed has lost events, so all keys will be compared", "error", err)
		if err := r.Source.retryRequest(ctx, "find the bucket", func() error { return r.Source.checkIdentity(ctx) }); err != nil {
			return err
		}
		next := newGapCheckpoint()
		next.FailingKeys = r.getCheckpoint().FailingKeys
		// The source may have lost objects since the operator has permitted these deletions.
		for index := range next.FailingKeys {
			next.FailingKeys[index].MayDelete = false
		}
		start, err = r.Source.writeCheckpoint(ctx, r.cursorName, next)
		if err != nil {
			return err
		}
	}
}

func (r *Replicator) checkLocations(ctx context.Context) error {
	source, destination := r.Source, r.Destination
	sourcePrefix, destinationPrefix := source.feed.Prefix, destination.feed.Prefix
	if err := bucketcopy.CheckPrefixes(sourcePrefix, destinationPrefix); err != nil {
		return err
	}
	if err := source.readIdentity(ctx); err != nil {
		return err
	}
	if err := destination.readIdentity(ctx); err != nil {
		return err
	}
	if source.identity == destination.identity && (strings.HasPrefix(sourcePrefix, destinationPrefix) || strings.HasPrefix(destinationPrefix, sourcePrefix)) {
		return fmt.Errorf("the prefixes %q and %q of bucket %q overlap", sourcePrefix, destinationPrefix, source.feed.Bucket)
	}
	return nil
}

// runSession always returns an error. With StopsWhenCurrent, that is errCurrent once the destination has every earlier change.
func (r *Replicator) runSession(ctx context.Context, start *checkpoint, deletesExtraKeys bool) error {
	tasks, ctx := errgroup.WithContext(ctx)
	s := &session{start: start, changes: newQueue(ctx, maxQueuedKeys, start.position), extraKeyOffset: start.ExtraKeyCount - r.comparisonJob.GetSummary().Extra}
	s.deletesExtraKeys = deletesExtraKeys
	s.changes.addFailingKeys(start.FailingKeys)
	s.comparisons = newQueue(ctx, 2*r.Concurrency, position{value: aws.ToString(start.ComparedKey)})
	s.isComparing.Store(start.ComparedKey != nil)
	r.session.Store(s)
	r.startWorkers(ctx, tasks, r.changeJob, s.changes, &s.recent)
	if s.isComparing.Load() {
		r.startWorkers(ctx, tasks, r.comparisonJob, s.comparisons, nil)
		tasks.Go(func() error { return r.compareAllKeys(ctx, s) })
	}
	tasks.Go(func() error { return r.followFeed(ctx, s) })
	if r.StopsWhenCurrent {
		tasks.Go(func() error {
			target, err := r.Source.readTarget(ctx, start)
			if err == nil {
				s.target.Store(target)
			}
			return err
		})
	}
	tasks.Go(func() error { return r.storeCheckpoints(ctx, s) })
	tasks.Go(func() error { return r.superviseDestination(ctx) })
	return tasks.Wait()
}

// startWorkers takes a nil recent for a queue without events.
func (r *Replicator) startWorkers(ctx context.Context, tasks *errgroup.Group, job *bucketcopy.Job, q *queue, recent *recentStamps) {
	for range r.Concurrency {
		tasks.Go(func() error { return r.runWorker(ctx, job, q, recent) })
	}
}

func (r *Replicator) followFeed(ctx context.Context, s *session) error {
	for cursor := s.start.value; ; {
		page, err := r.Source.readPage(ctx, cursor)
		if err != nil {
			return err
		}
		works := make([]work, len(page.Events))
		for index, event := range page.Events {
			hasOnlyTags := event.Type == feedapi.TypeTagged || event.Type == feedapi.TypeUntagged
			works[index] = work{key: event.Key[len(r.Source.feed.Prefix):], sequencer: event.Sequencer, hasOnlyTags: hasOnlyTags}
			if event.Type.IsRemoval() {
				works[index].removalSequencer = event.Sequencer
			}
		}
		s.changes.addBatch(works, getPagePosition(page))
		cursor = page.Cursor
	}
}

// compareAllKeys writes nothing for a key that is equal or absent on both sides, and the cursor may have skipped its events. No stamp
// would then refuse a delayed write of a state in between, so it fences all earlier writes first.
func (r *Replicator) compareAllKeys(ctx context.Context, s *session) error {
	if err := r.Destination.fenceWrites(ctx); err != nil {
		return err
	}
	listedKey := *s.start.ComparedKey
	if err := r.Source.retryRequest(ctx, "list the keys", func() error {
		var works []work
		addBatch := func() {
			s.comparisons.addBatch(works, position{value: listedKey})
			works = nil
		}
		defer addBatch()
		for key, err := range r.comparisonJob.ListKeys(ctx, listedKey) {
			if err != nil {
				return err
			}
			listedKey, works = key, append(works, work{key: key, isNew: s.start.WasEmpty, mayDelete: s.deletesExtraKeys})
			if len(works) == comparisonBatchSize {
				addBatch()
			}
		}
		return nil
	}); err != nil {
		return err
	}
	s.comparisons.waitForBatches()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s.isComparing.Store(false)
	r.Logger.Info("all keys have been compared")
	if extraKeyCount := r.getCheckpoint().ExtraKeyCount; extraKeyCount > 0 {
		r.Logger.Warn("the destination has keys that the source lacks and may have lost; review them with `ecstore copy --dry-run --delete`, and then restore them with `ecstore copy --only-lost`, or remove them with --compare --delete",
			"count", extraKeyCount)
	}
	return nil
}

// getCheckpoint returns the progress of the present session.
func (r *Replicator) getCheckpoint() *checkpoint {
	s := r.session.Load()
	// The flag is read first, so that a finished comparison comes with all its failing keys.
	isComparing, changes, comparisons := s.isComparing.Load(), s.changes.getProgress(), s.comparisons.getProgress()
	current := &checkpoint{position: changes.passed, state: state{
		FailingKeys: append(changes.failingKeys, comparisons.failingKeys...), ExtraKeyCount: s.extraKeyOffset + r.comparisonJob.GetSummary().Extra,
	}}
	if isComparing {
		current.ComparedKey, current.WasEmpty = &comparisons.passed.value, s.start.WasEmpty
	}
	return current
}

// storeCheckpoints continues while the source cannot store them, because they only save work after a crash.
func (r *Replicator) storeCheckpoints(ctx context.Context, s *session) error {
	for interruptible.Sleep(ctx, checkpointInterval) {
		current := r.getCheckpoint()
		// A failback deletes the cursor, and this run must not bring it back.
		stored, err := r.Source.loadCheckpoint(ctx, r.cursorName)
		if err == nil && stored == nil {
			return fmt.Errorf("%w: the cursor %s of %s has been deleted", errRefused, r.cursorName, r.Source.location)
		} else if err == nil {
			err = r.Source.storeCheckpoint(ctx, r.cursorName, current)
		}
		switch target := s.target.Load(); {
		case ctx.Err() != nil:
		case err != nil && !isTransient(err):
			return fmt.Errorf("store the cursor: %w", err)
		case err != nil:
			r.Logger.Warn("the cursor could not be stored, which will be retried", "error", err)
		case current.ComparedKey != nil:
		case target != nil && target.isReachedBy(current.position):
			return describeCompletion(current)
		}
	}
	return ctx.Err()
}

// describeCompletion returns errCurrent only if the two sites are equal.
func describeCompletion(current *checkpoint) error {
	switch {
	case len(current.FailingKeys) > 0:
		return fmt.Errorf("the destination is current, except for %d keys that keep failing, such as %q", len(current.FailingKeys), current.FailingKeys[0].Key)
	case current.ExtraKeyCount > 0:
		return fmt.Errorf("the destination is current, but has kept %d keys that the source lacks and may have lost; restore them and pass --compare, or review them and pass --compare --delete", current.ExtraKeyCount)
	}
	return errCurrent
}

// superviseDestination does not stop the objects for a setting that the destination refuses.
func (r *Replicator) superviseDestination(ctx context.Context) error {
	for interruptible.Sleep(ctx, supervisionInterval) {
		attemptCtx, cancel := context.WithTimeout(ctx, time.Minute)
		err := r.checkDirection(attemptCtx, false)
		if err != nil && !isTransient(err) {
			cancel()
			return fmt.Errorf("check %s: %w", r.Destination.location, err)
		} else if err == nil {
			// No write succeeds while the record of runs is lost.
			err = errors.Join(r.copySettings(attemptCtx), r.Destination.bucket.JoinRun(attemptCtx))
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			r.failureCount.Add(1)
			r.Logger.Warn("the settings could not be checked or copied, which will be retried", "error", err)
		}
	}
	return ctx.Err()
}
