package s3_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

// The budget has memory for fewer than listingCount pages, so all reach the rate limit only if they hold none.
func TestListingsWaitForTheirRateLimitWithoutMemory(t *testing.T) {
	const listingCount = 64
	var waiterCount atomic.Int64
	release := make(chan struct{})
	releaseWaiters := sync.OnceFunc(func() { close(release) })
	f := newFixture(t, func(config *s3.Config) {
		config.PaceListing = func(bucketName string, _ object.Client) error {
			assert.Equal(t, "tiles", bucketName)
			if waiterCount.Add(1) == listingCount {
				releaseWaiters()
			}
			<-release
			return nil
		}
	})
	targets := []string{"/tiles", "/tiles?list-type=2", "/tiles?versions", "/tiles?uploads"}
	var listings sync.WaitGroup
	for index := range listingCount {
		listings.Go(func() {
			defer releaseWaiters()
			assert.Equal(t, 200, f.sendSigned("GET", targets[index%len(targets)], "").StatusCode)
		})
	}
	listings.Wait()
	assert.EqualValues(t, listingCount, waiterCount.Load())
}
