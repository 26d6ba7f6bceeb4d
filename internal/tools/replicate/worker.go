package replicate

import (
	"context"
	"encoding/hex"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/tools/bucketcopy"
)

// comparedFailureCount is the number of failures after which an attempt reads the destination first, which repairs an unreadable key.
const comparedFailureCount = 3

// runWorker returns nil once q is closed, or an error that every key would get.
func (r *Replicator) runWorker(ctx context.Context, job *bucketcopy.Job, q *queue, recent *recentStamps) error {
	for t := q.takeTask(); t != nil; t = q.takeTask() {
		err := attemptTask(ctx, job, t, recent)
		if bucketcopy.IsAccessError(err) {
			return fmt.Errorf("key %q: %w", t.key, err)
		}
		if err != nil && ctx.Err() == nil {
			r.failureCount.Add(1)
			r.keyWarnings.Do(func() { r.Logger.Warn("a key has failed and will be retried", "key", t.key, "error", err) })
			// The worker waits, and not only the key, so that an outage does not turn the whole queue into requests.
			interruptible.Sleep(ctx, 50*time.Millisecond<<min(t.failureCount, 4))
		}
		q.finishTask(t, err == nil)
	}
	return nil
}

func attemptTask(ctx context.Context, job *bucketcopy.Job, t *task, recent *recentStamps) error {
	change := bucketcopy.Change{Key: t.key, MayDelete: t.mayDelete, RemovalSequencer: t.removalSequencer}
	if t.isNew && t.failureCount == 0 {
		_, err := job.CopyChange(ctx, change)
		return err
	}
	if t.sequencer == "" || t.failureCount >= comparedFailureCount {
		change.RequiresStamp = t.failureCount > 0 // The write of a failed attempt can still take effect.
		return job.CompareKey(ctx, change)
	}
	copied := recent.getStamp(t.key)
	if sequencer := copied.GetSequencer(); !copied.IsZero() && t.sequencer <= hex.EncodeToString(sequencer[:]) {
		return nil // An earlier attempt has read the state of the event, or a newer one.
	}
	change.HasOnlyTags, change.Copied = t.hasOnlyTags, copied
	copied, err := job.CopyChange(ctx, change)
	if err == nil {
		recent.setStamp(t.key, copied)
	}
	return err
}

// recentStamps remembers what the latest attempts have copied. An attempt often reads a state whose event is still to come.
// The zero value is empty.
type recentStamps struct {
	slots [1 << 16]struct {
		mutex sync.Mutex
		key   string
		stamp stamp.Stamp
	}
}

var recentSeed = maphash.MakeSeed()

// getStamp returns the zero Stamp for an unknown key.
func (r *recentStamps) getStamp(key string) stamp.Stamp {
	slot := &r.slots[uint16(maphash.String(recentSeed, key))]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.key != key {
		return stamp.Stamp{}
	}
	return slot.stamp
}

func (r *recentStamps) setStamp(key string, copied stamp.Stamp) {
	slot := &r.slots[uint16(maphash.String(recentSeed, key))]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.key, slot.stamp = key, copied
}
