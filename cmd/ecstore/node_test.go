package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestMembershipChangesKeepFullRedundancy(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	putTestObjects(t, cluster.NewS3Client(0))

	cluster.RunCommand("dev", "add-node", "--count", "2")
	cluster.Reload()
	cluster.RunCommand("node", "drain", "storage-0", "--wait")
	cluster.Kill("storage-0", "storage-1")
	cluster.RunCommand("node", "replace", "storage-1", "--wait")
	cluster.RunCommand("repair", "status", "--wait")
	cluster.RunCommand("scrub", "--wait")
	for index, node := range runJSONCommand[[]health.Node](t, cluster, "node", "list") {
		if index < 2 {
			require.Equal(t, placement.StateRemoved, node.State)
			require.Zero(t, node.Slots)
		} else {
			require.Equal(t, 8, node.Status.VoterPartitions, node.Name)
		}
	}

	// Exactly 10 servers remain, so every read needs the fragments of both new servers.
	cluster.Kill("storage-2", "storage-3", "storage-4", "storage-5")
	requireTestObjects(t, cluster.NewS3Client(1))
}
