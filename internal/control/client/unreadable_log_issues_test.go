package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/controltest"
	"ecstore/internal/testutil/knownissue"
)

// Every request needs its bucket, including an anonymous read of an object whose own partition is available.
func TestKnownIssueUnreadableLogWithoutALeaseRefusesEveryBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := controltest.NewMemoryLog()
		client := newProbingClient(t, l)
		client.State.Load().Catalog.Buckets["tiles"] = &catalog.Bucket{Name: "tiles"}
		_, err := client.GetBucket(t.Context(), "tiles")
		require.NoError(t, err)
		l.IsUnavailable.Store(true)
		time.Sleep(2 * catalogdb.MaxCatalogAge)
		if _, err = client.GetBucket(t.Context(), "tiles"); err != nil {
			require.ErrorIs(t, err, ErrCatalogUnconfirmed)
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}
