package changefeed

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/catalogtest"
	"ecstore/internal/object"
	"ecstore/internal/object/objecttest"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/s3api/feedapi"
)

const partitionCount = 2 * ShardCount

// fakeServers implements feed.Host. All its servers have the same list of confirmed changes, so these tests cover the
// log and its owners, and the simulator covers the rules of package feed.
type fakeServers struct {
	started time.Time
	// clockOffset is the error of the proxies' wall clock in nanoseconds.
	clockOffset atomic.Int64
	// replyDelay is the time in nanoseconds between the reading of the lists and the arrival of the replies.
	replyDelay atomic.Int64

	mutex     sync.Mutex
	changes   []feed.Entry
	reclaimed protocol.DataTimestamp
	holds     map[protocol.PartitionID]feed.Hold
	callCount int
}

func (s *fakeServers) GetUptime() time.Duration                                 { return time.Since(s.started) }
func (*fakeServers) Sleep(duration time.Duration)                               { time.Sleep(duration) }
func (*fakeServers) LearnAssignment(protocol.PartitionID, *protocol.Assignment) {}
func (*fakeServers) RunOperations([]string, func(int, quorum.Route) quorum.Operation) {
	panic("no key is undecided")
}

func (s *fakeServers) GetWallNanos() uint64 {
	return uint64(time.Now().UnixNano() + s.clockOffset.Load())
}

func (*fakeServers) GetAssignment(protocol.PartitionID) *protocol.Assignment {
	assignment := &protocol.Assignment{Epoch: 1}
	for slot := range assignment.Nodes {
		assignment.Nodes[slot] = protocol.NodeID(slot + 1)
	}
	return assignment
}

func (s *fakeServers) SendCalls(calls []feed.Call, _ time.Duration) {
	defer time.Sleep(time.Duration(s.replyDelay.Load()))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	end := protocol.Position{Boot: 1, Sequence: uint64(len(s.changes))}
	for index := range calls {
		request, reply := &calls[index].Request, &feed.Reply{Position: end}
		for _, hold := range request.Holds {
			s.holds[hold.Partition] = hold
		}
		for _, partition := range request.Partitions {
			answer := feed.PartitionReply{Epoch: 1, Reclaimed: s.reclaimed, ReclaimWatermark: s.reclaimed, Next: protocol.ScanResume{Phase: protocol.ScanChanges, Cursor: end}}
			for _, entry := range s.changes[partition.Resume.Cursor.Sequence:] {
				if feed.HasPrefix(request.Prefixes, entry.Key) && object.GetPartitionIndex(entry.Key, partitionCount) == int(partition.Partition) {
					answer.Entries = append(answer.Entries, entry)
				}
			}
			reply.Partitions = append(reply.Partitions, answer)
		}
		calls[index].Reply = reply
		s.callCount++
	}
}

// catalogCopy is one proxy's copy of the catalog.
type catalogCopy struct {
	*catalogtest.Catalog
	contents atomic.Pointer[catalog.Contents]
	changes  chan struct{}
	// isCutOff fails the updates of buckets.
	isCutOff atomic.Bool
}

func (c *catalogCopy) UpdateBucket(ctx context.Context, bucket *catalog.Bucket, update func(*catalog.Bucket)) error {
	if c.isCutOff.Load() {
		return context.DeadlineExceeded
	}
	return c.Catalog.UpdateBucket(ctx, bucket, update)
}

func (c *catalogCopy) GetContents() catalog.Contents        { return *c.contents.Load() }
func (c *catalogCopy) Subscribe() (<-chan struct{}, func()) { return c.changes, func() {} }

// faultyStore is the store as one proxy reaches it.
type faultyStore struct {
	object.Store
	// isCutOff fails all reads and writes, and losesResults fails each write after it has taken effect.
	isCutOff, losesResults atomic.Bool
	// meetsUnfinishedWrites dates each conditional write as early as the store does beside an unfinished write of its key.
	meetsUnfinishedWrites atomic.Bool
	isAtVersion4          atomic.Bool
	requestCount          atomic.Int64
}

func (s *faultyStore) GetClusterVersion() format.Version {
	if s.isAtVersion4.Load() {
		return format.Version4
	}
	return s.Store.GetClusterVersion()
}

func (s *faultyStore) Get(request object.GetRequest) (object.Object, error) {
	s.requestCount.Add(1)
	if s.isCutOff.Load() {
		return object.Object{}, object.ErrUnavailable
	}
	return s.Store.Get(request)
}

func (s *faultyStore) Put(request object.PutRequest) (object.Info, error) {
	s.requestCount.Add(1)
	if s.isCutOff.Load() {
		return object.Info{}, object.ErrUnavailable
	}
	if dateHeaders := request.DateHeaders; s.meetsUnfinishedWrites.Load() && request.Condition != nil {
		request.DateHeaders = func(headers string, modification object.Modification) string {
			date := modification.Time.Add(-15 * time.Second).UnixNano()
			if getDate := request.Condition.GetDate; getDate != nil && request.Condition.Matches != nil {
				date = max(date, min(getDate("").UnixNano(), modification.Time.UnixNano()))
			}
			return dateHeaders(headers, object.Modification{Time: time.Unix(0, date)})
		}
	}
	info, err := s.Store.Put(request)
	if err == nil && s.losesResults.Load() {
		return object.Info{}, object.ErrUndecided
	}
	return info, err
}

type testProxy struct {
	*Service
	store   *faultyStore
	catalog *catalogCopy
	stop    func()
}

// fixture is a cluster in virtual time.
type fixture struct {
	t        *testing.T
	servers  *fakeServers
	store    *objecttest.Store
	catalog  *catalogtest.Catalog
	contents catalog.Contents
	// retention is that of the feeds that setFeed creates.
	retention time.Duration
	// proxies holds those that get the changes of the catalog.
	proxies []*testProxy
}

func runFixture(t *testing.T, body func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		servers := &fakeServers{started: time.Now(), holds: map[protocol.PartitionID]feed.Hold{}}
		t.Cleanup(func() { time.Sleep(2 * tailIdleTimeout) })
		body(&fixture{t: t, servers: servers, store: objecttest.NewStore(), catalog: catalogtest.NewCatalog(), contents: catalog.NewContents(), retention: time.Hour})
	})
}

func (f *fixture) startProxy(name string) *testProxy {
	p := &testProxy{store: &faultyStore{Store: f.store}, catalog: &catalogCopy{Catalog: f.catalog, changes: make(chan struct{}, 1)}}
	p.catalog.contents.Store(new(f.contents.Clone()))
	p.Service = NewService(Config{
		Name: name, Store: p.store, Catalog: p.catalog, Host: f.servers, Timing: protocol.DefaultTiming, PartitionCount: partitionCount, Logger: slog.New(slog.DiscardHandler),
		Registerer: prometheus.NewRegistry(),
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() { p.Run(ctx) })
	p.stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(p.stop)
	f.proxies = append(f.proxies, p)
	return p
}

// setFeed gives the bucket a feed with feedID, or none if that is empty.
func (f *fixture) setFeed(bucketName, feedID string) {
	bucket := &catalog.Bucket{Name: bucketName, Feed: catalog.Feed{ID: feedID, RetentionSeconds: int64(f.retention.Seconds())}}
	_ = f.catalog.CreateBucket(f.t.Context(), *bucket) // It may exist.
	require.NoError(f.t, f.catalog.UpdateBucket(f.t.Context(), bucket, func(stored *catalog.Bucket) { stored.Feed = bucket.Feed }))
	f.contents.Buckets[bucketName] = bucket
	f.contents.LogSequence++
	for _, p := range f.proxies {
		p.catalog.contents.Store(new(f.contents.Clone()))
		select {
		case p.catalog.changes <- struct{}{}:
		default:
		}
	}
}

// enableFeed returns a cursor at the start of the bucket's new feed.
func (f *fixture) enableFeed(p *testProxy, bucketName, feedID string) *Cursor {
	f.setFeed(bucketName, feedID)
	require.NoError(f.t, p.WaitForStart(feedID, time.Minute))
	return f.openCursor(p, feedID, feedapi.CursorNow)
}

// getBucket returns the current record of the bucket "tiles".
func (f *fixture) getBucket() *catalog.Bucket {
	bucket, err := f.catalog.GetBucket(f.t.Context(), "tiles")
	require.NoError(f.t, err)
	return bucket
}

func (f *fixture) storeCursor(p *testProxy, name, prefix string, cursor *Cursor) error {
	return p.StoreCursor(f.getBucket(), name, prefix, "", cursor, nil, nil)
}

func (f *fixture) openCursor(p *testProxy, feedID, text string) *Cursor {
	cursor, err := p.OpenCursor(feedID, text)
	require.NoError(f.t, err)
	return cursor
}

func (f *fixture) putObjects(bucketName string, keys ...string) {
	f.servers.mutex.Lock()
	defer f.servers.mutex.Unlock()
	for _, key := range keys {
		id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(f.servers.GetWallNanos())}}
		f.servers.changes = append(f.servers.changes, feed.Entry{Key: bucketName + "/" + key, Summary: feed.Summary{ID: id}, IsConfirmed: true})
	}
}

// readUntilNow advances cursor until its watermark has passed the present, and returns the sorted keys of its events.
func (f *fixture) readUntilNow(p *testProxy, cursor *Cursor) (keys []string, _ error) {
	for now := time.Now(); !cursor.GetWatermark().After(now); p.WaitForSegments(cursor, 100*time.Millisecond) {
		require.Less(f.t, time.Since(now), time.Minute, "the watermark does not advance")
		if _, err := p.ReadEvents(cursor, "", func(event *feedapi.Event) { keys = append(keys, event.Key) }); err != nil {
			return nil, err
		}
		*cursor = *f.openCursor(p, cursor.feedID, cursor.String())
	}
	slices.Sort(keys)
	return keys, nil
}

// requireKeys permits repetitions.
func (f *fixture) requireKeys(p *testProxy, cursor *Cursor, expected ...string) {
	f.t.Helper()
	keys, err := f.readUntilNow(p, cursor)
	require.NoError(f.t, err)
	require.Equal(f.t, slices.Sorted(slices.Values(expected)), slices.Compact(keys))
}

func (p *testProxy) countOwnedShards() (count int) {
	for index := range p.shards {
		if p.shards[index].isOwned.Load() {
			count++
		}
	}
	return count
}

// readMetric returns the one sample of a counter or a gauge.
func (f *fixture) readMetric(p *testProxy, name string) float64 {
	families, err := p.Registerer.(prometheus.Gatherer).Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == "ecstore_feed_"+name {
			require.Len(f.t, family.Metric, 1)
			return family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
		}
	}
	require.FailNow(f.t, "the metric has no sample", name)
	return 0
}

func (f *fixture) countRecords(prefix string) int {
	page, err := f.store.List(object.ListRequest{Prefix: prefix, Limit: 1000})
	require.NoError(f.t, err)
	return len(page.Entries)
}
