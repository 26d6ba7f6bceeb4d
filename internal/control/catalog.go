package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// barrierInterval bounds the etcd reads of waitForCurrentCatalog to 200 per second and proxy.
const barrierInterval = 5 * time.Millisecond

var errNoLease = errors.New("the copy of the catalog may be incomplete without the control plane")

var errCatalogBehind = errors.New("this proxy knows of a change of the catalog that it cannot read")

// CheckCatalog returns an error while lookups fail because the copy of the catalog may lack a change. It does not block.
func (c *Client) CheckCatalog() error {
	if c.hasProbeFailed.Load() && !c.HasLease() && !c.isAccessConfirmed(c.readClocks(), 0) {
		return errCatalogUnconfirmed
	}
	return c.checkKnownChanges()
}

// checkKnownChanges returns an error while the copy of the catalog is known to lack a change, and below cluster version 3.
func (c *Client) checkKnownChanges() error {
	current := c.state.Load()
	if err := current.clusterMap.ClusterVersion.Require(format.MinOperational, "serving requests"); err != nil {
		return err
	}
	if current.knownSequence > current.catalog.LogSequence && (current.catalogRevision == 0 || !c.HasLease()) {
		return errCatalogBehind
	}
	return nil
}

var _ catalog.Catalog = (*Client)(nil)

// GetAccessKey implements catalog.Catalog.
func (c *Client) GetAccessKey(ctx context.Context, id string) (*catalog.AccessKey, error) {
	return lookUpEntry(ctx, c, func(s *state) *catalog.AccessKey { return s.catalog.AccessKeys[id] }, catalog.ErrNoSuchAccessKey)
}

// GetBucket implements catalog.Catalog.
func (c *Client) GetBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	return lookUpEntry(ctx, c, func(s *state) *catalog.Bucket { return s.catalog.Buckets[name] }, catalog.ErrNoSuchBucket)
}

// lookUpEntry reports an entry as missing only when the replica is known to have every entry, which a lease proves.
func lookUpEntry[T any](ctx context.Context, c *Client, find func(*state) *T, errMissing error) (*T, error) {
	if err := c.confirmCatalog(ctx, maxCatalogAge); err != nil {
		return nil, err
	}
	if entry := find(c.state.Load()); entry != nil {
		return entry, nil
	}
	if !c.HasLease() {
		return nil, errNoLease
	}
	// The entry may have arrived together with the lease.
	if entry := find(c.state.Load()); entry != nil {
		return entry, nil
	}
	return nil, errMissing
}

// ListBuckets implements catalog.Catalog. Without a lease it needs a new probe, because CreateBucket
// does not wait for such a proxy. No probe finds a bucket from before the log until the log has started.
func (c *Client) ListBuckets(ctx context.Context) ([]*catalog.Bucket, error) {
	controlPlaneError := errNoLease
	if c.HasLease() {
		controlPlaneError = c.waitForCurrentCatalog(ctx)
		if controlPlaneError != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if err := c.confirmCatalog(ctx, 0); err != nil {
		return nil, err
	}
	current := c.state.Load()
	if controlPlaneError != nil && current.catalog.LogSequence == 0 && !current.allowsLookahead {
		return nil, controlPlaneError
	}
	return current.catalog.ListBuckets(), nil
}

// ReadBucket returns the named bucket, or catalog.ErrNoSuchBucket.
func (o *Operator) ReadBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	s, err := o.readState(ctx, clientv3.OpGet(bucketPrefix+name))
	if err != nil {
		return nil, err
	} else if s.catalog.Buckets[name] == nil {
		return nil, fmt.Errorf("%w: %q", catalog.ErrNoSuchBucket, name)
	}
	return s.catalog.Buckets[name], nil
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
	awaitedCount, err := c.countDeletions(ctx, bucket.Name)
	if err == nil && awaitedCount > 0 {
		err = c.flushLog(ctx)
		if err == nil {
			err = c.storeEmptyEntry()
		}
		if err == nil {
			err = c.WaitForAllProxies(ctx)
		}
	}
	if err != nil {
		return err
	}
	insertion := newInsertion(bucket)
	return c.editCatalog(ctx, catalogEdit{key: insertion.key, apply: func(contents catalog.Contents) error {
		if deletionCount, err := c.countDeletions(ctx, bucket.Name); err != nil || deletionCount > awaitedCount {
			return cmp.Or(err, errNameReused)
		}
		return insertion.apply(contents)
	}})
}

// countDeletions returns the number of deleted buckets that have had name, or 0 while it is in use.
func (d catalogDatabase) countDeletions(ctx context.Context, name string) (int64, error) {
	response, err := d.commit(ctx, []clientv3.Cmp{hasRevision(bucketPrefix+name, 0)},
		clientv3.OpGet(deletedBucketPrefix+name+"/", clientv3.WithCountOnly()),
		clientv3.OpGet(deletedBucketPrefix+name+":", clientv3.WithPrefix(), clientv3.WithCountOnly()))
	if err != nil || !response.Succeeded {
		return 0, err
	}
	return response.Responses[0].GetResponseRange().Count + response.Responses[1].GetResponseRange().Count, nil
}

// InsertBucket adds bucket to a new cluster whose storage servers have not started, or returns catalog.ErrBucketExists.
// The first entry of the log then includes it.
func (o *Operator) InsertBucket(ctx context.Context, bucket catalog.Bucket) error {
	m, err := o.ReadMap(ctx)
	if err != nil {
		return err
	}
	key := bucketPrefix + bucket.Name
	contents := catalog.Contents{Buckets: map[string]*catalog.Bucket{bucket.Name: &bucket}}
	conditions := []clientv3.Cmp{hasRevision(key, 0), hasRevision(logSequenceKey, 0), hasRevision(restoredSequenceKey, 0)}
	response, err := o.commit(ctx, conditions, append(putEntries(contents, m.ClusterVersion), touchCatalog())...)
	if err != nil || response.Succeeded {
		return err
	}
	_, _, err = o.readValue(ctx, key, fmt.Errorf("cannot insert bucket %q directly, because the catalog's log has started: create it through a proxy", bucket.Name))
	return cmp.Or(err, catalog.ErrBucketExists)
}

func newInsertion(bucket catalog.Bucket) catalogEdit {
	return catalogEdit{key: bucketPrefix + bucket.Name, apply: func(contents catalog.Contents) error {
		if contents.Buckets[bucket.Name] != nil {
			return catalog.ErrBucketExists
		}
		contents.Buckets[bucket.Name] = &bucket
		return nil
	}}
}

// UpdateBucket implements catalog.Catalog. This client sees the change on return, and others when
// their watch delivers it, or without a lease within maxCatalogAge.
func (c *Client) UpdateBucket(ctx context.Context, bucket *catalog.Bucket, update func(*catalog.Bucket)) error {
	err := c.changeBucket(ctx, bucket, "", func(current *catalog.Bucket) (*catalog.Bucket, error) {
		update(current)
		return current, nil
	})
	if err != nil {
		return err
	}
	return c.storeEmptyEntry()
}

// DeleteBucket implements catalog.Catalog, with the visibility of UpdateBucket.
func (c *Client) DeleteBucket(ctx context.Context, marked *catalog.Bucket) error {
	err := c.changeBucket(ctx, marked, marked.FormatKey(""), func(current *catalog.Bucket) (*catalog.Bucket, error) {
		if current.DeletionToken != marked.DeletionToken {
			return nil, catalog.ErrDeletionCanceled
		}
		return nil, nil
	})
	if err != nil {
		return err
	}
	if err := c.log.StoreDeletion(marked.FormatKey("")); err != nil {
		slog.Warn("cannot record the deletion of a bucket on the storage servers", "bucket", marked.Name, "error", err)
	}
	return c.storeEmptyEntry()
}

// IsPrefixDeleted implements catalog.Catalog. A restore discards the record in etcd, but not that on the storage servers.
func (c *Client) IsPrefixDeleted(ctx context.Context, keyPrefix string) (bool, error) {
	if isDeleted, err := c.catalogDatabase.IsPrefixDeleted(ctx, keyPrefix); isDeleted || err != nil {
		return isDeleted, err
	} else if isRecorded, err := c.log.HasDeletion(keyPrefix); !isRecorded {
		return false, err
	} else if _, err := c.checkLogEnd(ctx, c.log); err != nil {
		return false, err
	}
	return c.isPrefixUnused(ctx, keyPrefix, hasRevision(restoredSequenceKey, 0))
}

// IsPrefixDeleted uses only the record in etcd.
func (d catalogDatabase) IsPrefixDeleted(ctx context.Context, keyPrefix string) (bool, error) {
	return d.isPrefixUnused(ctx, keyPrefix, hasKey(deletedBucketPrefix+keyPrefix))
}

// isPrefixUnused reports whether condition holds, and no bucket has keyPrefix.
func (d catalogDatabase) isPrefixUnused(ctx context.Context, keyPrefix string, condition clientv3.Cmp) (bool, error) {
	name, _, _ := catalog.ParseKey(keyPrefix)
	response, err := d.commit(ctx, []clientv3.Cmp{condition}, clientv3.OpGet(bucketPrefix+name))
	if err != nil || !response.Succeeded {
		return false, err
	}
	// The loss of entries of the log can revive the bucket, and buckets without an ID share keyPrefix.
	for _, entry := range response.Responses[0].GetResponseRange().Kvs {
		bucket, err := decodeJSON[catalog.Bucket](entry.Key, entry.Value)
		if err != nil || bucket.FormatKey("") == keyPrefix {
			return false, err
		}
	}
	return true, nil
}

// changeBucket replaces the current state of bucket with the result of decide, or deletes it if that is nil.
func (c *Client) changeBucket(ctx context.Context, bucket *catalog.Bucket, deletedPrefix string, decide func(current *catalog.Bucket) (*catalog.Bucket, error)) error {
	return c.editCatalog(ctx, catalogEdit{key: bucketPrefix + bucket.Name, deletedPrefix: deletedPrefix, apply: func(contents catalog.Contents) (err error) {
		if !bucket.HasSameIdentity(contents.Buckets[bucket.Name]) {
			return catalog.ErrNoSuchBucket
		}
		contents.Buckets[bucket.Name], err = decide(contents.Buckets[bucket.Name])
		return err
	}})
}

// editCatalog returns nil once the log and the client's copy have the change. It returns catalog.ErrBucketExists
// only once the log has that bucket.
func (c *Client) editCatalog(ctx context.Context, edit catalogEdit) (err error) {
	if edit.proof, err = probeClient(ctx, c.state.Load().catalogRevision); err != nil {
		return err
	}
	var revision int64
	err = c.writeLogExclusively(ctx, func() (err error) {
		if err := c.checkLogSpace(ctx); err != nil {
			edit = edit.restrictToWithdrawal(err)
		}
		revision, err = c.changeCatalog(ctx, c.log, edit)
		return err
	})
	if err != nil {
		return err
	}
	return c.waitForCatalogRevision(ctx, revision)
}

// checkLogSpace fails while full servers refuse the trimming of the log, whose entries would then exhaust their reserve.
func (c *Client) checkLogSpace(ctx context.Context) error {
	if !c.log.LacksSnapshotSpace() {
		return nil
	} else {
		c.trimLog(ctx, c.log, c.state.Load().catalog.LogSequence)
		if c.log.LacksSnapshotSpace() {
			return fmt.Errorf("trim the catalog's log: %w", object.ErrNoSpace)
		}
	}
	return nil
}

// restrictToWithdrawal returns an edit that fails with refusal unless it removes the policy or the public ACL of a bucket.
// Neither can be set again meanwhile, so these edits add at most two entries per bucket to the log.
func (e catalogEdit) restrictToWithdrawal(refusal error) catalogEdit {
	apply, name := e.apply, strings.TrimPrefix(e.key, bucketPrefix)
	e.apply = func(contents catalog.Contents) error {
		var previous catalog.Bucket
		if bucket := contents.Buckets[name]; bucket != nil {
			previous = *bucket
		}
		if err := apply(contents); err != nil {
			return err
		}
		if next := contents.Buckets[name]; next != nil && (previous.Policy != "" && next.Policy == "" || previous.PublicRead && !next.PublicRead) {
			return nil
		}
		return refusal
	}
	return e
}

func (c *Client) waitForCatalogRevision(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	for c.state.Load().catalogRevision < revision {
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
	if c.etcd.ActiveConnection().GetState() == connectivity.TransientFailure {
		return c.wrapError(errors.New("no member is reachable"))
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

	_, revision, err := c.readValue(c.lifetime, catalogRevisionKey, ErrNotInitialized)
	if err == nil {
		err = c.waitForCatalogRevision(c.lifetime, revision)
	}
	round.err = err
	close(round.done)
	sleep(c.lifetime, barrierInterval)
}
