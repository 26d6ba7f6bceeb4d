package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

const (
	// CacheFileName is the file in Options.Directory that holds the last known state.
	CacheFileName = "control-cache.json"
	// cacheFallbackTimeout is how long Connect waits for etcd when it has a cached state.
	cacheFallbackTimeout = time.Second
	// cacheIntervalPerNode spaces the writes of the cache file, whose size grows with the cluster.
	cacheIntervalPerNode = 10 * time.Millisecond
)

// Options configures Connect.
type Options struct {
	control.Access
	// Directory exists and receives the cache file.
	Directory string
	// WithCatalog replicates buckets and access keys, which the catalog.Catalog methods require.
	WithCatalog bool
	// Name is that of the process, which for a storage server is its name in the map.
	Name string
	// Host, if not nil, replaces Access. It excludes WithCatalog.
	Host *Host
}

// Client is a replica of the cluster state that keeps working while the control plane is down.
// It is safe for concurrent use.
type Client struct {
	catalogdb.DB
	Options Options
	// isMirror marks the client of a Host, which has no cache and uploads nothing.
	isMirror bool
	// InstanceID names this run of a proxy in etcd keys.
	InstanceID string
	// Mismatches receives ErrClusterMismatch.
	Mismatches chan error
	// State is nil only inside Connect. After that, only ReplaceState stores it.
	State           atomic.Pointer[control.State]
	refreshRequests chan struct{}
	barrier         catalogBarrier
	// LeaseEnd, if not nil, is when HasLease becomes false.
	LeaseEnd   atomic.Pointer[ClockPair]
	ReadClocks func() ClockPair
	// requiredSequence is a change in the log without which the lease does not count, or 0.
	requiredSequence atomic.Int64
	// LogCheckEnd, if not nil, is MaxCatalogAge after the start of a check that has found no later entry in the log.
	LogCheckEnd atomic.Pointer[ClockPair]
	// lookaheadEnd is LogCheckEnd for a check that has found at most one later entry.
	lookaheadEnd atomic.Pointer[ClockPair]
	probes       singleflight.Group
	// hasLoaded says that a load from etcd has succeeded.
	hasLoaded atomic.Bool
	// hasProbeFailed describes the latest probe of the log.
	hasProbeFailed atomic.Bool
	// Log is nil before FollowCatalogLog.
	Log            *mirror.Log
	FlushSemaphore *semaphore.Weighted
	// flushCount counts the flushes that have succeeded, or whose client has left.
	flushCount atomic.Int64
	// logChecks receives a value after each load from etcd, which may be another control plane than before, and from checkLease.
	logChecks chan struct{}
	// servers is nil before FollowServers.
	servers *rpc.Client
	// CacheMutex guards cachedState and the cache file.
	CacheMutex sync.Mutex
	// cachedState is what writeCache has last written, or nil.
	cachedState *control.State

	subscriberMutex sync.Mutex
	subscribers     map[chan struct{}]struct{}

	// Lifetime ends at Close.
	Lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func newClient(options Options) *Client {
	c := &Client{
		Options: options, InstanceID: rand.Text(), Mismatches: make(chan error, 1), FlushSemaphore: semaphore.NewWeighted(1),
		ReadClocks: ReadSystemClocks, refreshRequests: make(chan struct{}, 1), subscribers: map[chan struct{}]struct{}{},
		logChecks: make(chan struct{}, 1),
	}
	c.Lifetime, c.cancel = context.WithCancel(context.Background())
	return c
}

// Connect returns once the client has a cluster map, from etcd or else from the cache file. With
// neither, it waits until ctx ends.
func Connect(ctx context.Context, options Options) (_ *Client, err error) {
	c := newClient(options)
	options.GetMap, options.IsProxy = c.findMap, options.WithCatalog
	if options.Host != nil {
		c.Database = control.Database{Etcd: options.Host.mirror.Etcd, GetProcessMap: c.findMap}
	} else if c.Database, err = control.Dial(options.Access); err != nil {
		return nil, err
	}
	var fallback <-chan time.Time
	cached, err := control.ReadSnapshot(c.GetCachePath())
	if err == nil {
		if !cached.HasTrustedCatalog(cached.ClusterMap.ClusterVersion) {
			cached.DiscardCatalog()
		}
		c.State.Store(cached)
		fallback = time.After(cacheFallbackTimeout)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the control cache", "error", err)
	}
	changes, unsubscribe := c.Subscribe()
	c.goroutines.Go(func() { c.synchronize(c.Mismatches) })
	select {
	case <-changes:
		c.writeCache()
	case <-fallback:
		slog.Warn("starting from the control cache", "map_version", cached.ClusterMap.Version)
	case err := <-c.Mismatches:
		return nil, errors.Join(err, c.Close())
	case <-ctx.Done():
		return nil, errors.Join(ctx.Err(), c.Close())
	}
	c.goroutines.Go(func() {
		defer unsubscribe()
		c.maintainCache(changes)
	})
	if options.Host == nil {
		c.goroutines.Go(c.followMembers)
	}
	if options.WithCatalog {
		c.goroutines.Go(c.registerProxy)
	}
	return c, nil
}

// findOwnState returns the state that a load must reconcile with etcd. It is nil for a mirror, and before the first map.
func (c *Client) findOwnState() *control.State {
	if c.isMirror {
		return nil
	}
	return c.State.Load()
}

// findMap returns the map of findOwnState, or nil.
func (c *Client) findMap() *placement.Map {
	if current := c.findOwnState(); current != nil {
		return current.ClusterMap
	}
	return nil
}

// WaitForMismatch returns an error once the client's directory turns out to belong to another cluster than
// the control plane, or when ctx ends. The process must then stop serving.
func (c *Client) WaitForMismatch(ctx context.Context) error {
	select {
	case err := <-c.Mismatches:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close saves the cache file and disconnects.
func (c *Client) Close() error {
	c.cancel()
	c.goroutines.Wait()
	if c.Options.Host != nil {
		return nil
	}
	return c.Etcd.Close()
}

// GetMap returns the newest known map, with one atomic load. Its Version never decreases, except when it
// replaces a map that it excludes: see placement.Map.IsExcludedBy.
func (c *Client) GetMap() *placement.Map { return c.State.Load().ClusterMap }

// GetClusterVersion returns the highest version of the formats that this process may write.
func (c *Client) GetClusterVersion() format.Version { return c.GetMap().ClusterVersion }

// HasReachedControlPlane is false while the client has only ever had its cache.
func (c *Client) HasReachedControlPlane() bool { return c.hasLoaded.Load() }

// GetSettings returns the newest known settings.
func (c *Client) GetSettings() control.Settings { return c.State.Load().Settings }

// MayHaveUnreservedChanges reports whether a server may still have a change that failed below cluster version 3.
func (c *Client) MayHaveUnreservedChanges() bool {
	current := c.State.Load()
	return current.Settings.AwaitsUpgradeRepair && current.ClusterMap.ClusterVersion < format.Version4
}

// Subscribe returns a channel that receives a value after the map, the settings or the catalog may
// have changed. Changes coalesce, so a subscriber can miss intermediate versions.
func (c *Client) Subscribe() (changes <-chan struct{}, unsubscribe func()) {
	channel := make(chan struct{}, 1)
	c.subscriberMutex.Lock()
	defer c.subscriberMutex.Unlock()
	c.subscribers[channel] = struct{}{}
	return channel, func() {
		c.subscriberMutex.Lock()
		defer c.subscriberMutex.Unlock()
		delete(c.subscribers, channel)
	}
}

// RequestRefresh tells the client that a peer has shown a newer epoch, so that it verifies its
// watch. It never blocks and may be called on every such reply.
func (c *Client) RequestRefresh() { control.Notify(c.refreshRequests) }

// errStateChanged means that another goroutine has replaced the state from which a new one was derived.
var errStateChanged = errors.New("the local state has changed concurrently")

// ReplaceState publishes next if the state is still previous. A server first stores a map that gives one of its
// partitions a new epoch, so that its cache is never older than its store, and a restore finds every epoch in use.
func (c *Client) ReplaceState(previous, next *control.State) error {
	if previous != nil && !c.Options.WithCatalog && !c.isMirror && hasNewEpoch(previous.ClusterMap, next.ClusterMap, c.Options.Name) {
		c.CacheMutex.Lock()
		defer c.CacheMutex.Unlock()
		_ = c.writeCacheLocked(next)
	}
	if !c.State.CompareAndSwap(previous, next) {
		return errStateChanged
	}
	c.notifySubscribers()
	return nil
}

// updateState publishes a copy of the state if update, which may run again, returns true for it.
func (c *Client) updateState(update func(*control.State) bool) {
	for {
		previous := c.State.Load()
		if next := *previous; !update(&next) || c.ReplaceState(previous, &next) == nil {
			return
		}
	}
}

// hasNewEpoch reports whether next has changed a partition in which the named server has or had a role.
func hasNewEpoch(previous, next *placement.Map, serverName string) bool {
	if previous == next {
		return false
	}
	isOwn := func(id protocol.NodeID) bool { node := next.GetNode(id); return node != nil && node.Name == serverName }
	for index := range min(len(previous.Partitions), len(next.Partitions)) {
		before, after := &previous.Partitions[index], &next.Partitions[index]
		if before.Epoch != after.Epoch && slices.ContainsFunc(append(health.ListServers(before), health.ListServers(after)...), isOwn) {
			return true
		}
	}
	return false
}

func (c *Client) notifySubscribers() {
	c.subscriberMutex.Lock()
	defer c.subscriberMutex.Unlock()
	for channel := range c.subscribers {
		control.Notify(channel)
	}
}

func (c *Client) GetCachePath() string { return filepath.Join(c.Options.Directory, CacheFileName) }

func (c *Client) writeCache() {
	c.CacheMutex.Lock()
	defer c.CacheMutex.Unlock()
	_ = c.writeCacheLocked(c.State.Load())
}

// writeCacheLocked logs a failure, which most callers ignore: a server with a full disk must keep following the map.
func (c *Client) writeCacheLocked(current *control.State) error {
	// Each start of a server changes the incarnations in all processes. Only the proxies write that at once.
	if cached := c.cachedState; cached != nil && cached.ClusterMap == current.ClusterMap && reflect.DeepEqual(cached.Settings, current.Settings) &&
		// A new token forces a write, so that a change of membership finds a failing disk before it commits.
		cached.MembershipToken == current.MembershipToken &&
		cached.AllowsLookahead == current.AllowsLookahead && reflect.DeepEqual(cached.Catalog, current.Catalog) &&
		(!c.Options.WithCatalog || maps.Equal(cached.Incarnations, current.Incarnations)) {
		return nil
	}
	c.cachedState = current
	err := control.WriteSnapshot(c.GetCachePath(), current)
	if err != nil {
		c.cachedState = nil
		slog.Warn("cannot write the control cache", "error", err)
	}
	return err
}

func (c *Client) maintainCache(changes <-chan struct{}) {
	for {
		select {
		case <-changes:
			c.writeCache()
			interruptible.Sleep(c.Lifetime, time.Duration(len(c.GetMap().Nodes))*cacheIntervalPerNode)
		case <-c.Lifetime.Done():
			if len(changes) > 0 {
				c.writeCache()
			}
			return
		}
	}
}
