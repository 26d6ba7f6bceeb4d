package control

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
)

func TestBucketChangesStopWhileTheSnapshotLacksSpace(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	var hasSpace atomic.Bool
	c.store.InjectError = func(method, key string) error {
		if method == "Put" && key == object.LogSnapshotKey && !hasSpace.Load() {
			return object.ErrNoSpace
		}
		return nil
	}
	proxy := c.connect(t.TempDir(), true)
	for index := range mirror.RetainedEntryCount {
		require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: fmt.Sprint("bucket-", index)}))
	}
	require.ErrorIs(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "last"}), object.ErrNoSpace)
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	hasSpace.Store(true)
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "last"}))
}
