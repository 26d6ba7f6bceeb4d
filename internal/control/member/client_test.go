package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/client"
	"ecstore/internal/protocol"
)

func TestCatalogIsCurrentAcrossClients(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	writer, reader := c.connect(t.TempDir(), true), c.connect(t.TempDir(), true)
	for index := range 20 {
		name := fmt.Sprintf("bucket-%02d", index)
		_, err := reader.GetBucket(ctx, name)
		require.ErrorIs(t, err, catalog.ErrNoSuchBucket)
		require.NoError(t, writer.CreateBucket(ctx, catalog.Bucket{Name: name}))
		_, err = reader.GetBucket(ctx, name)
		require.NoError(t, err)
	}
	require.ErrorIs(t, reader.CreateBucket(ctx, catalog.Bucket{Name: "bucket-00"}), catalog.ErrBucketExists)

	var updates errgroup.Group
	for _, client := range []*client.Client{writer, reader, writer, reader} {
		updates.Go(func() error {
			return client.UpdateBucket(ctx, &catalog.Bucket{Name: "bucket-00"}, func(b *catalog.Bucket) { b.Policy += "x" })
		})
	}
	require.NoError(t, updates.Wait())
	require.ErrorIs(t, writer.DeleteBucket(ctx, &catalog.Bucket{Name: "bucket-01", DeletionToken: "cleared"}), catalog.ErrDeletionCanceled)
	require.NoError(t, writer.DeleteBucket(ctx, &catalog.Bucket{Name: "bucket-01"}))
	_, err := writer.GetBucket(ctx, "bucket-01")
	require.ErrorIs(t, err, catalog.ErrNoSuchBucket)
	require.ErrorIs(t, writer.DeleteBucket(ctx, &catalog.Bucket{Name: "bucket-01"}), catalog.ErrNoSuchBucket)
	buckets, err := reader.ListBuckets(ctx)
	require.NoError(t, err)
	require.Len(t, buckets, 19)
	require.Equal(t, "xxxx", buckets[0].Policy)

	key, err := reader.GetAccessKey(ctx, c.accessKey.ID)
	require.NoError(t, err)
	require.Equal(t, c.accessKey.Secret, key.Secret)
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, key.ID))
	waitUntil(t, "revocation", func() bool {
		_, err := reader.GetAccessKey(ctx, key.ID)
		return err == catalog.ErrNoSuchAccessKey
	})
}

func TestClientStartsFromCacheWhileControlPlaneIsDown(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	proxyDirectory, storageDirectory := t.TempDir(), t.TempDir()
	proxy := c.connect(proxyDirectory, true)
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "tiles"}))
	_, err := proxy.GetBucket(ctx, "tiles")
	require.NoError(t, err)
	require.NoError(t, proxy.Close())
	require.NoError(t, c.connect(storageDirectory, false).Close())
	storageCache, err := os.ReadFile(filepath.Join(storageDirectory, client.CacheFileName))
	require.NoError(t, err)
	require.NotContains(t, string(storageCache), c.accessKey.Secret)
	c.members[0].stop()

	require.Len(t, c.connect(storageDirectory, false).GetMap().Nodes, 14)
	proxy = c.connect(proxyDirectory, true)
	require.Equal(t, control.DefaultSettings, proxy.GetSettings())
	_, err = proxy.GetBucket(ctx, "tiles")
	require.NoError(t, err)
	_, err = proxy.GetAccessKey(ctx, c.accessKey.ID)
	require.NoError(t, err)
	_, err = proxy.GetBucket(ctx, "unknown")
	require.Error(t, err)
	require.NotErrorIs(t, err, catalog.ErrNoSuchBucket, "an outage is no evidence of absence")

	c.members[0].start(t)
	waitUntil(t, "reconnection", func() bool {
		c.UpdateSettings(ctx, func(settings *control.Settings) { settings.ScrubGeneration = 7 })
		return proxy.GetSettings().ScrubGeneration == 7
	})
}

func TestFirstStartIsClaimedOnceAndOnlyByInitialNodes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 14)
	c.addServer()
	client := c.connect(t.TempDir(), false)
	for node, expectedCount := range map[protocol.NodeID]int32{1: 1, 14: 1, 15: 0} {
		var claims errgroup.Group
		var count atomic.Int32
		for range 5 {
			claims.Go(func() error {
				claimed, err := client.ClaimFirstStart(t.Context(), node)
				if claimed {
					count.Add(1)
				}
				return err
			})
		}
		require.NoError(t, claims.Wait())
		require.Equal(t, expectedCount, count.Load(), "node %d", node)
	}
}

func TestConnectRefusesAnotherSecretOrCluster(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 14)
	foreign := security.GenerateCredentials().NewClientTLSConfig()
	withoutCertificate, withForeignCertificate := c.access.TLS.Clone(), c.access.TLS.Clone()
	withoutCertificate.Certificates, withoutCertificate.GetClientCertificate = nil, nil
	withForeignCertificate.Certificates, withForeignCertificate.GetClientCertificate = foreign.Certificates, foreign.GetClientCertificate
	for _, access := range []control.Access{{Endpoints: c.access.Endpoints, TLS: foreign}, {Endpoints: c.access.Endpoints, TLS: withoutCertificate}, {Endpoints: c.access.Endpoints, TLS: withForeignCertificate}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := client.Connect(ctx, client.Options{Access: access, Directory: t.TempDir()})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}

	client := c.connect(t.TempDir(), false)
	_, err := client.ReconcileMap(control.MapIdentity{ClusterID: "other", Version: 5})
	require.ErrorIs(t, err, control.ErrClusterMismatch)
	_, err = c.Initialize(t.Context(), client.GetMap().Nodes, 16, c.accessKey)
	require.ErrorIs(t, err, control.ErrAlreadyInitialized)
}
