package member

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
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
	file, err := control.ReadSnapshot(getVersion3Path("backup.json"))
	require.NoError(t, err)
	m, err := c.ReadMap(ctx)
	require.NoError(t, err)
	m.ClusterID, m.ClusterVersion = file.ClusterMap.ClusterID, clusterVersion
	_, err = c.Commit(ctx, nil, clientv3.OpDelete("/", clientv3.WithPrefix()))
	require.NoError(t, err)
	require.NoError(t, c.CreateCluster(ctx, m, control.DefaultSettings, append(catalogdb.PutEntries(file.Catalog, clusterVersion), catalogdb.CreateLogSequence(file.Catalog.LogSequence))...))
	for _, server := range c.servers {
		server.stop()
		server.stop, server.acceptor = nil, nil
	}
	c.startServers(m, nil)

	c.Log = c.OpenAtVersion(clusterVersion)
	require.NoError(t, c.Log.ExtendToContents(ctx, file.Catalog))
	for id, key := range file.Catalog.AccessKeys {
		if key.Description == "revoked" {
			require.NoError(t, c.CommitRevocation(ctx, id))
		}
	}
	c.insertBucket(catalog.Bucket{Name: "newer"})
	if clusterVersion >= format.Version4 {
		require.NoError(t, c.Log.StoreSnapshot(c.readContents()))
	}
	h := &version3History{c, c.readContents()}
	require.Len(t, h.expected.AccessKeys, len(file.Catalog.AccessKeys)-1)
	return h
}

// restoreFile passes the addresses of the test's servers, which differ from those in the file.
func (h *version3History) restoreFile(name string) {
	nodes := h.followControlPlane().ClusterMap.Nodes
	h.members[0].stop()
	h.members[0].options.Directory = h.t.TempDir()
	h.startMembers()
	waitUntil(h.t, "the restore", func() bool { return h.Restore(h.t.Context(), getVersion3Path(name), nodes...) == nil })
}

func copyVersion3Cache(t *testing.T, name string) (directory string) {
	content, err := os.ReadFile(getVersion3Path(name))
	require.NoError(t, err)
	directory = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, client.CacheFileName), content, 0o600))
	return directory
}

func TestBackupOfVersion3HidesNoLaterChange(t *testing.T) {
	for _, clusterVersion := range []format.Version{format.Version3, format.Version4} {
		for _, name := range version3Backups {
			t.Run(fmt.Sprintf("cluster_version=%d/%s", clusterVersion, name), func(t *testing.T) {
				h := startVersion3History(t, clusterVersion)
				h.restoreFile(name)
				require.NoError(t, h.ReplayCatalogLog(t.Context(), h.Log, false))
				require.Equal(t, h.expected, h.readContents())
			})
		}
	}
}

func TestBackupOfVersion3SuppliesItsSecrets(t *testing.T) {
	h := startVersion3History(t, format.Version4)
	h.restoreFile("backup.json")
	require.NoError(t, h.ReplayCatalogLog(t.Context(), mirror.NewLog(h.Store, security.GenerateCredentials()), false))
	require.Equal(t, h.expected, h.readContents())
}

func TestProxyUploadsItsCopyOverTheBackupOfARehearsal(t *testing.T) {
	h := startVersion3History(t, format.Version4)
	proxy := h.connect(t.TempDir(), true)
	h.IsUnavailable.Store(true)
	h.restoreFile("rehearsal-backup.json")
	waitUntil(t, "the upload", func() bool { return h.readContents().LogSequence == h.expected.LogSequence })
	require.Equal(t, h.expected, h.readContents())
	require.NoError(t, proxy.CheckKnownChanges())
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
				require.NoError(t, h.Log.BeginNextTerm(h.expected, nil))
				h.expected.LogSequence = mirror.GetNextTermStart(h.expected.LogSequence)
				m := h.followControlPlane().ClusterMap
				h.members[0].stop()
				proxy, err := client.Connect(t.Context(), client.Options{Access: h.access, Directory: copyVersion3Cache(t, name), WithCatalog: true})
				require.NoError(t, err)
				defer proxy.Close()
				proxy.Log = h.Log
				proxy.AdoptLaterMap(m)
				require.NoError(t, proxy.ProbeLog())
				require.Equal(t, h.expected, proxy.State.Load().Catalog)
			})
		}
	}
}

func TestMemberFromBeforeTheUpgradeReplaysTheWholeLog(t *testing.T) {
	h, ctx, directory := startVersion3History(t, format.Version4), t.Context(), t.TempDir()
	require.NoError(t, h.connect(directory, true).Close())
	rehearsal, err := control.ReadSnapshot(getVersion3Path("rehearsal-backup.json"))
	require.NoError(t, err)
	_, err = h.Commit(ctx, nil, clientv3.OpDelete("/", clientv3.WithPrefix()))
	require.NoError(t, err)
	operations := append(catalogdb.PutEntries(rehearsal.Catalog, format.Version3), catalogdb.CreateLogSequence(rehearsal.Catalog.LogSequence), catalogdb.PutOutboxEntry(catalog.Change{IsCheckpoint: true}))
	require.NoError(t, h.CreateCluster(ctx, rehearsal.ClusterMap, control.DefaultSettings, append(operations, catalogdb.PutUnloggedRevocations(rehearsal)...)...))
	h.waitForContents(h.connect(directory, true), h.expected)
}

func TestCheckpointOfAnOlderForcedResumeReachesCopiesOfEveryTerm(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	c.Log = c.OpenAtVersion(format.Version3)
	proxy := client.NewDisconnected(c.Log, c.readContents())
	_, err := c.Commit(ctx, nil, clientv3.OpDelete(control.LogSequenceKey))
	require.NoError(t, err)
	_, err = c.Commit(ctx, nil, catalogdb.CreateLogSequence(mirror.GetNextTermStart(mirror.GetNextTermStart(1))), catalogdb.PutOutboxEntry(catalog.Change{IsCheckpoint: true}))
	require.NoError(t, err)
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	require.NoError(t, proxy.ProbeLog())
	require.Equal(t, c.readContents(), proxy.State.Load().Catalog)
}
