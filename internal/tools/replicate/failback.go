package replicate

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/feedclient"
)

// beginFailback gives each key that the destination has changed since reverse the state of the source. The source's feed has
// all other differences.
func (r *Replicator) beginFailback(ctx context.Context, promotion, reverse *checkpoint) (*checkpoint, error) {
	var start *checkpoint
	var err error
	// A failback that is refused changes nothing, not even a rule.
	if !r.Overwrites {
		if start, err = r.discardUnreplicatedChanges(ctx, promotion, reverse); err != nil {
			return nil, err
		}
	}
	// An expiry after the end of the destination's feed has been read would never be undone.
	hadExpiry, err := r.stopExpiry(ctx)
	if err == nil && (start == nil || hadExpiry) {
		start, err = r.discardUnreplicatedChanges(ctx, promotion, reverse)
	}
	if err != nil {
		return nil, err
	}
	return r.Source.writeCheckpoint(ctx, r.cursorName, start)
}

// discardUnreplicatedChanges returns the first checkpoint of the failback. Without Overwrites, it writes nothing, and fails if there are any.
func (r *Replicator) discardUnreplicatedChanges(ctx context.Context, promotion, reverse *checkpoint) (*checkpoint, error) {
	// Storing the cursor again yields the destination's time, which its watermarks have. This machine's clock can be behind that.
	reverse, err := r.Destination.writeCheckpoint(ctx, r.Source.formatCursorName(), reverse)
	if err == nil && r.Overwrites {
		err = r.Destination.joinRun(ctx)
	}
	if err != nil {
		return nil, err
	}
	job := r.newJob()
	job.Overwrites = true
	job.IsDryRun, job.ReportChange = !r.Overwrites, func(_, key string) { r.ReportDiscardedKey(key) }
	start := &checkpoint{position: promotion.position, state: state{IsFailingBack: true}}
	start.FailingKeys, err = r.compareUnreplicatedKeys(ctx, job, reverse)
	hasExpired := feedclient.HasCode(err, s3err.CursorExpired)
	if err != nil && !hasExpired {
		return nil, err
	}
	summary := job.GetSummary()
	differenceCount := summary.Copied + summary.Retagged + summary.Deleted + int64(len(start.FailingKeys))
	needsComparison := hasExpired || reverse.ComparedKey != nil || reverse.ExtraKeyCount > 0
	for _, failing := range start.FailingKeys {
		r.ReportDiscardedKey(failing.Key)
	}
	switch {
	case needsComparison && !r.Overwrites:
		return nil, fmt.Errorf("%w: the feed of %s does not show all unreplicated changes, because it has lost events or a comparison was unfinished or found extra keys; review them with `ecstore copy --dry-run --delete --overwrite`, and pass --overwrite to compare all keys",
			errRefused, r.Destination.location)
	case differenceCount > 0 && !r.Overwrites:
		return nil, fmt.Errorf("%w: %s has changed the %d printed keys after their last replication; save what you need of them, and pass --overwrite to discard those changes",
			errRefused, r.Destination.location, differenceCount)
	case needsComparison:
		start.ComparedKey = new("")
	}
	r.Logger.Info("starting the failback", "cursor", r.cursorName, "discarded_keys", differenceCount)
	return start, nil
}

// compareUnreplicatedKeys returns the keys that it could not compare.
func (r *Replicator) compareUnreplicatedKeys(ctx context.Context, job *bucketcopy.Job, reverse *checkpoint) ([]failingKey, error) {
	target, err := r.Destination.readTarget(ctx, reverse)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers, ctx := errgroup.WithContext(ctx)
	q := newQueue(ctx, maxQueuedKeys, position{})
	r.startWorkers(ctx, workers, job, q, nil)
	// A key with several events would otherwise be reported several times. The events span about the lag at the failover.
	isAdded := map[string]bool{}
	addKeys := func(count int, getKey func(int) string) {
		var works []work
		for index := range count {
			if key := getKey(index); !isAdded[key] {
				isAdded[key], works = true, append(works, work{key: key, mayDelete: true})
			}
		}
		q.addBatch(works, position{})
	}
	addKeys(len(reverse.FailingKeys), func(index int) string { return reverse.FailingKeys[index].Key })
	var readError error
	for next := reverse.position; readError == nil && !target.isReachedBy(next); {
		var page *feedapi.Page
		page, readError = r.Destination.readPage(ctx, next.value)
		if readError == nil {
			addKeys(len(page.Events), func(index int) string { return page.Events[index].Key[len(r.Destination.feed.Prefix):] })
			next = getPagePosition(page)
		}
	}
	q.waitForBatches()
	failingKeys, interruption := q.getProgress().failingKeys, context.Cause(ctx)
	cancel()
	_ = workers.Wait() // The first error of a worker is the interruption.
	if interruption != nil {
		return nil, interruption
	}
	return failingKeys, readError
}
