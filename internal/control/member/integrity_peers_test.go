package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/testutil/knownissue"
)

// crashAfterCompaction leaves the first member stopped, with an entry that its next start cannot replay.
func (c *testCluster) crashAfterCompaction() (entry mvccpb.KeyValue) {
	ctx, server := c.t.Context(), c.members[0].server
	_, err := c.Commit(ctx, nil, control.PutMaximum(control.VersionKey, uint64(format.Latest)))
	require.NoError(c.t, err)
	// The read returns once this member has applied the version.
	_, err = server.local.ReadKeys(ctx, control.VersionKey)
	require.NoError(c.t, err)
	c.crashAfterChange(func() {
		entry = server.putLastEntry(c.t)
		_, err := server.local.Etcd.Compact(ctx, entry.ModRevision, clientv3.WithCompactPhysical())
		require.NoError(c.t, err)
	})
	return entry
}

// readLastEntry returns the results of a read and of a watch, through the first member alone and without retries.
func (c *testCluster) readLastEntry() (value string, readError, watchError error) {
	options := c.members[0].options
	database, err := control.Dial(control.Access{Endpoints: []string{options.Address}, TLS: options.Credentials.NewClientTLSConfig()})
	require.NoError(c.t, err)
	defer database.Etcd.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	watch, watchError := etcdserverpb.NewWatchClient(database.Etcd.ActiveConnection()).Watch(ctx)
	if watchError == nil {
		watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte("/last")}}})
		_, watchError = watch.Recv()
	}
	response, readError := database.ReadKeys(ctx, "/last")
	if readError == nil {
		value = string(response.Kvs[0].Value)
	}
	return value, readError, watchError
}

func TestMemberWithoutAReplayServesNoDamagedEntry(t *testing.T) {
	c := startTestCluster(t, 3, 14)
	damaged := c.members[0]
	c.damageEntry(c.crashAfterCompaction(), flipLastDigit)
	// A start that ends before the comparison must not make the next one trust the entry.
	require.NoError(t, damaged.checkStart(t))
	server, err := StartServer(t.Context(), damaged.options)
	require.NoError(t, err)
	<-server.etcd.Server.ReadyNotify()
	value, readError, watchError := c.readLastEntry()
	assert.Error(t, readError, "the member has served %q", value)
	assert.Contains(t, []codes.Code{codes.Unavailable, codes.DeadlineExceeded}, status.Code(watchError))
	assert.False(t, server.GetStatus().HasQuorum)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.ErrorIs(t, server.Run(ctx), errDatabaseDamaged)
}

func TestOnePeerVerifiesAMemberWithoutAReplay(t *testing.T) {
	c := startTestCluster(t, 3, 14)
	member := c.members[0]
	c.crashAfterCompaction()
	c.members[2].stop()
	member.start(t)
	waitUntil(t, "the entry from the first member", func() bool {
		value, _, watchError := c.readLastEntry()
		return value == "1" && watchError == nil
	})
}

func TestKnownIssueSoleMemberWithoutAReplayServesADamagedEntry(t *testing.T) {
	c := startTestCluster(t, 1, 14)
	c.damageEntry(c.crashAfterCompaction(), flipLastDigit)
	c.members[0].start(t)
	var value string
	waitUntil(t, "the entry", func() bool { value, _, _ = c.readLastEntry(); return value != "" })
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "1", value) })
}
