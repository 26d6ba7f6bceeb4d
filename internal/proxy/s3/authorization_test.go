package s3_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
)

// expiringCatalog loses its confirmation after a number of lookups of access keys, and regains it after renewalDuration.
type expiringCatalog struct {
	catalog.Catalog
	// isRevoked removes the key at the renewal. hasFailedProbe makes IsConfirmationPending false.
	isRevoked, hasFailedProbe bool

	mutex                sync.Mutex
	remainingLookupCount int
	renewalTime          time.Time
}

const renewalDuration = 50 * time.Millisecond

// expireAfter returns the remainder of the previous lookupCount, which is negative if a lookup has followed the expiry.
func (c *expiringCatalog) expireAfter(lookupCount int) (remainder int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remainder, c.remainingLookupCount, c.renewalTime = c.remainingLookupCount, lookupCount, time.Time{}
	return remainder
}

// isUnconfirmed requires the mutex. The renewal begins when the expiry is first observed.
func (c *expiringCatalog) isUnconfirmed() bool {
	if c.remainingLookupCount == 0 && c.renewalTime.IsZero() {
		c.renewalTime = time.Now().Add(renewalDuration)
		return true
	}
	return time.Now().Before(c.renewalTime)
}

func (c *expiringCatalog) IsConfirmationPending() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasFailedProbe && c.isUnconfirmed()
}

func (c *expiringCatalog) GetAccessKey(ctx context.Context, id string) (*catalog.AccessKey, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUnconfirmed := c.isUnconfirmed()
	c.remainingLookupCount--
	if isUnconfirmed && ctx.Err() != nil {
		return nil, ctx.Err()
	} else if c.remainingLookupCount < 0 && c.isRevoked {
		return nil, catalog.ErrNoSuchAccessKey
	}
	return c.Catalog.GetAccessKey(ctx, id)
}

func TestChangeWaitsForTheConfirmationOfItsAccessKey(t *testing.T) {
	t.Parallel()
	const unlimitedLookupCount = 1000
	changes := map[string]struct {
		method, query, body string
		headers             []string
	}{
		"put":             {"PUT", "", "new", nil},
		"conditional-put": {"PUT", "", "new", []string{"If-Match: *"}},
		"delete":          {"DELETE", "", "", nil},
		"delete-tags":     {"DELETE", "?tagging", "", nil},
	}
	for expectedStatus, expiring := range map[int]*expiringCatalog{200: {}, 403: {isRevoked: true}, 503: {hasFailedProbe: true}} {
		t.Run(fmt.Sprint(expectedStatus), func(t *testing.T) {
			store := newProxy(storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now)
			f := newFixture(t, func(config *s3.Config) {
				expiring.Catalog, config.Catalog, config.Store = config.Catalog, expiring, store
			})
			for name, change := range changes {
				// The confirmation expires before each check of the change in turn.
				for lookupCount := 1; ; lookupCount++ {
					path := fmt.Sprintf("/tiles/%s-%d", name, lookupCount)
					expiring.expireAfter(unlimitedLookupCount)
					f.requireStatus(200, f.sendSigned("PUT", path, "old", "x-amz-tagging: render=1"))
					expiring.expireAfter(lookupCount)
					result := f.sendSigned(change.method, path+change.query, change.body, change.headers...)
					if expiring.expireAfter(unlimitedLookupCount) >= 0 {
						require.Greater(t, lookupCount, 1, path)
						break
					}
					stored := f.sendSigned("GET", path, "")
					if expectedStatus == 200 {
						require.Contains(t, []int{200, 204}, result.StatusCode, path)
						require.Empty(t, stored.Header.Get("X-Ecstore-Tagging"), path)
					} else {
						require.Equal(t, expectedStatus, result.StatusCode, path)
						require.Equal(t, "render=1", stored.Header.Get("X-Ecstore-Tagging"), path)
					}
				}
			}
		})
	}
}
