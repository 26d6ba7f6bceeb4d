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

// purgeRace has a fetch that has read the old version, and a purge that has arrived before its response.
type purgeRace struct {
	*harness
	tileURL, directory       string
	release                  chan struct{}
	fetchAnswer, purgeAnswer chan string
}

const fetchingOrigin, deniedOrigin = "https://fetching.example.com", "https://denied.example.com"

// startPurgeRace first caches the tile for another origin, so that the fetches of different origins do not wait for each other.
func startPurgeRace(h *harness) *purgeRace {
	var requestCount atomic.Int64
	race := &purgeRace{harness: h, release: make(chan struct{}), fetchAnswer: make(chan string, 1), purgeAnswer: make(chan string, 1)}
	origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Vary", "Origin")
		switch request.Header.Get("Origin") {
		case deniedOrigin:
			response.WriteHeader(http.StatusForbidden)
		case fetchingOrigin:
			render := requestCount.Add(1)
			select {
			case <-race.release:
			case <-h.t.Context().Done():
			}
			fmt.Fprint(response, "render ", render)
		}
	}))
	h.t.Cleanup(origin.Close)
	endpoint, directory := h.startVarnish(origin.URL, origin.URL)
	race.tileURL, race.directory = endpoint+"/"+h.bucket+"/0.png", directory
	require.Equal(h.t, "200 MISS ", race.fetchTile("https://cached.example.com"))
	go func() { race.fetchAnswer <- race.fetchTile(fetchingOrigin) }()
	h.WaitUntil("the fetch has begun", func() bool { return requestCount.Load() == 1 })
	go func() { race.purgeAnswer <- h.fetchURL("PURGE", race.tileURL, http.Header{}) }()
	race.waitForPurge(1)
	return race
}

func (r *purgeRace) fetchTile(origin string) string {
	return r.fetchURL(http.MethodGet, r.tileURL, http.Header{"Origin": {origin}})
}

// waitForPurge returns once the purge has ended, or has begun to wait for a fetch sleepCount times.
func (r *purgeRace) waitForPurge(sleepCount int) {
	r.WaitUntil("the purge has ended or waits for the fetch", func() bool {
		time.Sleep(100 * time.Millisecond)
		counters, _ := exec.Command("varnishstat", "-n", r.directory, "-1", "-f", "MAIN.busy_sleep").Output()
		var count int
		fmt.Sscanf(string(counters), "MAIN.busy_sleep %d", &count)
		return len(r.purgeAnswer) > 0 || count >= sleepCount
	})
}

func (r *purgeRace) finishFetch() {
	close(r.release)
	require.Equal(r.t, "200 MISS render 1", <-r.fetchAnswer)
	require.Regexp(r.t, "^200 ", <-r.purgeAnswer)
}

func testPurgeDuringAFetch(h *harness) {
	for _, otherOrigin := range []string{"", "https://other.example.com", deniedOrigin} {
		race := startPurgeRace(h)
		if otherOrigin != "" {
			race.fetchTile(otherOrigin)
			race.waitForPurge(2)
		}
		race.finishFetch()
		require.Equal(h.t, "200 MISS render 2", race.fetchTile(fetchingOrigin), "beside a fetch for the origin %q", otherOrigin)
	}
}

func testPurgeOfABusyURL(h *harness) {
	race := startPurgeRace(h)
	var originCount int
	h.WaitUntil("the purge has stopped waiting", func() bool {
		originCount++
		race.fetchTile(fmt.Sprintf("https://%d.example.com", originCount))
		return len(race.purgeAnswer) > 0
	})
	race.finishFetch()
	h.WaitUntil("the old version has expired", func() bool { return race.fetchTile(fetchingOrigin) == "200 MISS render 2" })
}
