package audit

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fault"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var (
	runsAllScenarios = flag.Bool("all-scenarios", false, "run every fault scenario")
	isLongRun        = flag.Bool("long", false, "run every fault scenario, at four times the load")
	outputDirectory  = flag.String("output-directory", "", "directory for the history and the logs of each failed test")
	historyPath      = flag.String("history", "", "history.json of a failed test, which TestSavedHistory checks again")
)

const (
	bucketName     = "audit"
	proxyCount     = 3
	partitionCount = 32
	// uncachedProxy runs without a cache, so each of its GETs decodes fragments.
	uncachedProxy = 1
	waitTimeout   = 3 * time.Minute
	// signalDelay is the minimum duration of the start of a fault, in which the requests in flight meet it.
	signalDelay = 100 * time.Millisecond
	// dialBackoff is the documented time for which a server that refused a connection counts as unreachable.
	dialBackoff = 50 * time.Millisecond
	// healDelay lets the connections that a network fault has stalled time out.
	healDelay = time.Second
)

// cluster is a dev cluster with a recording client for each proxy.
type cluster struct {
	*devclustertest.Cluster
	*Recorder
	load
	t *testing.T
	// faultRandom selects the victims, kinds and durations of faults. Only the goroutine that injects them uses it.
	faultRandom *rand.Rand
	// servers names the storage servers that hold slots, in random order.
	servers []string
	// violations has those of all buckets of the processes.
	violations *[]Violation
	// repairWaitStart is set during waitUntilRepaired.
	repairWaitStart atomic.Pointer[time.Time]
}

// startCluster passes arguments to `ecstore dev`.
func startCluster(t *testing.T, nodeCount int, arguments ...string) *cluster {
	t.Parallel()
	c := &cluster{t: t, faultRandom: newFaultRandom(t), violations: new([]Violation)}
	// This runs after the cleanup that prints the logs of the processes, since CI keeps only the end of the output.
	t.Cleanup(func() { reportViolations(t, *c.violations) })
	c.Cluster = devclustertest.Start(t, devclustertest.Options{NodeCount: nodeCount, Arguments: append(arguments, "--proxies", fmt.Sprint(proxyCount), "--partitions", fmt.Sprint(partitionCount))})
	for _, process := range c.FilterByRole(clusterfile.RoleStorage) {
		c.servers = append(c.servers, process.ID)
	}
	c.shuffleServers()
	process := c.GetProcess(formatProxyName(uncachedProxy))
	process.Argv = append(process.Argv, "--cache-size", "0")
	c.Kill(process.ID)
	c.Restart(process.ID)
	return c.createBucket(bucketName)
}

// createBucket returns the same processes with the clients and the empty history of a new bucket.
func (c *cluster) createBucket(bucket string) *cluster {
	c = &cluster{Cluster: c.Cluster, Recorder: NewRecorder(), t: c.t, faultRandom: c.faultRandom, servers: c.servers, violations: c.violations}
	for index := range proxyCount {
		transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute}
		c.t.Cleanup(transport.CloseIdleConnections)
		c.clients = append(c.clients, c.newClient(index, bucket, transport, c.Recorder))
		_, err := c.clients[index].S3.CreateBucket(c.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
		require.NoError(c.t, err)
	}
	return c
}

func (c *cluster) newClient(proxyIndex int, bucket string, transport http.RoundTripper, recorder *Recorder) *Client {
	options := c.NewS3Client(proxyIndex).Options()
	// The SDK's own validation would turn wrong bytes into a refusal.
	options.HTTPClient, options.ResponseChecksumValidation = &http.Client{Transport: transport}, aws.ResponseChecksumValidationWhenRequired
	return &Client{S3: s3.New(options), Bucket: bucket, ProxyIndex: proxyIndex, Recorder: recorder}
}

// killProxy also closes the idle connections, which would report the crash after its Window has ended.
func (c *cluster) killProxy(index int) {
	c.Kill(formatProxyName(index))
	c.clients[index].S3.Options().HTTPClient.(*http.Client).CloseIdleConnections()
}

func formatProxyName(index int) string { return fmt.Sprint("proxy-", index) }

func (c *cluster) logEvent(format string, arguments ...any) {
	c.t.Helper()
	c.t.Logf("%v: %s", c.ReadClock().Round(time.Millisecond), fmt.Sprintf(format, arguments...))
}

func (c *cluster) sendSignal(signal syscall.Signal, names ...string) {
	c.SendSignal(signal, names...)
	time.Sleep(signalDelay)
}

func (c *cluster) setFaults(settings fault.Settings, names ...string) {
	encoded, err := json.Marshal(settings)
	require.NoError(c.t, err)
	c.logEvent("faults %s on %v", encoded, names)
	minimumDelay := time.After(signalDelay)
	c.SetFaults(settings, names...)
	<-minimumDelay
}

// replaceDisks gives killed servers the directories that copyDisks saved in backup, or with an
// empty backup none.
func (c *cluster) replaceDisks(backup string, names ...string) {
	c.logEvent("replace the disks of %v by %q", names, backup)
	for _, name := range names {
		directory := c.GetProcess(name).DataDirectory
		require.NoError(c.t, os.RemoveAll(directory))
		if backup != "" {
			require.NoError(c.t, os.Rename(filepath.Join(backup, name), directory))
		}
	}
}

func (c *cluster) copyDisks(names ...string) (backup string) {
	backup = c.t.TempDir()
	for _, name := range names {
		require.NoError(c.t, os.CopyFS(filepath.Join(backup, name), os.DirFS(c.GetProcess(name).DataDirectory)))
	}
	return backup
}

// corruptDisks inverts bytes at random offsets of the servers' log segments.
func (c *cluster) corruptDisks(names ...string) {
	c.logEvent("corrupt %v", names)
	// The number of offsets depends on the file sizes, and must not shift the later draws of faultRandom.
	offsetRandom := rand.New(rand.NewPCG(c.faultRandom.Uint64(), 0))
	for _, name := range names {
		paths, err := filepath.Glob(filepath.Join(c.GetProcess(name).DataDirectory, "store", "segments", "*"))
		require.NoError(c.t, err)
		require.NotEmpty(c.t, paths)
		for _, path := range paths {
			if err := invertBytes(path, offsetRandom); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(c.t, err)
			}
		}
	}
}

func invertBytes(path string, random *rand.Rand) error {
	const meanDistance = 32 << 10
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for offset, data := int64(0), []byte{0}; err == nil; {
		offset += 1 + random.Int64N(2*meanDistance)
		_, err = file.ReadAt(data, offset)
		if err == nil {
			_, err = file.WriteAt([]byte{^data[0]}, offset)
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
}

// waitUntilRepaired returns once every server has voted in all partitions, with an empty backlog, in
// several consecutive polls. In a versioned bucket, racing updates keep adding complete objects to the backlogs, so the health decides.
func (c *cluster) waitUntilRepaired() {
	c.repairWaitStart.Store(new(time.Now()))
	defer c.repairWaitStart.Store(nil)
	pollCount := 0
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		previousCount := pollCount
		pollCount = 0
		for _, name := range c.servers {
			status, err := admin.GetStorageStatus(c.t.Context(), c.GetAdminAddress(name))
			require.NoError(t, err)
			require.True(t, status.Partitions == status.VoterPartitions && (status.UnsettledKeys == 0 || c.Settings.IsVersioned), "%s: %+v", name, status)
		}
		pollCount = previousCount + 1
		require.Greater(t, pollCount, 6)
	}, waitTimeout, 200*time.Millisecond)
	if c.Settings.IsVersioned {
		c.waitUntil("no partition is degraded", func() bool { return c.getStatus().DegradedPartitions == 0 })
	}
	c.logEvent("repaired")
}

// readAllKeys lists the bucket and reads every key that a request has named.
func (c *cluster) readAllKeys(client *Client) {
	client.ListObjects("", 1000)
	for _, key := range c.listRequestedKeys() {
		client.GetObject(key, GetOptions{})
	}
	if c.Settings.IsVersioned {
		c.readAllVersions(client)
	}
}

// listAllObjects is not recorded.
func (c *cluster) listAllObjects() (entries []Entry) {
	client := *c.clients[uncachedProxy]
	client.Recorder = NewRecorder()
	client.ListObjects("", 1000)
	for _, page := range client.Recorder.GetHistory().Requests {
		assert.True(c.t, page.isSuccess(), "%v", &page)
		entries = append(entries, page.Entries...)
	}
	return entries
}

// checkUsage compares the counters of an idle bucket with its listing.
func (c *cluster) checkUsage() {
	var expected [2]int64
	for _, entry := range c.listAllObjects() {
		expected[0], expected[1] = expected[0]+1, expected[1]+entry.Size
	}
	usage := c.GetUsage(c.clients[0].Bucket)
	assert.Equal(c.t, expected, [2]int64{usage.Objects, usage.Bytes}, "object count and bytes of bucket=%s", c.clients[0].Bucket)
}

func (c *cluster) listRequestedKeys() (keys []string) {
	for _, r := range c.GetHistory().Requests {
		if r.Kind != KindList && r.Kind != KindListVersions && r.Key != "" {
			keys = append(keys, r.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// reportViolations prints the first violations of each rule, so that refusals cannot hide a wrong answer.
func reportViolations(t *testing.T, violations []Violation) {
	counts := map[Rule]int{}
	for _, violation := range violations {
		counts[violation.Rule]++
		if counts[violation.Rule] <= 10 {
			t.Errorf("%s: %s", violation.Rule, violation.Message)
		}
	}
	if len(counts) > 0 {
		t.Errorf("violations by rule: %v", counts)
	}
}

func TestSavedHistory(t *testing.T) {
	if *historyPath == "" {
		t.Skip("requires -history")
	}
	encoded, err := os.ReadFile(*historyPath)
	require.NoError(t, err)
	var history History
	require.NoError(t, json.Unmarshal(encoded, &history))
	reportViolations(t, Check(&history).Violations)
}

// checkHistory fails the test for every violation.
func (c *cluster) checkHistory() Result {
	history := c.GetHistory()
	result := Check(history)
	refusalCounts := map[string]int{}
	for reason, refusals := range result.Refusals {
		refusalCounts[reason] = len(refusals)
	}
	for _, r := range slices.Concat(result.Refusals[reasonInFlight], result.Refusals[reasonEpoch], result.Refusals[reasonHealed]) {
		c.t.Logf("RESULT permitted refusal: %v", r)
	}
	c.t.Logf("RESULT requests=%d violations=%d validated_dates=%d conditional_statuses=%v increments=%d kept_versions=%d events=%d max_reported_backend_requests=%d permitted_refusals=%v",
		len(history.Requests), len(result.Violations), result.ValidatedDateCount, result.ConditionalCounts, result.IncrementCount, result.KeptVersionCount, result.EventCount, result.MaxBackendRequests, refusalCounts)
	if len(result.Violations) > 0 {
		*c.violations = append(*c.violations, result.Violations...)
		c.t.Fail()
	}
	if c.t.Failed() && *outputDirectory != "" {
		directory, err := os.MkdirTemp(*outputDirectory, strings.ReplaceAll(c.t.Name(), "/", "-"))
		require.NoError(c.t, err)
		encoded, err := json.Marshal(history)
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, "history.json"), encoded, 0o600))
		require.NoError(c.t, os.CopyFS(filepath.Join(directory, "logs"), os.DirFS(filepath.Join(c.Directory, "logs"))))
		c.t.Logf("history and logs are in %s; the clock started at %v", directory, c.started)
	}
	return result
}
