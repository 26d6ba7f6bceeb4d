package member

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

// getNames returns the names of servers.
func getNames(servers []*restartableServer) (names []string) {
	for _, server := range servers {
		names = append(names, server.node.Name)
	}
	return names
}

func (c *restorableCluster) readMap() *placement.Map {
	m, err := c.control.ReadMap(c.t.Context())
	require.NoError(c.t, err)
	return m
}

func (c *restorableCluster) takeBackup() string {
	path := filepath.Join(c.t.TempDir(), "backup")
	require.NoError(c.t, c.control.Backup(c.t.Context(), path))
	return path
}

// recordConfirmations confirms every loss of a majority, and returns the names of the last question.
func (p *controlPlane) recordConfirmations() *[]string {
	names := new([]string)
	p.ConfirmMajorityLoss = func(serverNames []string) error {
		*names = serverNames
		return nil
	}
	return names
}

func newAdminAddressUpdate(name, address string) operator.NodeChanges {
	return operator.NodeChanges{Update: []operator.NodeUpdate{{Name: name, Apply: func(node *placement.Node) { node.AdminAddress = address }}}}
}

func TestNodeCommandsNeedAMajority(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	name := c.servers[0].node.Name
	commands := map[string]operator.NodeChanges{
		"add":     {Add: []placement.Node{c.createServer().node}},
		"drain":   {Drain: []string{name}},
		"replace": {Remove: []string{name}},
		"update":  newAdminAddressUpdate(name, "updated.invalid:1"),
	}
	initial := c.readMap()
	for _, outage := range []struct {
		stoppedCount  int
		expectedError string
	}{{8, "only 7 of the 15 servers"}, {15, "none of the 15 servers"}} {
		c.stopServers(c.servers[:outage.stoppedCount])
		for command, changes := range commands {
			_, err := c.control.ChangeNodes(ctx, changes)
			require.ErrorContains(t, err, outage.expectedError, command)
		}
		_, err := c.control.SetMaintenance(ctx, health.Selection{Names: []string{name}}, time.Now().Add(time.Hour))
		require.ErrorContains(t, err, outage.expectedError)
		require.ErrorContains(t, c.control.ResumeMembership(ctx, controltest.Credentials, true), outage.expectedError)
	}
	c.control.recordConfirmations()
	_, err := c.control.ChangeNodes(ctx, commands["add"])
	require.ErrorContains(t, err, "none of the 15 servers", "a confirmation does not replace the last holder")
	require.Equal(t, initial.Nodes, c.readMap().Nodes)
}

func TestRemovalNeedsAMajorityOfTheRemainingHolders(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	c.stopServers(c.servers[:7])
	_, err := c.control.ChangeNodes(t.Context(), operator.NodeChanges{Remove: getNames(c.servers[14:])})
	require.ErrorContains(t, err, "only 7 of the 14 servers")
}

// The majority of the restore has one server in common with that of the changes, and that server has crashed in between.
func TestRestoreFindsEveryAcknowledgedNodeChange(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	backup, common := c.takeBackup(), c.servers[7]
	c.stopServers(c.servers[:7])
	_, err := c.control.ChangeNodes(ctx, operator.NodeChanges{Add: []placement.Node{c.createServer().node}})
	require.NoError(t, err)
	expected, err := c.control.ChangeNodes(ctx, newAdminAddressUpdate(common.node.Name, "updated.invalid:1"))
	require.NoError(t, err)
	cache, err := os.ReadFile(common.client.GetCachePath())
	require.NoError(t, err)
	c.stopServers(c.servers)
	require.NoError(t, os.WriteFile(filepath.Join(common.directory, client.CacheFileName), cache, 0o600))

	c.control.restartIn(t.TempDir())
	c.startServers(c.servers[:7])
	require.ErrorContains(t, c.control.Restore(ctx, backup), "only 7 of the 15 servers")
	_, err = c.control.ReadMap(ctx)
	require.ErrorIs(t, err, control.ErrNotInitialized)
	c.startServers(c.servers[:8])
	require.NoError(t, c.control.Restore(ctx, backup))
	require.Equal(t, expected.Nodes, c.readMap().Nodes)
}

func TestRestoreFollowsTheAddressesInTheServersMaps(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	backup, expected := c.takeBackup(), c.readMap()
	file, err := control.ReadSnapshot(backup)
	require.NoError(t, err)
	// The file has only one current address, and is newer than the servers' maps.
	unusedAddress := c.allocateAddress()
	for index := range file.ClusterMap.Nodes[1:] {
		file.ClusterMap.Nodes[1+index].Address = unusedAddress
	}
	file.ClusterMap.Nodes[3].State = placement.StateRemoved
	file.ClusterMap.Version += placement.VersionsPerGeneration
	require.NoError(t, control.WriteSnapshot(backup, file))
	c.control.restartIn(t.TempDir())
	require.NoError(t, c.control.Restore(t.Context(), backup))
	require.Equal(t, expected.Nodes, c.readMap().Nodes)
	require.Zero(t, c.readMap().GetGeneration())
}

func TestRestoreFindsAServerThatIsNewerThanTheFileByItsID(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	backup, expected := c.takeBackup(), c.readMap()
	file, err := control.ReadSnapshot(backup)
	require.NoError(t, err)
	for index := range file.ClusterMap.Nodes {
		node := &file.ClusterMap.Nodes[index]
		node.Name, node.State = "earlier-"+node.Name, placement.StateRemoved
	}
	require.NoError(t, control.WriteSnapshot(backup, file))
	c.control.restartIn(t.TempDir())
	require.Error(t, c.control.Restore(t.Context(), backup))
	require.NoError(t, c.control.Restore(t.Context(), backup, expected.Nodes[3]))
	require.Equal(t, expected.Nodes, c.readMap().Nodes)
}

// moveServers restarts all servers on new addresses.
func (c *restorableCluster) moveServers() (nodes []placement.Node) {
	c.stopServers(c.servers)
	for _, server := range c.servers {
		server.node.Address = c.allocateAddress()
		nodes = append(nodes, server.node)
	}
	c.startServers(c.servers)
	return nodes
}

func TestAllServersCanMoveToNewAddresses(t *testing.T) {
	t.Parallel()
	t.Run("update", func(t *testing.T) {
		c := startRestorableCluster(t)
		var changes operator.NodeChanges
		for _, moved := range c.moveServers() {
			changes.Update = append(changes.Update, operator.NodeUpdate{Name: moved.Name, Apply: func(node *placement.Node) { node.Address = moved.Address }})
		}
		_, err := c.control.ChangeNodes(t.Context(), changes)
		require.NoError(t, err)
	})
	t.Run("restore", func(t *testing.T) {
		c := startRestorableCluster(t)
		backup := c.takeBackup()
		c.control.restartIn(t.TempDir())
		movedNodes := c.moveServers()
		require.ErrorContains(t, c.control.Restore(t.Context(), backup), "--nodes-file")
		require.NoError(t, c.control.Restore(t.Context(), backup, movedNodes...))
		waitUntil(t, "the resume", func() bool { return c.control.ResumeMembership(t.Context(), controltest.Credentials, false) == nil })
	})
}

func TestConfirmedLossOfAMajorityAllowsARestoreAndAReplacement(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	backup, lostNames := c.takeBackup(), getNames(c.servers[:10])
	c.stopServers(c.servers[:10])
	c.control.restartIn(t.TempDir())
	errDeclined := errors.New("declined")
	c.control.ConfirmMajorityLoss = func([]string) error { return errDeclined }
	require.ErrorIs(t, c.control.Restore(ctx, backup), errDeclined)

	confirmedNames := c.control.recordConfirmations()
	require.NoError(t, c.control.Restore(ctx, backup))
	require.Equal(t, lostNames, *confirmedNames)
	require.NoError(t, c.control.ResumeMembership(ctx, controltest.Credentials, true))
	changes := operator.NodeChanges{Remove: lostNames}
	for range lostNames {
		changes.Add = append(changes.Add, c.createServer().node)
	}
	_, err := c.control.ChangeNodes(ctx, changes)
	require.NoError(t, err)

	c.control.ConfirmMajorityLoss = nil
	_, err = c.control.ChangeNodes(ctx, newAdminAddressUpdate(c.servers[14].node.Name, "updated.invalid:1"))
	require.NoError(t, err, "removed servers do not count")
}

func TestServersThatCannotStoreTheMapDoNotCount(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	for _, server := range c.servers[:8] {
		server.client.CacheMutex.Lock()
		require.NoError(t, os.RemoveAll(server.directory))
		server.client.CacheMutex.Unlock()
	}
	changes := operator.NodeChanges{Add: []placement.Node{c.createServer().node}}
	_, err := c.control.ChangeNodes(ctx, changes)
	require.ErrorContains(t, err, "nothing was changed: only 7 of the 15 servers")
	confirmedNames := c.control.recordConfirmations()
	_, err = c.control.ChangeNodes(ctx, changes)
	require.NoError(t, err)
	require.Equal(t, getNames(c.servers[:8]), *confirmedNames)
}

func TestNodeIDNeedsTheGrantsOfAMajority(t *testing.T) {
	c := startLoggingCluster(t)
	for _, server := range c.servers[:7] {
		server.registry.PutRecord = func(string, []byte) error { return errors.New("disk failure") }
	}
	_, err := c.ChangeNodes(t.Context(), operator.NodeChanges{Add: c.createServers(1)})
	require.ErrorContains(t, err, "too few servers have reserved node_id=15")
}

func TestChangeThatAMajorityMissesIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	change := newAdminAddressUpdate(c.servers[0].node.Name, "updated.invalid:1").ApplyToMap
	_, err := c.control.ChangeMembership(ctx, change, func(*operator.MembershipChange) (*placement.Map, error) {
		c.stopServers(c.servers[:8])
		return c.control.UpdateNodes(ctx, change)
	})
	require.ErrorContains(t, err, "a restore can lose it")
}

func TestControlPlaneThatTheServersDoNotFollowChangesNothing(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	second := c.startControlPlane()
	require.NoError(t, second.Restore(t.Context(), c.takeBackup()))
	restored, err := second.ReadMap(t.Context())
	require.NoError(t, err)
	second.recordConfirmations()
	second.FollowTimeout = time.Second
	require.ErrorContains(t, second.ResumeMembership(t.Context(), controltest.Credentials, true), "none of the 15 servers that hold slots follows")
	current, err := second.ReadMap(t.Context())
	require.NoError(t, err)
	require.Equal(t, restored.Version, current.Version)
}

func TestControllerMakesNoStepWithoutAMajority(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	c.stopServers(c.servers[:8])
	c.control.restartIn(c.control.member.options.Directory)
	expired, err := c.control.UpdateMap(ctx, func(m *placement.Map) error {
		m.Nodes[0].MaintenanceEnd = time.Unix(1, 0).UTC()
		return nil
	})
	require.NoError(t, err)
	server := c.control.member.server
	waitUntil(t, "an observation", func() bool { m := server.monitor.Load(); return m != nil && m.latest.Load() != nil })
	m, err := (&controller{Database: c.control.Database, monitor: server.monitor.Load()}).runStep(ctx)
	require.NoError(t, err)
	require.Equal(t, expired.Version, m.Version)
	c.startServers(c.servers)
	waitUntil(t, "the end of the maintenance", func() bool { return !c.readMap().Nodes[0].IsInMaintenance() })
}
