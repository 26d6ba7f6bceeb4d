package member

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
)

// editDatabase changes the database of a stopped member.
func (m *testMember) editDatabase(t *testing.T, edit func(*bbolt.Tx) error) {
	file, err := bbolt.Open(datadir.ToBackendFileName(m.getEtcdDirectory()), 0, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	require.NoError(t, file.Update(edit))
	require.NoError(t, file.Close())
}

func (m *testMember) flipConsistentIndex(t *testing.T, bit int) {
	m.editDatabase(t, func(transaction *bbolt.Tx) error {
		index := readPosition(transaction).consistentIndex ^ 1<<bit
		return transaction.Bucket(schema.Meta.Name()).Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, index))
	})
}

// loadChecksums runs the checks that precede the start of etcd. They change nothing in an intact or a damaged directory.
func (m *testMember) loadChecksums() error {
	return newDatabaseVerifier(m.getEtcdDirectory()).loadChecksums()
}

func (c *testCluster) putKeys(prefix string, count int) {
	for index := range count {
		_, err := c.Commit(c.t.Context(), nil, clientv3.OpPut(fmt.Sprint(prefix, index), "1"))
		require.NoError(c.t, err)
	}
}

func TestDamageToTheLastWriteBeforeACrashIsDetected(t *testing.T) {
	for name, test := range damageCases {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			var entry mvccpb.KeyValue
			c.crashAfterChange(func() {
				require.NoError(t, c.putInOutbox(catalog.Bucket{Name: "tiles"}))
				_, err := c.Commit(t.Context(), nil, clientv3.OpPut(control.SettingsKey, string(c.readEntry(control.SettingsKey).Value)))
				require.NoError(t, err)
				entry = c.readEntry(test.key)
			})
			require.NoError(t, c.members[0].loadChecksums())
			c.damageEntry(entry, test.damage)
			require.ErrorIs(t, c.members[0].checkStart(t), errDatabaseDamaged)
		})
	}
}

func TestEveryFlippedBitOfTheConsistentIndexIsDetected(t *testing.T) {
	c := startLoggingCluster(t)
	member := c.members[0]
	var appliedDatabase []byte
	c.crashAfterChange(func() {
		// The database is 32 writes ahead of the checksums and 32 behind the WAL, so a low bit selects another write.
		c.putKeys("/applied/", 32)
		var copied bytes.Buffer
		snapshot := member.server.etcd.Server.Backend().Snapshot()
		_, err := snapshot.WriteTo(&copied)
		require.NoError(t, err)
		require.NoError(t, snapshot.Close())
		appliedDatabase = copied.Bytes()
		c.putKeys("/logged/", 32)
	})
	require.NoError(t, os.WriteFile(datadir.ToBackendFileName(member.getEtcdDirectory()), appliedDatabase, 0o600))
	for bit := range 64 {
		member.flipConsistentIndex(t, bit)
		require.ErrorIs(t, member.loadChecksums(), errDatabaseDamaged, "bit=%d", bit)
		member.flipConsistentIndex(t, bit)
	}
	require.NoError(t, member.checkStart(t))
}

// causeRaftSnapshot writes until member has stored another snapshot. EtcdServer.ForceSnapshot would be a data race
// outside the goroutine that applies the entries.
func (c *testCluster) causeRaftSnapshot(member *testMember) {
	listSnapshots := func() []string {
		paths, err := filepath.Glob(filepath.Join(member.getEtcdDirectory(), "member", "snap", "*.snap"))
		require.NoError(c.t, err)
		return paths
	}
	previous := listSnapshots()
	for range member.server.etcd.Config().SnapshotCount + 1 {
		_, err := c.Etcd.Put(c.t.Context(), "/filler", "")
		require.NoError(c.t, err)
	}
	waitUntil(c.t, "a snapshot", func() bool { return !slices.Equal(previous, listSnapshots()) })
}

// The outcome of each of these requests depends on state that is not a key's value.
func TestReplayRepeatsLeasesConditionsAndSnapshots(t *testing.T) {
	c := startLoggingCluster(t)
	ctx, member := t.Context(), c.members[0]
	grantWithKey := func(key string) clientv3.LeaseID {
		granted, err := c.Etcd.Grant(ctx, 3600)
		require.NoError(t, err)
		_, err = c.Etcd.Put(ctx, key, "", clientv3.WithLease(granted.ID))
		require.NoError(t, err)
		return granted.ID
	}
	revoked, remaining := grantWithKey("/revoked"), grantWithKey("/remaining")
	_, err := c.Etcd.Revoke(ctx, revoked)
	require.NoError(t, err)
	c.crashAfterChange(func() {
		_, err := c.Etcd.Put(ctx, "/refused", "", clientv3.WithLease(revoked))
		require.Error(t, err)
		grantWithKey("/later")
		_, err = c.Etcd.Revoke(ctx, remaining)
		require.NoError(t, err)
		for range 2 {
			_, err = c.Commit(ctx, []clientv3.Cmp{control.HasRevision("/once", 0)}, clientv3.OpPut("/once", ""), control.PutMaximum("/maximum", 7))
			require.NoError(t, err)
		}
		c.causeRaftSnapshot(member)
		c.putKeys("/range/", 3)
		_, err = c.Etcd.Delete(ctx, "/range/", clientv3.WithPrefix())
		require.NoError(t, err)
	})
	data, err := os.ReadFile(member.getChecksumsPath())
	require.NoError(t, err)
	recorded, err := control.DecodeJSON[revisionChecksums]([]byte(checksumsFileName), data)
	require.NoError(t, err)
	require.Contains(t, recorded.Leases, int64(remaining))
	require.NoError(t, newDatabaseVerifier(member.getEtcdDirectory()).checkStoppedDatabase(recorded))
}

func TestMemberThatTwoOthersContradictStopsAndDoesNotStart(t *testing.T) {
	c := startTestCluster(t, 3, 14)
	damaged := c.members[0]
	for _, member := range c.members {
		require.NoError(t, member.server.compareWithPeers(t.Context()))
	}
	entry := c.readEntry(control.SettingsKey)
	waitUntil(t, "the settings on the first member", func() bool { return damaged.server.etcd.Server.KV().Rev() >= entry.ModRevision })
	damaged.stop()
	c.damageEntry(entry, flipLastDigit)
	// Without checksums the member trusts its database, as it does one that the leader has sent.
	require.NoError(t, os.RemoveAll(damaged.getChecksumsPath()))
	server, err := StartServer(t.Context(), damaged.options)
	require.NoError(t, err)
	waitUntil(t, "the verdict", func() bool { return server.compareWithPeers(t.Context()) != nil })
	for _, member := range c.members[1:] {
		require.NoError(t, member.server.compareWithPeers(t.Context()))
	}
	require.ErrorIs(t, server.Run(t.Context()), errDatabaseDamaged)
	require.ErrorIs(t, damaged.checkStart(t), errDatabaseDamaged)
}
