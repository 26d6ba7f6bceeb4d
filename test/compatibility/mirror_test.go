package compatibility

import (
	"encoding/json"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/client"
	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/rpc"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const deletedBucket = "deleted"

func connectControl(t *testing.T, cluster *devclustertest.Cluster) *client.Client {
	arguments := cluster.GetProcess("proxy-0").Argv
	endpoint := arguments[slices.Index(arguments, "--control")+1]
	client, err := client.Connect(t.Context(), client.Options{
		Access:    control.Access{Endpoints: []string{endpoint}, TLS: loadCredentials(t, cluster.Directory).NewClientTLSConfig()},
		Directory: t.TempDir(), WithCatalog: true,
	})
	require.NoError(t, err)
	return client
}

// withdrawAccess leaves a fence and a revocation on the storage servers.
func (g *generator) withdrawAccess(cluster *devclustertest.Cluster) {
	_, err := g.client.CreateBucket(g.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(deletedBucket)})
	require.NoError(g.t, err)
	client := connectControl(g.t, cluster)
	created, err := client.GetBucket(g.t.Context(), deletedBucket)
	require.NoError(g.t, err)
	require.NoError(g.t, client.Close())
	g.DeletedBucketCreated = created.Created
	_, err = g.client.DeleteBucket(g.t.Context(), &s3.DeleteBucketInput{Bucket: aws.String(deletedBucket)})
	require.NoError(g.t, err)

	var key catalog.AccessKey
	require.NoError(g.t, json.Unmarshal([]byte(cluster.RunCommand("key", "create", "--json")), &key))
	cluster.RunCommand("key", "revoke", key.ID)
	g.RevokedKeyID = key.ID
}

func requireMirror(t *testing.T, cluster *devclustertest.Cluster, expected *manifest) {
	client := connectControl(t, cluster)
	defer client.Close()
	current, err := client.GetBucket(t.Context(), bucket)
	require.NoError(t, err)
	transport := rpc.NewClient(rpc.ClientConfig{ClusterID: client.GetMap().ClusterID, Name: "test", Credentials: loadCredentials(t, cluster.Directory)})
	defer transport.Close()
	store := proxy.New(proxy.Config{
		Cluster: coordinator.NewCluster(coordinator.Config{Client: transport, GetMap: client.GetMap, Timing: protocol.DefaultTiming}),
		Now:     time.Now, Logger: slog.Default(),
	})

	stale := catalog.Contents{
		Buckets:    map[string]*catalog.Bucket{bucket: {Name: bucket, Created: current.Created}, deletedBucket: {Name: deletedBucket, Created: expected.DeletedBucketCreated}},
		AccessKeys: map[string]*catalog.AccessKey{"other": {}, expected.RevokedKeyID: {}},
	}
	log := mirror.NewLog(store, loadCredentials(t, cluster.Directory))
	fencedBuckets, err := log.ApplyVersion1Records(&stale)
	require.NoError(t, err)
	require.Equal(t, []*catalog.Bucket{stale.Buckets[deletedBucket]}, fencedBuckets)
	require.Contains(t, stale.AccessKeys, "other")
	if isVersion1 := current.ID == ""; !isVersion1 {
		require.NoError(t, log.UpdateContents(&stale))
	}
	require.NotContains(t, stale.AccessKeys, expected.RevokedKeyID)
	require.Equal(t, expected.Policy, stale.Buckets[bucket].Policy)
}
