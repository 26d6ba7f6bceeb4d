package guides

import (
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
)

// maxExpiryAttempts allows for attempts whose requests span two seconds, or exceed the timeout of the cache's lock.
const maxExpiryAttempts = 30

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
	fetcherURL, err := url.Parse(startCDNWithOrigin(t, func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Cache-Control", r.URL.RawQuery) }))
	require.NoError(t, err)
	address := netip.MustParseAddrPort(fetcherURL.Host)
	fetcherURL.Host = netip.AddrPortFrom(address.Addr(), address.Port()+1).String()
	for cacheControl, expected := range map[string]string{
		"max-age=0": "0", "max-age=-1": "0", "private,max-age=60": "0", "max-age=5": "4", "max-age=10": "09", "max-age=0101": "100",
		"public,Max-Age=3600": "3599", "max-age=90": "89", "max-age=31536000,immutable": "31535999",
	} {
		response, _ := fetchURL(t, http.MethodGet, fetcherURL.String()+"?"+cacheControl, nil)
		assert.Equal(t, expected, response.Header.Get("X-Accel-Expires"), cacheControl)
	}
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
		if viewers.Wait(); requestCount.Load() == 1 {
			return
		}
	}
	t.Errorf("10 viewers caused %d requests; expected 1", requestCount.Load())
}
