package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/placement"
)

const (
	MinRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// refreshDelay gives the watch time to deliver the map before RequestRefresh restarts it.
	refreshDelay = time.Second
)

// newRetryBackoff returns delays that double from MinRetryDelay to maxDelay. Each varies by up to a half, so that
// the processes of a cluster do not reconnect at once.
func newRetryBackoff(maxDelay time.Duration) *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: MinRetryDelay, MaxInterval: maxDelay, Multiplier: 2, RandomizationFactor: 0.5}
}

// synchronize follows etcd until Close. It sends ErrClusterMismatch to mismatches, unless an earlier load has
// shown that the directory is right: the control plane is then the wrong one, and counts as unreachable.
func (c *Client) synchronize(mismatches chan<- error) {
	delays, hasLoaded := newRetryBackoff(maxRetryDelay), false
	if c.Options.WithCatalog {
		delays.MaxInterval = control.MaxProxyRetryDelay
	}
	loadAndFollow := c.loadAndWatch
	if c.Options.Host != nil {
		loadAndFollow = c.loadAndFollowHost
	}
	for {
		isLoaded, err := loadAndFollow()
		if isLoaded {
			delays.Reset()
			hasLoaded = true
		}
		if errors.Is(err, control.ErrClusterMismatch) && !hasLoaded && len(mismatches) == 0 {
			mismatches <- err
		}
		if err != nil && err != errStateChanged && c.Lifetime.Err() == nil {
			slog.Warn("not synchronized with the control plane", "error", err)
		}
		if !interruptible.Sleep(c.Lifetime, delays.NextBackOff()) {
			return
		}
	}
}

func (c *Client) loadAndWatch() (hasLoaded bool, _ error) {
	revision, err := c.LoadState()
	if err != nil {
		return false, err
	}
	return true, c.watchState(revision)
}

func (c *Client) getWatchedPrefix() string {
	if c.Options.WithCatalog {
		return control.WatchedPrefix
	}
	return control.ClusterPrefix
}

// LoadState publishes the current state and returns its etcd revision.
func (c *Client) LoadState() (int64, error) {
	// The range starts behind MapDeltaKey, which is as large as the map in a new cluster.
	response, err := c.Commit(c.Lifetime, nil,
		clientv3.OpGet(control.MapVersionKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(control.ClusterPrefix))),
		clientv3.OpGet(control.CatalogPrefix, clientv3.WithRange(c.getCatalogEnd())))
	if err != nil {
		return 0, err
	}
	next := control.NewState()
	var identity *control.MapIdentity
	for _, result := range response.Responses {
		for _, entry := range result.GetResponseRange().Kvs {
			if string(entry.Key) == control.MapVersionKey {
				identity, err = control.DecodeJSON[control.MapIdentity](entry.Key, entry.Value)
			} else {
				err = next.ApplyKey(entry)
			}
			if err != nil {
				return 0, err
			}
		}
	}
	if identity == nil {
		return 0, control.ErrNotInitialized
	}
	replaced := c.State.Load()
	previous := replaced
	if c.isMirror {
		previous = nil
	}
	next.ClusterMap, err = c.ReconcileMap(*identity)
	if errors.Is(err, control.ErrClusterMismatch) && next.Settings.MembershipPaused {
		return 0, fmt.Errorf("the control plane was restored from the backup of another cluster: it has cluster_id=%q, expected %q", identity.ClusterID, c.GetMap().ClusterID)
	} else if err != nil {
		return 0, err
	}
	if next.RequiredVersion < format.Version4 && next.ClusterMap.ClusterVersion >= format.Version4 {
		return 0, errStateChanged // The catalog in next precedes the upload of the map: see DistrustStoredCatalog.
	}
	if next.ClusterMap.ClusterVersion == format.Version3 && next.ClusterMap.Version != identity.Version {
		return 0, errStateChanged // The settings in next precede the map, whose upload may have set AwaitsUpgradeRepair.
	}
	local := cmp.Or(previous, control.NewState())
	if previous != nil && previous.ClusterMap.IsExcludedBy(next.ClusterMap) {
		local = previous.Clone()
		local.DiscardCatalog()
	}
	if err := c.uploadRevocations(local, next); err != nil {
		return 0, err
	}
	if previous != nil && !previous.ClusterMap.IsExcludedBy(next.ClusterMap) {
		c.mergeIncarnations(next, local.Incarnations)
	}
	next.RequiredVersion = max(next.RequiredVersion, local.RequiredVersion)
	// The catalog in etcd may grant access that has been withdrawn since.
	next.IsAhead = !next.IsReplayPending && local.Catalog.LogSequence > next.Catalog.LogSequence
	if next.IsAhead || next.IsReplayPending {
		next.KnownSequence = max(local.KnownSequence, next.Catalog.LogSequence)
		next.Catalog, next.UnloggedRevocations, next.CatalogRevision = local.Catalog, local.UnloggedRevocations, 0
		c.LeaseEnd.Store(nil)
	}
	next.UpdateLookahead(local)
	defer control.Notify(c.logChecks)
	c.hasLoaded.Store(true)
	return response.Header.Revision, c.ReplaceState(replaced, next)
}

// getCatalogEnd returns the end of the range of catalog keys to load, which may be empty.
func (c *Client) getCatalogEnd() string {
	if c.Options.WithCatalog {
		return clientv3.GetPrefixRangeEnd(control.CatalogPrefix)
	}
	return control.CatalogPrefix
}

// ReconcileMap returns the map in etcd, after it has uploaded the changes that only the local one has, which pauses
// membership. Those exist only if the control plane is restored or outdated, and then also at an equal version.
func (c *Client) ReconcileMap(remote control.MapIdentity) (*placement.Map, error) {
	current := c.findOwnState()
	if current == nil {
		return c.ReadMap(c.Lifetime)
	}
	local := current.ClusterMap
	if local.ClusterID != remote.ClusterID {
		return nil, fmt.Errorf("%w: %s has cluster ID %q and the control plane has %q",
			control.ErrClusterMismatch, c.Options.Directory, local.ClusterID, remote.ClusterID)
	}
	var newest *placement.Map
	_, err := c.UpdateValue(c.Lifetime, control.MapKey, control.ErrNotInitialized, func(value []byte) (_ []clientv3.Op, err error) {
		stored, err := placement.Decode(value)
		if err != nil {
			return nil, err
		}
		newest = placement.MergeMaps(local, stored)
		if newest.Version == stored.Version && newest.HasSameContent(stored) {
			return nil, nil
		}
		slog.Warn("uploading the local map to a restored or outdated control plane", "map_version", local.Version, "restored_version", stored.Version)
		newest.Version = max(local.Version, stored.Version+1)
		if newest.Version == local.Version && !newest.HasSameContent(local) {
			newest.Version++
		}
		pause, err := c.PauseMembership(c.Lifetime, func(settings *control.Settings) {
			// A control plane from before the rise to version 3 cannot know whether the repair after it has ended.
			hasMissedRise := stored.ClusterVersion < format.Version3 && newest.ClusterVersion == format.Version3
			settings.AwaitsUpgradeRepair = settings.AwaitsUpgradeRepair || hasMissedRise
		})
		operations := append(control.PutMap(newest, newest), pause)
		if err != nil || !stored.IsExcludedBy(newest) {
			return operations, err
		}
		replay, err := c.DistrustStoredCatalog(c.Lifetime)
		return append(operations, replay...), err
	})
	if err == nil && newest.Version == local.Version && newest.HasSameContent(local) {
		return local, nil // Subscribers compare maps by pointer.
	}
	return newest, err
}

// watchState applies the changes after revision. It returns when the state must be loaded again.
func (c *Client) watchState(revision int64) error {
	ctx, cancel := context.WithCancel(c.Lifetime)
	defer cancel()
	go c.serveRefreshRequests(ctx, cancel)
	return c.WatchPrefix(ctx, c.getWatchedPrefix(), revision, c.ApplyEvents)
}

// WatchPrefix passes the events after revision to apply, until it fails, ctx ends or the connection is lost.
func (c *Client) WatchPrefix(ctx context.Context, prefix string, revision int64, apply func([]*clientv3.Event) error) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// etcd's client resumes a watch by revision after a reconnection. A restored control plane
	// starts again from revision 1, where such a watch would wait silently.
	go func() {
		c.Etcd.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready)
		cancel()
	}()
	responses := c.Etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1), clientv3.WithCreatedNotify())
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
		if !interruptible.Sleep(ctx, refreshDelay) {
			return
		}
		// A new map shows that the watch works, but only a load replaces a catalog that is not from etcd.
		if current := c.State.Load(); current.ClusterMap.Version == version || c.Options.WithCatalog && current.CatalogRevision == 0 {
			restartWatch()
		}
	}
}

func (c *Client) ApplyEvents(events []*clientv3.Event) error {
	previous := c.State.Load()
	next := previous.Clone()
	for _, event := range events {
		if key := string(event.Kv.Key); key == control.RestoredSequenceKey || key == control.LogSequenceKey && event.Type == clientv3.EventTypeDelete {
			return errors.New("a replay of the catalog's log has begun or advanced")
		}
		if next.CatalogRevision == 0 && bytes.HasPrefix(event.Kv.Key, []byte(control.CatalogPrefix)) {
			return errors.New("the catalog has changed, and the local copy is not from the control plane")
		}
		var err error
		switch key, value := event.Kv.Key, event.Kv.Value; string(key) {
		case control.MapDeltaKey:
			if changed, err := placement.ApplyDelta(next.ClusterMap, value); err == nil && changed.Version > next.ClusterMap.Version {
				next.ClusterMap = changed
			}
		case control.MapVersionKey:
			// This key follows the delta in its transaction and detects one that did not apply.
			var identity *control.MapIdentity
			identity, err = control.DecodeJSON[control.MapIdentity](key, value)
			if err == nil && identity.Version > next.ClusterMap.Version {
				next.ClusterMap, err = c.ReconcileMap(*identity)
			}
		default:
			err = next.ApplyKey(event.Kv)
		}
		if err != nil {
			return err
		}
	}
	if next.CatalogRevision == 0 && previous.ClusterMap.IsExcludedBy(next.ClusterMap) {
		next.DiscardCatalog()
	}
	next.UpdateLookahead(previous)
	return c.ReplaceState(previous, next)
}
