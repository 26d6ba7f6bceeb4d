package feed

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/replicate"
)

var (
	replicationKeyCount    = flag.Int("replication.keys", 50_000, "number of tiles of BenchmarkReplication")
	replicationRates       = flag.String("replication.rates", "8000,16000", "its changes per second, of which 3 in 8 are overwrites and the others tag updates")
	replicationBacklogs    = flag.String("replication.backlogs", "put=1 tag=1", "the --mix of each backlog that it drains while the source is idle, separated by spaces")
	replicationDuration    = flag.Duration("replication.duration", 8*time.Second, "length of each of its loads")
	replicationRoundTrip   = flag.Duration("replication.round-trip", siteRoundTrip, "round trip to its destination, or 0 for no relay")
	replicationConcurrency = flag.Int("replication.concurrency", 2048, "--concurrency of its replicator")
)

// replicationBenchmark is two clusters and a replicator.
type replicationBenchmark struct {
	*testing.B
	source, destination *devclustertest.Cluster
	historyPath         string
	statusURL           string
	// processIDs has the processes whose processor time is reported, by the name of their group.
	processIDs map[string][]int
}

func (b *replicationBenchmark) startLoad(flags ...string) *exec.Cmd {
	command := exec.CommandContext(b.Context(), devclustertest.BuildBinary(b), append([]string{
		"bench", "--cluster", b.source.Directory, "--mix", "put=12,tag=20",
		"--warmup", "0s", "--allow-refusals", "--skip-final-read", "--skip-check", "--save-history", b.historyPath,
	}, flags...)...)
	command.Stdout, command.Stderr = new(strings.Builder), os.Stderr
	require.NoError(b, command.Start())
	return command
}

func (b *replicationBenchmark) readStatus() (status replicate.Status, _ error) {
	response, err := http.Get(b.statusURL)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

func (b *replicationBenchmark) readProcessorSeconds() map[string]float64 {
	seconds := map[string]float64{}
	for group, processIDs := range b.processIDs {
		for _, processID := range processIDs {
			process, err := procfs.NewProc(processID)
			require.NoError(b, err)
			stat, err := process.Stat()
			require.NoError(b, err)
			seconds[group] += stat.CPUTime()
		}
	}
	return seconds
}

// measurePhase samples the replicator until isFinished, and prints one line.
func (b *replicationBenchmark) measurePhase(name string, isFinished func(replicate.Status) bool) {
	first, _ := b.readStatus() // It is zero before the replicator listens.
	startTime, startSeconds := time.Now(), b.readProcessorSeconds()
	var lags []time.Duration
	var last replicate.Status
	// peakRate is the highest of any two seconds, which leaves out the wait for the last watermark.
	var peakRate, windowCount int64 = 0, first.Copied + first.Retagged
	windowStart, lastProgressTime := startTime, startTime
	for hasFinished := false; !hasFinished; time.Sleep(100 * time.Millisecond) {
		previous := last
		var err error
		last, err = b.readStatus()
		if err == nil {
			if last.Copied+last.Retagged > previous.Copied+previous.Retagged {
				lastProgressTime = time.Now()
			}
			hasFinished = isFinished(last)
			if last.Lag != nil {
				lags = append(lags, last.Lag.Round(100*time.Millisecond))
			}
		}
		if elapsed := time.Since(windowStart); err == nil && elapsed >= 2*time.Second {
			count := last.Copied + last.Retagged
			peakRate, windowCount, windowStart = max(peakRate, int64(float64(count-windowCount)/elapsed.Seconds())), count, time.Now()
		}
		require.Less(b, time.Since(startTime), 5*time.Minute)
	}
	slices.Sort(lags)
	copied, tagged, unchanged := last.Copied-first.Copied, last.Retagged-first.Retagged, last.Unchanged-first.Unchanged
	keyCount, busySeconds := float64(copied+tagged+unchanged), lastProgressTime.Sub(startTime).Seconds()
	fmt.Printf("%s: %.1fs keys_per_s=%.0f peak=%d copied=%d tagged=%d unchanged=%d lag_p50=%s lag_max=%s cpu_us_per_key:",
		name, busySeconds, keyCount/busySeconds, peakRate, copied, tagged, unchanged, lags[len(lags)/2], lags[len(lags)-1])
	endSeconds, totalSeconds := b.readProcessorSeconds(), 0.0
	for _, group := range []string{"replicator", "relay", "proxies", "servers", "source"} {
		fmt.Printf(" %s=%.0f", group, 1e6*(endSeconds[group]-startSeconds[group])/keyCount)
		totalSeconds += endSeconds[group] - startSeconds[group]
	}
	fmt.Printf(" cores=%.1f\n", totalSeconds/busySeconds)
}

// BenchmarkReplication prints the duration of a first copy, and the lag under the changes of the workload "tiles". Run it with -benchtime 1x.
func BenchmarkReplication(benchmark *testing.B) {
	var options devclustertest.Options
	b := &replicationBenchmark{
		B: benchmark, source: devclustertest.Start(benchmark, options), destination: devclustertest.Start(benchmark, options),
		historyPath: filepath.Join(benchmark.TempDir(), "history"), processIDs: map[string][]int{"relay": {os.Getpid()}},
	}
	require.NoError(b, b.startLoad("--duration", "0s", "--bucket", "tiles", "--keys", strconv.Itoa(*replicationKeyCount)).Wait())
	_, err := b.destination.NewS3Client(0).CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: new("tiles")})
	require.NoError(b, err)
	destinationEndpoints, adminAddress := b.destination.Endpoints, fmt.Sprint("127.0.0.1:", testport.Reserve(b, 1))
	if *replicationRoundTrip > 0 {
		destinationEndpoints = startLink(b, destinationEndpoints, *replicationRoundTrip).addresses
	}
	replicator := exec.CommandContext(b.Context(), devclustertest.BuildBinary(b), "replicate", formatLocation(b.source.Endpoints, "tiles"), formatLocation(destinationEndpoints, "tiles"),
		"--admin-listen", adminAddress, "--concurrency", strconv.Itoa(*replicationConcurrency))
	replicator.Stderr, replicator.Env = os.Stderr, append(os.Environ(),
		"SOURCE_AWS_ACCESS_KEY_ID="+b.source.AccessKey, "SOURCE_AWS_SECRET_ACCESS_KEY="+b.source.SecretKey,
		"AWS_ACCESS_KEY_ID="+b.destination.AccessKey, "AWS_SECRET_ACCESS_KEY="+b.destination.SecretKey)
	require.NoError(b, replicator.Start())
	b.Cleanup(func() { replicator.Wait() })
	b.statusURL, b.processIDs["replicator"] = "http://"+adminAddress+"/status", []int{replicator.Process.Pid}
	for role, group := range map[string]string{"proxy": "proxies", "storage": "servers"} {
		for _, process := range b.destination.FilterByRole(role) {
			b.processIDs[group] = append(b.processIDs[group], process.PID)
		}
		for _, process := range b.source.FilterByRole(role) {
			b.processIDs["source"] = append(b.processIDs["source"], process.PID)
		}
	}
	b.source.WaitUntil("the first copy begins", func() bool {
		status, err := b.readStatus()
		return err == nil && status.Copied > 0
	})
	b.measurePhase("first copy", func(status replicate.Status) bool { return status.Copied >= int64(*replicationKeyCount) })
	for _, rate := range strings.Fields(strings.ReplaceAll(*replicationRates, ",", " ")) {
		b.measureLoad(rate+"/s", b.startLoad("--rate", rate, "--duration", replicationDuration.String(), "--resume-history", b.historyPath))
	}
	// The two clusters share the processors, so only a backlog shows what the replicator and the destination can do.
	for _, mix := range strings.Fields(*replicationBacklogs) {
		require.NoError(b, replicator.Process.Signal(syscall.SIGSTOP))
		loadError := b.startLoad("--mix", mix, "--clients", "1024", "--duration", "3s", "--resume-history", b.historyPath).Wait()
		require.NoError(b, errors.Join(loadError, replicator.Process.Signal(syscall.SIGCONT)))
		loadEnd := time.Now()
		b.measurePhase("backlog of "+mix, func(status replicate.Status) bool { return status.Lag != nil && *status.Lag < time.Since(loadEnd) })
	}
}

// measureLoad ends when the replica has every change of load.
func (b *replicationBenchmark) measureLoad(name string, load *exec.Cmd) {
	endTime := make(chan time.Time, 1)
	go func() {
		assert.NoError(b, load.Wait(), "%s", load.Stdout)
		endTime <- time.Now()
	}()
	var loadEnd time.Time
	b.measurePhase(name, func(status replicate.Status) bool {
		if len(endTime) > 0 {
			loadEnd = <-endTime
		}
		return !loadEnd.IsZero() && status.Lag != nil && *status.Lag < time.Since(loadEnd)
	})
	fmt.Printf("  %s\n", regexp.MustCompile(`Throughput: .*`).FindString(fmt.Sprint(load.Stdout)))
}
