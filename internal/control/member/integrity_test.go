package member

import (
	"bytes"
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
)

func (m *testMember) getEtcdDirectory() string { return filepath.Join(m.options.Directory, "etcd") }

func (m *testMember) getChecksumsPath() string {
	return filepath.Join(m.getEtcdDirectory(), checksumsFileName)
}

// checkStart starts the member and stops it again.
func (m *testMember) checkStart(t *testing.T) error {
	server, err := StartServer(t.Context(), m.options)
	if err == nil {
		server.stop()
	}
	return err
}

func (c *testCluster) readEntry(key string) mvccpb.KeyValue {
	response, err := c.ReadKeys(c.t.Context(), key)
	require.NoError(c.t, err)
	return *response.Kvs[0]
}

// damageEntry overwrites every copy of entry in the first member's database file. damage must keep its encoded size.
func (c *testCluster) damageEntry(entry mvccpb.KeyValue, damage func(*mvccpb.KeyValue)) {
	original, _ := entry.Marshal()
	damage(&entry)
	damaged, _ := entry.Marshal()
	require.Len(c.t, damaged, len(original))
	path := datadir.ToBackendFileName(c.members[0].getEtcdDirectory())
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Contains(content, original))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	for offset := bytes.LastIndex(content, original); offset >= 0; offset = bytes.LastIndex(content[:offset], original) {
		_, err := file.WriteAt(damaged, int64(offset))
		require.NoError(c.t, err)
	}
}

func flipLastDigit(entry *mvccpb.KeyValue) {
	entry.Value[bytes.LastIndexAny(entry.Value, "0123456789")] ^= 1
}

// damageCases change one bit of the latest revision of key.
var damageCases = map[string]struct {
	key    string
	damage func(*mvccpb.KeyValue)
}{
	"log sequence":        {control.LogSequenceKey, flipLastDigit},
	"settings":            {control.SettingsKey, flipLastDigit},
	"bucket of version 2": {control.BucketPrefix + "tiles", flipLastDigit},
	"etcd version":        {control.LogSequenceKey, func(entry *mvccpb.KeyValue) { entry.Version ^= 4 }},
	"etcd revision":       {control.CatalogRevisionKey, func(entry *mvccpb.KeyValue) { entry.ModRevision ^= 64 }},
	"key prefix":          {control.BucketPrefix + "tiles", func(entry *mvccpb.KeyValue) { entry.Key[1] ^= 1 }},
}

func TestMemberWithADamagedDatabaseDoesNotStart(t *testing.T) {
	for name, test := range damageCases {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			require.NoError(t, c.putInOutbox(catalog.Bucket{Name: "tiles"}))
			entry := c.readEntry(test.key)
			c.members[0].stop()
			c.damageEntry(entry, test.damage)
			require.ErrorIs(t, c.members[0].checkStart(t), errDatabaseDamaged)
		})
	}
}

func TestRunningMemberWithholdsADamagedKeyAndStops(t *testing.T) {
	c := startLoggingCluster(t)
	c.members[0].stop()
	server, err := StartServer(t.Context(), c.members[0].options)
	require.NoError(t, err)
	waitUntil(t, "the reconnection", func() bool { _, err := c.ReadMap(t.Context()); return err == nil })
	// Nothing writes to the database between this commit and Run.
	server.etcd.Server.KV().Commit()
	c.damageEntry(c.readEntry(control.LogSequenceKey), flipLastDigit)
	_, err = c.ReadKeys(t.Context(), control.LogSequenceKey)
	assert.ErrorContains(t, err, errDatabaseDamaged.Error())
	_, err = c.ReadCatalog(t.Context())
	assert.ErrorContains(t, err, errDatabaseDamaged.Error())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorIs(t, server.Run(ctx), errDatabaseDamaged)
}

func TestMemberStartsWithUnusableChecksums(t *testing.T) {
	c := startLoggingCluster(t)
	member := c.members[0]
	member.stop()
	for _, content := range []string{`{"revision":2,"checksums":[1],"checksum":"00000000"}`, `{"revision":1000,"checksums":[1]}`} {
		require.NoError(t, os.WriteFile(member.getChecksumsPath(), []byte(content), 0o600))
		require.NoError(t, member.checkStart(t))
	}
}

func TestMemberThatHasLostItsLastRevisionDoesNotStart(t *testing.T) {
	member := startLoggingCluster(t).members[0]
	member.stop()
	firstLostKey := mvcc.RevToBytes(mvcc.Revision{Main: member.server.verifier.storedRevision}, mvcc.NewRevBytes())
	file, err := bbolt.Open(datadir.ToBackendFileName(member.getEtcdDirectory()), 0, nil)
	require.NoError(t, err)
	require.NoError(t, file.Update(func(transaction *bbolt.Tx) (err error) {
		cursor := transaction.Bucket(schema.Key.Name()).Cursor()
		for key, _ := cursor.Seek(firstLostKey); key != nil && err == nil; key, _ = cursor.Seek(firstLostKey) {
			err = cursor.Delete()
		}
		return err
	}))
	require.NoError(t, file.Close())
	require.ErrorIs(t, member.checkStart(t), errDatabaseDamaged)
}

func TestMemberStartsFromACopyWithNewerChecksums(t *testing.T) {
	c := startLoggingCluster(t)
	member, directory := c.members[0], t.TempDir()
	member.stop()
	require.NoError(t, os.CopyFS(directory, os.DirFS(member.options.Directory)))
	member.start(t)
	waitUntil(t, "a write", func() bool { _, err := c.Commit(t.Context(), nil, control.TouchCatalog()); return err == nil })
	member.stop()
	newerPath := member.getChecksumsPath()
	member.options.Directory = directory
	require.NoError(t, os.Rename(newerPath, member.getChecksumsPath()))
	require.NoError(t, member.checkStart(t))
}

func TestMissingKeyIsDetectedAfterALaterWrite(t *testing.T) {
	c := startLoggingCluster(t)
	server, verifier := c.members[0].server.etcd.Server, newDatabaseVerifier(t.TempDir())
	require.NoError(t, verifier.verifyDatabase(server))
	// The additional checksum represents a key that the database has lost.
	recorded := verifier.latest.Load()
	recorded.Checksums = append(recorded.Checksums, math.MaxUint32)
	_, err := c.Commit(t.Context(), nil, control.TouchCatalog())
	require.NoError(t, err)
	require.ErrorIs(t, verifier.verifyDatabase(server), errDatabaseDamaged)
}

// crashAfterChange stops the first member as if it had crashed before it recorded the checksums of change.
func (c *testCluster) crashAfterChange(change func()) {
	member := c.members[0]
	var checksums []byte
	revision := member.server.etcd.Server.KV().Rev()
	waitUntil(c.t, "the checksums", func() bool {
		checksums, _ = os.ReadFile(member.getChecksumsPath())
		recorded, err := control.DecodeJSON[revisionChecksums]([]byte(checksumsFileName), checksums)
		return err == nil && recorded.Revision >= revision
	})
	change()
	member.stop()
	require.NoError(c.t, os.WriteFile(member.getChecksumsPath(), checksums, 0o600))
}

func TestMemberStartsWithTheChecksumsOfACompactedRevision(t *testing.T) {
	c := startLoggingCluster(t)
	c.crashAfterChange(func() {
		response, err := c.Commit(t.Context(), nil, catalogdb.IncrementLogSequence(), clientv3.OpDelete(control.InitialNodeCountKey))
		require.NoError(t, err)
		// Another member compacts up to the revision of its own checksums.
		_, err = c.Etcd.Compact(t.Context(), response.Header.Revision, clientv3.WithCompactPhysical())
		require.NoError(t, err)
	})
	require.NoError(t, c.members[0].checkStart(t))
}

func TestSoleMemberStartsWithAnEmptyWAL(t *testing.T) {
	c := startTestCluster(t, 1, 14)
	member := c.members[0]
	member.stop()
	// The WAL of a member that has run stays, even without its database.
	require.NoError(t, os.Remove(datadir.ToBackendFileName(member.getEtcdDirectory())))
	require.NoError(t, removeEmptyWAL(member.getEtcdDirectory()))
	require.True(t, wal.Exist(datadir.ToWALDir(member.getEtcdDirectory())))

	member.options.Directory = t.TempDir()
	metadata, err := (&etcdserverpb.Metadata{NodeID: 1, ClusterID: 1}).Marshal()
	require.NoError(t, err)
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(member.getEtcdDirectory()), metadata)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	member.start(t)
	require.Len(t, member.server.etcd.Server.Cluster().Members(), 1)
	c.waitForQuorum()
}
