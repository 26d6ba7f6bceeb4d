package proxy

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/testutil/virtualtime"
)

func TestDistantWritersOfOneIntervalAllSucceed(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key, putCount = "b/tile", 100
		first, cluster := newSmallProxy(t, t.TempDir())
		proxies := []*Proxy{first}
		for len(proxies) < 6 {
			proxies = append(proxies, newSecondProxy(cluster))
		}
		var writers sync.WaitGroup
		for index := range putCount {
			writers.Go(func() {
				_, err := proxies[index%len(proxies)].Put(object.PutRequest{
					Key: key, Body: strings.NewReader("tile"), Size: 4, Versioning: &object.Versioning{Interval: 1000 * time.Hour}, MayBeSuperseded: true,
					Client: &distantClient{waitForRoundTrip: func() { time.Sleep(100 * time.Millisecond) }}, Finish: func(uint64) (string, error) { return "", nil },
				})
				assert.NoError(t, err)
			})
			time.Sleep(50 * time.Millisecond)
		}
		writers.Wait()
		require.Len(t, listVersionIDs(t, first, key), 1)
	})
}
