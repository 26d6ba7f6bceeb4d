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

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// refreshDelay gives the watch time to deliver the map before RequestRefresh restarts it.
	refreshDelay = time.Second
)

// synchronize follows etcd until Close. It sends errClusterMismatch to mismatches, unless an earlier load has
// shown that the directory is right: the control plane is then the wrong one, and counts as unreachable.
func (c *Client) synchronize(mismatches chan<- error) {
	delay, maxDelay, hasLoaded := minRetryDelay, maxRetryDelay, false
	if c.options.WithCatalog {
		maxDelay = maxProxyRetryDelay
	}
	for {
		revision, err := c.loadState()
		if err == nil {
			delay, hasLoaded = minRetryDelay, true
			err = c.watchState(revision)
		}
		if errors.Is(err, errClusterMismatch) && !hasLoaded && len(mismatches) == 0 {
			mismatches <- err
		}
		if err != nil && err != errStateChanged && c.lifetime.Err() == nil {
			slog.Warn("not synchronized with the control plane", "error", err)
		}
		if !sleep(c.lifetime, delay/2+rand.N(delay)) {
			return
		}
		delay = min(2*delay, maxDelay)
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
	previous := c.state.Load()
	next.clusterMap, err = c.reconcileMap(*identity)
	if errors.Is(err, errClusterMismatch) && next.settings.MembershipPaused {
		return 0, fmt.Errorf("the control plane was restored from the backup of another cluster: it has cluster_id=%q, expected %q", identity.ClusterID, c.GetMap().ClusterID)
	} else if err != nil {
		return 0, err
	}
	if next.requiredVersion < format.Version4 && next.clusterMap.ClusterVersion >= format.Version4 {
		return 0, errStateChanged // The catalog in next precedes the upload of the map: see distrustStoredCatalog.
	}
	local := cmp.Or(previous, newState())
	if previous != nil && previous.clusterMap.IsExcludedBy(next.clusterMap) {
		local = previous.clone()
		local.discardCatalog()
	}
	if err := c.uploadRevocations(local, next); err != nil {
		return 0, err
	}
	if previous != nil && !previous.clusterMap.IsExcludedBy(next.clusterMap) {
		c.mergeIncarnations(next, local.incarnations)
	}
	next.requiredVersion = max(next.requiredVersion, local.requiredVersion)
	// The catalog in etcd may grant access that has been withdrawn since.
	next.isAhead = !next.isReplayPending && local.catalog.LogSequence > next.catalog.LogSequence
	if next.isAhead || next.isReplayPending {
		next.knownSequence = max(local.knownSequence, next.catalog.LogSequence)
		next.catalog, next.unloggedRevocations, next.catalogRevision = local.catalog, local.unloggedRevocations, 0
		c.leaseEnd.Store(nil)
	}
	next.updateLookahead(local)
	defer notify(c.logChecks)
	return response.Header.Revision, c.replaceState(previous, next)
}

// getCatalogEnd returns the end of the range of catalog keys to load, which may be empty.
func (c *Client) getCatalogEnd() string {
	if c.options.WithCatalog {
		return clientv3.GetPrefixRangeEnd(catalogPrefix)
	}
	return catalogPrefix
}

// reconcileMap returns the map in etcd, after it has uploaded the changes that only the local one has, which pauses
// membership. Those exist only if the control plane is restored or outdated, and then also at an equal version.
func (c *Client) reconcileMap(remote mapIdentity) (*placement.Map, error) {
	current := c.state.Load()
	if current == nil {
		return c.ReadMap(c.lifetime)
	}
	local := current.clusterMap
	if local.ClusterID != remote.ClusterID {
		return nil, fmt.Errorf("%w: %s has cluster ID %q and the control plane has %q",
			errClusterMismatch, c.options.Directory, local.ClusterID, remote.ClusterID)
	}
	var newest *placement.Map
	_, err := c.updateValue(c.lifetime, mapKey, ErrNotInitialized, func(value []byte) (_ []clientv3.Op, err error) {
		stored, err := placement.Decode(value)
		if err != nil {
			return nil, err
		} else {
			newest = placement.MergeMaps(local, stored)
			if newest.Version == stored.Version && newest.HasSameContent(stored) {
				return nil, nil
			}
		}
		slog.Warn("uploading the local map to a restored or outdated control plane", "map_version", local.Version, "restored_version", stored.Version)
		newest.Version = max(local.Version, stored.Version+1)
		if newest.Version == local.Version && !newest.HasSameContent(local) {
			newest.Version++
		}
		pause, err := c.pauseMembership(c.lifetime)
		operations := append(putMap(newest, newest), pause)
		if err != nil || !stored.IsExcludedBy(newest) {
			return operations, err
		}
		replay, err := c.distrustStoredCatalog(c.lifetime)
		return append(operations, replay...), err
	})
	if err == nil && newest.Version == local.Version && newest.HasSameContent(local) {
		return local, nil // Subscribers compare maps by pointer.
	}
	return newest, err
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
	responses := c.etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1), clientv3.WithCreatedNotify())
	for {
		// etcd's client does not close responses while its stream waits for a connection to send on.
		select {
		case <-ctx.Done():
			return nil
		case response, isOpen := <-responses:
			if err := response.Err(); err != nil || !isOpen {
				return err
			}
			// The control plane may also have been replaced between the read at revision and this watch.
			if response.Created && response.Header.Revision < revision {
				return fmt.Errorf("the watch has reached a member at revision=%d, expected at least %d", response.Header.Revision, revision)
			} else if response.Created {
				continue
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
		if !sleep(ctx, refreshDelay) {
			return
		}
		// A new map shows that the watch works, but only a load replaces a catalog that is not from etcd.
		if current := c.state.Load(); current.clusterMap.Version == version || c.options.WithCatalog && current.catalogRevision == 0 {
			restartWatch()
		}
	}
}

func (c *Client) applyEvents(events []*clientv3.Event) error {
	previous := c.state.Load()
	next := previous.clone()
	for _, event := range events {
		if key := string(event.Kv.Key); key == restoredSequenceKey || key == logSequenceKey && event.Type == clientv3.EventTypeDelete {
			return errors.New("a replay of the catalog's log has begun or advanced")
		}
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
			identity, err = decodeJSON[mapIdentity](key, value)
			if err == nil && identity.Version > next.clusterMap.Version {
				next.clusterMap, err = c.reconcileMap(*identity)
			}
		default:
			err = next.applyKey(event.Kv)
		}
		if err != nil {
			return err
		}
	}
	if next.catalogRevision == 0 && previous.clusterMap.IsExcludedBy(next.clusterMap) {
		next.discardCatalog()
	}
	next.updateLookahead(previous)
	return c.replaceState(previous, next)
}
