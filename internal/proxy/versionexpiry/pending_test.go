package versionexpiry

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol/history"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/testutil/virtualtime"
)

// A PUT of the same interval drops the head at a later step of a DELETE each time, until that leaves a pending entry.
func TestPendingEntryOfADroppedVersionIsRemoved(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.versioning.Interval = 10000 * day
		hasPendingEntry := func() bool {
			page, err := f.Store.List(object.ListRequest{Prefix: object.EntryNamespace, Limit: 1000, IncludesHidden: true})
			require.NoError(t, err)
			return slices.ContainsFunc(page.Entries, func(entry object.ListEntry) bool { return history.IsPending(&entry.Info) })
		}
		for delay := time.Duration(0); !hasPendingEntry(); delay += 250 * time.Microsecond {
			require.Less(t, delay, 20*time.Millisecond)
			f.putVersion("a", 1, "")
			var writers sync.WaitGroup
			writers.Go(func() {
				_, err := f.Store.DiscardHead("tiles/a", metadata.Headers{}.Encode(), nil)
				assert.NoError(t, err)
			})
			time.Sleep(delay)
			f.putVersion("a", 2, "")
			writers.Wait()
		}
		f.clockOffset.Add(int64(history.MinRecordAge))
		f.RunDuePasses(t.Context())
		require.False(t, hasPendingEntry())
	})
}
