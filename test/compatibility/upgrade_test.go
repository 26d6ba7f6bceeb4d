package compatibility

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/tools/bench"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var runsRollingUpgrade = flag.Bool("rolling-upgrade", false, "run the rolling upgrades, which take about 5 minutes")

// configureLoad describes GETs, overwrites, tag updates and deletes of shared keys, which continue the history.
func (u *upgrade) configureLoad(duration time.Duration, proxyIndexes ...int) bench.Config {
	config, cluster := bench.NewDefaultConfig(), *u.Cluster.Cluster
	cluster.Endpoints, cluster.Processes = nil, nil
	for _, index := range proxyIndexes {
		cluster.Endpoints = append(cluster.Endpoints, u.Endpoints[index])
	}
	tiles, err := workload.Lookup("tiles")
	require.NoError(u.t, err)
	tiles.KeyCount, tiles.Mix.Delete, tiles.Mix.Head, tiles.Sizes.Sigma, tiles.Sizes.Max = 100, 1, 4, 2, 1<<20
	tiles.Mix.PutIf, tiles.Mix.DeleteIf = 4, 1
	config.Cluster, config.Workload, config.Rate, config.Warmup, config.Duration = &cluster, tiles, 150, 0, duration
	config.SaveHistoryPath = filepath.Join(u.Directory, "history")
	config.ResumeHistoryPath = config.SaveHistoryPath
	return config
}

func (u *upgrade) requirePassingRun(config bench.Config) {
	u.t.Helper()
	result, err := bench.Run(u.t.Context(), config)
	require.NoError(u.t, err)
	require.Empty(u.t, result.Failures, "%+v %+v", result.Check, result.Errors)
}

// cancelingWriter cancels a context at the first write.
type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(data []byte) (int, error) {
	cancel()
	return len(data), nil
}

// runUnderLoad requires that the given proxies answer every request correctly while step runs.
func (u *upgrade) runUnderLoad(proxyIndexes []int, step func()) {
	u.t.Helper()
	ctx, stop := context.WithCancel(u.t.Context())
	starting, reportStart := context.WithCancel(ctx)
	config := u.configureLoad(time.Hour, proxyIndexes...)
	config.Progress = cancelingWriter(reportStart)
	var result *report.Report
	var err error
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		defer reportStart()
		result, err = bench.Run(ctx, config)
	})
	<-starting.Done()
	step()
	time.Sleep(500 * time.Millisecond) // The state after the step gets load too.
	stop()
	load.Wait()
	require.NoError(u.t, err)
	require.Zero(u.t, result.Check.ViolationCount, "%+v", result.Check)
	require.Positive(u.t, result.Load.AnswerCount)
	require.Equal(u.t, result.Load.OperationCount, result.Load.AnswerCount, "%+v", result.Errors)
	u.t.Logf("%d correct answers", result.Load.AnswerCount)
}

// restartServers follows the documented procedure.
func (u *upgrade) restartServers(binary string, first, count int) {
	for batch := range slices.Chunk(formatServerNames(first, count), protocol.ToleratedLossCount) {
		u.repeatCommand(u.current, append([]string{"node", "ok-to-stop"}, batch...)...)
		u.restartWith(binary, batch...)
	}
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	if !*runsRollingUpgrade {
		t.Skip("needs -rolling-upgrade")
	}
	t.Parallel()
	u := startRelease(t, format.Version3, devclustertest.Options{Arguments: []string{"--proxies", "3", "--controls", "3", "--partitions", "8"}})
	// The rehearsal revokes the key of the load, and does not know that the cluster then revokes another.
	revokedKey, backupPath := u.createKey(u.release), filepath.Join(t.TempDir(), "backup")
	u.repeatCommand(u.release, "control", "backup", backupPath)
	processCount := len(u.Processes)
	rehearsalBackupPath := u.rehearse(backupPath, u.AccessKey)
	rehearsalProxy := *u.GetProcess("rehearsal-proxy")
	u.Processes = u.Processes[:processCount]
	u.RunCommand("repair", "status", "--wait")
	u.repeatCommand(u.release, "key", "revoke", revokedKey.ID)

	preload := u.configureLoad(0, 0)
	preload.ResumeHistoryPath = ""
	u.requirePassingRun(preload)
	_, err := u.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(fenceBucket)})
	require.NoError(t, err)

	// The servers that have the release's fenced markers return with this build.
	u.fenceFailedDelete(0, "resolved at version 3")
	u.installBinary(u.current, hiddenServers...)
	u.clearFaultFiles(hiddenServers...)
	// A proxy that crashes after the installation is upgraded ahead of its turn.
	u.restartWith(u.current, "proxy-0")
	u.Restart(hiddenServers...)
	u.runUnderLoad([]int{0, 1, 2}, func() {
		for _, name := range u.listNames(clusterfile.RoleControl) {
			u.restartWith(u.current, name)
		}
		require.Contains(t, u.repeatCommand(u.current, "status"), "server storage-4")
		u.shareBucket("from-new", 0, 1)
		u.shareBucket("from-old", 1, 0)
		u.restartServers(u.release, 2, 2)
		u.restartServers(u.current, 2, 12)
	})
	u.runUnderLoad([]int{0, 2}, func() {
		u.restartWith(u.current, "proxy-1")
		u.waitForVersion(format.Version3, "a proxy")
	})
	u.requireNoUnreadableElement()

	// The last proxy of the release writes a fence, whose failed DELETE stays hidden until the version has risen.
	u.RunCommand("repair", "status", "--wait")
	u.fenceFailedDelete(2, "resolved at version 4")
	u.runUnderLoad([]int{0, 1}, func() {
		u.SendSignal(syscall.SIGSTOP, "proxy-2")
		u.waitForVersion(format.Latest)
		u.revealServers()
		u.SendSignal(syscall.SIGCONT, "proxy-2")
		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() { u.assertProxyRefuses(2) })
		u.restartServers(u.current, 0, 2)
	})
	u.Kill("proxy-2")
	u.RunCommand("repair", "status", "--wait")
	u.requireFencedDeletesLost(0, "resolved at version 3", "resolved at version 4")
	requireLatestStoreFormat(t, u.Cluster)
	for _, arguments := range [][]string{{"key", "create"}, {"repair", "throttle", "1MiB"}} {
		output, err := u.runBinary(u.release, arguments...)
		require.Error(t, err)
		require.Contains(t, output, "install the current release")
	}

	u.requireReleaseRefusesMember("control-2")

	// The files of the rehearsal no longer change anything.
	expectedKeys := u.repeatCommand(u.current, "key", "list", "--json")
	u.Processes = append(u.Processes, rehearsalProxy)
	u.replaceDirectory("proxy-1", rehearsalProxy.ID)
	u.Restart("proxy-1")
	u.restoreControlPlane(rehearsalBackupPath)
	require.Equal(t, expectedKeys, u.RunCommand("key", "list", "--json"))
	require.Equal(t, placement.StateActive, u.getNode("storage-0").State)
	_, err = u.NewS3ClientWithKey(1, revokedKey.ID, revokedKey.Secret).ListBuckets(t.Context(), new(s3.ListBucketsInput))
	require.ErrorContains(t, err, "InvalidAccessKeyId")
	u.requireConditionsHonored(0, 1)
	u.requireSharedBucket("from-new", 0, 1)
	u.requireSharedBucket("from-old", 0, 1)
}

// requireConditionsHonored adds conditional changes to the history, which has versions and tombstones of the release.
func (u *upgrade) requireConditionsHonored(proxyIndexes ...int) {
	config := u.configureLoad(time.Second, proxyIndexes...)
	config.Workload.Mix.PutIf, config.Workload.Mix.DeleteIf = 40, 10
	for _, index := range proxyIndexes {
		require.EventuallyWithT(u.t, func(t *assert.CollectT) {
			_, err := u.NewS3Client(index).DeleteObject(u.t.Context(), &s3.DeleteObjectInput{Bucket: &config.Workload.Bucket, Key: aws.String("conditional"), IfMatch: aws.String("*")})
			require.ErrorContains(t, err, "NoSuchKey")
		}, waitTimeout, pollInterval)
	}
	u.requirePassingRun(config)
}

// shareBucket has two proxies take turns in creating a bucket, a multipart upload and a copy.
func (u *upgrade) shareBucket(name string, firstProxy, secondProxy int) {
	ctx, first, second, key := u.t.Context(), u.NewS3Client(firstProxy), u.NewS3Client(secondProxy), aws.String("composed")
	_, err := first.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name})
	require.NoError(u.t, err)
	upload, err := first.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &name, Key: key})
	require.NoError(u.t, err)
	part, err := second.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: &name, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(generateBody(name, 1<<20)),
	})
	require.NoError(u.t, err)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}
	_, err = first.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &name, Key: key, UploadId: upload.UploadId, MultipartUpload: parts})
	require.NoError(u.t, err)
	for _, destination := range []string{"copy", *key} {
		_, err = second.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: &name, Key: &destination, CopySource: aws.String(name + "/" + *key),
			MetadataDirective: types.MetadataDirectiveReplace, ContentType: aws.String("image/png"),
		})
		require.NoError(u.t, err)
	}
	u.requireSharedBucket(name, firstProxy, secondProxy)
}

func (u *upgrade) requireSharedBucket(name string, proxyIndexes ...int) {
	for _, proxyIndex := range proxyIndexes {
		client := u.NewS3Client(proxyIndex)
		listing, err := client.ListObjectsV2(u.t.Context(), &s3.ListObjectsV2Input{Bucket: &name})
		require.NoError(u.t, err)
		require.Len(u.t, listing.Contents, 2)
		for _, entry := range listing.Contents {
			output, err := client.GetObject(u.t.Context(), &s3.GetObjectInput{Bucket: &name, Key: entry.Key})
			require.NoError(u.t, err)
			body, err := io.ReadAll(output.Body)
			require.NoError(u.t, errors.Join(err, output.Body.Close()))
			require.True(u.t, bytes.Equal(generateBody(name, 1<<20), body), "key=%q", *entry.Key)
			require.Equal(u.t, "image/png", aws.ToString(output.ContentType))
		}
	}
}

// assertProxyRefuses sends requests whose correct answers a disconnected proxy cannot know.
func (u *upgrade) assertProxyRefuses(proxyIndex int) {
	ctx, client, dataset := u.t.Context(), u.NewS3Client(proxyIndex), u.configureLoad(0).Workload.Dataset
	assertRefusal := func(_ any, err error) {
		var response *smithyhttp.ResponseError
		if assert.ErrorAs(u.t, err, &response) {
			assert.Equal(u.t, http.StatusServiceUnavailable, response.HTTPStatusCode(), err)
		}
	}
	listing, err := u.NewS3Client(0).ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &dataset.Bucket})
	if !assert.NoError(u.t, err) {
		return
	}
	key := listing.Contents[0].Key
	var requests sync.WaitGroup
	requests.Go(func() { assertRefusal(client.GetObject(ctx, &s3.GetObjectInput{Bucket: &dataset.Bucket, Key: key})) })
	requests.Go(func() { assertRefusal(client.PutObject(ctx, &s3.PutObjectInput{Bucket: &dataset.Bucket, Key: key})) })
	requests.Go(func() {
		assertRefusal(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &dataset.Bucket, Key: key}))
	})
	requests.Go(func() { assertRefusal(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &dataset.Bucket})) })
	requests.Go(func() { assertRefusal(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String("other")})) })
	requests.Wait()
}
