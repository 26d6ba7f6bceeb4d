package member

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
)

// startClusterWithoutMaintenance returns a cluster whose member neither compacts its database nor ends an alarm by itself.
func startClusterWithoutMaintenance(t *testing.T) (*testCluster, *Server) {
	c := startLoggingCluster(t)
	member := c.members[0]
	member.stop()
	server, err := StartServer(t.Context(), member.options)
	require.NoError(t, err)
	member.server, member.stop = server, sync.OnceFunc(func() {
		server.stop()
		shutDownAcceptedSockets(t, member.options.Address)
	})
	t.Cleanup(member.stop)
	c.waitForQuorum()
	return c, server
}

func (s *Server) setSpaceAlarm(t *testing.T, action etcdserverpb.AlarmRequest_AlarmAction) {
	_, err := s.etcd.Server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: action, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
	require.NoError(t, err)
}

// putLastEntry writes a key that the checksums of crashAfterChange do not cover.
func (s *Server) putLastEntry(t *testing.T) mvccpb.KeyValue {
	response, err := s.local.Commit(t.Context(), nil, clientv3.OpPut("/last", "1"), clientv3.OpGet("/last"))
	require.NoError(t, err)
	return *response.Responses[1].GetResponseRange().Kvs[0]
}

func (c *testCluster) requireDetectionOfDamage(entry mvccpb.KeyValue) {
	require.NoError(c.t, c.members[0].loadChecksums())
	c.damageEntry(entry, flipLastDigit)
	require.ErrorIs(c.t, c.members[0].loadChecksums(), errDatabaseDamaged)
}

func TestDamageBesideASpaceAlarmIsDetected(t *testing.T) {
	for name, isRecorded := range map[string]bool{"alarm before the checksums": true, "alarm after the checksums": false} {
		t.Run(name, func(t *testing.T) {
			c, server := startClusterWithoutMaintenance(t)
			ctx, client := t.Context(), server.local.Etcd
			if isRecorded {
				server.setSpaceAlarm(t, etcdserverpb.AlarmRequest_ACTIVATE)
				// The member renews its checksums only for another revision.
				deletion, err := client.Delete(ctx, control.InitialNodeCountKey)
				require.NoError(t, err)
				require.EqualValues(t, 1, deletion.Deleted)
			}
			var entry mvccpb.KeyValue
			c.crashAfterChange(func() {
				if !isRecorded {
					server.setSpaceAlarm(t, etcdserverpb.AlarmRequest_ACTIVATE)
				}
				_, err := client.Put(ctx, "/refused", "")
				require.ErrorIs(t, err, rpctypes.ErrNoSpace)
				_, err = server.etcd.Server.Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{
					{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte("/refused")}}},
				}})
				require.Error(t, err)
				_, err = server.etcd.Server.LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{TTL: 3600})
				require.Error(t, err)
				_, err = server.local.Commit(ctx, nil, clientv3.OpDelete(control.SettingsKey))
				require.NoError(t, err)
				server.setSpaceAlarm(t, etcdserverpb.AlarmRequest_DEACTIVATE)
				entry = server.putLastEntry(t)
				server.setSpaceAlarm(t, etcdserverpb.AlarmRequest_ACTIVATE)
			})
			c.requireDetectionOfDamage(entry)
		})
	}
}

func TestDamageBesideACompactionIsDetected(t *testing.T) {
	c, server := startClusterWithoutMaintenance(t)
	waitUntil(t, "the checksums", func() bool { return server.verifier.replayRevision.Load() == server.etcd.Server.KV().Rev() })
	// This copy of the member misses the renewal that follows the last write.
	compactor := &Server{etcd: server.etcd, local: server.local, verifier: newDatabaseVerifier("")}
	compactor.verifier.replayRevision.Store(server.verifier.replayRevision.Load())
	var entry mvccpb.KeyValue
	c.crashAfterChange(func() {
		entry = server.putLastEntry(t)
		require.NoError(t, compactor.discardHistory(t.Context()))
	})
	c.requireDetectionOfDamage(entry)
}
