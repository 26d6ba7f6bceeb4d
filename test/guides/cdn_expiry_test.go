package guides

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/testutil/knownissue"
)

// maxExpiryAttempts allows for attempts in which a delay of the test hides the known issue.
const maxExpiryAttempts = 30

func TestKnownIssueCDNExceedsTheLifetime(t *testing.T) {
	t.Parallel()
	url := startCDNWithOrigin(t, func(http.ResponseWriter, *http.Request) {})
	var cacheStatus string
	for attempt := 0; attempt < maxExpiryAttempts && cacheStatus != "HIT"; attempt++ {
		time.Sleep(1100 * time.Millisecond)
		response, _ := fetchURL(t, http.MethodGet, url, nil)
		cacheStatus = response.Header.Get("X-Cache-Status")
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, "HIT", cacheStatus) })
}

func TestKnownIssueCDNFetchesAnExpiredTileForEachViewer(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	url := startCDNWithOrigin(t, func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		time.Sleep(200 * time.Millisecond)
	})
	fetchURL(t, http.MethodGet, url, nil)
	for attempt := 0; attempt < maxExpiryAttempts && requestCount.Load() <= 1; attempt++ {
		time.Sleep(2 * time.Second)
		requestCount.Store(0)
		var viewers sync.WaitGroup
		for range 10 {
			viewers.Go(func() { fetchURL(t, http.MethodGet, url, nil) })
		}
		viewers.Wait()
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.EqualValues(t, 1, requestCount.Load()) })
}
