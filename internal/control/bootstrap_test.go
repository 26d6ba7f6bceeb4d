package control

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberWithOldDirectoryCannotJoinRestoredControlPlane(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, 14), t.Context()
	path, outdated := c.takeBackup(), c.members[2]
	outdated.stop()
	c.members = c.members[:2]
	c.restoreBackup(path)
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))

	// etcd refuses every message from a member with another cluster ID.
	outdated.start(t)
	require.NotEqual(t, c.members[0].server.etcd.Server.Cluster().ID(), outdated.server.etcd.Server.Cluster().ID())

	outdated.stop()
	outdated.options.Directory = t.TempDir()
	outdated.start(t)
	waitUntil(t, "the emptied member joins", func() bool { return outdated.server.GetStatus().HasQuorum })
	keys, err := (&Operator{database: outdated.server.local}).ListAccessKeys(ctx)
	require.NoError(t, err)
	require.Empty(t, keys)

	outdated.stop()
	outdated.options.Directory = t.TempDir()
	_, err = StartServer(ctx, outdated.options)
	require.ErrorContains(t, err, "has state from an earlier run of this member")
}

func TestFiveMembersElectOneToken(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5, 14)
	for _, member := range c.members {
		require.Equal(t, c.members[0].server.etcd.Server.Cluster().ID(), member.server.etcd.Server.Cluster().ID())
	}
	unlisted := c.members[0].options
	unlisted.Directory, unlisted.PeerAddress = t.TempDir(), c.allocateAddress()
	_, err := StartServer(t.Context(), unlisted)
	require.ErrorContains(t, err, "the member list does not contain control-0="+unlisted.PeerAddress)
}

func TestSplitVoteElectsAToken(t *testing.T) {
	for votes, expected := range map[string]string{"a a b b c": "a", "a b c c c": "c", "b b b": "b", "a a b b": "", "a b": ""} {
		token, isDecided := countVotes(strings.Fields(votes), 5)
		require.Equal(t, expected, token, votes)
		require.Equal(t, expected != "", isDecided, votes)
	}
}
