package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func runBenchCommand(t *testing.T, arguments ...string) *report.Report {
	var output, progress bytes.Buffer
	command := newBenchCommand()
	command.SetArgs(append(arguments, "--json", "-"))
	command.SetOut(&output)
	command.SetErr(&progress)
	require.NoError(t, command.ExecuteContext(t.Context()), "%s", &progress)
	result := new(report.Report)
	require.NoError(t, json.Unmarshal(output.Bytes(), result))
	return result
}

func TestBenchChecksHistoryThroughFaultsAndClusterCrash(t *testing.T) {
	// With 15 servers, refusals are classified by the cluster map.
	cluster := devclustertest.Start(t, devclustertest.Options{NodeCount: 15})
	historyPath := filepath.Join(t.TempDir(), "history")
	result := runBenchCommand(t, "--cluster", cluster.Directory, "--workload", "contended", "--keys", "40", "--rate", "100",
		"--mix", "get=60,head=5,put=15,tag=15,delete=5", "--warmup", "0", "--duration", "4s", "--save-history", historyPath,
		"--fault", "kind=lag,servers=1,delay=50ms", "--fault", "kind=wipe,servers=1", "--fault", "kind=pause,servers=1,for=1s",
		"--fault", "kind=kill,role=proxy,servers=1,for=1s")
	require.EqualValues(t, 400, result.Load.OperationCount)
	require.Positive(t, result.Load.BackendRequests.Mean)
	require.Positive(t, result.Load.Roles[clusterfile.RoleStorage].CPUMicroseconds)
	require.Positive(t, result.Load.Roles[clusterfile.RoleProxy].PeakRSSBytes)
	require.Len(t, result.Load.Faults.Events, 4)
	for _, event := range result.Load.Faults.Events {
		if event.Kind == faults.Wipe {
			require.IsNonDecreasing(t, []faults.Instant{event.Began, event.Ending, event.Available, event.Voter, event.Redundant})
		}
	}

	cluster.Reload()
	cluster.KillAll()
	cluster.Launch()
	resumed := runBenchCommand(t, "--cluster", cluster.Directory, "--resume-history", historyPath, "--duration", "0")
	require.Equal(t, result.Check.OperationCount+resumed.FinalRead.RequestCount, resumed.Check.OperationCount)
}

func TestBenchFlagsOverrideOnlyWhatIsSet(t *testing.T) {
	flags := newBenchCommand().Flags()
	require.NoError(t, flags.Parse([]string{"--read-skew", "0", "--size", "100", "--range-size", "1KiB"}))
	actual, err := buildWorkload("layers", flags)
	require.NoError(t, err)
	require.Equal(t, []any{0.0, 0.8, int64(100), int64(1024), 500},
		[]any{actual.ReadSkew, actual.WriteSkew, actual.Sizes.Max, actual.RangeSize, actual.KeyCount})
}

func TestAuditFailsOnMissingFragmentsAndOnSurplusDiskUse(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{})
	result := runBenchCommand(t, "--cluster", cluster.Directory, "--keys", "20", "--size", "8MiB", "--duration", "0", "--audit")
	require.Equal(t, 20, result.Audit.CompleteKeyCount)
	require.Greater(t, result.Audit.DiskBytes, result.Audit.CodedBytes)
	audit := func() *faults.Audit {
		return faults.AuditCluster(t.Context(), cluster.Directory, &result.Workload.Dataset, 0)
	}

	surplusPath := filepath.Join(cluster.GetProcess("storage-0").DataDirectory, "surplus")
	require.NoError(t, os.WriteFile(surplusPath, bytes.Repeat([]byte{1}, int(result.Audit.CodedBytes/3)), 0o600))
	require.Contains(t, audit().Error, "disk_bytes")
	cluster.Kill("storage-3")
	require.Contains(t, audit().Error, "20 keys are neither complete nor absent")
}
