package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func TestServersOfAnOlderGenerationAllowNoNewEpoch(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount+1)
	cluster, err := c.QueryCluster(t.Context(), controltest.Credentials)
	require.NoError(t, err)
	var liveness health.Liveness
	liveness.Observe(cluster.Map, func(protocol.NodeID) health.Condition { return health.ConditionUp }, 0)
	m := cluster.Map.Clone()
	m.Version, m.Nodes[0].State = m.Version+placement.VersionsPerGeneration, placement.StateRemoved
	cluster.AdvanceMap(m, &liveness, 0)
	require.Equal(t, cluster.Map.Partitions, m.Partitions)
	for index := range cluster.Nodes {
		cluster.Nodes[index].MapVersion = m.Version
	}
	cluster.AdvanceMap(m, &liveness, 0)
	require.Zero(t, m.CountSlots()[m.Nodes[0].ID])
}

func TestCopiesOfAControlPlaneGiveAnEpochTheSameHolders(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount+1)
	first, err := c.ReadMap(t.Context())
	require.NoError(t, err)
	// No server that the other copy probes has received the new map yet.
	replaceHolder := func(slot protocol.Slot) (assignment protocol.Assignment) {
		_, revision, err := c.ReadValue(t.Context(), control.MapKey, control.ErrNotInitialized)
		require.NoError(t, err)
		_, err = c.ChangeNodes(t.Context(), operator.NodeChanges{Remove: []string{first.GetNode(first.Partitions[0].Nodes[slot]).Name}})
		require.NoError(t, err)
		// Every revision is read, because the next epoch can follow at once.
		waitUntil(t, "the replacement", func() bool {
			if response, err := c.ReadKeys(t.Context(), control.MapKey, clientv3.WithRev(revision)); err == nil {
				if m, err := placement.Decode(response.Kvs[0].Value); err == nil {
					assignment, revision = m.Partitions[0], revision+1
				}
			}
			return assignment.Epoch > first.Partitions[0].Epoch
		})
		return assignment
	}
	switchToCopy := c.copyMemberDirectory()
	original := replaceHolder(0)
	switchToCopy()
	copied := replaceHolder(1)
	require.Equal(t, original, copied)
}
