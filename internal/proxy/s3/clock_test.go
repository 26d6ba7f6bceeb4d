package s3_test

import (
	"strings"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3/multipart"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/storage/storagetest"
)

func getTimeNextYear() time.Time { return time.Now().AddDate(1, 0, 0) }

// If the servers' clocks are fast too, the first write gets a timestamp of next year, which the overwrite must exceed.
func TestFastClockLeavesNoFutureDate(t *testing.T) {
	t.Parallel()
	for _, hasFastServers := range []bool{true, false} {
		cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
		f := newClusterFixture(t, cluster, time.Now)
		if hasFastServers {
			cluster.WallClock.Store(new(getTimeNextYear))
		}
		_, err := newProxy(cluster, getTimeNextYear).Put(object.PutRequest{
			Key: "tiles/a", Body: strings.NewReader(""), Headers: metadata.Headers{LastModified: getTimeNextYear()}.Encode(), DateHeaders: metadata.DateHeaders,
			Finish: func(uint64) (string, error) { return new(metadata.Attributes).Encode(), nil },
		})
		require.NoError(t, err)
		cluster.WallClock.Store(new(time.Now))
		requireCurrentDate := func() {
			page, err := f.client.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: bucket})
			require.NoError(t, err)
			head, err := f.client.HeadObject(t.Context(), &awss3.HeadObjectInput{Bucket: bucket, Key: page.Contents[0].Key})
			require.NoError(t, err)
			require.Equal(t, *head.LastModified, *page.Contents[0].LastModified)
		}
		if !hasFastServers {
			requireCurrentDate()
		}
		oldDate := f.requireStatus(200, f.sendSigned("HEAD", "/tiles/a", "")).Header.Get("Last-Modified")
		f.putObject("a", []byte("new"))
		requireCurrentDate()
		f.requireStatus(200, f.sendSelfCopy("a"))
		requireCurrentDate()
		f.requireStatus(200, f.sendSigned("GET", "/tiles/a", "", "If-Modified-Since: "+oldDate))
	}
}

func TestFastClockExpiresNoUpload(t *testing.T) {
	t.Parallel()
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f := newClusterFixture(t, cluster, time.Now)
	f.createUpload("a", "", "").putPart(1, []byte("data"))
	requireDeletions := func(expectedCount int) {
		deletedCount, err := multipart.CollectUploads(t.Context(), newProxy(cluster, getTimeNextYear), &multipart.Expiry{Catalog: f.catalog, Default: multipart.DefaultExpiry})
		require.NoError(t, err)
		require.Equal(t, expectedCount, deletedCount)
	}
	requireDeletions(0)
	cluster.WallClock.Store(new(getTimeNextYear))
	requireDeletions(2)
}
