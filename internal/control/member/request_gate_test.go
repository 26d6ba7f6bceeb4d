package member

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
)

// A serializable read needs no quorum, so it reaches the database even after etcd has stopped.
func TestMemberStopsWhileClientsRead(t *testing.T) {
	t.Parallel()
	const readerCount, minReadCount = 16, 200
	c := startTestCluster(t, 1, 14)
	etcd := c.Operator.Etcd
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	var readCount atomic.Int64
	for range readerCount {
		readers.Go(func() {
			for ctx.Err() == nil {
				if _, err := etcd.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithSerializable()); err == nil {
					readCount.Add(1)
				}
			}
		})
	}
	for round := range 5 {
		readCount.Store(0)
		waitUntil(t, fmt.Sprintf("the clients read in round=%d", round), func() bool { return readCount.Load() >= minReadCount })
		c.members[0].stop()
		c.members[0].start(t)
	}
	cancel()
	readers.Wait()
	_, err := etcd.Get(t.Context(), control.OldClientPrefix)
	require.NoError(t, err)
}
