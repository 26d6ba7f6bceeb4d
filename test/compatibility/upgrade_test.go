package compatibility

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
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
	"ecstore/internal/control"
	"ecstore/internal/protocol"
	"ecstore/internal/tools/bench"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// releaseCommits has the commit of each released cluster version.
var releaseCommits = map[format.Version]string{
	format.Version1: "47b30e3d7c3eac551a52a2ca3efe6c4a2e60fa5a",
	format.Version2: "ebf5e02511716bcdc170e38c3badbf9e67404392",
}

func runOnEachRelease(t *testing.T, test func(t *testing.T, version format.Version)) {
	t.Parallel()
	for version := range releaseCommits {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { test(t, version) })
	}
}

var runsRollingUpgrade = flag.Bool("rolling-upgrade", false, "run TestRollingUpgradeUnderLoad, which waits about 90 s for servers to catch up")

// upgrade is a running cluster of the release, and the history of all load on it.
type upgrade struct {
	*devclustertest.Cluster
	t           *testing.T
	release     string
	version     format.Version
	operator    *control.Operator
	historyPath string
}

func startUpgrade(t *testing.T, version format.Version, nodeCount int, arguments ...string) *upgrade {
	t.Parallel()
	u := &upgrade{t: t, release: devclustertest.BuildCommit(t, releaseCommits[version]), version: version, historyPath: filepath.Join(t.TempDir(), "history")}
	u.Cluster = devclustertest.Start(t, devclustertest.Options{Binary: u.release, NodeCount: nodeCount, Arguments: append(arguments, "--partitions", "8")})
	config, err := devcluster.ReadConfig(u.Directory)
	require.NoError(t, err)
	u.operator, err = control.NewOperator(control.Access{Endpoints: config.GetControlEndpoints(), TLS: loadCredentials(t, u.Directory).NewClientTLSConfig()})
	require.NoError(t, err)
	t.Cleanup(func() { u.operator.Close() })
	preload := u.configureLoad(0, 0)
	preload.ResumeHistoryPath = ""
	u.requirePassingRun(preload)
	return u
}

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
	if u.version >= format.Version2 {
		tiles.Mix.PutIf, tiles.Mix.DeleteIf = 4, 1
	}
	config.Cluster, config.Workload, config.Rate, config.Warmup, config.Duration = &cluster, tiles, 150, 0, duration
	config.ResumeHistoryPath, config.SaveHistoryPath = u.historyPath, u.historyPath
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

// restartWith stops processes as systemd does, and starts binary in their place.
func (u *upgrade) restartWith(binary string, names ...string) {
	u.Terminate(names...)
	for _, name := range names {
		u.GetProcess(name).Argv[0] = binary
	}
	u.Restart(names...)
}

func (u *upgrade) runBinary(binary string, arguments ...string) (output string, _ error) {
	content, err := exec.CommandContext(u.t.Context(), binary, append(arguments, "--dir", u.Directory)...).CombinedOutput()
	return string(content), err
}

// repeatCommand runs a command of this checkout until it succeeds.
func (u *upgrade) repeatCommand(arguments ...string) {
	require.EventuallyWithT(u.t, func(t *assert.CollectT) {
		output, err := u.runBinary(devclustertest.BuildBinary(u.t), arguments...)
		require.NoError(t, err, output)
	}, waitTimeout, pollInterval)
}

func formatServerNames(first, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("storage-", first+index))
	}
	return names
}

// restartServers follows the documented procedure.
func (u *upgrade) restartServers(binary string, first, count int) {
	for batch := range slices.Chunk(formatServerNames(first, count), protocol.ToleratedLossCount) {
		u.repeatCommand(append([]string{"node", "ok-to-stop"}, batch...)...)
		u.restartWith(binary, batch...)
	}
}

// rollBackServers starts the release on the same stores. That of version 1 must refuse the converted stores, and gets empty ones.
func (u *upgrade) rollBackServers(names ...string) {
	if u.version >= format.Version2 {
		u.repeatCommand(append([]string{"node", "ok-to-stop"}, names...)...)
		u.restartWith(u.release, names...)
		for _, name := range names {
			require.NoDirExists(u.t, filepath.Join(u.GetProcess(name).DataDirectory, "store", "index.damaged"))
		}
		return
	}
	u.repeatCommand(append([]string{"node", "ok-to-stop"}, names...)...)
	u.Terminate(names...)
	for _, name := range names {
		server := u.GetProcess(name)
		server.Argv[0] = u.release
		store := filepath.Join(server.DataDirectory, "store")
		before := readDirectoryTree(u.t, store)
		ctx, cancel := context.WithTimeout(u.t.Context(), waitTimeout)
		output, err := exec.CommandContext(ctx, server.Argv[0], server.Argv[1:]...).CombinedOutput()
		cancel()
		require.Error(u.t, err)
		require.Contains(u.t, string(output), "unknown store format")
		require.True(u.t, maps.Equal(before, readDirectoryTree(u.t, store)), "the release changed store=%q", store)
		require.NoError(u.t, os.RemoveAll(store))
	}
	u.Restart(names...)
}

func readDirectoryTree(t *testing.T, root string) map[string]string {
	contents := make(map[string]string)
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func (u *upgrade) waitForVersion(version format.Version, awaitedProcesses ...string) {
	u.t.Helper()
	require.EventuallyWithT(u.t, func(t *assert.CollectT) {
		status, err := u.operator.ReadUpgradeStatus(u.t.Context())
		require.NoError(t, err)
		require.Equal(t, control.UpgradeStatus{ClusterVersion: version, RequiredVersion: version, AwaitedProcesses: awaitedProcesses}, status)
	}, waitTimeout, pollInterval)
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	if !*runsRollingUpgrade {
		t.Skip("needs -rolling-upgrade")
	}
	runOnEachRelease(t, testRollingUpgrade)
}

func testRollingUpgrade(t *testing.T, version format.Version) {
	u := startUpgrade(t, version, 14, "--proxies", "3", "--controls", "3")
	current, forgotten := devclustertest.BuildBinary(t), u.GetProcess("proxy-2")
	// A proxy that crashes after the installation is upgraded ahead of its turn.
	u.restartWith(current, "proxy-0")
	u.runUnderLoad([]int{0, 1, 2}, func() {
		for index := range 3 {
			u.restartWith(current, fmt.Sprint("control-", index))
		}
		u.restartServers(current, 0, 4)
		require.Contains(t, u.RunCommand("status"), "server storage-4")
		u.shareBucket("from-new", 0, 1)
		u.shareBucket("from-old", 1, 0)
		u.rollBackServers(formatServerNames(2, 2)...)
		u.restartServers(current, 2, 12)
	})
	u.runUnderLoad([]int{0, 2}, func() {
		u.restartWith(current, "proxy-1")
		u.waitForVersion(version, "a proxy")
		if version == format.Version1 {
			u.requireConditionsRefused(0, 1, 2)
		}
	})
	u.runUnderLoad([]int{0, 1}, func() {
		require.NoError(t, forgotten.SignalGroup(syscall.SIGSTOP))
		u.waitForVersion(format.Latest)
		require.NoError(t, forgotten.SignalGroup(syscall.SIGCONT))
		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() { u.assertProxyRefuses(2) })
		u.restartServers(current, 0, 2)
	})
	u.requireConditionsHonored(0, 1)
	u.requireSharedBucket("from-new", 0, 1)
	u.requireSharedBucket("from-old", 0, 1)

	for _, arguments := range [][]string{{"key", "create"}, {"repair", "throttle", "1MiB"}} {
		output, err := u.runBinary(u.release, arguments...)
		require.Error(t, err)
		require.Contains(t, output, "install the current release")
	}
	for _, server := range u.FilterByRole(clusterfile.RoleStorage) {
		content, err := os.ReadFile(filepath.Join(server.DataDirectory, "store", "FORMAT"))
		require.NoError(t, err)
		require.Equal(t, "ecstore store format 4\n", string(content))
	}
}

// requireConditionsRefused requires 501 from the proxies, of either release, for each kind of conditional change.
func (u *upgrade) requireConditionsRefused(proxyIndexes ...int) {
	ctx, bucket, key, anyETag := u.t.Context(), aws.String(u.configureLoad(0).Workload.Bucket), aws.String("conditional"), aws.String("*")
	requireRefusal := func(_ any, err error) {
		var response *smithyhttp.ResponseError
		require.ErrorAs(u.t, err, &response)
		require.Equal(u.t, http.StatusNotImplemented, response.HTTPStatusCode(), err)
	}
	for _, index := range proxyIndexes {
		client := u.NewS3Client(index)
		requireRefusal(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, IfNoneMatch: anyETag}))
		requireRefusal(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, IfMatch: anyETag}))
		requireRefusal(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, IfMatch: anyETag}))
	}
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

func TestServerThatFailsDuringTheUpgradeIsReplacedAfterIt(t *testing.T) {
	const failed = "storage-14"
	u := startUpgrade(t, format.Version1, 15, "--proxies", "2")
	current := devclustertest.BuildBinary(t)
	countSlots := func() int {
		m, err := u.operator.ReadMap(t.Context())
		require.NoError(t, err)
		return m.CountSlots()[m.FindNode(failed).ID]
	}
	slotCount := countSlots()
	require.Positive(t, slotCount)
	u.restartWith(current, "proxy-1")
	u.Kill(failed)
	u.restartWith(current, append(formatServerNames(0, 14), "control-0")...)
	u.waitForVersion(format.Version1, "server "+failed, "a proxy")
	u.RunCommand("node", "replace", failed)
	u.waitForVersion(format.Version1, "a proxy")
	u.requireConditionsRefused(0, 1)
	require.Never(t, func() bool { return countSlots() != slotCount }, 2*time.Second, pollInterval)

	u.restartWith(current, "proxy-0")
	u.waitForVersion(format.Latest)
	require.Eventually(t, func() bool { return countSlots() == 0 }, waitTimeout, pollInterval)
	u.requireConditionsHonored(0, 1)
}
