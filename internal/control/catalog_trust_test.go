package control

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// The release ba600c4 wrote the files in testdata/version3. backup.json and cache.json are from a cluster with the bucket "tiles" and
// the access keys "kept" and "revoked". The other two are from a rehearsal: `control restore backup.json`, `control resume --force`
// and the revocation of "kept", all without storage servers.
var version3Backups, version3Caches = []string{"backup.json", "rehearsal-backup.json"}, []string{"cache.json", "rehearsal-cache.json"}

func getVersion3Path(name string) string { return filepath.Join("testdata", "version3", name) }

// version3History is the cluster of testdata/version3 after the revocation of "revoked" and the creation of the bucket "newer".
type version3History struct {
	*testCluster
	expected catalog.Contents
}

func startVersion3History(t *testing.T, clusterVersion format.Version) *version3History {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, protocol.SlotCount), t.Context()
	file, err := readSnapshot(getVersion3Path("backup.json"))
	require.NoError(t, err)
	m, err := c.ReadMap(ctx)
	require.NoError(t, err)
	m.ClusterID, m.ClusterVersion = file.clusterMap.ClusterID, clusterVersion
	_, err = c.commit(ctx, nil, clientv3.OpDelete("/", clientv3.WithPrefix()))
	require.NoError(t, err)
	require.NoError(t, c.createCluster(ctx, m, DefaultSettings, append(putEntries(file.catalog, clusterVersion), createLogSequence(file.catalog.LogSequence))...))
	for _, server := range c.servers {
		server.stop()
		server.stop, server.acceptor = nil, nil
	}
	c.startServers(m, nil)

	c.log = c.openAtVersion(clusterVersion)
	require.NoError(t, c.log.ExtendToContents(ctx, file.catalog))
	for id, key := range file.catalog.AccessKeys {
		if key.Description == "revoked" {
			require.NoError(t, c.commitRevocation(ctx, id))
		}
	}
	c.insertBucket(catalog.Bucket{Name: "newer"})
	if clusterVersion >= format.Version4 {
		require.NoError(t, c.log.StoreSnapshot(c.readContents()))
	}
	h := &version3History{c, c.readContents()}
	require.Len(t, h.expected.AccessKeys, len(file.catalog.AccessKeys)-1)
	return h
}

// restoreFile passes the addresses of the test's servers, which differ from those in the file.
func (h *version3History) restoreFile(name string) {
	nodes := h.followControlPlane().clusterMap.Nodes
	h.members[0].stop()
	h.members[0].options.Directory = h.t.TempDir()
	h.startMembers()
	waitUntil(h.t, "the restore", func() bool { return h.Restore(h.t.Context(), getVersion3Path(name), nodes...) == nil })
}

func copyVersion3Cache(t *testing.T, name string) (directory string) {
	content, err := os.ReadFile(getVersion3Path(name))
	require.NoError(t, err)
	directory = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, CacheFileName), content, 0o600))
	return directory
}

func TestBackupOfVersion3HidesNoLaterChange(t *testing.T) {
	for _, clusterVersion := range []format.Version{format.Version3, format.Version4} {
		for _, name := range version3Backups {
			t.Run(fmt.Sprintf("cluster_version=%d/%s", clusterVersion, name), func(t *testing.T) {
				h := startVersion3History(t, clusterVersion)
				h.restoreFile(name)
				require.NoError(t, h.ReplayCatalogLog(t.Context(), h.log, false))
				require.Equal(t, h.expected, h.readContents())
			})
		}
	}
}

func TestBackupOfVersion3SuppliesItsSecrets(t *testing.T) {
	h := startVersion3History(t, format.Version4)
	h.restoreFile("backup.json")
	require.NoError(t, h.ReplayCatalogLog(t.Context(), mirror.NewLog(h.store, security.GenerateCredentials()), false))
	require.Equal(t, h.expected, h.readContents())
}

func TestProxyUploadsItsCopyOverTheBackupOfARehearsal(t *testing.T) {
	h := startVersion3History(t, format.Version4)
	proxy := h.connect(t.TempDir(), true)
	h.isUnavailable.Store(true)
	h.restoreFile("rehearsal-backup.json")
	waitUntil(t, "the upload", func() bool { return h.readContents().LogSequence == h.expected.LogSequence })
	require.Equal(t, h.expected, h.readContents())
	require.NoError(t, proxy.checkKnownChanges())
}

func TestCacheOfVersion3IsNotUploaded(t *testing.T) {
	for _, name := range version3Caches {
		t.Run(name, func(t *testing.T) {
			h := startVersion3History(t, format.Version4)
			h.restoreBackup(h.takeBackup())
			h.waitForContents(h.connect(copyVersion3Cache(t, name), true), h.expected)
			m, err := h.ReadMap(t.Context())
			require.NoError(t, err)
			require.Zero(t, m.GetGeneration())
		})
	}
}

func TestProxyWithoutTheControlPlaneRebuildsACacheOfVersion3(t *testing.T) {
	for _, clusterVersion := range []format.Version{format.Version3, format.Version4} {
		for _, name := range version3Caches {
			t.Run(fmt.Sprintf("cluster_version=%d/%s", clusterVersion, name), func(t *testing.T) {
				h := startVersion3History(t, clusterVersion)
				// A real log term begins with the number of the rehearsal's.
				require.NoError(t, h.log.BeginNextTerm(h.expected, nil))
				h.expected.LogSequence = mirror.GetNextTermStart(h.expected.LogSequence)
				m := h.followControlPlane().clusterMap
				h.members[0].stop()
				proxy, err := Connect(t.Context(), ClientOptions{Access: h.access, Directory: copyVersion3Cache(t, name), WithCatalog: true})
				require.NoError(t, err)
				defer proxy.Close()
				proxy.log = h.log
				proxy.adoptLaterMap(m)
				require.NoError(t, proxy.probeLog())
				require.Equal(t, h.expected, proxy.state.Load().catalog)
			})
		}
	}
}

// A rehearsal with storage servers of its own could fork the log at any number.
func TestVersion4DiscardsAnOlderCopyWithAnyNumber(t *testing.T) {
	forked := catalog.Contents{Buckets: map[string]*catalog.Bucket{"forked": {}}, LogSequence: 7}
	proxy := newDisconnectedClient(nil, forked)
	proxy.GetMap().ClusterVersion = format.Version3
	proxy.leaseEnd.Store(proxy.readClocks().addDuration(leaseDuration))
	proxy.adoptLaterMap(&placement.Map{ClusterVersion: format.Version4})
	_, err := proxy.GetBucket(t.Context(), "forked")
	require.ErrorIs(t, err, errCatalogBehind)
}

func TestMemberFromBeforeTheUpgradeReplaysTheWholeLog(t *testing.T) {
	h, ctx, directory := startVersion3History(t, format.Version4), t.Context(), t.TempDir()
	require.NoError(t, h.connect(directory, true).Close())
	rehearsal, err := readSnapshot(getVersion3Path("rehearsal-backup.json"))
	require.NoError(t, err)
	_, err = h.commit(ctx, nil, clientv3.OpDelete("/", clientv3.WithPrefix()))
	require.NoError(t, err)
	operations := append(putEntries(rehearsal.catalog, format.Version3), createLogSequence(rehearsal.catalog.LogSequence), putOutboxEntry(catalog.Change{IsCheckpoint: true}))
	require.NoError(t, h.createCluster(ctx, rehearsal.clusterMap, DefaultSettings, append(operations, putUnloggedRevocations(rehearsal)...)...))
	h.waitForContents(h.connect(directory, true), h.expected)
}

func TestCheckpointOfAnOlderForcedResumeReachesCopiesOfEveryTerm(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	c.log = c.openAtVersion(format.Version3)
	proxy := newDisconnectedClient(c.log, c.readContents())
	_, err := c.commit(ctx, nil, clientv3.OpDelete(logSequenceKey))
	require.NoError(t, err)
	_, err = c.commit(ctx, nil, createLogSequence(mirror.GetNextTermStart(mirror.GetNextTermStart(1))), putOutboxEntry(catalog.Change{IsCheckpoint: true}))
	require.NoError(t, err)
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	require.NoError(t, proxy.probeLog())
	require.Equal(t, c.readContents(), proxy.state.Load().catalog)
}
