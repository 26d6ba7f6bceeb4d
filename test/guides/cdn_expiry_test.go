package guides

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// maxExpiryAttempts allows for attempts whose requests span two seconds, or exceed the timeout of the cache's lock.
const maxExpiryAttempts = 30

// getFetcherURL returns objectURL with the port of the second server of cdn.conf.
func getFetcherURL(t *testing.T, objectURL string) string {
	fetcherURL, err := url.Parse(objectURL)
	require.NoError(t, err)
	address := netip.MustParseAddrPort(fetcherURL.Host)
	fetcherURL.Host = netip.AddrPortFrom(address.Addr(), address.Port()+1).String()
	return fetcherURL.String()
}

// serveAfterOneSecond responds with the query string as Cache-Control.
func serveAfterOneSecond(w http.ResponseWriter, r *http.Request) {
	time.Sleep(time.Second)
	w.Header().Set("Cache-Control", r.URL.RawQuery)
}

func TestCDNServesNoTileBeyondItsLifetime(t *testing.T) {
	t.Parallel()
	objectURL := startCDNWithOrigin(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "missing" {
			w.WriteHeader(http.StatusNotFound)
		} else if strings.Contains(r.URL.RawQuery, "=") {
			w.Header().Set("Cache-Control", r.URL.RawQuery)
		}
	})
	var viewers sync.WaitGroup
	for query, seconds := range map[string]time.Duration{"default": 1, "missing": 1, "max-age=1": 1, "max-age=2": 2, "max-age=60,s-maxage=2": 2} {
		viewers.Go(func() {
			fetchURL(t, http.MethodGet, objectURL+"?"+query, nil)
			time.Sleep(seconds * time.Second)
			response, _ := fetchURL(t, http.MethodGet, objectURL+"?"+query, nil)
			assert.NotEqual(t, "HIT", response.Header.Get("X-Cache-Status"), query)
		})
	}
	viewers.Wait()
}

func TestCDNSubtractsOneSecondFromEveryLifetime(t *testing.T) {
	fetcherURL := getFetcherURL(t, startCDNWithOrigin(t, func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Cache-Control", r.URL.RawQuery) }))
	for cacheControl, expected := range map[string]string{
		"max-age=0": "0", "max-age=-1": "0", "private,max-age=60": "0", "max-age=5": "4", "max-age=10": "09", "max-age=0101": "100",
		"public,Max-Age=3600": "3599", "max-age=90": "89", "max-age=31536000,immutable": "31535999",
	} {
		// A fetch that spans two seconds has an absolute expiry. The host gives each attempt its own cache key.
		expiry := "@"
		for attempt := 0; attempt < maxExpiryAttempts && strings.HasPrefix(expiry, "@"); attempt++ {
			response, _ := fetchURL(t, http.MethodGet, fetcherURL+"?"+cacheControl, http.Header{"Host": {fmt.Sprint("attempt", attempt)}})
			expiry = response.Header.Get("X-Accel-Expires")
		}
		assert.Equal(t, expected, expiry, cacheControl)
	}
}

func TestCDNCountsTheLifetimeFromTheRequest(t *testing.T) {
	t.Parallel()
	for _, delayedPart := range []string{"head", "body"} {
		var delayOnce sync.Once
		objectURL := startCDNWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Cache-Control", "max-age=2")
			w.Header().Set("Content-Length", "4")
			if delayedPart == "body" {
				http.NewResponseController(w).Flush()
			}
			delayOnce.Do(func() { time.Sleep(2 * time.Second) })
			io.WriteString(w, "tile")
		})
		fetchURL(t, http.MethodGet, objectURL, nil)
		response, _ := fetchURL(t, http.MethodGet, objectURL, nil)
		assert.NotEqual(t, "HIT", response.Header.Get("X-Cache-Status"), delayedPart)
	}
}

func TestCDNGivesALateResponseAnAbsoluteExpiry(t *testing.T) {
	t.Parallel()
	startSecond := time.Now().Unix()
	fetcherURL := getFetcherURL(t, startCDNWithOrigin(t, serveAfterOneSecond))
	var viewers sync.WaitGroup
	for lifetime, interval := range map[int]int64{1: 1, 2: 2, 4: 2, 5: 5, 9: 5, 10: 10, 99: 10, 100: 100, 999: 100, 1000: 1000, 31536000: 1000} {
		viewers.Go(func() {
			getExpectedExpiry := func(requestSecond int64) string {
				return fmt.Sprint("@", requestSecond/interval*interval+interval-1)
			}
			response, _ := fetchURL(t, http.MethodGet, fmt.Sprint(fetcherURL, "?max-age=", lifetime), nil)
			expiry := response.Header.Get("X-Accel-Expires")
			assert.GreaterOrEqual(t, expiry, getExpectedExpiry(startSecond), "max-age=%d", lifetime)
			assert.LessOrEqual(t, expiry, getExpectedExpiry(time.Now().Unix()-1), "max-age=%d", lifetime)
		})
	}
	viewers.Wait()
}

func TestCDNCachesALateResponseWithALongLifetime(t *testing.T) {
	t.Parallel()
	objectURL := startCDNWithOrigin(t, serveAfterOneSecond) + "?max-age=3600"
	for range maxExpiryAttempts {
		if response, _ := fetchURL(t, http.MethodGet, objectURL, nil); response.Header.Get("X-Cache-Status") == "HIT" {
			return
		}
	}
	t.Errorf("none of %d requests was a cache hit", maxExpiryAttempts)
}

func TestKnownIssueSlowFetchIsNotCachedWithinItsLifetime(t *testing.T) {
	t.Parallel()
	objectURL := startCDNWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(2 * time.Second)
		w.Header().Set("Cache-Control", "max-age=4")
	})
	fetchURL(t, http.MethodGet, objectURL, nil)
	response, _ := fetchURL(t, http.MethodGet, objectURL, nil)
	require.Equal(t, http.StatusOK, response.StatusCode)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "HIT", response.Header.Get("X-Cache-Status")) })
}

func TestCDNGivesALateUncacheableResponseNoExpiry(t *testing.T) {
	t.Parallel()
	for cacheControl, statusCode := range map[string]int{"private,max-age=3600": http.StatusOK, "max-age=3600": http.StatusNotModified} {
		fetcherURL := getFetcherURL(t, startCDNWithOrigin(t, func(w http.ResponseWriter, r *http.Request) {
			serveAfterOneSecond(w, r)
			w.WriteHeader(statusCode)
		}))
		response, _ := fetchURL(t, http.MethodGet, fetcherURL+"?"+cacheControl, nil)
		assert.Equal(t, "0", response.Header.Get("X-Accel-Expires"), cacheControl)
	}
}

func TestCDNCachesOnlyResponsesBelow10MB(t *testing.T) {
	t.Parallel()
	for size, expectsHit := range map[int]bool{9_999_999: true, 10_000_000: false} {
		objectURL := startCDNWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Cache-Control", "max-age=3600")
			w.Header().Set("Content-Length", fmt.Sprint(size))
			w.Write(make([]byte, size))
		})
		isHit := false
		for attempt := 0; attempt < maxExpiryAttempts && !isHit; attempt++ {
			response, _ := fetchURL(t, http.MethodGet, objectURL, nil)
			isHit = response.Header.Get("X-Cache-Status") == "HIT"
		}
		assert.Equal(t, expectsHit, isHit, "Content-Length: %d", size)
	}
}

func TestCDNDoesNotInheritUseStale(t *testing.T) {
	t.Parallel()
	var isUnavailable atomic.Bool
	objectURL := startCDNWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
		if isUnavailable.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}, "proxy_cache_use_stale http_503;")
	fetchURL(t, http.MethodGet, objectURL, nil)
	isUnavailable.Store(true)
	time.Sleep(time.Second)
	response, _ := fetchURL(t, http.MethodGet, objectURL, nil)
	assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestCDNFetchesAnExpiredTileOnce(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	objectURL := startCDNWithOrigin(t, func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		time.Sleep(200 * time.Millisecond)
	})
	fetchURL(t, http.MethodGet, objectURL, nil)
	for range maxExpiryAttempts {
		time.Sleep(2 * time.Second)
		requestCount.Store(0)
		var viewers sync.WaitGroup
		for range 10 {
			viewers.Go(func() { fetchURL(t, http.MethodGet, objectURL, nil) })
		}
		viewers.Wait()
		if requestCount.Load() == 1 {
			return
		}
	}
	t.Errorf("10 viewers caused %d requests; expected 1", requestCount.Load())
}
