package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/catalog"
)

func TestWaitForReplicas(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	writer, reader := c.connect(t.TempDir(), true), c.connect(t.TempDir(), true)
	countReplicas := func() int64 {
		response, err := writer.readKeys(ctx, replicaPrefix, clientv3.WithPrefix())
		require.NoError(t, err)
		return response.Count
	}
	waitUntil(t, "both replicas are registered", func() bool { return countReplicas() == 2 })
	require.NoError(t, writer.CreateBucket(ctx, catalog.Bucket{Name: "tiles"}))
	require.NoError(t, writer.UpdateBucket(ctx, "tiles", func(bucket *catalog.Bucket) { bucket.DeletionToken = "token" }))
	require.NoError(t, writer.WaitForReplicas(ctx))
	require.Equal(t, "token", reader.state.Load().buckets["tiles"].DeletionToken)

	_, err := writer.commit(ctx, nil, clientv3.OpPut(replicaPrefix+"stopped", "1"))
	require.NoError(t, err)
	shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, writer.WaitForReplicas(shortCtx), context.DeadlineExceeded)
	require.NoError(t, writer.WaitForReplicas(ctx))
	require.EqualValues(t, 2, countReplicas())
}
