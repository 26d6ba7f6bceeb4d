package control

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
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

const (
	// CacheFileName is the file in ClientOptions.Directory that holds the last known state.
	CacheFileName = "control-cache.json"
	// cacheFallbackTimeout is how long Connect waits for etcd when it has a cached state.
	cacheFallbackTimeout = time.Second
	// cacheIntervalPerNode spaces the writes of the cache file, whose size grows with the cluster.
	cacheIntervalPerNode = 10 * time.Millisecond
)

// ClientOptions configures Connect.
type ClientOptions struct {
	Access
	// Directory exists and receives the cache file.
	Directory string
	// WithCatalog replicates buckets and access keys, which the catalog.Catalog methods require.
	WithCatalog bool
	// Name is that of the process, which for a storage server is its name in the map.
	Name string
}

// Client is a replica of the cluster state that keeps working while the control plane is down.
// It is safe for concurrent use.
type Client struct {
	catalogDatabase
	options ClientOptions
	// instanceID names this run of a proxy in etcd keys.
	instanceID string
	// mismatches receives errClusterMismatch.
	mismatches chan error
	// state is nil only inside Connect. After that, only replaceState stores it.
	state           atomic.Pointer[state]
	refreshRequests chan struct{}
	barrier         catalogBarrier
	// leaseEnd, if not nil, is when HasLease becomes false.
	leaseEnd   atomic.Pointer[clockPair]
	readClocks func() clockPair
	// requiredSequence is a change in the log without which the lease does not count, or 0.
	requiredSequence atomic.Int64
	// logCheckEnd, if not nil, is maxCatalogAge after the start of a check that has found no later entry in the log.
	logCheckEnd atomic.Pointer[clockPair]
	// lookaheadEnd is logCheckEnd for a check that has found at most one later entry.
	lookaheadEnd atomic.Pointer[clockPair]
	probes       singleflight.Group
	// hasProbeFailed describes the latest probe of the log.
	hasProbeFailed atomic.Bool
	// log is nil before FollowCatalogLog.
	log            *mirror.Log
	flushSemaphore *semaphore.Weighted
	// flushCount counts the flushes that have succeeded, or whose client has left.
	flushCount atomic.Int64
	// logChecks receives a value after each load from etcd, which may be another control plane than before, and from checkLease.
	logChecks chan struct{}
	// servers is nil before FollowServers.
	servers *rpc.Client
	// cacheMutex guards cachedState and the cache file.
	cacheMutex sync.Mutex
	// cachedState is what writeCache has last written, or nil.
	cachedState *state

	subscriberMutex sync.Mutex
	subscribers     map[chan struct{}]struct{}

	// lifetime ends at Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Connect returns once the client has a cluster map, from etcd or else from the cache file. With
// neither, it waits until ctx ends.
func Connect(ctx context.Context, options ClientOptions) (*Client, error) {
	c := &Client{
		options: options, instanceID: rand.Text(), mismatches: make(chan error, 1), flushSemaphore: semaphore.NewWeighted(1),
		readClocks: readSystemClocks, refreshRequests: make(chan struct{}, 1), subscribers: map[chan struct{}]struct{}{},
		logChecks: make(chan struct{}, 1),
	}
	options.getMap, options.isProxy = c.findMap, options.WithCatalog
	var err error
	if c.database, err = dialDatabase(options.Access); err != nil {
		return nil, err
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	var fallback <-chan time.Time
	cached, err := readSnapshot(c.getCachePath())
	if err == nil {
		if !cached.hasTrustedCatalog(cached.clusterMap.ClusterVersion) {
			cached.discardCatalog()
		}
		c.state.Store(cached)
		fallback = time.After(cacheFallbackTimeout)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the control cache", "error", err)
	}
	changes, unsubscribe := c.Subscribe()
	c.goroutines.Go(func() { c.synchronize(c.mismatches) })
	select {
	case <-changes:
		c.writeCache()
	case <-fallback:
		slog.Warn("starting from the control cache", "map_version", cached.clusterMap.Version)
	case err := <-c.mismatches:
		return nil, errors.Join(err, c.Close())
	case <-ctx.Done():
		return nil, errors.Join(ctx.Err(), c.Close())
	}
	c.goroutines.Go(func() {
		defer unsubscribe()
		c.maintainCache(changes)
	})
	c.goroutines.Go(c.followMembers)
	if options.WithCatalog {
		c.goroutines.Go(c.registerProxy)
	}
	return c, nil
}

// findMap is GetMap, or nil while Connect waits for the first map.
func (c *Client) findMap() *placement.Map {
	if current := c.state.Load(); current != nil {
		return current.clusterMap
	}
	return nil
}

// WaitForMismatch returns an error once the client's directory turns out to belong to another cluster than
// the control plane, or when ctx ends. The process must then stop serving.
func (c *Client) WaitForMismatch(ctx context.Context) error {
	select {
	case err := <-c.mismatches:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close saves the cache file and disconnects.
func (c *Client) Close() error {
	c.cancel()
	c.goroutines.Wait()
	return c.etcd.Close()
}

// GetMap returns the newest known map, with one atomic load. Its Version never decreases, except when it
// replaces a map that it excludes: see placement.Map.IsExcludedBy.
func (c *Client) GetMap() *placement.Map { return c.state.Load().clusterMap }

// GetClusterVersion returns the highest version of the formats that this process may write.
func (c *Client) GetClusterVersion() format.Version { return c.GetMap().ClusterVersion }

// GetSettings returns the newest known settings.
func (c *Client) GetSettings() Settings { return c.state.Load().settings }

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
func (c *Client) RequestRefresh() { notify(c.refreshRequests) }

// errStateChanged means that another goroutine has replaced the state from which a new one was derived.
var errStateChanged = errors.New("the local state has changed concurrently")

// replaceState publishes next if the state is still previous. A server first stores a map that gives one of its
// partitions a new epoch, so that its cache is never older than its store, and a restore finds every epoch in use.
func (c *Client) replaceState(previous, next *state) error {
	if previous != nil && !c.options.WithCatalog && hasNewEpoch(previous.clusterMap, next.clusterMap, c.options.Name) {
		c.cacheMutex.Lock()
		defer c.cacheMutex.Unlock()
		_ = c.writeCacheLocked(next)
	}
	if !c.state.CompareAndSwap(previous, next) {
		return errStateChanged
	}
	c.notifySubscribers()
	return nil
}

// updateState publishes a copy of the state if update, which may run again, returns true for it.
func (c *Client) updateState(update func(*state) bool) {
	for {
		previous := c.state.Load()
		if next := *previous; !update(&next) || c.replaceState(previous, &next) == nil {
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
		notify(channel)
	}
}

func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *Client) getCachePath() string { return filepath.Join(c.options.Directory, CacheFileName) }

func (c *Client) writeCache() {
	c.cacheMutex.Lock()
	defer c.cacheMutex.Unlock()
	_ = c.writeCacheLocked(c.state.Load())
}

// writeCacheLocked logs a failure, which most callers ignore: a server with a full disk must keep following the map.
func (c *Client) writeCacheLocked(current *state) error {
	// Each start of a server changes the incarnations in all processes. Only the proxies write that at once.
	if cached := c.cachedState; cached != nil && cached.clusterMap == current.clusterMap && reflect.DeepEqual(cached.settings, current.settings) &&
		// A new token forces a write, so that a change of membership finds a failing disk before it commits.
		cached.membershipToken == current.membershipToken &&
		cached.allowsLookahead == current.allowsLookahead && reflect.DeepEqual(cached.catalog, current.catalog) &&
		(!c.options.WithCatalog || maps.Equal(cached.incarnations, current.incarnations)) {
		return nil
	}
	c.cachedState = current
	err := writeSnapshot(c.getCachePath(), current)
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
			sleep(c.lifetime, time.Duration(len(c.GetMap().Nodes))*cacheIntervalPerNode)
		case <-c.lifetime.Done():
			if len(changes) > 0 {
				c.writeCache()
			}
			return
		}
	}
}
