package feed

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/test/clients"
)

// startVarnish runs deploy/varnish/cdn.vcl in front of two origins on 127.0.0.1. It returns its URL and its working directory.
func (h *harness) startVarnish(firstOrigin, secondOrigin string) (endpoint, directory string) {
	_, err := exec.LookPath("varnishd")
	clients.RequireInstalled(h.t, "varnishd", err)
	configuration, err := os.ReadFile("../../deploy/varnish/cdn.vcl")
	require.NoError(h.t, err)
	getPort := func(origin string) string { return `"` + strings.TrimPrefix(origin, "http://127.0.0.1:") + `"` }
	directory = h.t.TempDir()
	path, address := filepath.Join(directory, "cdn.vcl"), fmt.Sprint("127.0.0.1:", testport.Reserve(h.t, 1))
	require.NoError(h.t, os.WriteFile(path, []byte(strings.NewReplacer(`"9000"`, getPort(firstOrigin), `"9001"`, getPort(secondOrigin), "(tiles)", h.bucket).Replace(string(configuration))), 0o600))
	h.startProcess(nil, []string{"PATH=" + os.Getenv("PATH")}, "varnishd", "-j", "none", "-F", "-n", directory, "-f", path, "-a", address, "-T", "none",
		"-s", "malloc,16m", "-p", "thread_pool_min=10", "-p", "vsl_space=1m", "-p", "http_gzip_support=off", "-p", "cli_timeout=300")
	h.WaitUntil("Varnish answers", func() bool {
		response, err := http.Post("http://"+address, "", nil)
		return err == nil && response.Body.Close() == nil
	})
	return "http://" + address, directory
}

// fetchURL returns the status, the cache status and the body, separated by spaces. It may run on any goroutine.
func (h *harness) fetchURL(method, url string, header http.Header) string {
	request, err := http.NewRequestWithContext(h.t.Context(), method, url, nil)
	assert.NoError(h.t, err)
	request.Header, request.Host = header, header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	if !assert.NoError(h.t, err) {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.NoError(h.t, err)
	if response.StatusCode != http.StatusOK {
		body = nil
	}
	return fmt.Sprint(response.StatusCode, " ", response.Header.Get("X-Cache-Status"), " ", string(body))
}

func testPurgeOfVarnish(h *harness) {
	endpoint, _ := h.startVarnish(h.Endpoints[0], h.Endpoints[1])
	_, err := h.s3.PutBucketPolicy(h.t.Context(), &s3.PutBucketPolicyInput{Bucket: &h.bucket, Policy: new(fmt.Sprintf(
		`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": ["s3:ListBucket", "s3:GetObject"], "Resource": ["arn:aws:s3:::%[1]s", "arn:aws:s3:::%[1]s/*"]}}`, h.bucket))})
	require.NoError(h.t, err)
	h.putRule(".png")
	tileURL, variants := endpoint+"/"+h.bucket+"/0/0/0.png", []http.Header{{}, {"Origin": {"https://maps.example.com"}, "Host": {"cdn.example.com"}}}
	// A repeated event purges a tile again, so a hit need not come at the second request.
	waitForHits := func(status, content string) {
		for _, header := range variants {
			h.WaitUntil("the cache has "+content, func() bool {
				answer := h.fetchURL(http.MethodGet, tileURL, header)
				require.Regexp(h.t, "^"+status+" (HIT|MISS) "+content+"$", answer)
				return strings.Contains(answer, "HIT")
			})
		}
	}
	waitForHits("404", "")
	h.putObject("0/0/0.png", "render 1")
	waitForHits("404", "")

	h.startNotify(endpoint+"/"+h.bucket, "--purge")
	h.waitForStoredCursor()
	waitForHits("200", "render 1")
	h.putObject("0/0/0.png", "render 2")
	h.putObject("a b.png", "render 2")
	h.waitForStoredCursor()
	waitForHits("200", "render 2")
	for range 2 {
		for _, path := range []string{"/0/0/0.png?version=1", "/0/0/%30.png", "/a%20b.png"} {
			require.Equal(h.t, "200 MISS render 2", h.fetchURL(http.MethodGet, endpoint+"/"+h.bucket+path, http.Header{}), "no purge would name %s", path)
		}
	}
	h.deleteObject("0/0/0.png")
	h.waitForStoredCursor()
	waitForHits("404", "")
}

// The fetch has read the old version, and its response arrives after the purge.
func testPurgeDuringAFetch(h *harness) {
	var requestCount atomic.Int64
	release := make(chan struct{})
	origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		render := requestCount.Add(1)
		select {
		case <-release:
		case <-h.t.Context().Done():
		}
		fmt.Fprint(response, "render ", render)
	}))
	h.t.Cleanup(origin.Close)
	endpoint, directory := h.startVarnish(origin.URL, origin.URL)
	tileURL, answers := endpoint+"/"+h.bucket+"/0.png", make(chan string, 2)
	go func() { answers <- h.fetchURL(http.MethodGet, tileURL, http.Header{}) }()
	h.WaitUntil("the fetch has begun", func() bool { return requestCount.Load() == 1 })
	go func() { answers <- h.fetchURL("PURGE", tileURL, http.Header{}) }()
	h.WaitUntil("the purge has ended or waits for the fetch", func() bool {
		time.Sleep(100 * time.Millisecond)
		counters, _ := exec.Command("varnishstat", "-n", directory, "-1", "-f", "MAIN.busy_sleep").Output()
		fields := strings.Fields(string(counters))
		return len(answers) > 0 || len(fields) > 1 && fields[1] != "0"
	})
	close(release)
	require.Contains(h.t, []string{<-answers, <-answers}, "200 MISS render 1")
	require.Equal(h.t, "200 MISS render 2", h.fetchURL(http.MethodGet, tileURL, http.Header{}))
}
