package member

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/operator"
)

func TestMemberWithOldDirectoryCannotJoinRestoredControlPlane(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, 14), t.Context()
	path, outdated := c.takeBackup(), c.members[2]
	outdated.stop()
	c.members = c.members[:2]
	c.restoreBackup(path)
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))

	// etcd refuses every message from a member with another cluster ID.
	outdated.start(t)
	require.NotEqual(t, c.members[0].server.etcd.Server.Cluster().ID(), outdated.server.etcd.Server.Cluster().ID())

	outdated.stop()
	outdated.options.Directory = t.TempDir()
	outdated.start(t)
	waitUntil(t, "the emptied member joins", func() bool { return outdated.server.GetStatus().HasQuorum })
	keys, err := (&operator.Operator{DB: catalogdb.DB{Database: outdated.server.local}}).ListAccessKeys(ctx)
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

// Each member reads a random subset of the ballots, and keeps publishing its own after it has elected a token.
func TestSplitVoteElectsAToken(t *testing.T) {
	for _, votes := range []string{"a a b b c", "a b c c c", "b b b", "a a b b", "a b c", "a b"} {
		for seed := range uint64(500) {
			random, elected := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
			var ballots []ballot
			for _, vote := range strings.Fields(votes) {
				ballots = append(ballots, ballot{Proposal: vote, Steps: []string{vote}})
			}
			for range 1000 {
				visible := slices.DeleteFunc(slices.Clone(ballots), func(ballot) bool { return random.IntN(4) == 0 })
				index, token := random.IntN(len(ballots)), ""
				ballots[index], token = advanceBallot(ballots[index], visible, 5)
				if token != "" {
					elected[token] = true
				}
			}
			require.Len(t, elected, len(ballots)/3, "votes=%q seed=%d", votes, seed)
		}
	}
}

func TestEmptiedMemberJoinsOnlyAfterItsReplacement(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, 14), t.Context()
	emptied := c.members[2]
	for _, member := range c.members {
		waitUntil(t, "the publication of the member's address", func() bool {
			return len(member.server.etcd.Server.Cluster().Member(emptied.server.etcd.Server.MemberID()).ClientURLs) > 0
		})
	}
	_, err := c.AddMember(ctx, emptied.options.Name, c.allocateAddress())
	require.ErrorContains(t, err, `member "control-2" already exists`)

	emptied.stop()
	emptied.options.Directory, emptied.options.Join = t.TempDir(), true
	_, err = StartServer(ctx, emptied.options)
	require.ErrorContains(t, err, "has state from an earlier run of this member")

	require.NoError(t, c.RemoveMember(ctx, emptied.options.Name))
	_, err = c.AddMember(ctx, emptied.options.Name, emptied.options.PeerAddress)
	require.NoError(t, err)
	for _, member := range c.members[:2] {
		waitUntil(t, "a linearizable read after the announcement", func() bool { _, err := member.server.local.ReadMap(ctx); return err == nil })
	}
	emptied.options.Join = false
	emptied.start(t)
	c.waitForQuorum()
}

func TestMemberThatRestartsDuringTheElectionKeepsItsVotes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 14)
	for _, member := range c.members {
		member.stop()
		member.options.Directory = t.TempDir()
	}
	// The second member stops between its election and the start of etcd.
	restarted, started := c.members[1], make(chan struct{})
	config, err := newEtcdConfig(restarted.options)
	require.NoError(t, err)
	go func() {
		defer close(started)
		c.members[0].start(t)
	}()
	require.NoError(t, chooseInitialCluster(t.Context(), config))
	electedToken := config.InitialClusterToken
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, chooseInitialCluster(ctx, config))
	require.Equal(t, electedToken, config.InitialClusterToken)
	restarted.start(t)
	<-started
	c.members = c.members[:2]
	c.waitForQuorum()
}

func TestThreeMembersStartWithEmptyWALs(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 14)
	elected := control.EncodeJSON(ballot{Proposal: "token", Steps: []string{"token", "token"}})
	for index, member := range c.members {
		member.stop()
		member.options.Directory = t.TempDir()
		metadata, err := (&etcdserverpb.Metadata{NodeID: uint64(index + 1), ClusterID: 1}).Marshal()
		require.NoError(t, err)
		log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(member.getEtcdDirectory()), metadata)
		require.NoError(t, err)
		require.NoError(t, log.Close())
		require.NoError(t, os.WriteFile(filepath.Join(member.getEtcdDirectory(), ballotFileName), []byte(elected), 0o600))
	}
	var starts sync.WaitGroup
	for _, member := range c.members {
		starts.Go(func() { member.start(t) })
	}
	starts.Wait()
	for _, member := range c.members {
		require.NotEqualValues(t, 1, member.server.etcd.Server.Cluster().ID())
		waitUntil(t, "the removal of the ballot", func() bool { return !hasBallot(member.getEtcdDirectory()) })
	}
	c.waitForQuorum()
}

func TestMemberThatHasNeverBeenReadyFormsAQuorumWithAnEmptyOne(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 14)
	for _, member := range c.members {
		member.stop()
		member.options.Directory = t.TempDir()
	}
	// The first member has elected a token with the third, which stays down, and has begun an election of raft.
	config, err := newEtcdConfig(c.members[0].options)
	require.NoError(t, err)
	config.InitialClusterToken, config.LogLevel = "token", "fatal"
	etcd, err := embed.StartEtcd(config)
	require.NoError(t, err)
	waitUntil(t, "the first write of raft", func() bool { return etcd.Server.Term() > 0 })
	etcd.Server.HardStop()
	etcd.Close()
	elected := control.EncodeJSON(ballot{Proposal: "token", Steps: []string{"token", "token"}})
	require.NoError(t, os.WriteFile(filepath.Join(config.Dir, ballotFileName), []byte(elected), 0o600))
	c.members = c.members[:2]
	c.startMembers()
	c.waitForQuorum()
}
