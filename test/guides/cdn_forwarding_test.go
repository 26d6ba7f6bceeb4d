package guides

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startCDNWithOrigin runs deploy/nginx/cdn.conf with handler in place of both proxies.
func startCDNWithOrigin(t *testing.T, handler http.HandlerFunc, httpDirectives ...string) (objectURL string) {
	address := startOrigin(t, handler)
	return startNginx(t, address, address, httpDirectives...) + "/tiles/object"
}

func fetchURL(t *testing.T, method, url string, header http.Header) (_ *http.Response, body string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	request.Header, request.Host = header, header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response, string(data)
}

func TestCDNKeepsTheDateOfTheOrigin(t *testing.T) {
	expected := time.Now().Add(-time.Minute).UTC().Format(http.TimeFormat)
	url := startCDNWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "max-age=3600")
		w.Header().Set("Date", expected)
	})
	for range 2 {
		response, _ := fetchURL(t, http.MethodGet, url, nil)
		require.Equal(t, []string{expected}, response.Header["Date"])
	}
}

func TestCDNInheritsNoResponseFilters(t *testing.T) {
	expected := strings.Repeat("<p>viewer</p>", 100)
	url := startCDNWithOrigin(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "max-age=3600")
		w.Header().Set("Content-Type", "text/html")
		io.WriteString(w, expected)
	}, "gzip on;", "charset utf-8;", "expires 1d;")
	for _, encoding := range []string{"gzip", "identity"} {
		response, body := fetchURL(t, http.MethodGet, url, http.Header{"Accept-Encoding": {encoding}})
		assert.Equal(t, expected, body, encoding)
		assert.Equal(t, "text/html", response.Header.Get("Content-Type"))
		assert.Equal(t, "max-age=3600", response.Header.Get("Cache-Control"))
	}
}

// A download that shows a shorter timeout takes minutes, so this test reads the settings.
func TestClientTimeoutsEqualTheLongestStallTimeout(t *testing.T) {
	for path, expected := range map[string]string{"nginx/cdn.conf": "send_timeout 8m;", "haproxy/haproxy.cfg": "timeout client 8m\n", "../docs/user/cdn.md": "pipe_timeout=480"} {
		configuration, err := os.ReadFile("../../deploy/" + path)
		require.NoError(t, err)
		require.Contains(t, string(configuration), expected)
	}
}

func TestCDNWaitsForASlowResponseHead(t *testing.T) {
	t.Parallel()
	url := startCDNWithOrigin(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(13 * time.Second)
		io.WriteString(w, r.RequestURI+"|"+r.Header.Get("X-Ecstore-Heartbeat")+"|"+r.Header.Get("Authorization")+r.Header.Get("X-Amz-Security-Token"))
	})
	response, body := fetchURL(t, http.MethodGet, strings.Replace(url, "object", "%6fbject?a=%2B", 1), http.Header{"Authorization": {"signature"}, "X-Amz-Security-Token": {"token"}})
	require.Equal(t, []any{http.StatusOK, "/tiles/%6fbject?a=%2B|1|"}, []any{response.StatusCode, body})
}
