package guides

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/test/clients"
)

// cacheStarter runs a shipped cache in front of two proxies, and returns the URL of the bucket "tiles".
type cacheStarter func(firstAddress, secondAddress string) (bucketURL string)

func runOnEachCache(t *testing.T, test func(t *testing.T, startCache cacheStarter)) {
	t.Parallel()
	t.Run("nginx", func(t *testing.T) {
		test(t, func(first, second string) string { return startNginx(t, first, second) + "/tiles/" })
	})
	t.Run("varnish", func(t *testing.T) {
		test(t, func(first, second string) string {
			endpoint, _ := clients.StartVarnish(t, "tiles", first, second)
			return endpoint + "/tiles/"
		})
	})
}

// startOrigin imitates a proxy whose objects handler serves.
func startOrigin(t *testing.T, handler http.HandlerFunc) (address string) {
	routes := http.NewServeMux()
	routes.HandleFunc("/{$}", func(http.ResponseWriter, *http.Request) {})
	routes.Handle("/tiles/", handler)
	origin := httptest.NewServer(routes)
	t.Cleanup(origin.Close)
	return origin.Listener.Addr().String()
}

// startWithOrigin returns the URL of one object.
func (start cacheStarter) startWithOrigin(t *testing.T, handler http.HandlerFunc) (objectURL string) {
	address := startOrigin(t, handler)
	return start(address, address) + "object"
}

func TestCDNAnswers304OnlyToAMatchingETag(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		url := cache.startWithOrigin(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Cache-Control", strings.Replace(strings.TrimPrefix(r.URL.Path, "/tiles/object/"), "_", "=", 1))
			w.Header().Set("Etag", `"1"`)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("tile"))
		})
		for _, cacheControl := range []string{"no-cache", "no-store", "max-age_0", "max-age_3600"} {
			for range 2 {
				response, _ := fetchURL(t, http.MethodGet, url+"/"+cacheControl, http.Header{"If-None-Match": {`"1"`}})
				require.Equal(t, http.StatusNotModified, response.StatusCode, cacheControl)
				_, body := fetchURL(t, http.MethodGet, url+"/"+cacheControl, nil)
				require.Equal(t, "tile", body, cacheControl)
			}
		}
	})
}

// The origin answers as a proxy does if two versions share the date.
func TestCDNLeavesConditionsOnDatesToTheProxy(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		const date = "Sat, 01 Jan 2000 00:00:00 GMT"
		url := cache.startWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", date)
			io.WriteString(w, "render 2")
		})
		for _, header := range []http.Header{{"If-Modified-Since": {date}}, {"If-Range": {date}, "Range": {"bytes=4-"}}} {
			response, body := fetchURL(t, http.MethodGet, url, header)
			require.Equal(t, []any{http.StatusOK, "render 2"}, []any{response.StatusCode, body}, header)
		}
	})
}

func TestCDNLeavesRangesToTheProxy(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		url := cache.startWithOrigin(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Accept-Ranges", "bytes")
			if r.URL.Query().Has("partNumber") {
				w.Header().Set("Content-Range", "bytes 0-3/8")
				w.WriteHeader(http.StatusPartialContent)
			}
			io.WriteString(w, "tile")
		})
		response, body := fetchURL(t, http.MethodGet, url+"?partNumber=1", nil)
		require.Equal(t, []any{http.StatusPartialContent, "bytes 0-3/8", "tile"}, []any{response.StatusCode, response.Header.Get("Content-Range"), body})
		for _, header := range []http.Header{nil, nil, {"Range": {"bytes=0-0,2-2"}}} {
			response, body = fetchURL(t, http.MethodGet, url, header)
			require.Equal(t, []any{http.StatusOK, "bytes", "tile"}, []any{response.StatusCode, response.Header.Get("Accept-Ranges"), body}, header)
		}
	})
}

func TestCDNDoesNotInterpretTheContentEncoding(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		twoMembers := strings.Repeat(string(compressTile("tile")), 2)
		url := cache.startWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			io.WriteString(w, twoMembers)
		})
		for method, expectedBody := range map[string]string{http.MethodGet: twoMembers, http.MethodHead: ""} {
			response, body := fetchURL(t, method, url, http.Header{"Accept-Encoding": {"gzip"}})
			require.Equal(t, []any{http.StatusOK, "gzip", expectedBody}, []any{response.StatusCode, response.Header.Get("Content-Encoding"), body}, method)
		}
	})
}

func TestCDNCachesNoTags(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		url := cache.startWithOrigin(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header()["X-Amz-Tagging"] = r.Header["X-Amz-Tagging-Directive"]
			w.Header().Set("X-Ecstore-Tagging", "render=1")
		})
		response, _ := fetchURL(t, http.MethodGet, url, http.Header{"X-Amz-Tagging-Directive": {"ACCESS"}})
		require.NotContains(t, response.Header, "X-Amz-Tagging")
		require.NotContains(t, response.Header, "X-Ecstore-Tagging")
	})
}

func TestCDNPassesTheLongestHead(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		const headerCount = 700
		url := cache.startWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
			for index := range headerCount {
				w.Header().Set(fmt.Sprint("x-amz-meta-", index), "12345")
			}
		})
		for _, header := range []http.Header{nil, nil, {"If-Match": {"*"}}} {
			response, _ := fetchURL(t, http.MethodGet, url, header)
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.Greater(t, len(response.Header), headerCount)
		}
	})
}

func TestCDNRetriesOnTheOtherProxy(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, startCache cacheStarter) {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer silent.Close()
		working := startOrigin(t, func(http.ResponseWriter, *http.Request) {})
		for name, address := range map[string]string{
			"stopped": fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1)), "silent": silent.Addr().String(),
			"isolated": startOrigin(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
		} {
			// The default timeout of both caches is 60 s.
			bucketURL, client, errs := startCache(working, address), http.Client{Timeout: 50 * time.Second}, make(chan error, 32)
			for index := range cap(errs) {
				go func() {
					response, err := client.Get(fmt.Sprint(bucketURL, index))
					if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusOK) {
						err = fmt.Errorf("status=%d", response.StatusCode)
					}
					errs <- err
				}()
			}
			for range cap(errs) {
				assert.NoError(t, <-errs, "the other proxy is %s", name)
			}
		}
	})
}

// layerSize exceeds the socket buffers of all connections.
const layerSize = 256 << 20

// startLayer returns the URL of a layer, and the result of each attempt to send that within timeout.
func startLayer(t *testing.T, cache cacheStarter, timeout time.Duration) (url string, writeErrors <-chan error) {
	errs := make(chan error, 8)
	return cache.startWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(layerSize))
		http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout))
		chunk := make([]byte, 1<<20)
		var err error
		for index := 0; index < layerSize/len(chunk) && err == nil; index++ {
			_, err = w.Write(chunk)
		}
		errs <- err
	}), errs
}

func TestCDNAbortsAnAbandonedLayerDownload(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		url, writeErrors := startLayer(t, cache, time.Hour)
		response, err := http.Get(url)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Error(t, <-writeErrors)
	})
}

func TestCDNReadsALayerAtTheRateOfItsClient(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		url, writeErrors := startLayer(t, cache, 3*time.Second)
		for _, header := range []http.Header{{}, {"Range": {"bytes=0-"}}} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
			require.NoError(t, err)
			request.Header = header
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.EqualValues(t, layerSize, response.ContentLength)
			// Varnish ends its first fetch after the head.
			for err := <-writeErrors; !os.IsTimeout(err); err = <-writeErrors {
				require.Error(t, err, "the cache has read the whole layer")
			}
			require.NoError(t, response.Body.Close())
		}
	})
}

func TestCDNServesLayersBesideAnIsolatedProxy(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, startCache cacheStarter) {
		bucketURL := startCache(startOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(layerSize))
			w.Write(make([]byte, 1<<20))
			w.(http.Flusher).Flush()
		}), startOrigin(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
		for index := range 16 {
			response, err := http.Get(fmt.Sprint(bucketURL, index))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode, "layer %d", index)
		}
	})
}

func TestCDNServesAWholeLayer(t *testing.T) {
	runOnEachCache(t, func(t *testing.T, cache cacheStarter) {
		url, _ := startLayer(t, cache, time.Hour)
		response, err := http.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		byteCount, err := io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.EqualValues(t, layerSize, byteCount)
	})
}
