package succession

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/knownissue"
)

const firstSpareNode, lastSpareNode = protocol.SlotCount + 1, protocol.SlotCount + 6

var errInjected = errors.New("injected failure")

// testCluster has one partition, whose holders are the nodes 1 to 14.
type testCluster struct {
	base      *placement.Map
	acceptors map[protocol.NodeID]*Acceptor
}

func newTestCluster() *testCluster {
	c := &testCluster{&placement.Map{ClusterVersion: format.Version3, Partitions: []protocol.Assignment{{Epoch: 1}}}, map[protocol.NodeID]*Acceptor{}}
	for index := range lastSpareNode {
		node := protocol.NodeID(index + 1)
		c.base.Nodes = append(c.base.Nodes, placement.Node{ID: node, Weight: 1})
		c.wipeDisk(node)
		if index < protocol.SlotCount {
			c.base.Partitions[0].Nodes[index] = node
		}
	}
	return c
}

func (c *testCluster) wipeDisk(node protocol.NodeID) {
	var record []byte
	c.acceptors[node] = &Acceptor{
		GetMap: func() *placement.Map { return c.base }, GetRecord: func(string) []byte { return record },
		PutRecord: func(_ string, value []byte) error { record = value; return nil },
	}
}

func (c *testCluster) deliverMessage(node protocol.NodeID, message []byte) ([]byte, error) {
	requests, err := decodeVotes(wire.MessageVote, message)
	return encodeVotes(wire.MessageVoteReply, c.acceptors[node].castVotes(requests)...), err
}

func isAnyNode(protocol.NodeID) bool { return true }

// newProposer returns a proposer that reaches the nodes from first to last.
func (c *testCluster) newProposer(first, last protocol.NodeID) Proposer {
	return Proposer{IsWorking: isAnyNode, Exchange: func(node protocol.NodeID, message []byte) ([]byte, error) {
		if node < first || node > last {
			return nil, errInjected
		}
		return c.deliverMessage(node, message)
	}}
}

// replaceHolder returns the map that p may publish after it has proposed a spare node for slot.
func replaceHolder(p Proposer, base *placement.Map, slot protocol.Slot) *placement.Map {
	next := base.Clone()
	next.Moves = nil
	next.Partitions[0].ChangeHolder(slot, firstSpareNode+protocol.NodeID(slot))
	p.ChooseAssignments(base, next)
	return next
}

func TestChoiceSurvivesFiveWipedDisks(t *testing.T) {
	c := newTestCluster()
	expected := replaceHolder(c.newProposer(1, 10), c.base, 0)
	require.EqualValues(t, 2, expected.Partitions[0].Epoch)
	for node := protocol.NodeID(5); node < 10; node++ {
		c.wipeDisk(node)
	}
	require.Equal(t, expected, replaceHolder(c.newProposer(5, 14), c.base, 1))
}

func TestPartitionWithNineDurableVotesKeepsItsEpochAndMove(t *testing.T) {
	c := newTestCluster()
	c.base.Moves = []placement.Move{{Destination: firstSpareNode, Copied: true}}
	c.acceptors[10].PutRecord = func(string, []byte) error { return errInjected }
	require.Equal(t, c.base, replaceHolder(c.newProposer(1, 10), c.base, 0))
}

func TestProposerOfASupersededEpochIsRefused(t *testing.T) {
	c := newTestCluster()
	p := c.newProposer(1, 14)
	require.EqualValues(t, 3, replaceHolder(p, replaceHolder(p, c.base, 0), 1).Partitions[0].Epoch)
	require.Equal(t, c.base, replaceHolder(p, c.base, 2))
}

func TestEpochOfVersion2NeedsNoVoteAndIsNotReassigned(t *testing.T) {
	c := newTestCluster()
	outdated := c.base.Clone()
	c.base.ClusterVersion = format.Version2
	c.base = replaceHolder(Proposer{}, c.base, 0)
	require.EqualValues(t, 2, c.base.Partitions[0].Epoch)
	require.Equal(t, outdated, replaceHolder(c.newProposer(1, 14), outdated, 1))
}

func TestChoiceOfAnUnknownNodeIsNotPublished(t *testing.T) {
	c := newTestCluster()
	replaceHolder(c.newProposer(1, 10), c.base, 1)
	outdated := c.base.Clone()
	outdated.Nodes = outdated.Nodes[:firstSpareNode]
	require.Equal(t, outdated, replaceHolder(c.newProposer(1, 10), outdated, 0))
}

func TestAcceptedLossNeedsAllRemainingHolders(t *testing.T) {
	c := newTestCluster()
	abandonHolder := func(lastReachable protocol.NodeID, slot protocol.Slot) protocol.Assignment {
		p := c.newProposer(6, lastReachable)
		p.Abandoned = map[protocol.NodeID]bool{1: true, 2: true, 3: true, 4: true, 5: true}
		return replaceHolder(p, c.base, slot).Partitions[0]
	}
	require.EqualValues(t, 1, abandonHolder(13, 0).Epoch)
	first, repeated := abandonHolder(14, 0), abandonHolder(14, 1)
	require.EqualValues(t, 2, repeated.Epoch)
	require.Equal(t, first.Nodes, repeated.Nodes)
	require.Zero(t, repeated.Joining)
}

func TestConcurrentProposersPublishOneSuccessor(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster()
			var published [3]protocol.Assignment
			var proposers sync.WaitGroup
			for index := range published {
				proposers.Go(func() {
					for published[index].Epoch < 2 {
						published[index] = replaceHolder(c.newLossyProposer(seed<<8|uint64(index)), c.base, protocol.Slot(index)).Partitions[0]
					}
				})
			}
			proposers.Wait()
			time.Sleep(time.Minute) // The bubble's clock ends the outstanding exchanges.
			require.Equal(t, [...]protocol.Assignment{published[0], published[0], published[0]}, published, fmt.Sprint("seed=", seed))
		})
	}
}

// newLossyProposer returns a proposer whose requests and replies are delayed or lost. It requires a synctest bubble.
func (c *testCluster) newLossyProposer(seed uint64) Proposer {
	return Proposer{IsWorking: isAnyNode, Exchange: func(node protocol.NodeID, message []byte) (reply []byte, err error) {
		random := rand.New(rand.NewPCG(seed<<8|uint64(node), uint64(time.Now().UnixNano())))
		transmitMessage := func() (isDelivered bool) {
			time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(10))))
			return random.IntN(10) > 0
		}
		if transmitMessage() {
			reply, err = c.deliverMessage(node, message)
			if transmitMessage() {
				return reply, err
			}
		}
		return nil, errInjected
	}}
}

func TestAcceptedLossOmitsUpToFourFullHoldersOfNine(t *testing.T) {
	for fullCount, expectedEpoch := range map[protocol.NodeID]protocol.Epoch{1: 2, 4: 2, 5: 1} {
		c := newTestCluster()
		p := c.newProposer(6, 14)
		p.Abandoned, p.Full = map[protocol.NodeID]bool{1: true, 2: true, 3: true, 4: true, 5: true}, map[protocol.NodeID]bool{}
		for index := range fullCount {
			p.Full[6+index], c.acceptors[6+index].PutRecord = true, func(string, []byte) error { return errInjected }
		}
		require.Equal(t, expectedEpoch, replaceHolder(p, c.base, 0).Partitions[0].Epoch, "full_count=%d", fullCount)
	}
}

func TestUnrecordedProposalBindsNoLaterChange(t *testing.T) {
	c := newTestCluster()
	p := c.newProposer(1, 10)
	p.Pending = &PendingVotes{Store: func([]byte) error { return errInjected }}
	require.Equal(t, c.base, replaceHolder(p, c.base, 0))
	require.EqualValues(t, firstSpareNode+1, replaceHolder(c.newProposer(1, 10), c.base, 1).Partitions[0].Nodes[1])
}

func TestPendingVoteWaitsForTenWorkingHolders(t *testing.T) {
	c := newTestCluster()
	p := c.newProposer(5, 14)
	p.Pending = &PendingVotes{Store: func([]byte) error { return nil }}
	expected, m := replaceHolder(p, c.base, 5), c.base.Clone()
	p.IsWorking = func(node protocol.NodeID) bool { return node > 4 && node < firstSpareNode }
	require.Zero(t, p.CompletePendingVotes(m))
	p.IsWorking = func(node protocol.NodeID) bool { return node > 4 }
	require.Equal(t, 1, p.CompletePendingVotes(m))
	require.Equal(t, expected.Partitions, m.Partitions)
	p.IsWorking = isAnyNode
	require.Zero(t, p.CompletePendingVotes(m))
}

func TestKnownIssuePendingVoteAssignsARemovedServer(t *testing.T) {
	c := newTestCluster()
	replaceHolder(c.newProposer(5, 14), c.base, 5)
	c.base.GetNode(firstSpareNode + 5).State = placement.StateRemoved
	holders := replaceHolder(c.newProposer(5, 14), c.base, 0).Partitions[0].Nodes
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotContains(t, holders, protocol.NodeID(firstSpareNode+5)) })
}

func TestRecoveryOfPendingVotesContinuesUntilAQuorumReplies(t *testing.T) {
	c := newTestCluster()
	expected, m := replaceHolder(c.newProposer(5, 14), c.base, 5), c.base.Clone()
	pending, isRecovered := &PendingVotes{Store: func([]byte) error { return nil }}, map[protocol.PartitionID]bool{}
	for expectedCount, lastReachable := range []protocol.NodeID{4, 10} {
		p := c.newProposer(1, lastReachable)
		p.Pending = pending
		p.RecoverPendingVotes(m, isRecovered)
		require.Equal(t, expectedCount, p.CompletePendingVotes(m))
	}
	require.Equal(t, expected.Partitions, m.Partitions)
}

func TestRecoveryWithoutPendingVotesStoresNothing(t *testing.T) {
	c := newTestCluster()
	p, isRecovered := c.newProposer(1, 10), map[protocol.PartitionID]bool{}
	p.Pending = new(PendingVotes)
	p.RecoverPendingVotes(c.base, isRecovered)
	require.True(t, isRecovered[0])
	require.Nil(t, c.acceptors[1].GetRecord("vote/0"))
}

func TestDestinationOfAPendingVoteKeepsDraining(t *testing.T) {
	c := newTestCluster()
	p := c.newProposer(5, 14)
	p.Pending = &PendingVotes{Store: func([]byte) error { return nil }}
	replaceHolder(p, c.base, 0)
	next := c.base.Clone()
	for _, node := range []protocol.NodeID{firstSpareNode, lastSpareNode} {
		c.base.GetNode(node).State, next.GetNode(node).State = placement.StateDraining, placement.StateRemoved
	}
	p.Pending.PostponeRemovals(c.base, next)
	require.Equal(t, placement.StateDraining, next.GetNode(firstSpareNode).State)
	require.Equal(t, placement.StateRemoved, next.GetNode(lastSpareNode).State)
}

func TestAcceptedLossOmitsUpToFourFullHoldersOfTen(t *testing.T) {
	for fullCount, expectedEpoch := range map[protocol.NodeID]protocol.Epoch{1: 5, 4: 5, 5: 1} {
		c := newTestCluster()
		p := c.newProposer(5, 14)
		p.Full = map[protocol.NodeID]bool{}
		for index := range fullCount {
			p.Full[5+index], c.acceptors[5+index].PutRecord = true, func(string, []byte) error { return errInjected }
		}
		require.Equal(t, expectedEpoch, abandonHolders(p, c.base, 4).Partitions[0].Epoch, "full_count=%d", fullCount)
	}
}
