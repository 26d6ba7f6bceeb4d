package member

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// The majority has the map of the old directory, so nothing shows the command that the control plane is outdated.
func TestKnownIssueMinorityUndoesANodeUpdateAfterARollback(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	minority, majority := c.servers[:3], c.servers[3:]
	oldDirectory := c.control.copyState()
	c.stopServers(majority)
	// UpdateNodes is the commit of a command that loses its majority afterwards, and is therefore not acknowledged.
	for _, address := range []string{"first.invalid:1", "second.invalid:1"} {
		_, err := c.control.UpdateNodes(ctx, newAdminAddressUpdate(minority[0].node.Name, address).ApplyToMap)
		require.NoError(t, err)
	}
	minorityVersion := c.readMap().Version
	for _, server := range minority {
		waitUntil(t, "the minority's map", func() bool { return server.client.GetMap().Version >= minorityVersion })
	}
	c.stopServers(minority)

	c.control.restartIn(oldDirectory)
	c.startServers(majority)
	const expectedAddress = "acknowledged.invalid:1"
	name := majority[0].node.Name
	acknowledged, err := c.control.ChangeNodes(ctx, newAdminAddressUpdate(name, expectedAddress))
	require.NoError(t, err)
	require.Less(t, acknowledged.Version, minorityVersion)

	c.startServers(minority)
	waitUntil(t, "the upload of the minority's map", func() bool { return c.readMap().Version >= minorityVersion })
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, expectedAddress, c.readMap().FindNode(name).AdminAddress)
	})
	_, err = c.control.ChangeNodes(ctx, newAdminAddressUpdate(name, expectedAddress))
	require.ErrorContains(t, err, "paused")
}
