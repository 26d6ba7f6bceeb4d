package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc/connectivity"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/object"
)

// barrierInterval bounds the etcd reads of waitForCurrentCatalog to 200 per second and proxy.
const barrierInterval = 5 * time.Millisecond

var ErrNoLease = errors.New("the copy of the catalog may be incomplete without the control plane")

var ErrCatalogBehind = errors.New("this proxy knows of a change of the catalog that it cannot read")

// CheckCatalog returns an error while lookups fail because the copy of the catalog may lack a change. It does not block.
func (c *Client) CheckCatalog() error {
	if c.hasProbeFailed.Load() && !c.HasLease() && !c.isAccessConfirmed(c.ReadClocks(), 0) {
		return ErrCatalogUnconfirmed
	}
	return c.CheckKnownChanges()
}

// CheckKnownChanges returns an error while the copy of the catalog is known to lack a change, and below cluster version 3.
func (c *Client) CheckKnownChanges() error {
	current := c.State.Load()
	if err := current.ClusterMap.ClusterVersion.Require(format.MinOperational, "serving requests"); err != nil {
		return err
	}
	if current.KnownSequence > current.Catalog.LogSequence && (current.CatalogRevision == 0 || !c.HasLease()) {
		return ErrCatalogBehind
	}
	return nil
}

var _ catalog.Catalog = (*Client)(nil)

// GetAccessKey implements catalog.Catalog.
func (c *Client) GetAccessKey(ctx context.Context, id string) (*catalog.AccessKey, error) {
	return lookUpEntry(ctx, c, func(s *control.State) *catalog.AccessKey { return s.Catalog.AccessKeys[id] }, catalog.ErrNoSuchAccessKey)
}

// GetBucket implements catalog.Catalog.
func (c *Client) GetBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	return lookUpEntry(ctx, c, func(s *control.State) *catalog.Bucket { return s.Catalog.Buckets[name] }, catalog.ErrNoSuchBucket)
}

// lookUpEntry reports an entry as missing only when the replica is known to have every entry, which a lease proves.
func lookUpEntry[T any](ctx context.Context, c *Client, find func(*control.State) *T, errMissing error) (*T, error) {
	if err := c.ConfirmCatalog(ctx, catalogdb.MaxCatalogAge); err != nil {
		return nil, err
	}
	if entry := find(c.State.Load()); entry != nil {
		return entry, nil
	}
	if !c.HasLease() {
		return nil, ErrNoLease
	}
	// The entry may have arrived together with the lease.
	if entry := find(c.State.Load()); entry != nil {
		return entry, nil
	}
	return nil, errMissing
}

// ListBuckets implements catalog.Catalog. Without a lease it needs a new probe, because CreateBucket
// does not wait for such a proxy. No probe finds a bucket from before the log until the log has started.
func (c *Client) ListBuckets(ctx context.Context) ([]*catalog.Bucket, error) {
	controlPlaneError := ErrNoLease
	if c.HasLease() {
		controlPlaneError = c.waitForCurrentCatalog(ctx)
		if controlPlaneError != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if err := c.ConfirmCatalog(ctx, 0); err != nil {
		return nil, err
	}
	current := c.State.Load()
	if controlPlaneError != nil && current.Catalog.LogSequence == 0 && !current.AllowsLookahead {
		return nil, controlPlaneError
	}
	return current.Catalog.ListBuckets(), nil
}

// CreateBucket implements catalog.Catalog. On return, every proxy with a lease knows the bucket.
func (c *Client) CreateBucket(ctx context.Context, bucket catalog.Bucket) error {
	err := errNameReused
	for err == errNameReused {
		err = c.insertAfterDeletions(ctx, bucket)
	}
	if err != nil && err != catalog.ErrBucketExists {
		return err
	}
	// The creation of an existing bucket may have failed, or not yet finished, in these steps.
	return cmp.Or(c.WaitForReplicas(ctx), c.waitForCurrentCatalog(ctx), err)
}

var errNameReused = errors.New("another bucket with this name was deleted during its creation")

// insertAfterDeletions first waits until no proxy can use a deleted bucket with the same name. The objects of the two buckets then
// share no Last-Modified either, which the store could not mark as ambiguous.
func (c *Client) insertAfterDeletions(ctx context.Context, bucket catalog.Bucket) error {
	awaitedCount, err := c.CountDeletions(ctx, bucket.Name)
	if err == nil && awaitedCount > 0 {
		err = c.flushLog(ctx)
		if err == nil {
			err = c.StoreEmptyEntry()
		}
		if err == nil {
			err = c.WaitForAllProxies(ctx)
		}
	}
	if err != nil {
		return err
	}
	insertion := NewInsertion(bucket)
	return c.editCatalog(ctx, catalogdb.Edit{Key: insertion.Key, Apply: func(contents catalog.Contents) error {
		if deletionCount, err := c.CountDeletions(ctx, bucket.Name); err != nil || deletionCount > awaitedCount {
			return cmp.Or(err, errNameReused)
		}
		return insertion.Apply(contents)
	}})
}

func NewInsertion(bucket catalog.Bucket) catalogdb.Edit {
	return catalogdb.Edit{Key: control.BucketPrefix + bucket.Name, Apply: func(contents catalog.Contents) error {
		if contents.Buckets[bucket.Name] != nil {
			return catalog.ErrBucketExists
		}
		contents.Buckets[bucket.Name] = &bucket
		return nil
	}}
}

// UpdateBucket implements catalog.Catalog. This client sees the change on return, and others when
// their watch delivers it, or without a lease within MaxCatalogAge.
func (c *Client) UpdateBucket(ctx context.Context, bucket *catalog.Bucket, update func(*catalog.Bucket)) error {
	err := c.ChangeBucket(ctx, bucket, "", func(current *catalog.Bucket) (*catalog.Bucket, error) {
		update(current)
		return current, nil
	})
	if err != nil {
		return err
	}
	return c.StoreEmptyEntry()
}

// DeleteBucket implements catalog.Catalog, with the visibility of UpdateBucket.
func (c *Client) DeleteBucket(ctx context.Context, marked *catalog.Bucket) error {
	err := c.ChangeBucket(ctx, marked, marked.FormatKey(""), func(current *catalog.Bucket) (*catalog.Bucket, error) {
		if current.DeletionToken != marked.DeletionToken {
			return nil, catalog.ErrDeletionCanceled
		}
		return nil, nil
	})
	if err != nil {
		return err
	}
	if err := c.Log.StoreDeletion(marked.FormatKey("")); err != nil {
		slog.Warn("cannot record the deletion of a bucket on the storage servers", "bucket", marked.Name, "error", err)
	}
	return c.StoreEmptyEntry()
}

// IsPrefixDeleted implements catalog.Catalog. A restore discards the record in etcd, but not that on the storage servers.
func (c *Client) IsPrefixDeleted(ctx context.Context, keyPrefix string) (bool, error) {
	if isDeleted, err := c.DB.IsPrefixDeleted(ctx, keyPrefix); isDeleted || err != nil {
		return isDeleted, err
	} else if isRecorded, err := c.Log.HasDeletion(keyPrefix); !isRecorded {
		return false, err
	} else if _, err := c.CheckLogEnd(ctx, c.Log); err != nil {
		return false, err
	}
	return c.IsPrefixUnused(ctx, keyPrefix, control.HasRevision(control.RestoredSequenceKey, 0))
}

// ChangeBucket replaces the current state of bucket with the result of decide, or deletes it if that is nil.
func (c *Client) ChangeBucket(ctx context.Context, bucket *catalog.Bucket, deletedPrefix string, decide func(current *catalog.Bucket) (*catalog.Bucket, error)) error {
	return c.editCatalog(ctx, catalogdb.Edit{Key: control.BucketPrefix + bucket.Name, DeletedPrefix: deletedPrefix, Apply: func(contents catalog.Contents) (err error) {
		if !bucket.HasSameIdentity(contents.Buckets[bucket.Name]) {
			return catalog.ErrNoSuchBucket
		}
		contents.Buckets[bucket.Name], err = decide(contents.Buckets[bucket.Name])
		return err
	}})
}

// editCatalog returns nil once the log and the client's copy have the change. It returns catalog.ErrBucketExists
// only once the log has that bucket.
func (c *Client) editCatalog(ctx context.Context, edit catalogdb.Edit) (err error) {
	if edit.Proof, err = catalogdb.ProbeClient(ctx, c.State.Load().CatalogRevision); err != nil {
		return err
	}
	var revision int64
	err = c.writeLogExclusively(ctx, func() (err error) {
		if err := c.checkLogSpace(ctx); err != nil {
			edit = edit.RestrictToWithdrawal(err)
		}
		revision, err = c.ChangeCatalog(ctx, c.Log, edit)
		return err
	})
	if err != nil {
		return err
	}
	return c.waitForCatalogRevision(ctx, revision)
}

// checkLogSpace fails while full servers refuse the trimming of the log, whose entries would then exhaust their reserve.
func (c *Client) checkLogSpace(ctx context.Context) error {
	if !c.Log.LacksSnapshotSpace() {
		return nil
	} else {
		c.TrimLog(ctx, c.Log, c.State.Load().Catalog.LogSequence)
		if c.Log.LacksSnapshotSpace() {
			return fmt.Errorf("trim the catalog's log: %w", object.ErrNoSpace)
		}
	}
	return nil
}

func (c *Client) waitForCatalogRevision(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancel()
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	for c.State.Load().CatalogRevision < revision {
		select {
		case <-changes:
		case <-ctx.Done():
			c.RequestRefresh()
			return fmt.Errorf("wait for catalog revision %d: %w", revision, ctx.Err())
		}
	}
	return nil
}

// catalogBarrier lets concurrent lookups share one linearizable read. A lookup joins only a round
// that has not started, so the read begins after the lookup did.
type catalogBarrier struct {
	mutex     sync.Mutex
	nextRound *barrierRound
	// roundMutex admits one running round.
	roundMutex sync.Mutex
}

type barrierRound struct {
	done chan struct{}
	err  error
}

// waitForCurrentCatalog returns once the replica has every change that completed before the call.
func (c *Client) waitForCurrentCatalog(ctx context.Context) error {
	if c.Etcd.ActiveConnection().GetState() == connectivity.TransientFailure {
		return c.WrapError(errors.New("no member is reachable"))
	}
	c.barrier.mutex.Lock()
	round := c.barrier.nextRound
	if round == nil {
		round = &barrierRound{done: make(chan struct{})}
		c.barrier.nextRound = round
		go c.runBarrierRound(round)
	}
	c.barrier.mutex.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) runBarrierRound(round *barrierRound) {
	c.barrier.roundMutex.Lock()
	defer c.barrier.roundMutex.Unlock()
	c.barrier.mutex.Lock()
	c.barrier.nextRound = nil
	c.barrier.mutex.Unlock()

	_, revision, err := c.ReadValue(c.Lifetime, control.CatalogRevisionKey, control.ErrNotInitialized)
	if err == nil {
		err = c.waitForCatalogRevision(c.Lifetime, revision)
	}
	round.err = err
	close(round.done)
	interruptible.Sleep(c.Lifetime, barrierInterval)
}
