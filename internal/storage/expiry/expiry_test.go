package expiry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/removal"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

const (
	partitionCount = 4
	day            = 24 * time.Hour
)

var (
	written        = time.Date(2020, 1, 1, 12, 0, 0, 0, time.UTC)
	errUnreachable = errors.New("unreachable")
)

func formatRules(prefixes ...string) (document string) {
	for _, prefix := range prefixes {
		document += "<Rule><Prefix>" + prefix + "</Prefix><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
	}
	return "<LifecycleConfiguration>" + document + "</LifecycleConfiguration>"
}

// fixture is a Service on a real store. It is also its Catalog and its Cluster.
type fixture struct {
	*testing.T
	store   *engine.Store
	service *Service
	bucket  catalog.Bucket
	now     time.Time
	owned   []bool
	// keyTimes has the time of the servers of a key, if that differs from now.
	keyTimes map[string]time.Time
	// beforeRead, if not nil, is called with the number of a read of the bucket, and can fail it.
	beforeRead func(number int) error
	readCount  int
	// deletionDelay follows the probe of a deletion, and beforeProbe, if not nil, precedes it.
	deletionDelay time.Duration
	beforeProbe   func()
	// reservedKey has the reservation of a failed update.
	reservedKey string

	mutex   sync.Mutex
	deleted []string
}

func newFixture(t *testing.T, prefixes ...string) *fixture {
	t.Parallel()
	store, err := engine.Open(engine.Options{Directory: "store", FS: vfs.NewMem(), PartitionCount: partitionCount})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	f := &fixture{
		T: t, store: store, bucket: catalog.Bucket{Name: "tiles", ID: "ID", Lifecycle: formatRules(prefixes...)},
		now: written.Add(2 * day), owned: []bool{true, true, true, true},
	}
	f.restartService()
	return f
}

func (f *fixture) restartService() {
	f.service = NewService(Config{
		Store: f.store, Scheduler: background.NewScheduler(protocol.DefaultTiming, 0), Catalog: f, Cluster: f, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f, f.service.cursors.load(f.store))
	f.service.announceBucket(f.bucket.Name)
}

func (*fixture) WatchLifecycles(context.Context, func(string)) {}
func (f *fixture) FindOwnedPartitions(int64) []bool            { return f.owned }

func (f *fixture) ReadClock(key string) (time.Time, error) {
	return cmp.Or(f.keyTimes[key], f.now), nil
}

func (f *fixture) ReadCurrentBucket(context.Context, string) (_ *catalog.Bucket, err error) {
	f.readCount++
	if f.beforeRead != nil {
		err = f.beforeRead(f.readCount)
	}
	return new(f.bucket), err
}

func (f *fixture) DeleteUnchanged(key string, expected protocol.StateID, ended *change.ReservedUpdates, permit protocol.Client) (bool, error) {
	if key == f.reservedKey && ended == nil {
		return false, &change.ReservedError{Updates: new(change.ReservedUpdates)}
	}
	if f.beforeProbe != nil {
		f.beforeProbe()
	}
	for !permit.PollProbe(new(time.Duration)) {
		if permit.IsCanceled() {
			return false, protocol.ErrAbandoned
		}
		runtime.Gosched()
	}
	time.Sleep(f.deletionDelay)
	state, err := f.store.GetState(key)
	if err != nil || state.State.ID != expected {
		return false, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.deleted = append(f.deleted, key)
	return true, nil
}

func (f *fixture) putObjects(at time.Time, keys ...string) {
	f.putMarkers(at, protocol.Marker{Size: 10}, keys...)
}

func (f *fixture) putMarkers(at time.Time, marker protocol.Marker, keys ...string) {
	waiters := make([]engine.Waiter, len(keys))
	for index, key := range keys {
		state := protocol.State{Marker: &marker}
		state.ID.Version.Timestamp, waiters[index] = protocol.NewDataTimestamp(uint64(at.UnixNano())), engine.NewWaiter()
		partition := protocol.PartitionID(object.GetPartitionIndex(key, partitionCount))
		require.NoError(f, f.store.Submit(key, partition, &protocol.Mutation{Kind: protocol.MutationCommit, State: state}, nil, waiters[index]))
	}
	for _, waiter := range waiters {
		require.NoError(f, waiter.Wait(nil))
	}
}

// runDueTurns returns when no turn is due.
func (f *fixture) runDueTurns() {
	for scan := f.service.findNextScan(); scan != nil && !scan.nextTurn.After(time.Now()); scan = f.service.findNextScan() {
		f.service.runTurn(f.Context(), scan)
	}
}

func formatKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
	}
	return keys
}

func TestPassReadsOnlyOwnedKeysWithThePrefixOfARule(t *testing.T) {
	f := newFixture(t, "b/", "d/", "b/0")
	f.owned = []bool{true, false, true, false}
	selected := append(formatKeys("tiles:ID/b/", 3*maxBatchLength), formatKeys("tiles:ID/d/", 20)...)
	f.putObjects(written, selected...)
	for _, prefix := range []string{"tiles:ID/a/", "tiles:ID/c/", "tiles:ID/e/", "tiles:OTHER/b/", "tiles/b/", object.PartNamespace + "tiles:ID/b/"} {
		f.putObjects(written, formatKeys(prefix, 20)...)
	}
	f.putObjects(written.Add(day), selected[:30]...)
	var expected []string
	var ownedCount int64
	for index, key := range selected {
		if f.owned[object.GetPartitionIndex(key, partitionCount)] {
			ownedCount++
			if index >= 30 {
				expected = append(expected, key)
			}
		}
	}
	f.runDueTurns()
	require.ElementsMatch(t, expected, f.deleted)
	require.Equal(t, ownedCount, f.service.metrics.scannedCount.Load())
	require.EqualValues(t, 10*len(expected), f.service.metrics.expiredBytes.Load())

	// Only a change of the rules starts the next pass early.
	for passCount, document := range []string{f.bucket.Lifecycle, formatRules("x")} {
		f.bucket.Lifecycle = document
		f.service.announceBucket(f.bucket.Name)
		f.runDueTurns()
		require.EqualValues(t, 1+passCount, f.service.metrics.passCount.Load())
	}
}

func TestChangeAfterTheScanPreventsTheDeletion(t *testing.T) {
	const key = "tiles:ID/a"
	for name, change := range map[string]func(f *fixture) error{
		"rules are removed":       func(f *fixture) error { f.bucket.Lifecycle = ""; return nil },
		"rules are narrowed":      func(f *fixture) error { f.bucket.Lifecycle = formatRules("b"); return nil },
		"bucket is created again": func(f *fixture) error { f.bucket.ID = "NEW"; return nil },
		"bucket is deleted":       func(*fixture) error { return catalog.ErrNoSuchBucket },
		"control plane is down":   func(*fixture) error { return errUnreachable },
		"object is overwritten":   func(f *fixture) error { f.putObjects(f.now, key); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			f.putObjects(written, key)
			f.beforeRead = func(number int) error {
				if number == 1 {
					return nil
				}
				return change(f)
			}
			f.runDueTurns()
			require.Positive(t, f.service.metrics.scannedCount.Load())
			require.Empty(t, f.deleted)
		})
	}
}

func TestReservedKeyIsDeletedADeadlineLaterByCurrentRules(t *testing.T) {
	f := newFixture(t, "")
	f.reservedKey = "tiles:ID/a"
	f.putObjects(written, f.reservedKey, "tiles:ID/b")
	started, lastRead := time.Now(), time.Time{}
	f.beforeRead = func(int) error {
		lastRead = time.Now()
		return nil
	}
	f.service.runTurn(t.Context(), f.service.findNextScan())
	require.Equal(t, []string{"tiles:ID/b", f.reservedKey}, f.deleted)
	require.GreaterOrEqual(t, lastRead.Sub(started), protocol.DefaultTiming.GetDeadlineWait())
}

func TestRemovalOfTheRulesStopsASlowBatch(t *testing.T) {
	f := newFixture(t, "")
	f.putObjects(written, formatKeys("tiles:ID/", 100)...)
	f.deletionDelay = removal.RuleLifetime
	f.beforeRead = func(number int) error {
		if number > 2 {
			f.bucket.Lifecycle = ""
		}
		return nil
	}
	f.runDueTurns()
	require.NotEmpty(t, f.deleted)
	require.Less(t, len(f.deleted), 10)
}

func TestRestartContinuesThePass(t *testing.T) {
	f, keys := newFixture(t, ""), formatKeys("tiles:ID/", maxBatchLength+5)
	f.putObjects(written, keys...)
	f.service.runTurn(t.Context(), f.service.findNextScan())
	require.ElementsMatch(t, keys[:maxBatchLength], f.deleted)
	f.service.saveCursors()

	owned := f.owned
	f.owned, f.deleted = make([]bool, partitionCount), nil
	f.restartService()
	f.runDueTurns()
	f.owned = owned
	f.service.runTurn(t.Context(), f.service.findNextScan())
	require.ElementsMatch(t, keys[maxBatchLength:], f.deleted)
}

func TestMarkersOfStampedDeletionsExpireAfterADayWithoutRules(t *testing.T) {
	f := newFixture(t)
	f.bucket.Lifecycle, f.bucket.StampedMarkersUntil = "", f.now.Add(day)
	stamped := protocol.Marker{Attributes: protocol.Envelope{IsHidden: true, Stamp: "stamp"}.Wrap("")}
	f.putMarkers(written, stamped, "tiles:ID/old")
	f.putMarkers(f.now.Add(time.Minute-day), stamped, "tiles:ID/recent")
	f.putMarkers(written, protocol.Marker{Attributes: protocol.Envelope{IsHidden: true, Stamp: "stamp", HistoryID: protocol.HistoryID{Nanos: 1}}.Wrap("")}, "tiles:ID/versioned")
	f.putMarkers(written, protocol.Marker{Size: 10, Attributes: protocol.Envelope{Stamp: "stamp"}.Wrap("")}, "tiles:ID/object")
	f.runDueTurns()
	require.Equal(t, []string{"tiles:ID/old"}, f.deleted)

	f.now = f.bucket.StampedMarkersUntil
	f.restartService()
	f.runDueTurns()
	require.Empty(t, f.service.scans, "the scans end at StampedMarkersUntil")
}

func TestClocksOfOtherPartitionsDeleteNothing(t *testing.T) {
	f := newFixture(t, "")
	f.bucket.StampedMarkersUntil = f.now.Add(day)
	f.putObjects(written, "tiles:ID/due", "tiles:ID/new")
	f.putMarkers(written, protocol.Marker{Attributes: protocol.Envelope{IsHidden: true, Stamp: "stamp"}.Wrap("")}, "tiles:ID/marker")
	f.keyTimes = map[string]time.Time{"tiles:ID/new": written, "tiles:ID/marker": written}
	f.runDueTurns()
	require.Equal(t, []string{"tiles:ID/due"}, f.deleted)
}

func TestPausedDeletionChecksTheBucketAgain(t *testing.T) {
	for name, change := range map[string]func(*catalog.Bucket){
		"rules are removed":     func(bucket *catalog.Bucket) { bucket.Lifecycle = "" },
		"versioning is enabled": func(bucket *catalog.Bucket) { bucket.Versioning.Status = catalog.VersioningEnabled },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			f.putObjects(written, "tiles:ID/a")
			hasPaused := false
			f.beforeProbe = func() {
				change(&f.bucket)
				time.Sleep(removal.RuleLifetime)
				hasPaused = true
			}
			f.runDueTurns()
			require.True(t, hasPaused)
			require.Empty(t, f.deleted)
			require.Zero(t, f.service.metrics.failureCount.Load())
		})
	}
}
