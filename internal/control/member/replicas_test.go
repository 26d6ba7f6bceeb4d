package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/client"
)

func TestWaitForReplicas(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	writer, reader := c.connect(t.TempDir(), true), c.connect(t.TempDir(), true)
	countReplicas := func() int64 {
		response, err := writer.ReadKeys(ctx, control.ReplicaPrefix, clientv3.WithPrefix())
		require.NoError(t, err)
		return response.Count
	}
	waitUntil(t, "both replicas are registered", func() bool { return countReplicas() == 2 })
	require.NoError(t, writer.CreateBucket(ctx, catalog.Bucket{Name: "tiles"}))
	require.NoError(t, writer.UpdateBucket(ctx, &catalog.Bucket{Name: "tiles"}, func(bucket *catalog.Bucket) { bucket.DeletionToken = "token" }))
	require.NoError(t, writer.WaitForReplicas(ctx))
	require.Equal(t, "token", reader.State.Load().Catalog.Buckets["tiles"].DeletionToken)

	_, err := writer.Commit(ctx, nil, clientv3.OpPut(control.ReplicaPrefix+"stopped", "1"))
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
	_, err := client.Commit(t.Context(), nil, clientv3.OpDelete(control.ReplicaPrefix, clientv3.WithPrefix()))
	require.NoError(t, err)
	waitUntil(t, "the replica is registered", func() bool {
		response, err := client.ReadKeys(t.Context(), control.ReplicaPrefix, clientv3.WithPrefix())
		return err == nil && response.Count == 1
	})

	c.members[0].stop()
	time.Sleep(control.ReplicaTimeout)
	require.False(t, client.HasLease())
	require.NoError(t, client.Close())
	restarted := c.connect(directory, true)
	require.False(t, restarted.HasLease())
	c.members[0].start(t)
	waitUntil(t, "the lease is granted again", restarted.HasLease)
}

// startReplicaWithoutLease returns a client of a new cluster that renews no lease by itself, and the catalog's revision.
func startReplicaWithoutLease(t *testing.T) (*client.Client, int64) {
	c := startTestCluster(t, 1, 14)
	require.NoError(t, c.FlushOutbox(t.Context(), c.Log)) // The start of the log changes the revision.
	revision := c.connect(t.TempDir(), true).State.Load().CatalogRevision
	replica := c.connect(t.TempDir(), false)
	replica.LogCheckEnd.Store(replica.ReadClocks().AddDuration(time.Hour))
	return replica, revision
}

func TestReplicaThatIsBehindGetsNoLease(t *testing.T) {
	t.Parallel()
	replica, revision := startReplicaWithoutLease(t)
	for _, reportedRevision := range []int64{revision - 1, revision} {
		_, err := replica.RenewLease(control.ReplicaPrefix+"test", reportedRevision, true)
		require.NoError(t, err)
		require.Equal(t, reportedRevision == revision, replica.LeaseEnd.Load() != nil)
	}
}

func TestLeaseEndsByEitherClock(t *testing.T) {
	t.Parallel()
	replica, revision := startReplicaWithoutLease(t)
	require.WithinDuration(t, time.Now(), time.Unix(0, int64(replica.ReadClocks().Wall)), time.Hour)
	for name, test := range map[string]struct {
		elapsed  client.ClockPair
		hasLease bool
	}{
		"a brief suspension":         {client.ClockPair{Monotonic: 0, Wall: client.LeaseDuration - 1}, true},
		"a long suspension":          {client.ClockPair{Monotonic: 0, Wall: client.LeaseDuration}, false},
		"the last instant":           {client.ClockPair{Monotonic: client.LeaseDuration - 1, Wall: client.LeaseDuration - 1}, true},
		"the wall clock is set back": {client.ClockPair{Monotonic: client.LeaseDuration, Wall: -time.Hour}, false},
	} {
		// The clocks advance as soon as the renewal is stored, before the replica has the reply.
		key, started := control.ReplicaPrefix+name, client.ReadSystemClocks()
		replica.ReadClocks = func() client.ClockPair {
			response, err := replica.ReadKeys(t.Context(), key)
			require.NoError(t, err)
			if response.Count == 0 {
				return started
			}
			return client.ClockPair{Monotonic: started.Monotonic + test.elapsed.Monotonic, Wall: started.Wall + test.elapsed.Wall}
		}
		_, err := replica.RenewLease(key, revision, true)
		require.NoError(t, err)
		require.Equal(t, test.hasLease, replica.HasLease(), name)
	}
}
