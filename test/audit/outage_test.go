package audit

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With 5 to 9 servers down, only requests that need no fragments succeed. With 10 down, none does.
func TestRefusalsBeyondFourLosses(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14)
	defer c.checkHistory()
	const key = "tile"
	cached, uncached := c.clients[0], c.clients[uncachedProxy]
	etag := cached.PutObject(key, uncopiedSize).ETag
	cached.GetObject(key, GetOptions{})
	// A handoff fragment would let nine servers rebuild the object, also during its retention.
	c.waitUntilComplete(key)
	time.Sleep(faultDuration)
	requireRefusal := func(send func() *Request) {
		c.PermitRefusals(reasonTooMany, AllProxies, func() { require.Equal(t, http.StatusServiceUnavailable, send().Status) })
	}
	for downCount := 5; downCount <= 9; downCount++ {
		c.Kill(c.servers[:downCount]...)
		require.Equal(t, http.StatusOK, cached.GetObject(key, GetOptions{}).Status)
		require.Equal(t, http.StatusOK, uncached.HeadObject(key).Status)
		require.Equal(t, http.StatusNotModified, uncached.GetObject(key, GetOptions{IfNoneMatch: etag}).Status)
		requireRefusal(func() *Request { return uncached.GetObject(key, GetOptions{}) })
		requireRefusal(func() *Request { return uncached.PutObject(key, 1000) })
	}
	c.Kill(c.servers[9])
	requireRefusal(func() *Request { return cached.GetObject(key, GetOptions{}) })
	requireRefusal(func() *Request { return cached.HeadObject("absent") })
}

// stallingTransport calls stall when half of a request's body has been sent.
type stallingTransport struct{ stall func() }

// Read makes the transport an empty reader.
func (s stallingTransport) Read([]byte) (int, error) {
	s.stall()
	return 0, io.EOF
}

func (s stallingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	stalled := request.Clone(request.Context())
	stalled.Body = io.NopCloser(io.MultiReader(io.LimitReader(request.Body, request.ContentLength/2), s, request.Body))
	return http.DefaultTransport.RoundTrip(stalled)
}

// The first pieces of an upload outlast the collection of failed writes, overwrites and two restarts.
func TestStalledUploadSurvives(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14)
	defer c.checkHistory()
	const key = "large"
	client := c.newClient(0, bucketName, stallingTransport{func() {
		c.clients[2].PutObject(key, 1000)
		c.clients[2].DeleteObject(key)
		time.Sleep(2 * faultDuration)
		c.Kill(c.servers[:2]...)
		c.Restart(c.servers[:2]...)
	}}, c.Recorder)
	etag := client.PutObject(key, 24<<20).ETag
	c.waitUntilComplete(key)
	c.Kill(c.servers[2:6]...)
	require.Equal(t, etag, c.clients[uncachedProxy].GetObject(key, GetOptions{}).ETag)
}
