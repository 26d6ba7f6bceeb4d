package control

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"ecstore/internal/placement"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// refreshDelay gives the watch time to deliver the map before RequestRefresh restarts it.
	refreshDelay = time.Second
)

// synchronize follows etcd until Close. It sends errClusterMismatch to mismatches.
func (c *Client) synchronize(mismatches chan<- error) {
	delay := minRetryDelay
	for {
		revision, err := c.loadState()
		if err == nil {
			delay = minRetryDelay
			err = c.watchState(revision)
		}
		if errors.Is(err, errClusterMismatch) && len(mismatches) == 0 {
			mismatches <- err
		}
		if err != nil && c.lifetime.Err() == nil {
			slog.Warn("not synchronized with the control plane", "error", err)
		}
		if !sleep(c.lifetime, delay/2+rand.N(delay)) {
			return
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

func (c *Client) getWatchedPrefix() string {
	if c.options.WithCatalog {
		return watchedPrefix
	}
	return clusterPrefix
}

// loadState publishes the current state and returns its etcd revision.
func (c *Client) loadState() (int64, error) {
	// The range starts behind mapDeltaKey, which is as large as the map in a new cluster.
	response, err := c.commit(c.lifetime, nil,
		clientv3.OpGet(mapVersionKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(clusterPrefix))),
		clientv3.OpGet(catalogPrefix, clientv3.WithRange(c.getCatalogEnd())))
	if err != nil {
		return 0, err
	}
	next := newState()
	var identity *mapIdentity
	for _, result := range response.Responses {
		for _, entry := range result.GetResponseRange().Kvs {
			if string(entry.Key) == mapVersionKey {
				identity, err = decodeJSON[mapIdentity](entry.Key, entry.Value)
			} else {
				err = next.applyKey(entry)
			}
			if err != nil {
				return 0, err
			}
		}
	}
	if identity == nil {
		return 0, ErrNotInitialized
	}
	if next.clusterMap, err = c.reconcileMap(*identity); err != nil {
		return 0, err
	}
	if next.isReplayPending {
		// The backup may grant access that has been withdrawn since.
		next.catalog, next.catalogRevision = cmp.Or(c.state.Load(), newState()).catalog, 0
	}
	c.publishState(next)
	return response.Header.Revision, nil
}

// getCatalogEnd returns the end of the range of catalog keys to load, which may be empty.
func (c *Client) getCatalogEnd() string {
	if c.options.WithCatalog {
		return clientv3.GetPrefixRangeEnd(catalogPrefix)
	}
	return catalogPrefix
}

// reconcileMap returns the newer of the local map and the one in etcd. The local one is newer only
// after a restore from backup; uploading it brings back the epochs that the servers have adopted.
func (c *Client) reconcileMap(remote mapIdentity) (*placement.Map, error) {
	current := c.state.Load()
	if current == nil {
		return c.readMap(c.lifetime)
	}
	local := current.clusterMap
	switch {
	case local.ClusterID != remote.ClusterID:
		return nil, fmt.Errorf("%w: %s has cluster ID %q and the control plane has %q",
			errClusterMismatch, c.options.Directory, local.ClusterID, remote.ClusterID)
	case local.Version < remote.Version:
		return c.readMap(c.lifetime)
	case local.Version > remote.Version:
		slog.Warn("uploading the local map to a restored control plane", "map_version", local.Version, "restored_version", remote.Version)
		_, err := c.updateValue(c.lifetime, mapVersionKey, ErrNotInitialized, func(value []byte) ([]clientv3.Op, error) {
			latest, err := decodeJSON[mapIdentity]([]byte(mapVersionKey), value)
			if err != nil || latest.Version >= local.Version {
				return nil, err
			}
			return putMap(local, local), nil
		})
		return local, err
	}
	return local, nil
}

// watchState applies the changes after revision. It returns when the state must be loaded again.
func (c *Client) watchState(revision int64) error {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	go c.serveRefreshRequests(ctx, cancel)
	return c.watchPrefix(ctx, c.getWatchedPrefix(), revision, c.applyEvents)
}

// watchPrefix passes the events after revision to apply, until it fails, ctx ends or the connection is lost.
func (c *Client) watchPrefix(ctx context.Context, prefix string, revision int64, apply func([]*clientv3.Event) error) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// etcd's client resumes a watch by revision after a reconnection. A restored control plane
	// starts again from revision 1, where such a watch would wait silently.
	go func() {
		c.etcd.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready)
		cancel()
	}()
	responses := c.etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	for {
		// etcd's client does not close responses while its stream waits for a connection to send on.
		select {
		case <-ctx.Done():
			return nil
		case response, isOpen := <-responses:
			if err := response.Err(); err != nil || !isOpen {
				return err
			}
			if err := apply(response.Events); err != nil {
				return err
			}
		}
	}
}

func (c *Client) serveRefreshRequests(ctx context.Context, restartWatch func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.refreshRequests:
		}
		version := c.GetMap().Version
		if sleep(ctx, refreshDelay) && c.GetMap().Version == version {
			restartWatch()
		}
	}
}

func (c *Client) applyEvents(events []*clientv3.Event) error {
	next := c.state.Load().clone()
	for _, event := range events {
		if next.catalogRevision == 0 && bytes.HasPrefix(event.Kv.Key, []byte(catalogPrefix)) {
			return errors.New("the catalog has changed, and the local copy is not from the control plane")
		}
		var err error
		switch key, value := event.Kv.Key, event.Kv.Value; string(key) {
		case mapDeltaKey:
			if changed, err := placement.ApplyDelta(next.clusterMap, value); err == nil && changed.Version > next.clusterMap.Version {
				next.clusterMap = changed
			}
		case mapVersionKey:
			// This key follows the delta in its transaction and detects one that did not apply.
			var identity *mapIdentity
			if identity, err = decodeJSON[mapIdentity](key, value); err == nil && identity.Version > next.clusterMap.Version {
				next.clusterMap, err = c.reconcileMap(*identity)
			}
		default:
			err = next.applyKey(event.Kv)
		}
		if err != nil {
			return err
		}
	}
	c.publishState(next)
	return nil
}
