package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/client"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/protocol"
)

// reportSettledSlots makes each server report all its slots as voters without a backlog, except as edit changes them.
func (c *testCluster) reportSettledSlots(edit func(*health.SlotReport)) {
	m, err := c.ReadMap(c.t.Context())
	require.NoError(c.t, err)
	for _, server := range c.servers {
		var reports []health.SlotReport
		for partition, assignment := range m.Partitions {
			slot, _ := assignment.FindSlot(m.FindNode(server.node.Name).ID)
			report := health.SlotReport{Partition: protocol.PartitionID(partition), Slot: slot, ReplicaState: protocol.ReplicaVoter}
			edit(&report)
			reports = append(reports, report)
		}
		server.slotReports.Store(&reports)
	}
}

func (c *testCluster) getUpgradeStatus() operator.UpgradeStatus {
	status, err := c.ReadUpgradeStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// registerLastServer ends the wait that startClusterAtVersion has set up.
func (c *testCluster) registerLastServer() {
	go c.connect(c.t.TempDir(), false).RegisterServer(c.t.Context(), 1, func() format.Version { return format.Latest }, func() string { return "" })
}

func TestVersion4FollowsTheRepairOfVersion2(t *testing.T) {
	t.Parallel()
	for name, makeUnsettled := range map[string]func(*health.SlotReport){
		"backlog":     func(report *health.SlotReport) { report.UnsettledKeyCount = 1 },
		"catching up": func(report *health.SlotReport) { report.ReplicaState = protocol.ReplicaStale },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterAtVersion(t, format.Version2)
			reportUnsettledPartition := func(partition protocol.PartitionID) {
				c.reportSettledSlots(func(report *health.SlotReport) {
					if report.Partition == partition && report.Slot == 13 {
						makeUnsettled(report)
					}
				})
			}
			reportUnsettledPartition(5)
			c.registerLastServer()
			server := c.members[0].server
			waitUntil(t, "an observation of cluster_version=3", func() bool {
				m := server.monitor.Load()
				return m != nil && m.latest.Load() != nil && m.latest.Load().cluster.Map.ClusterVersion >= format.Version3
			})
			u := upgrader{DB: c.DB, openLog: server.openLog, monitor: &server.monitor}
			for range 2 {
				require.NoError(t, u.advanceUpgrade(t.Context(), c.getUpgradeStatus(), nil))
			}
			require.Equal(t, "3, upgrading to 5; waiting until repair has settled every partition, and until then a write needs all 14 servers of its key", c.getUpgradeStatus().String())

			// The partitions are never settled at the same time.
			reportUnsettledPartition(6)
			waitUntil(t, "the end of the wait", func() bool {
				require.NoError(t, u.checkRepair(t.Context()))
				return !c.getUpgradeStatus().AwaitsRepair
			})
			waitUntil(t, "the latest cluster version", func() bool { return c.getUpgradeStatus().ClusterVersion == format.Latest })
		})
	}
}

func TestOldDirectoryOfAMemberDoesNotEndTheWaitForRepair(t *testing.T) {
	t.Parallel()
	c, ctx := startClusterAtVersion(t, format.Version2), t.Context()
	rollBack := c.copyMemberDirectory()
	u := upgrader{DB: c.DB}
	require.NoError(t, u.setAwaitsRepair(ctx, true))
	require.NoError(t, u.raiseClusterVersion(ctx, format.Version3))
	process := &client.Client{DB: c.DB, Lifetime: ctx, Options: client.Options{Directory: t.TempDir()}}
	loadState := func() bool {
		_, err := process.LoadState()
		return err == nil
	}
	waitUntil(t, "the first load", loadState)

	rollBack()
	waitUntil(t, "the upload", loadState)
	require.Equal(t, format.Version3, c.getUpgradeStatus().ClusterVersion)
	require.True(t, c.getUpgradeStatus().AwaitsRepair)
	require.True(t, process.MayHaveUnreservedChanges())
}

func TestUpgradeFromVersion3AwaitsNoRepair(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, format.Version3)
	c.reportSettledSlots(func(report *health.SlotReport) { report.UnsettledKeyCount = 1 })
	c.registerLastServer()
	waitUntil(t, "the latest cluster version", func() bool { return c.getUpgradeStatus().ClusterVersion == format.Latest })
}
