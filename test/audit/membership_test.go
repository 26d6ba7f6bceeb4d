package audit

import (
	"cmp"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
)

// runScript runs one sequence of faults, without load, so that no overwrite can hide a loss.
func runScript(t *testing.T, nodeCount int, script func(*cluster)) {
	requireAllScenarios(t)
	c := startCluster(t, nodeCount)
	defer c.checkHistory()
	defer c.logHealthOnFailure()
	script(c)
	c.requireCompleteObjects()
}

// uncopiedSize is too large for a whole copy, which serves an object without its other fragments.
const uncopiedSize = 660_000

func (c *cluster) putObjects(keys []string) {
	for _, key := range keys {
		require.Equal(c.t, http.StatusOK, c.clients[0].PutObject(key, uncopiedSize).Status)
	}
}

// waitUntilReplaced returns once names have no slot in partition 0.
func (c *cluster) waitUntilReplaced(names ...string) {
	c.waitUntil("the holders are replaced", func() bool {
		return !slices.ContainsFunc(c.listHolders(0), func(name string) bool { return slices.Contains(names, name) })
	})
}

// Three of the twelve servers with fragments outlast the dead-server timeout, and return intact.
func TestServersThatTimedOutKeepTheLastFragments(t *testing.T) {
	runScript(t, 60, func(c *cluster) {
		holders := c.listHolders(0)
		c.Kill(holders[:2]...)
		c.putObjects(c.generateKeys(440))
		c.Restart(holders[:2]...)
		c.Kill(holders[2:5]...)
		c.RunCommand("node", "dead-timeout", "5s")
		c.waitUntilReplaced(holders[2:5]...)
		time.Sleep(3 * faultDuration)
		c.Restart(holders[2:5]...)
	})
}

func TestDrainedServerKeepsItsHandoffFragments(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		holders, keys := c.listHolders(0), c.generateKeys(40)
		// The copy must not end before the control plane knows that the other servers are down.
		c.putObjects(keys)
		c.RunCommand("repair", "throttle", "1KiB")
		c.RunCommand("dev", "add-node")
		c.RunCommand("node", "drain", holders[0])
		c.Reload()
		var move placement.Move
		hasMove := func() bool {
			moves := c.readControlState().Moves
			index := slices.IndexFunc(moves, func(m placement.Move) bool { return m.Partition == 0 })
			if index >= 0 {
				move = moves[index]
			}
			return index >= 0
		}
		c.waitUntil("the move is planned", hasMove)
		others := slices.Delete(slices.Clone(holders), int(move.Slot), int(move.Slot)+1)
		c.Kill(others[:4]...)
		time.Sleep(faultDuration)
		c.RunCommand("repair", "throttle", "off")
		c.waitUntil("the slot is copied", func() bool { return hasMove() && move.Copied })
		c.putObjects(keys)
		// The worst losses are the servers that share the most handoffs with the one that loses its slot.
		sharedCounts := map[string]int{}
		for _, report := range c.inspectKeys(keys) {
			for _, slot := range report.Slots {
				sharedCounts[slot.Node] += len(slot.Fragments) * (len(report.Slots[move.Slot].Fragments) - 1)
			}
		}
		slices.SortFunc(others[4:], func(a, b string) int { return cmp.Compare(sharedCounts[b], sharedCounts[a]) })
		require.Positive(t, sharedCounts[others[4]], "the moved slot has no handoff fragment")
		c.Kill(others[4:6]...)
		c.replaceDisks("", others[4:6]...)
		// The former holder must get its chance to drop before the others have rebuilt.
		c.RunCommand("repair", "throttle", "1KiB")
		c.Restart(others[:6]...)
		c.waitUntilReplaced(holders[move.Slot])
		time.Sleep(4 * faultDuration)
		c.RunCommand("repair", "throttle", "off")
	})
}

// A dead server has the tenth fragment while its slot changes hands.
func TestTenthFragmentOnADeadServerSurvives(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(c *cluster, newHolder string){
		"NewHolderJoins":   func(*cluster, string) {},
		"NewHolderIsWiped": func(c *cluster, newHolder string) { c.wipeServers(newHolder) },
		"NewHolderIsReplaced": func(c *cluster, newHolder string) {
			c.RunCommand("node", "replace", newHolder)
			c.waitUntilReplaced(newHolder)
			c.Kill(newHolder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 17, func(c *cluster) {
				holders := c.listHolders(0)
				c.Kill(holders[1:3]...)
				c.putObjects(c.generateKeys(40))
				c.Kill(holders[:5]...)
				c.replaceDisks("", holders[3:5]...)
				c.Restart(holders[1:5]...)
				c.RunCommand("node", "dead-timeout", "5s")
				c.waitUntilReplaced(holders[0])
				disturb(c, c.listHolders(0)[0])
				time.Sleep(3 * faultDuration)
				c.Restart(holders[0])
			})
		})
	}
}

// One of five dead holders returns empty, under its name and addresses, before the others return intact.
func TestServerIsAddedAgainWhileItsPartitionIsDown(t *testing.T) {
	runScript(t, 100, func(c *cluster) {
		holders := c.listHolders(0)
		c.putObjects(c.generateKeys(40))
		c.waitUntilHealthy()
		c.RunCommand("node", "dead-timeout", "5s")
		c.Kill(holders[:5]...)
		time.Sleep(2 * faultDuration)
		c.replaceDisks("", holders[0])
		c.RunCommand("node", "replace", holders[0])
		c.addNode(c.listNodes()[holders[0]])
		c.Restart(holders[0])
		time.Sleep(2 * faultDuration)
		c.Restart(holders[1:5]...)
		c.requireCompleteObjects()
		c.Kill(holders[0])
		c.Restart(holders[0])
		c.putObjects(c.generateKeys(1))
	})
}
