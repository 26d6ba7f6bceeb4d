package s3_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
)

// newClusterFixture returns a fixture whose store is a proxy of cluster, with the wall clock now.
func newClusterFixture(t *testing.T, cluster *storagetest.Cluster, now func() time.Time) *fixture {
	return newFixture(t, func(config *s3.Config) {
		config.Now = now
		config.Store = newProxy(cluster, now)
	})
}

func (f *fixture) sendSelfCopy(key string) response {
	return f.sendSigned("PUT", "/tiles/"+key, "", "x-amz-copy-source: tiles/"+key, "x-amz-metadata-directive: REPLACE")
}

func TestDateOfAnOverwrittenVersionValidatesNothing(t *testing.T) {
	var offset atomic.Int64
	start := time.Now().Truncate(time.Second)
	setClock := func(value time.Duration) { offset.Store(int64(value)) }
	cluster, now := storagetest.StartCluster(t, protocol.SlotCount, 1), func() time.Time { return start.Add(time.Duration(offset.Load())) }
	cluster.WallClock.Store(&now)
	f := newClusterFixture(t, cluster, now)
	const readTime = 5 * time.Minute
	for key, scenario := range map[string]struct {
		selfCopyTime, overwriteTime time.Duration
		isDeleted, isAmbiguous      bool
	}{
		"later-second":         {overwriteTime: time.Second},
		"same-second":          {overwriteTime: 900 * time.Millisecond, isAmbiguous: true},
		"recreated":            {overwriteTime: 900 * time.Millisecond, isDeleted: true, isAmbiguous: true},
		"clock-behind":         {overwriteTime: -time.Minute, isAmbiguous: true},
		"after-self-copy":      {selfCopyTime: time.Minute, overwriteTime: 2 * time.Minute},
		"behind-self-copy":     {selfCopyTime: time.Minute, overwriteTime: time.Second, isAmbiguous: true},
		"recreated-after-copy": {selfCopyTime: time.Minute, overwriteTime: time.Second, isDeleted: true, isAmbiguous: true},
	} {
		target := "/tiles/" + key
		setClock(0)
		f.putObject(key, []byte("old"))
		setClock(scenario.selfCopyTime)
		if scenario.selfCopyTime != 0 {
			f.requireStatus(200, f.sendSelfCopy(key))
		}
		setClock(readTime)
		date := f.sendSigned("GET", target, "").Header.Get("Last-Modified")
		require.Equal(t, start.Add(scenario.selfCopyTime).UTC().Format(http.TimeFormat), date, key)
		require.Equal(t, 304, f.sendSigned("GET", target, "", "If-Modified-Since: "+date).StatusCode, key)

		setClock(scenario.overwriteTime)
		if scenario.isDeleted {
			f.requireStatus(204, f.sendSigned("DELETE", target, ""))
		}
		f.putObject(key, []byte("new"))
		setClock(readTime)
		current := f.sendSigned("GET", target, "", "If-Modified-Since: "+date)
		assert.Equal(t, "new", current.body, key)
		assert.Equal(t, "new", f.sendSigned("GET", target, "", "Range: bytes=1-", "If-Range: "+date).body, key)
		assert.Equal(t, 412, f.sendSigned("GET", target, "", "Range: bytes=1-", "If-Unmodified-Since: "+date).StatusCode, key)
		source := "x-amz-copy-source: tiles/" + key
		assert.Equal(t, 412, f.sendSigned("PUT", "/tiles/copy", "", source, "x-amz-copy-source-if-unmodified-since: "+date).StatusCode, key)
		assert.Equal(t, 200, f.sendSigned("PUT", "/tiles/copy", "", source, "x-amz-copy-source-if-modified-since: "+date).StatusCode, key)

		revalidated := f.sendSigned("GET", target, "", "If-Modified-Since: "+current.Header.Get("Last-Modified"))
		assert.Equal(t, scenario.isAmbiguous, revalidated.StatusCode == 200, key)
		assert.Equal(t, 304, f.sendSigned("GET", target, "", "If-Modified-Since: "+start.Add(readTime).UTC().Format(http.TimeFormat)).StatusCode, key)
	}

	setClock(-time.Minute)
	require.Equal(t, start.Add(-time.Minute).UTC().Format(http.TimeFormat), f.sendSigned("GET", "/tiles/same-second", "").Header.Get("Last-Modified"))
}

// In each round two proxies change one key at once, in a later second than its last change.
func TestDatesOfOverlappingChangesValidateOnlyTheLastVersion(t *testing.T) {
	cluster, start := storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now().Add(-10*time.Minute)
	var round atomic.Int64
	newSkewedFixture := func(skew time.Duration) *fixture {
		return newClusterFixture(t, cluster, func() time.Time { return start.Add(time.Duration(round.Load())*5*time.Second + skew) })
	}
	// The servers' clocks jump between the times of the proxies.
	cluster.WallClock.Store(new(func() time.Time {
		return start.Add(time.Duration(5*round.Load()+2*(time.Now().UnixMilli()%2)) * time.Second)
	}))
	first, second, ahead := newSkewedFixture(0), newSkewedFixture(0), newSkewedFixture(2*time.Second)
	first.putObject("a", []byte("initial"))
	for round.Add(1) < 200 {
		var observed [2]response
		var changes sync.WaitGroup
		changes.Go(func() {
			assert.Equal(t, 200, first.sendSigned("PUT", "/tiles/a", fmt.Sprint("first", round.Load())).StatusCode)
			observed[0] = ahead.sendSigned("GET", "/tiles/a", "")
		})
		changes.Go(func() {
			if round.Load()%2 == 0 {
				assert.Equal(t, 200, second.sendSigned("PUT", "/tiles/a", fmt.Sprint("second", round.Load())).StatusCode)
			} else {
				assert.Equal(t, 200, ahead.sendSelfCopy("a").StatusCode)
			}
			observed[1] = ahead.sendSigned("GET", "/tiles/a", "")
		})
		changes.Wait()
		last := ahead.sendSigned("GET", "/tiles/a", "")
		for _, old := range observed {
			if old.body != last.body {
				ahead.requireStatus(200, ahead.sendSigned("GET", "/tiles/a", "", "If-Modified-Since: "+old.Header.Get("Last-Modified")))
			}
		}
	}
}

func TestPutReportsTheExpiryOfItsStoredDate(t *testing.T) {
	t.Parallel()
	stoppedTime := time.Now().AddDate(0, 0, -2).Truncate(24 * time.Hour).Add(time.Hour)
	cluster, getServerTime := storagetest.StartCluster(t, protocol.SlotCount, 1), func() time.Time { return stoppedTime }
	cluster.WallClock.Store(&getServerTime)
	f := newClusterFixture(t, cluster, time.Now)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles?lifecycle",
		"<LifecycleConfiguration><Rule><ID>a</ID><Filter/><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"))
	var expirations [16]string
	var writers sync.WaitGroup
	for index := range expirations {
		// Some of these share a round.
		writers.Go(func() { expirations[index] = f.sendSigned("PUT", "/tiles/a", "data").Header.Get("x-amz-expiration") })
	}
	writers.Wait()
	expected := f.sendSigned("HEAD", "/tiles/a", "").Header.Get("x-amz-expiration")
	require.Contains(t, expected, stoppedTime.UTC().AddDate(0, 0, 10).Format("02 Jan 2006"))
	for _, actual := range expirations {
		require.Equal(t, expected, actual)
	}
}
