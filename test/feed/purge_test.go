package feed

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/test/clients"
)

// startVarnish takes two origins on 127.0.0.1.
func (h *harness) startVarnish(firstOrigin, secondOrigin string) (endpoint, directory string) {
	return clients.StartVarnish(h.t, h.bucket, strings.TrimPrefix(firstOrigin, "http://"), strings.TrimPrefix(secondOrigin, "http://"))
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

// The fetch has read the old version, and its response arrives after the purge. The cache already has the tile for another origin.
func testPurgeDuringAFetch(h *harness) {
	var requestCount atomic.Int64
	release := make(chan struct{})
	origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Vary", "Origin")
		if request.Header.Get("Origin") != "https://fetching.example.com" {
			return
		}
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
	require.Equal(h.t, "200 MISS ", h.fetchURL(http.MethodGet, tileURL, http.Header{"Origin": {"https://cached.example.com"}}))
	fetchTile := func() string {
		return h.fetchURL(http.MethodGet, tileURL, http.Header{"Origin": {"https://fetching.example.com"}})
	}
	go func() { answers <- fetchTile() }()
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
	require.Equal(h.t, "200 MISS render 2", fetchTile())
}
