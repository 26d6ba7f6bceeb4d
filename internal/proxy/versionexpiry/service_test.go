package versionexpiry

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/catalogtest"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/history"
	"ecstore/internal/proxy"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

const day = 24 * time.Hour

type fixture struct {
	*testing.T
	*Service
	bucket *catalog.Bucket
	// versioning and stamp are those of putVersion.
	versioning object.Versioning
	stamp      string
	// clockOffset is added to all wall clocks, because virtual days of idle servers would take long.
	clockOffset atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, bucket: &catalog.Bucket{Name: "tiles", Versioning: catalog.Versioning{Status: catalog.VersioningEnabled}}}
	cluster, now := storagetest.StartCluster(t, protocol.SlotCount, 1), func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) }
	cluster.WallClock.Store(&now)
	f.Service = NewService(Config{
		Store:   proxy.New(proxy.Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: now, Logger: slog.Default()}),
		Catalog: catalogtest.NewCatalog(), Logger: slog.Default(), AuditLogger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, f.Catalog.CreateBucket(t.Context(), *f.bucket))
	return f
}

// setRule replaces the rules by one with the given filter and actions.
func (f *fixture) setRule(filter, actions string) {
	require.NoError(f, f.Catalog.UpdateBucket(f.Context(), f.bucket, func(bucket *catalog.Bucket) {
		bucket.Lifecycle = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + filter + "</Filter>" + actions + "</Rule></LifecycleConfiguration>"
		bucket.ConfigurationVersion++
	}))
}

// putVersion writes a delete marker if size is 0.
func (f *fixture) putVersion(key string, size int, tagQuery string) object.HistoryID {
	tags, err := metadata.ParseTaggingHeader(tagQuery)
	require.NoError(f, err)
	info, err := f.Store.Put(object.PutRequest{
		Key: f.bucket.FormatKey(key), Body: strings.NewReader(strings.Repeat("x", size)), Size: int64(size), Tags: tags, Versioning: new(f.versioning),
		Headers: metadata.Headers{}.Encode(), DateHeaders: metadata.DateHeaders,
		Finish: func(uint64) (string, error) {
			return object.Envelope{IsHidden: size == 0, Stamp: f.stamp}.Wrap(""), nil
		},
	})
	require.NoError(f, err)
	return info.GetEnvelope().HistoryID
}

// requireAfter lets delay pass, runs the passes, and requires the versions, each as its key and size.
func (f *fixture) requireAfter(delay time.Duration, expected string) {
	f.Helper()
	f.clockOffset.Add(int64(delay))
	f.RunDuePasses(f.Context())
	var listed []string
	for version, err := range history.ListVersions(f.Store, history.ListRequest{ListRequest: object.ListRequest{Prefix: "tiles/", Limit: 100}}) {
		require.NoError(f, err)
		listed = append(listed, fmt.Sprint(strings.TrimPrefix(version.Key, "tiles/"), version.Info.Size))
	}
	require.Equal(f, expected, strings.Join(listed, " "))
}

func (f *fixture) countEntries() int {
	page, err := f.Store.List(object.ListRequest{Prefix: object.EntryNamespace, Limit: 100, IncludesHidden: true})
	require.NoError(f, err)
	return len(page.Entries)
}

func TestNoncurrentDaysCountFromTheReplacement(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putVersion("a", 1, "keep=no")
		f.putVersion("b", 1, "keep=yes")
		f.setRule("<Tag><Key>keep</Key><Value>no</Value></Tag>", "<NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays></NoncurrentVersionExpiration>")
		f.requireAfter(10*day, "a1 b1")
		f.putVersion("a", 2, "keep=no")
		f.putVersion("b", 2, "keep=no")
		f.requireAfter(2*day, "a2 a1 b2 b1")
		f.requireAfter(day, "a2 b2 b1")
	})
}

func TestNewerNoncurrentVersionsAreKept(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for size := 1; size <= 5; size++ {
			f.putVersion("a", size, "")
			f.putVersion("b", size, "")
		}
		f.setRule("<Prefix>a</Prefix>", "<NoncurrentVersionExpiration><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>")
		f.requireAfter(0, "a5 a4 a3 a2 a1 b5 b4 b3 b2 b1")
		f.requireAfter(2*history.MinEntryAge, "a5 a4 a3 b5 b4 b3 b2 b1")
		f.setRule("", "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>3</NewerNoncurrentVersions></NoncurrentVersionExpiration>")
		f.requireAfter(time.Hour, "a5 a4 a3 b5 b4 b3 b2 b1")
		f.requireAfter(2*day, "a5 a4 a3 b5 b4 b3 b2")
	})
}

func TestExpiredObjectGetsADeleteMarkerWhichExpiresLast(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putVersion("a", 1, "")
		f.setRule("", "<Expiration><Days>1</Days></Expiration>")
		f.requireAfter(day, "a1")
		f.requireAfter(day, "a0 a1")
		f.setRule("", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>")
		f.putVersion("b", 0, "")
		f.putVersion("c", 1, "")
		f.requireAfter(5*day, "a0 a1 c1")
		f.setRule("<Prefix>a</Prefix>", "<Expiration><Days>1</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>")
		f.requireAfter(0, "a0 c1")
		f.requireAfter(2*minPause, "c1")
	})
}

func TestDeletionRecordsAreRemovedWithoutRules(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		deleted := f.putVersion("a", 1, "")
		f.putVersion("a", 2, "")
		f.putVersion("a", 3, "")
		_, err := f.Store.DeleteVersion("tiles/a", deleted, nil, nil)
		require.NoError(t, err)
		f.requireAfter(history.MinRecordAge/2, "a3 a2")
		require.Equal(t, 2, f.countEntries())
		f.requireAfter(2*history.MinRecordAge, "a3 a2")
		require.Equal(t, 1, f.countEntries())
	})
}

// hookedStore calls afterList after each page.
type hookedStore struct {
	object.VersionStore
	afterList func()
}

func (s hookedStore) List(request object.ListRequest) (object.ListPage, error) {
	defer s.afterList()
	return s.VersionStore.List(request)
}

func TestRuleThatIsRemovedAfterTheListingRemovesNothing(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putVersion("a", 1, "")
		f.putVersion("a", 2, "")
		f.putVersion("b", 0, "")
		actions := "<Expiration><Days>1</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
		f.setRule("", actions)
		f.Store = hookedStore{f.Store, func() { f.setRule("<Prefix>other</Prefix>", actions) }}
		f.requireAfter(5*day, "a2 a1 b0")
	})
}

func TestSlowPassContinuesInFurtherTurns(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, key := range []string{"a", "b", "c"} {
			f.putVersion(key, 0, "")
		}
		f.setRule("", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>")
		f.Store = hookedStore{f.Store, func() { time.Sleep(turnDuration + time.Second) }}
		f.requireAfter(0, "")
	})
}
