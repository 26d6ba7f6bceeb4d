package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestLoadedObjectsAreReadableFromAnyTenServers(t *testing.T) {
	const objectCount, partitionCount = 300, 4
	var nodes []placement.Node
	for index := range protocol.SlotCount {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint("storage-", index), Address: fmt.Sprint("127.0.0.1:", index+1), Rack: fmt.Sprint("rack-", index)})
	}
	// The launcher computes the same assignments.
	clusterMap, err := placement.BuildMap(nodes, partitionCount)
	require.NoError(t, err)
	cluster := devclustertest.Start(t, devclustertest.Options{
		Arguments: []string{"--partitions", strconv.Itoa(partitionCount), "--proxies", "1", "--proxy-cache-size", "0"},
		PrepareDirectory: func(directory string, _ int) {
			for _, node := range nodes {
				require.NoError(t, loadServer(clusterMap, node.Name, filepath.Join(directory, node.Name), objectCount))
			}
			require.ErrorContains(t, loadServer(clusterMap, "storage-0", filepath.Join(directory, "storage-0"), objectCount), "already holds a store")
			require.ErrorContains(t, loadServer(clusterMap, "unknown", t.TempDir(), objectCount), `name="unknown"`)
		},
	})
	config, err := devcluster.ReadConfig(cluster.Directory)
	require.NoError(t, err)
	_, err = createBucket(t.Context(), config.GetControlEndpoints(), config.GetSecretFile())
	require.NoError(t, err)
	t.Setenv("AWS_ACCESS_KEY_ID", cluster.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", cluster.SecretKey)
	runVerify := func(objectCount int, arguments ...string) error {
		command := newRootCommand()
		command.SetArgs(append([]string{"verify", "--endpoint", cluster.Endpoints[0], "--objects", strconv.Itoa(objectCount), "--sample", "200"}, arguments...))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		return command.Execute()
	}
	require.NoError(t, runVerify(objectCount))
	require.ErrorContains(t, runVerify(2*objectCount), "NoSuchKey")
	cluster.Kill("storage-0", "storage-1", "storage-2", "storage-3")
	require.NoError(t, runVerify(objectCount, "--seed", "2"))
	require.NoError(t, runVerify(objectCount, "--overwrite"))
}
