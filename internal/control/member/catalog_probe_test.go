package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func TestRolledBackControlPlaneIsDetectedAfterALostEntry(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	rollBack, lostSequence := c.copyMemberDirectory(), c.readContents().LogSequence+1
	for range 2 {
		require.NoError(t, c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey("newer")))
	}
	require.NoError(t, c.Store.Delete(object.FormatLogKey(lostSequence), nil))
	rollBack()
	for _, log := range []*mirror.Log{c.Log, mirror.NewLog(c.Store, controltest.Credentials)} {
		laterSequence, err := log.FindLaterSequence(lostSequence - 1)
		require.NoError(t, err)
		require.Equal(t, lostSequence+1, laterSequence)
	}
	_, err := c.CheckLogEnd(ctx, c.Log)
	require.ErrorIs(t, err, catalogdb.ErrReplayPending)
}

func TestListBucketsWithoutALogOmitsNoNewBucket(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount)
	replica := client.NewLogFollower(t.Context(), c.Log, catalog.NewContents())
	require.NoError(t, c.InsertBucket(t.Context(), catalog.Bucket{Name: "new"}))
	_, err := replica.ListBuckets(t.Context())
	require.ErrorIs(t, err, client.ErrNoLease)

	require.NoError(t, c.FlushChanges(t.Context(), c.Log))
	buckets, err := replica.ListBuckets(t.Context())
	require.NoError(t, err)
	require.Len(t, buckets, 1)
}
