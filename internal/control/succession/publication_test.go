package succession

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestEveryEpochHasOneSetOfHolders")
	seedCount = flag.Uint64("seeds", 50, "number of seeds of TestEveryEpochHasOneSetOfHolders")
)

// newClusterWithRemovedHolders returns a cluster whose nodes 1 to 6 are removed.
func newClusterWithRemovedHolders() *testCluster {
	c := newTestCluster()
	for index := range 6 {
		c.base.Nodes[index].State = placement.StateRemoved
	}
	return c
}

// abandonHolders returns the map that p may publish after it has proposed spare nodes for the nodes 1 to lostCount.
func abandonHolders(p Proposer, base *placement.Map, lostCount protocol.Slot) *placement.Map {
	next := base.Clone()
	p.Abandoned = map[protocol.NodeID]bool{}
	for slot := range lostCount {
		p.Abandoned[protocol.NodeID(slot)+1] = true
		next.Partitions[0].ChangeHolder(slot, firstSpareNode+protocol.NodeID(slot))
		next.Partitions[0].FinishJoins(protocol.AllSlots)
	}
	p.ChooseAssignments(base, next)
	return next
}

func TestChoiceIsNotPublishedWithNineWorkingHolders(t *testing.T) {
	c := newTestCluster()
	p := c.newProposer(5, 14)
	expected := replaceHolder(p, c.base, 5)
	p.IsWorking = func(node protocol.NodeID) bool { return node > 4 && node != firstSpareNode+5 }
	require.Equal(t, c.base, replaceHolder(p, c.base, 0))
	p.IsWorking = func(node protocol.NodeID) bool { return node > 3 && node != firstSpareNode+5 }
	require.Equal(t, expected, replaceHolder(p, c.base, 0))
}

func TestAcceptedLossPublishesAPostponedChoice(t *testing.T) {
	c := newTestCluster()
	p := c.newProposer(5, 14)
	expected := replaceHolder(p, c.base, 5)
	p.IsWorking = func(node protocol.NodeID) bool { return node > 4 && node != firstSpareNode+5 }
	require.Equal(t, expected, abandonHolders(p, c.base, 4))
}

func TestUnpublishedAcceptanceOfALossIsPublishedInSteps(t *testing.T) {
	c := newClusterWithRemovedHolders()
	expected := abandonHolders(c.newProposer(6, 14), c.base, 5).Partitions[0]
	require.Equal(t, c.base, replaceHolder(c.newProposer(1, 13), c.base, 5), "only 9 holders of the intermediate epoch store the choice")
	p := c.newProposer(1, lastSpareNode)
	m := replaceHolder(p, c.base, 5)
	require.EqualValues(t, 5, m.Partitions[0].Epoch)
	require.Len(t, m.Partitions[0].GetPredecessors(), protocol.MaxJoiningSlots)
	m.Partitions[0].FinishJoins(protocol.AllSlots)
	final := replaceHolder(p, m, 5).Partitions[0]
	require.EqualValues(t, 1<<4, final.Joining)
	final.FinishJoins(protocol.AllSlots)
	require.Equal(t, expected, final)
}

func TestThreeUnfinishedJoinsDoNotBlockTheRemainingSlots(t *testing.T) {
	c := newClusterWithRemovedHolders()
	expected, m := abandonHolders(c.newProposer(7, 14), c.base, 6).Partitions[0], c.base
	for slot := protocol.Slot(3); slot < 6; slot++ {
		m = replaceHolder(c.newProposer(1, lastSpareNode), m, 5)
		m.Partitions[0].FinishJoins(1 << slot)
	}
	require.Equal(t, expected.Nodes, m.Partitions[0].Nodes)
}

func TestFourFailedDestinationsPreventAnIntermediateEpoch(t *testing.T) {
	c := newClusterWithRemovedHolders()
	abandonHolders(c.newProposer(6, 14), c.base, 5)
	p := c.newProposer(1, 14)
	p.IsWorking = func(node protocol.NodeID) bool { return node < firstSpareNode || node > firstSpareNode+3 }
	require.Equal(t, c.base, replaceHolder(p, c.base, 5))
}

// Three controllers continue from random published maps, as after restores, while a fourth proposer accepts a loss.
func TestEveryEpochHasOneSetOfHolders(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		synctest.Test(t, func(t *testing.T) {
			c, random := newClusterWithRemovedHolders(), rand.New(rand.NewPCG(seed, 0))
			history := &mapHistory{maps: []*placement.Map{c.base}}
			var controllers sync.WaitGroup
			for index := range uint64(3) {
				controllers.Go(func() { c.runRandomController(seed<<8|index, history) })
			}
			p := c.newLossyProposer(seed<<8 | 3)
			p.Full = map[protocol.NodeID]bool{}
			for index := range random.IntN(7) {
				p.Full[protocol.NodeID(protocol.SlotCount-index)] = true
			}
			accepted := abandonHolders(p, c.base, protocol.Slot(3+random.IntN(4)))
			controllers.Wait()
			time.Sleep(time.Minute) // The bubble's clock ends the outstanding exchanges.
			holders := map[protocol.Epoch][protocol.SlotCount]protocol.NodeID{}
			for _, m := range append(history.maps, accepted) {
				assignment := m.Partitions[0]
				if expected, isPublished := holders[assignment.Epoch]; isPublished {
					require.Equal(t, expected, assignment.Nodes, "seed=%d epoch=%d", seed, assignment.Epoch)
				}
				holders[assignment.Epoch] = assignment.Nodes
			}
		})
	}
}

// mapHistory holds the published maps of all controllers.
type mapHistory struct {
	mutex sync.Mutex
	maps  []*placement.Map
}

// runRandomController requires a synctest bubble.
func (c *testCluster) runRandomController(seed uint64, history *mapHistory) {
	random := rand.New(rand.NewPCG(seed, 1))
	for range 5 {
		time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second))))
		history.mutex.Lock()
		base := history.maps[max(0, len(history.maps)-1-random.IntN(4)/3)].Clone()
		history.mutex.Unlock()
		base.Partitions[0].FinishJoins(1 << random.IntN(protocol.MaxJoiningSlots))
		next := base.Clone()
		for next.Partitions[0].Epoch == base.Partitions[0].Epoch {
			slot, node := protocol.Slot(random.IntN(protocol.SlotCount)), protocol.NodeID(1+random.IntN(lastSpareNode))
			if next.Partitions[0].CanChangeHolder(slot, node) {
				next.Partitions[0].ChangeHolder(slot, node)
			}
		}
		if c.newLossyProposer(seed).ChooseAssignments(base, next) == 0 {
			history.mutex.Lock()
			history.maps = append(history.maps, next)
			history.mutex.Unlock()
		}
	}
}
