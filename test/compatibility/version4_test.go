package compatibility

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/storage/engine"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/feedclient"
)

const (
	copyRunHeader = "X-Ecstore-Copy-Run"
	// flashQuotaBytes is that of storage-13 and storage-14 in the archive. The other servers have no flash directory.
	flashQuotaBytes = 64 << 20
)

// sendCopyRunRequest returns the token of the newest copy run of the bucket. The method POST first starts another run.
func sendCopyRunRequest(t *testing.T, cluster *devclustertest.Cluster, method string) (token string) {
	return sendSigned(t, cluster, method, bucket+"?x-ecstore-copy-run", nil).Get(copyRunHeader)
}

// sendSigned requires a status of success, and returns the headers of the response.
func sendSigned(t *testing.T, cluster *devclustertest.Cluster, method, target string, body []byte) http.Header {
	const payloadHash = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequestWithContext(t.Context(), method, cluster.Endpoints[0]+"/"+target, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	options := cluster.NewS3Client(0).Options()
	credentials, err := options.Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, payloadHash, "s3", options.Region, time.Now()))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Contains(t, []int{http.StatusOK, http.StatusNoContent}, response.StatusCode)
	return response.Header
}

// settleFailedDelete replaces an object conditionally after a DELETE has failed with only its reservation, which stores a write watermark.
func (g *generator) settleFailedDelete(cluster *devclustertest.Cluster, key string) {
	g.putObject(key, 1400)
	failDelete(g.t, cluster, bucket, key, nil)
	g.putObject(key, 1500, func(input *s3.PutObjectInput) { input.IfMatch = aws.String(g.Objects[key].ETag) })
	g.ConditionalKeys = append(g.ConditionalKeys, key)
}

// deleteWithStamp leaves the hidden marker of a replicated deletion.
func (g *generator) deleteWithStamp(cluster *devclustertest.Cluster, key string) {
	query := url.Values{stamp.WriteParameter: {g.Versioned.Stamp}}
	sendSigned(g.t, cluster, http.MethodDelete, bucket+"/"+key+"?"+query.Encode(), nil)
	g.DeletedKeys = append(g.DeletedKeys, key)
}

// createFullBucket leaves a bucket whose quota is reached.
func (g *generator) createFullBucket(cluster *devclustertest.Cluster) {
	input := &s3.PutObjectInput{Bucket: aws.String("full"), Key: aws.String("tile")}
	_, err := g.client.CreateBucket(g.t.Context(), &s3.CreateBucketInput{Bucket: input.Bucket})
	require.NoError(g.t, err)
	cluster.RunCommand("bucket", "quota", *input.Bucket, "--objects", "1")
	cluster.WaitUntil("the quota is reached", func() bool {
		_, err := g.client.PutObject(g.t.Context(), input)
		return err != nil && strings.Contains(err.Error(), "QuotaExceeded")
	})
}

func extractVersion4Archive(t *testing.T) (directory string) {
	t.Parallel()
	directory = t.TempDir()
	extractArchive(t, "testdata/format-4.tar.gz", directory)
	return directory
}

func visitStoredKeys(t *testing.T, storeDirectory string, expectedFormat format.Version, visit func(*engine.Item)) {
	disk, err := engine.Open(engine.Options{Directory: storeDirectory})
	require.NoError(t, err)
	defer disk.Close()
	require.Equal(t, expectedFormat, disk.GetFormat())
	iterator, err := disk.NewKeyIterator("")
	require.NoError(t, err)
	for item, isFound := iterator.Next(); isFound; item, isFound = iterator.Next() {
		visit(&item)
	}
	require.NoError(t, iterator.Close())
}

// recordElements adds the elements that key has to found, with the part of the store that holds them.
func recordElements(found map[string]bool, key string, elements map[string]bool) {
	for element, isPresent := range elements {
		if isPresent && strings.Contains(key, "checkpointed/") {
			found[element+" behind a checkpoint"] = true
		} else if isPresent && strings.Contains(key, "log/") {
			found[element+" in the log tail"] = true
		}
	}
}

func TestVersion4ArchiveHasItsElements(t *testing.T) {
	found := map[string]bool{}
	visitStoredKeys(t, filepath.Join(extractVersion4Archive(t), "storage-0", "store"), format.Version4, func(item *engine.Item) {
		id, consensus := &item.State.State.ID, item.State.Consensus
		_, dateWriter := id.Metadata[protocol.RegisterDate].Parts()
		recordElements(found, item.Key, map[string]bool{
			"stored time":     id.Metadata[protocol.RegisterStoredTime] != protocol.MetadataTimestamp{},
			"lineage":         dateWriter>>63 != 0,
			"write watermark": consensus != nil && !consensus.WriteWatermark.IsZero(),
			"entry":           object.IsEntryKey(item.Key) && !item.State.State.IsHidden(),
			"deletion record": item.State.State.GetEnvelope().IsDeletionRecord,
		})
	})
	require.Len(t, found, 10, "%v", found)
}

func TestVersion4ArchiveHasRecordsInBothTiers(t *testing.T) {
	directory := extractVersion4Archive(t)
	var flashBytes, hardDiskBytes int64
	for _, name := range []string{"storage-13", "storage-14"} {
		disk, err := engine.Open(getStoreOptions(filepath.Join(directory, name, "store")))
		require.NoError(t, err)
		stats := disk.GetStats()
		require.NoError(t, disk.Close())
		require.NotNil(t, stats.Flash, name)
		// The moves since Open say nothing about the archive.
		flashBytes, hardDiskBytes = flashBytes+stats.Flash.LiveBytes, hardDiskBytes+stats.LiveBytes-stats.Flash.LiveBytes-stats.Flash.MovedBytes
	}
	require.Positive(t, flashBytes)
	require.Positive(t, hardDiskBytes)
}

func TestReleaseRefusesVersion4Directories(t *testing.T) {
	requireReleaseRefusesDirectories(t, format.Version3, extractVersion4Archive(t))
}

// requireReleaseRefusesDirectories takes a cluster of the version after that of the release.
func requireReleaseRefusesDirectories(t *testing.T, release format.Version, directory string) {
	runReleasedServer(t, release, directory, directory, fmt.Sprintf("format %d is not supported", release+1))

	// With a map that it can read and the identity of that cluster, the release gets as far as the store.
	older := t.TempDir()
	extractArchive(t, releases[release].archivePath, older)
	const identityPath = "storage-0/store/IDENTITY"
	require.NoError(t, os.Rename(filepath.Join(older, identityPath), filepath.Join(directory, identityPath)))
	store := moveStore(t, directory, older)
	runReleasedServer(t, release, older, store, "unknown store format")
}

// requireReleaseRefusesMember requires that the release exits on the directory of an upgraded member, and leaves its database unchanged.
func (u *upgrade) requireReleaseRefusesMember(name string) {
	u.Terminate(name)
	member := u.GetProcess(name)
	database := filepath.Join(member.DataDirectory, "etcd")
	before := readDirectoryTree(u.t, database)
	ctx, cancel := context.WithTimeout(u.t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, u.release, member.Argv[1:]...).CombinedOutput()
	require.Error(u.t, err)
	require.Contains(u.t, string(output), "ca.pem")
	require.True(u.t, maps.Equal(before, readDirectoryTree(u.t, database)), "the release changed directory=%q", database)
	u.Restart(name)
}

const feedCursorName, feedCursorState = "archive", `{"compared_key":"14/0/0.png"}`

func openFeed(t *testing.T, cluster *devclustertest.Cluster) *feedclient.Client {
	options := cluster.NewS3Client(0).Options()
	credentials, err := options.Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	feed, err := feedclient.Open(cluster.Endpoints[0]+"/"+bucket, options.Region, credentials)
	require.NoError(t, err)
	return feed
}

// storeFeedCursor enables the feed, whose segments and checkpoints then cover the later changes.
func (g *generator) storeFeedCursor(cluster *devclustertest.Cluster) {
	feed := openFeed(g.t, cluster)
	require.NoError(g.t, feed.Enable(g.t.Context(), 0))
	page, err := feed.ReadPage(g.t.Context(), "now", "", 0)
	require.NoError(g.t, err)
	require.NoError(g.t, feed.StoreCursorWithState(g.t.Context(), feedCursorName, page.Cursor, []byte(feedCursorState)))
	g.FeedCursor, g.FeedCursorState = page.Cursor, feedCursorState
}

// requireFeed does not read from the stored cursor, because its events expire with the age of the archive.
func requireFeed(t *testing.T, cluster *devclustertest.Cluster, expected *manifest) {
	feed := openFeed(t, cluster)
	stored, err := feed.LoadStoredCursor(t.Context(), feedCursorName)
	require.NoError(t, err)
	require.Equal(t, expected.FeedCursor, stored.Cursor)
	require.Equal(t, expected.FeedCursorState, string(stored.State))
	startTime := time.Now()
	cluster.WaitUntil("the feed has resumed from its checkpoints", func() bool {
		status, err := feed.GetStatus(t.Context())
		return err == nil && status.Watermark.After(startTime)
	})
}
