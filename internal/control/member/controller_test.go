package member

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

func TestControllerAddsDrainsAndReplacesServers(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	_, err := c.ChangeNodes(ctx, operator.NodeChanges{Drain: []string{"storage-0"}})
	require.ErrorContains(t, err, "13 active nodes would remain")
	c.addServer()
	c.addServer()

	_, err = c.ChangeNodes(ctx, operator.NodeChanges{Drain: []string{"storage-0"}})
	require.NoError(t, err)
	m := c.waitForMap("drain", func(m *placement.Map) bool { return m.GetNode(1).State == placement.StateRemoved })
	require.Zero(t, m.CountSlots()[1])

	c.servers[1].stop()
	_, err = c.UpdateSettings(ctx, func(settings *control.Settings) { settings.DeadServerTimeout = 2 * time.Second })
	require.NoError(t, err)
	c.waitForMap("replacement", func(m *placement.Map) bool {
		return m.GetNode(2).State == placement.StateDead && m.CountSlots()[2] == 0
	})

	c.servers[1].listen(t, m)
	m = c.waitForMap("return", func(m *placement.Map) bool { return m.CountSlots()[2] > 0 })
	for _, server := range c.servers {
		client := server.client.Load()
		waitUntil(t, "delivery of the map", func() bool { return client.GetMap().HasSameContent(m) })
	}
}

func TestControlPlaneSurvivesLossAndReplacementOfLeader(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, 14), t.Context()
	c.startReporting()
	var lost *testMember
	waitUntil(t, "election", func() bool {
		index := slices.IndexFunc(c.members, func(member *testMember) bool { return member.server.GetStatus().Leader })
		lost = c.members[max(index, 0)]
		return index >= 0
	})
	lost.stop()
	require.NoError(t, c.RemoveMember(ctx, lost.options.Name))
	require.ErrorContains(t, c.RemoveMember(ctx, lost.options.Name), "does not exist")
	c.addServer()

	announced, err := c.AddMember(ctx, lost.options.Name, lost.options.PeerAddress)
	require.NoError(t, err)
	lost.options.Members, err = c.AddMember(ctx, lost.options.Name, lost.options.PeerAddress)
	require.NoError(t, err)
	require.Equal(t, announced, lost.options.Members)
	lost.options.Directory, lost.options.Join = t.TempDir(), true
	lost.start(t)
	waitUntil(t, "three reachable members", func() bool {
		members, err := c.ListMembers(ctx)
		return err == nil && len(members) == 3 && !slices.ContainsFunc(members, func(member operator.Member) bool { return !member.Reachable })
	})
	members, err := c.ListMembers(ctx)
	require.NoError(t, err)
	require.Regexp(t, `^\{"id":"[0-9a-f]+",`, control.EncodeJSON(members[0]))
}

func TestRestoreRecoversEpochsNewerThanTheBackup(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	proxy := c.connect(t.TempDir(), true)
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "tiles"}))
	path := filepath.Join(t.TempDir(), "backup.json")
	require.NoError(t, c.Backup(ctx, path))
	require.ErrorIs(t, c.Restore(ctx, path), control.ErrAlreadyInitialized)
	newest := c.addServer()
	waitUntil(t, "delivery of the map", func() bool { return c.servers[3].client.Load().GetMap().Version == newest.Version })

	c.members[0].stop()
	c.members[0].options.Directory = t.TempDir()
	c.members[0].start(t)
	waitUntil(t, "restore", func() bool { return c.Restore(ctx, path) == nil })
	_, err := c.ChangeNodes(ctx, operator.NodeChanges{Drain: []string{"storage-0"}})
	require.ErrorIs(t, err, control.ErrMembershipPaused)
	c.waitForMap("upload", newest.HasSameContent)

	c.servers[0].stop()
	require.ErrorContains(t, c.ResumeMembership(ctx, controltest.Credentials, false), "storage-0")
	c.servers[0].listen(t, newest)
	waitUntil(t, "resume", func() bool { return c.ResumeMembership(ctx, controltest.Credentials, false) == nil })
	require.NoError(t, c.ResumeMembership(ctx, controltest.Credentials, false), "a retry after a lost reply")
	newest = c.addServer()
	waitUntil(t, "delivery of the map", func() bool { return proxy.GetMap().HasSameContent(newest) })
	_, err = c.connect(t.TempDir(), true).GetBucket(ctx, "tiles")
	require.NoError(t, err)
	claimed, err := proxy.ClaimFirstStart(ctx, 1)
	require.NoError(t, err)
	require.False(t, claimed)
}
