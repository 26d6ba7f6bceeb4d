// Package changefeed runs the change feeds in a proxy. It stores the events that package feed finds as a log of hidden
// objects, and reads that log for consumers. docs/design/change-feed.md explains it.
//
// The partitions are divided into ShardCount shards. Each has one checkpoint, which names the proxy that owns it, and one
// sequence of segments for each feed. Two owners at once only repeat events, because both kinds of write are conditional.
package changefeed

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/s3api/feedapi"
)

// ShardCount is the number of shards, each of which has one checkpoint.
const ShardCount = object.FeedShardCount

// Catalog adds the proxy's own copy, which may be old, to catalog.Catalog.
type Catalog interface {
	catalog.Catalog
	// GetContents returns a value that must not be modified.
	GetContents() catalog.Contents
	Subscribe() (changes <-chan struct{}, unsubscribe func())
}

// Config configures a Service. Only Registerer is optional.
type Config struct {
	// Name is that of the proxy.
	Name           string
	Store          object.Store
	Catalog        Catalog
	Host           feed.Host
	Timing         protocol.Timing
	PartitionCount int
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Service does nothing while no bucket has a feed. It is safe for concurrent use.
type Service struct {
	Config
	// host wraps Config.Host.
	host limitedHost
	// token identifies this run of the proxy as the owner of a checkpoint.
	token  string
	feeds  atomic.Pointer[feedSet]
	shards [ShardCount]shard
	// catchUpPermits bounds the memory of the rounds that work off a backlog, each of which can be full.
	catchUpPermits chan struct{}
	collectionDue  chan struct{}
	metrics        metrics

	tailMutex sync.Mutex
	// tails is indexed by the ID of a feed.
	tails map[string]*tail
}

// feedSet is the feeds of one state of the catalog. It is immutable.
type feedSet struct {
	catalogSequence int64
	// buckets is in the order of prefixes, which has the start of each one's store keys.
	buckets  []*catalog.Bucket
	prefixes []string
}

func buildFeedSet(contents catalog.Contents) *feedSet {
	set := &feedSet{catalogSequence: contents.LogSequence}
	for _, bucket := range contents.Buckets {
		if bucket.HasFeed() {
			set.buckets = append(set.buckets, bucket)
		}
	}
	slices.SortFunc(set.buckets, func(a, b *catalog.Bucket) int { return cmp.Compare(a.FormatKey(""), b.FormatKey("")) })
	for _, bucket := range set.buckets {
		set.prefixes = append(set.prefixes, bucket.FormatKey(""))
	}
	return set
}

// findBucket returns the index of the bucket of a store key, which must have one of the prefixes.
func (s *feedSet) findBucket(storeKey string) int {
	index, _ := slices.BinarySearch(s.prefixes, storeKey[:strings.IndexByte(storeKey, '/')+1])
	return index
}

// getRetention returns feedapi.MaxRetention for a feed that the set lacks.
func (s *feedSet) getRetention(feedID string) time.Duration {
	for _, bucket := range s.buckets {
		if bucket.Feed.ID == feedID {
			return bucket.Feed.GetRetention()
		}
	}
	return feedapi.MaxRetention
}

// GenerateFeedID returns the ID for a new feed.
func (s *Service) GenerateFeedID() string {
	const randomLength = 16
	id := rand.Text()[:randomLength]
	if s.Store.GetClusterVersion() >= format.Version5 {
		return object.GroupedFeedIDPrefix + id
	}
	return id
}

// NewService returns a Service that serves consumers at once, and finds changes during Run.
func NewService(config Config) *Service {
	const maxCatchUpRounds = 4
	s := &Service{
		Config: config, token: config.Name + tokenSeparator + rand.Text(), tails: map[string]*tail{},
		catchUpPermits: make(chan struct{}, maxCatchUpRounds), collectionDue: make(chan struct{}, 1),
	}
	s.host.Host = config.Host
	s.feeds.Store(new(feedSet))
	for index := range s.shards {
		s.shards[index].service, s.shards[index].index = s, index
		s.shards[index].refreshPermit = make(chan struct{}, 1)
	}
	s.registerMetrics()
	return s
}

// Run takes part in the work on the feeds until ctx ends. It then hands its shards over.
func (s *Service) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.runCollector(ctx) })
	changes, unsubscribe := s.Catalog.Subscribe()
	defer unsubscribe()
	for s.waitForFeeds(ctx, changes, true) {
		s.metrics.startTime.Store(new(time.Now()))
		shardCtx, stopShards := context.WithCancel(ctx)
		var shards sync.WaitGroup
		shards.Go(func() { s.runShards(shardCtx) })
		s.waitForFeeds(ctx, changes, false)
		stopShards()
		shards.Wait()
		s.metrics.startTime.Store(nil)
	}
}

// runShards returns when ctx ends. No round begins before the first reading of the servers' clocks.
func (s *Service) runShards(ctx context.Context) {
	if !s.readServerClock(ctx) {
		return
	}
	var shards sync.WaitGroup
	defer shards.Wait()
	for index := range s.shards {
		shards.Go(func() { s.shards[index].run(ctx) })
	}
	for interruptible.Sleep(ctx, clockInterval) {
		s.readServerClock(ctx)
	}
}

// waitForFeeds follows the catalog until it has a feed, or until it has none. It returns false when ctx ends.
func (s *Service) waitForFeeds(ctx context.Context, changes <-chan struct{}, expectsFeeds bool) bool {
	for ctx.Err() == nil {
		feeds := buildFeedSet(s.Catalog.GetContents())
		s.feeds.Store(feeds)
		if len(feeds.buckets) > 0 == expectsFeeds {
			return true
		}
		select {
		case <-changes:
		case <-ctx.Done():
		}
	}
	return false
}
