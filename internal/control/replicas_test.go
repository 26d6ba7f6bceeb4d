package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/catalog"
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
	require.NoError(t, writer.UpdateBucket(ctx, &catalog.Bucket{Name: "tiles"}, func(bucket *catalog.Bucket) { bucket.DeletionToken = "token" }))
	require.NoError(t, writer.WaitForReplicas(ctx))
	require.Equal(t, "token", reader.state.Load().catalog.Buckets["tiles"].DeletionToken)

	_, err := writer.commit(ctx, nil, clientv3.OpPut(replicaPrefix+"stopped", "1"))
	require.NoError(t, err)
	shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, writer.WaitForReplicas(shortCtx), context.DeadlineExceeded)
	require.NoError(t, writer.WaitForReplicas(ctx))
	require.EqualValues(t, 2, countReplicas())
}

func TestLeaseRequiresTheControlPlane(t *testing.T) {
	t.Parallel()
	c, directory := startTestCluster(t, 1, 14), t.TempDir()
	client := c.connect(directory, true)
	waitUntil(t, "the lease is granted", client.HasLease)

	// A replica whose key was removed registers again by itself.
	_, err := client.commit(t.Context(), nil, clientv3.OpDelete(replicaPrefix, clientv3.WithPrefix()))
	require.NoError(t, err)
	waitUntil(t, "the replica is registered", func() bool {
		response, err := client.readKeys(t.Context(), replicaPrefix, clientv3.WithPrefix())
		return err == nil && response.Count == 1
	})

	c.members[0].stop()
	time.Sleep(replicaTimeout)
	require.False(t, client.HasLease())
	require.NoError(t, client.Close())
	restarted := c.connect(directory, true)
	require.False(t, restarted.HasLease())
	c.members[0].start(t)
	waitUntil(t, "the lease is granted again", restarted.HasLease)
}

func TestReplicaThatIsBehindGetsNoLease(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 14)
	require.NoError(t, c.flushOutbox(t.Context(), c.log)) // The start of the log changes the revision.
	revision := c.connect(t.TempDir(), true).state.Load().catalogRevision
	replica := c.connect(t.TempDir(), false)
	replica.logCheckEnd.Store(replica.readClocks().addDuration(time.Hour))
	for _, reportedRevision := range []int64{revision - 1, revision} {
		_, err := replica.renewLease(replicaPrefix+"test", reportedRevision, true)
		require.NoError(t, err)
		require.Equal(t, reportedRevision == revision, replica.leaseEnd.Load() != nil)
	}
}

func TestLeaseEndsByEitherClock(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 14)
	require.NoError(t, c.flushOutbox(t.Context(), c.log)) // The start of the log changes the revision.
	revision := c.connect(t.TempDir(), true).state.Load().catalogRevision
	replica := c.connect(t.TempDir(), false)
	replica.logCheckEnd.Store(replica.readClocks().addDuration(time.Hour))
	require.WithinDuration(t, time.Now(), time.Unix(0, int64(replica.readClocks().wall)), time.Hour)
	for name, test := range map[string]struct {
		elapsed  clockPair
		hasLease bool
	}{
		"a brief suspension":         {clockPair{0, leaseDuration - 1}, true},
		"a long suspension":          {clockPair{0, leaseDuration}, false},
		"the last instant":           {clockPair{leaseDuration - 1, leaseDuration - 1}, true},
		"the wall clock is set back": {clockPair{leaseDuration, -time.Hour}, false},
	} {
		// The clocks advance as soon as the renewal is stored, before the replica has the reply.
		key, started := replicaPrefix+name, readSystemClocks()
		replica.readClocks = func() clockPair {
			response, err := replica.readKeys(t.Context(), key)
			require.NoError(t, err)
			if response.Count == 0 {
				return started
			}
			return clockPair{started.monotonic + test.elapsed.monotonic, started.wall + test.elapsed.wall}
		}
		_, err := replica.renewLease(key, revision, true)
		require.NoError(t, err)
		require.Equal(t, test.hasLease, replica.HasLease(), name)
	}
}
