package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"ecstore/internal/control/catalog"
)

// barrierInterval bounds the etcd reads that unknown names cause to 200 per second and proxy.
const barrierInterval = 5 * time.Millisecond

var _ catalog.Catalog = (*Client)(nil)

// GetAccessKey implements catalog.Catalog.
func (c *Client) GetAccessKey(ctx context.Context, id string) (*catalog.AccessKey, error) {
	return lookUpEntry(ctx, c, func(s *state) *catalog.AccessKey { return s.accessKeys[id] }, catalog.ErrNoSuchAccessKey)
}

// GetBucket implements catalog.Catalog.
func (c *Client) GetBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	return lookUpEntry(ctx, c, func(s *state) *catalog.Bucket { return s.buckets[name] }, catalog.ErrNoSuchBucket)
}

// lookUpEntry reports an entry as missing only when the replica is known to be current.
func lookUpEntry[T any](ctx context.Context, c *Client, find func(*state) *T, errMissing error) (*T, error) {
	if entry := find(c.state.Load()); entry != nil {
		return entry, nil
	}
	if err := c.waitForCurrentCatalog(ctx); err != nil {
		return nil, err
	}
	if entry := find(c.state.Load()); entry != nil {
		return entry, nil
	}
	return nil, errMissing
}

// ListBuckets implements catalog.Catalog. While the control plane is down it lists the last known
// buckets, which are the ones that GetBucket serves.
func (c *Client) ListBuckets(ctx context.Context) ([]*catalog.Bucket, error) {
	if err := c.waitForCurrentCatalog(ctx); err != nil && ctx.Err() != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Values(c.state.Load().buckets), func(a, b *catalog.Bucket) int { return cmp.Compare(a.Name, b.Name) }), nil
}

// CreateBucket implements catalog.Catalog.
func (c *Client) CreateBucket(ctx context.Context, bucket catalog.Bucket) error {
	_, err := c.createCatalogEntry(ctx, bucketPrefix+bucket.Name, bucket, catalog.ErrBucketExists)
	return err
}

// UpdateBucket implements catalog.Catalog. This client sees the change on return, and others when
// their watch delivers it.
func (c *Client) UpdateBucket(ctx context.Context, name string, update func(*catalog.Bucket)) error {
	return c.changeBucket(ctx, name, func(key string, bucket *catalog.Bucket) (clientv3.Op, error) {
		update(bucket)
		return clientv3.OpPut(key, encodeJSON(bucket)), nil
	})
}

// DeleteBucket implements catalog.Catalog, with the visibility of UpdateBucket.
func (c *Client) DeleteBucket(ctx context.Context, name, deletionToken string) error {
	return c.changeBucket(ctx, name, func(key string, bucket *catalog.Bucket) (clientv3.Op, error) {
		if bucket.DeletionToken != deletionToken {
			return clientv3.Op{}, catalog.ErrDeletionCanceled
		}
		return clientv3.OpDelete(key), nil
	})
}

// changeBucket applies the operation that decide returns, if the bucket has not changed meanwhile.
func (c *Client) changeBucket(ctx context.Context, name string, decide func(key string, bucket *catalog.Bucket) (clientv3.Op, error)) error {
	key := bucketPrefix + name
	revision, err := c.updateValue(ctx, key, catalog.ErrNoSuchBucket, func(value []byte) ([]clientv3.Op, error) {
		bucket, err := decodeJSON[catalog.Bucket]([]byte(key), value)
		if err != nil {
			return nil, err
		}
		operation, err := decide(key, bucket)
		return []clientv3.Op{operation, touchCatalog()}, err
	})
	if err != nil {
		return err
	}
	return c.waitForCatalogRevision(ctx, revision)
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
