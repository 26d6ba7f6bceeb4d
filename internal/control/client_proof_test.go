package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// withLostFIN returns the context of a client that answers one probe and leaves. laterChange precedes the next step of its change.
func withLostFIN(ctx context.Context, laterChange func()) context.Context {
	hasLeft := false
	return catalog.WithProbe(ctx, func(time.Duration) bool {
		if hasLeft {
			return false
		}
		hasLeft = true
		laterChange()
		return true
	})
}

func TestBucketChangeWhoseFINIsLostUndoesNoLaterOne(t *testing.T) {
	c, ctx, bucket := startLoggingCluster(t), t.Context(), catalog.Bucket{Name: "tiles", ID: "A"}
	proxy := c.connect(t.TempDir(), true)
	require.ErrorIs(t, proxy.CreateBucket(withLostFIN(ctx, func() {
		require.NoError(t, proxy.CreateBucket(ctx, bucket))
		require.NoError(t, proxy.DeleteBucket(ctx, &bucket))
	}), bucket), object.ErrAbandoned)

	bucket.Name = "maps"
	require.NoError(t, proxy.CreateBucket(ctx, bucket))
	setPolicy := func(ctx context.Context, policy string) error {
		return proxy.UpdateBucket(ctx, &bucket, func(bucket *catalog.Bucket) { bucket.Policy = policy })
	}
	removePolicy := func() { require.NoError(t, setPolicy(ctx, "")) }
	require.ErrorIs(t, setPolicy(withLostFIN(ctx, removePolicy), "open"), object.ErrAbandoned)
	require.ErrorIs(t, proxy.DeleteBucket(withLostFIN(ctx, removePolicy), &bucket), object.ErrAbandoned)
	require.Empty(t, c.readContents().Buckets[bucket.Name].Policy)

	require.NoError(t, setPolicy(withLostFIN(ctx, func() {
		require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "other", ID: "B"}))
	}), "open"), "a change of another bucket needs no second probe")
}
