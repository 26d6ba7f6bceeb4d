package member

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// interceptingStore passes each Put to intercept, with the function that executes it.
type interceptingStore struct {
	object.Store
	intercept func(put func() error) error
}

func (s interceptingStore) Put(request object.PutRequest) (info object.Info, err error) {
	err = s.intercept(func() (err error) {
		info, err = s.Store.Put(request)
		return err
	})
	return info, err
}

func (c *testCluster) insertWithInterceptor(name string, intercept func(put func() error) error) error {
	log := mirror.NewLog(interceptingStore{c.Store, intercept}, controltest.Credentials)
	_, err := c.ChangeCatalog(c.t.Context(), log, client.NewInsertion(catalog.Bucket{Name: name}))
	return err
}

func (c *testCluster) requireNoReplay() {
	settings, err := c.ReadSettings(c.t.Context())
	require.NoError(c.t, err)
	require.False(c.t, settings.MembershipPaused)
	c.requireLogMatchesCatalog()
}

func TestChangeThatTheLogRefusesHasNoEffect(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	proxy, expected := c.connect(t.TempDir(), true), c.readContents()
	c.IsUnavailable.Store(true)
	require.ErrorIs(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "refused"}), object.ErrUnavailable)
	require.Equal(t, expected, c.readContents())
	require.ErrorIs(t, c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey("refused")), object.ErrUnavailable)
	c.IsUnavailable.Store(false)
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "later"}))
	require.NotContains(t, c.readContents().Buckets, "refused")
	require.Equal(t, expected.AccessKeys, c.readContents().AccessKeys)
	c.requireNoReplay()
}

func TestStoredEntryOfAFailedChangeIsApplied(t *testing.T) {
	for name, resolve := range map[string]func(*testCluster){
		"next change": func(c *testCluster) {
			require.NoError(c.t, c.insertWithInterceptor("later", func(put func() error) error { return put() }))
		},
		"proxy that has read the entry": func(c *testCluster) {
			isDiverged, err := c.OfferCatalog(c.t.Context(), c.Log, c.readContents().LogSequence+1)
			require.NoError(c.t, err)
			require.False(c.t, isDiverged)
		},
		"restore": func(c *testCluster) {
			c.restoreBackup(c.takeBackup())
			require.NoError(c.t, c.ReplayCatalogLog(c.t.Context(), c.Log, false))
			require.NoError(c.t, c.ResumeMembership(c.t.Context(), controltest.Credentials, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			require.ErrorIs(t, c.insertWithInterceptor("stored", func(put func() error) error {
				require.NoError(t, put())
				return object.ErrUnavailable
			}), object.ErrUnavailable)
			resolve(c)
			require.Contains(t, c.readContents().Buckets, "stored")
			c.requireNoReplay()
		})
	}
}

func TestReservationOfAPausedAuthorIsCanceledUnlessStored(t *testing.T) {
	for name, resolve := range map[string]func(*testCluster){
		"next change": func(c *testCluster) {
			require.NoError(c.t, c.CreateAccessKey(c.t.Context(), c.Log, operator.GenerateAccessKey("later")))
		},
		"idle proxy": func(c *testCluster) { c.connect(c.t.TempDir(), true) },
	} {
		for _, isStored := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/is_stored=%t", name, isStored), func(t *testing.T) {
				c := startLoggingCluster(t)
				previousSequence := c.readContents().LogSequence
				err := c.insertWithInterceptor("paused", func(put func() error) error {
					put = sync.OnceValue(put)
					if isStored {
						require.NoError(t, put())
					}
					resolve(c)
					waitUntil(t, "the takeover", func() bool { return c.readContents().LogSequence > previousSequence })
					return put()
				})
				require.Equal(t, isStored, err == nil, "error=%v", err)
				require.Equal(t, isStored, c.readContents().Buckets["paused"] != nil)
				c.requireNoReplay()
			})
		}
	}
}

func TestAcceptedLossReplacesAReservedEntry(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	disconnected := client.NewDisconnected(c.Log, c.readContents())
	require.ErrorIs(t, c.insertWithInterceptor("failed", func(put func() error) error {
		require.NoError(t, put())
		return object.ErrUnavailable
	}), object.ErrUnavailable)
	require.NoError(t, disconnected.ApplyLog())
	lostKey := object.FormatLogKey(c.readContents().LogSequence + 1)
	c.LostKey.Store(lostKey)
	// The entry is unreadable until it is overwritten.
	store := interceptingStore{refusingStore{c.Store}, func(put func() error) error {
		c.LostKey.Store("")
		return put()
	}}
	require.NoError(t, c.ReplaceHiddenRecords(ctx, store, mirror.NewLog(store, controltest.Credentials), &operator.Loss{HiddenKeys: []string{lostKey}}))
	require.NoError(t, c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey("later")))
	c.requireNoReplay()
	require.NoError(t, disconnected.ApplyLog())
	require.Equal(t, c.readContents(), disconnected.State.Load().Catalog)
}

// refusingStore adds a protocol.Refusal to object.ErrUnavailable from Get, as a proxy does.
type refusingStore struct{ object.Store }

func (s refusingStore) Get(request object.GetRequest) (object.Object, error) {
	result, err := s.Store.Get(request)
	if err == object.ErrUnavailable {
		err = fmt.Errorf("%w: %w", err, protocol.Refusal("too few fragments"))
	}
	return result, err
}

func TestConcurrentChangesWriteEachEntryOnce(t *testing.T) {
	c := startLoggingCluster(t)
	var putCount atomic.Int64
	c.Log = mirror.NewLog(interceptingStore{c.Store, func(put func() error) error {
		putCount.Add(1)
		return put()
	}}, controltest.Credentials)
	const writerCount = 6
	var writers errgroup.Group
	var reads sync.WaitGroup
	reads.Add(writerCount)
	for index := range writerCount {
		// No writer commits before all have read the catalog.
		ctx := catalog.WithClient(t.Context(), sync.OnceValue(func() bool {
			reads.Done()
			reads.Wait()
			return false
		}))
		writers.Go(func() error { return c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey(fmt.Sprint(index))) })
	}
	require.NoError(t, writers.Wait())
	require.EqualValues(t, writerCount, putCount.Load())
	c.requireNoReplay()
}

func TestChangeOfARolledBackControlPlaneReopensTheReplay(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	rollBack := c.copyMemberDirectory()
	require.NoError(t, c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey("newer")))
	expected := c.readContents()
	rollBack()
	require.ErrorIs(t, c.insertWithInterceptor("other", func(put func() error) error { return put() }), catalogdb.ErrReplayPending)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	require.Equal(t, expected, c.readContents())
}

func TestTrimEndsWithItsContext(t *testing.T) {
	l, contents := controltest.NewMemoryLog(), catalog.NewContents()
	for range 2 * mirror.RetainedEntryCount {
		contents.LogSequence++
		require.NoError(t, l.Log.StoreChange(contents.LogSequence, catalog.Change{Contents: contents}))
	}
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, l.Log.Trim(ctx, contents.LogSequence, func() (catalog.Contents, error) {
		cancel()
		return contents, nil
	}), context.Canceled)
}

func TestAuthorThatIsPausedAcrossARestoreReportsNoSuccess(t *testing.T) {
	c := startLoggingCluster(t)
	require.ErrorIs(t, c.insertWithInterceptor("paused", func(put func() error) error {
		c.restoreBackup(c.takeBackup())
		require.NoError(t, c.ReplayCatalogLog(t.Context(), c.Log, false))
		return put()
	}), catalogdb.ErrReplayPending)
}
