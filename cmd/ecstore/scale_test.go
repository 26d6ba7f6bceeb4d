package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestHundredNodesSurviveRackRestartAndGrowth(t *testing.T) {
	const nodeCount, addedCount, keyCount = 100, 10, 300
	cluster := devclustertest.Start(t, devclustertest.Options{NodeCount: nodeCount, Arguments: []string{"--racks", "20", "--partitions", "128"}})
	historyPath := filepath.Join(t.TempDir(), "history")
	result := runBenchCommand(t, "--cluster", cluster.Directory, "--keys", fmt.Sprint(keyCount), "--size", "1KiB", "--rate", "100",
		"--warmup", "0", "--duration", "4s", "--save-history", historyPath, "--fault", "at=1s,for=1s,kind=kill,racks=2")
	require.Len(t, result.Load.Faults.Events, 10)
	require.Positive(t, result.Load.Faults.MaxSecondsToRedundancy)

	cluster.RunCommand("dev", "add-node", "--count", fmt.Sprint(addedCount))
	cluster.Reload()
	runBenchCommand(t, "--cluster", cluster.Directory, "--resume-history", historyPath, "--save-history", historyPath,
		"--rate", "100", "--warmup", "0", "--duration", "6s")
	cluster.RunCommand("node", "wait")
	for index := nodeCount; index < nodeCount+addedCount; index++ {
		status, err := admin.GetStorageStatus(t.Context(), cluster.GetAdminAddress(fmt.Sprint("storage-", index)))
		require.NoError(t, err)
		require.InDelta(t, 128*14/float64(nodeCount+addedCount), status.VoterPartitions, 1, "storage-%d", index)
		require.Positive(t, status.LiveBytes, "storage-%d", index)
	}
	result = runBenchCommand(t, "--cluster", cluster.Directory, "--resume-history", historyPath, "--duration", "0")
	require.EqualValues(t, keyCount, result.FinalRead.KeyCount)
}
