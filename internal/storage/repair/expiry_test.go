package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control/catalog"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/removal"
	"ecstore/internal/testutil/virtualtime"
)

func TestExpiryIgnoresTheFastClocksOfHalfOfTheServers(t *testing.T) {
	virtualtime.Test(t, testExpiryIgnoresTheFastClocksOfHalfOfTheServers)
}

func testExpiryIgnoresTheFastClocksOfHalfOfTheServers(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const skew = 40 * 24 * time.Hour
	for index, s := range c.servers {
		if index < protocol.SlotCount/2 {
			s.faults.SetSettings(fault.Settings{ClockSkewMilliseconds: skew.Milliseconds()})
		} else {
			s.faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: 20})
		}
	}
	c.waitUntil(func(t require.TestingT) {
		now, err := expiryCluster{c.servers[0].service}.ReadClock("b/tile")
		require.NoError(t, err)
		assert.WithinDuration(c.t, time.Now(), now, time.Hour)
	})
}

func TestServerThatRefusesWritesOwnsNoPartitionAlone(t *testing.T) {
	virtualtime.Test(t, testServerThatRefusesWritesOwnsNoPartitionAlone)
}

func testServerThatRefusesWritesOwnsNoPartitionAlone(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	holders := c.getHolders("b/tile")
	isOwner := func(s *testServer) bool { return expiryCluster{s.service}.FindOwnedPartitions(0)[0] }
	c.waitUntil(func(t require.TestingT) { require.False(t, isOwner(holders[1])) })
	holders[0].faults.SetSettings(fault.Settings{DiskFull: true})
	defer holders[0].faults.SetSettings(fault.Settings{})
	c.putObject("b/tile", 100)
	c.waitUntil(func(t require.TestingT) { require.True(t, isOwner(holders[1])) })
}

func TestBallotOfAnExpiryHasDecisions(t *testing.T) {
	virtualtime.Test(t, testBallotOfAnExpiryHasDecisions)
}

func testBallotOfAnExpiryHasDecisions(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/expired"
	c.putObject(key, 1)
	c.waitForRepair()
	holder := c.getHolders(key)[0]
	expected := getState(t, holder, key).State.ID
	c.waitUntil(func(t require.TestingT) {
		_, err := expiryCluster{holder.service}.DeleteUnchanged(key, expected, nil, nil)
		require.NoError(t, err)
		consensus := getState(t, holder, key).Consensus
		require.NotNil(t, consensus)
		require.NotEmpty(t, consensus.Decisions)
	})
}

func TestExpiryWithoutAPermitProposesNothing(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, testTiming)
		const key = "b/kept"
		c.putObject(key, 1)
		c.waitForRepair()
		holder := c.getHolders(key)[0]
		cluster := expiryCluster{holder.service}
		permit := removal.NewPermit(t.Context(), removal.Request{
			StoreKey: key, ReadClock: cluster.ReadClock,
			Rules: removal.NewRuleReader(func(context.Context) (*catalog.Bucket, error) { return nil, catalog.ErrNoSuchBucket }, 0),
		})
		outcome, err := permit.Finish(cluster.DeleteUnchanged(key, getState(t, holder, key).State.ID, nil, permit))
		require.ErrorIs(t, err, catalog.ErrNoSuchBucket)
		require.Equal(t, removal.OutcomeKept, outcome)
		c.waitForRepair()
		c.checkObjects()
	})
}

func TestSecondExpiryPassesTheReservationOfAFailedUpdate(t *testing.T) {
	virtualtime.Test(t, testSecondExpiryPassesTheReservationOfAFailedUpdate)
}

func testSecondExpiryPassesTheReservationOfAFailedUpdate(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/expired"
	c.putObject(key, 1)
	c.waitForRepair()
	holders := c.getHolders(key)
	expected := getState(t, holders[0], key).State.ID
	reserved := protocol.Reservation{Update: expected}
	reserved.Update.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(uint64(time.Now().Add(time.Hour).UnixNano()), 1)
	for _, holder := range holders {
		c.applyMutation(holder, key, protocol.Mutation{Kind: protocol.MutationMergeConsensus, Consensus: &protocol.Consensus{Reserved: reserved}})
	}
	cluster := expiryCluster{holders[0].service}
	var refusal *change.ReservedError
	c.waitUntil(func(t require.TestingT) {
		_, err := cluster.DeleteUnchanged(key, expected, nil, nil)
		require.ErrorAs(t, err, &refusal)
	})
	// Each attempt needs 14 promises, so one late reply refuses it.
	c.waitUntil(func(t require.TestingT) {
		_, err := cluster.DeleteUnchanged(key, expected, refusal.Updates, nil)
		assert.NotErrorAs(c.t, err, new(*change.ReservedError))
		if err != nil {
			assert.ErrorAs(c.t, err, new(protocol.Refusal))
		}
		require.NoError(t, err)
	})
	c.waitUntil(func(t require.TestingT) {
		require.NotEqual(t, expected.Version, getState(t, holders[0], key).State.ID.Version)
	})
}
