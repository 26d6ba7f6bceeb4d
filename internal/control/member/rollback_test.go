package member

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

// rollBackBehindMinority leaves the maps of failed commands on a stopped minority. The majority has the map of the control
// plane's old directory, so nothing shows a command that the control plane is outdated.
func (c *restorableCluster) rollBackBehindMinority() (minority, majority []*restartableServer, minorityVersion uint64) {
	t, ctx := c.t, c.t.Context()
	minority, majority = c.servers[:3], c.servers[3:]
	oldDirectory := c.control.copyState()
	c.stopServers(majority)
	// UpdateNodes is the commit of a command that loses its majority afterwards, and is therefore not acknowledged.
	for index := range 5 {
		_, err := c.control.UpdateNodes(ctx, newAdminAddressUpdate(minority[0].node.Name, fmt.Sprintf("failed-%d.invalid:1", index)).ApplyToMap)
		require.NoError(t, err)
	}
	// The majority has the present sequence, so a command may have raised it once.
	_, err := c.control.UpdateMap(ctx, func(m *placement.Map) error {
		m.CommandSequence++
		return nil
	})
	require.NoError(t, err)
	minorityVersion = c.readMap().Version
	for _, server := range minority {
		waitUntil(t, "the minority's map", func() bool { return server.client.GetMap().Version >= minorityVersion })
	}
	c.stopServers(minority)

	c.control.restartIn(oldDirectory)
	c.startServers(majority)
	return minority, majority, minorityVersion
}

func TestMinorityUndoesNoNodeUpdateAfterARollback(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	minority, majority, minorityVersion := c.rollBackBehindMinority()
	const expectedAddress = "acknowledged.invalid:1"
	name := majority[0].node.Name
	acknowledged, err := c.control.ChangeNodes(ctx, newAdminAddressUpdate(name, expectedAddress))
	require.NoError(t, err)
	require.Less(t, acknowledged.Version, minorityVersion)

	c.startServers(minority)
	waitUntil(t, "the upload of the minority's map", func() bool { return c.readMap().Version >= minorityVersion })
	require.Equal(t, expectedAddress, c.readMap().FindNode(name).AdminAddress)
	for _, server := range minority {
		waitUntil(t, "the acknowledged address on the minority", func() bool { return server.client.GetMap().FindNode(name).AdminAddress == expectedAddress })
	}
	_, err = c.control.ChangeNodes(ctx, newAdminAddressUpdate(name, expectedAddress))
	require.ErrorContains(t, err, "paused")
}

func TestCommandFailsIfAMinorityUndoesItBeforeItsConfirmation(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	minority, majority, minorityVersion := c.rollBackBehindMinority()
	const undoneAddress = "undone.invalid:1"
	name := majority[0].node.Name
	change := newAdminAddressUpdate(name, undoneAddress).ApplyToMap
	_, err := c.control.ChangeMembership(ctx, change, func(*operator.MembershipChange) (*placement.Map, error) {
		committed, err := c.control.UpdateNodes(ctx, change)
		c.startServers(minority)
		waitUntil(t, "the upload of the minority's map", func() bool { return c.readMap().Version >= minorityVersion })
		return committed, err
	})
	require.NotEqual(t, undoneAddress, c.readMap().FindNode(name).AdminAddress)
	require.ErrorIs(t, err, control.ErrMembershipPaused)
}
