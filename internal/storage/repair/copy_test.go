package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/testutil/virtualtime"
)

func TestWholeCopyRebuildsFiveLostFragments(t *testing.T) {
	virtualtime.Test(t, testWholeCopyRebuildsFiveLostFragments)
}

func testWholeCopyRebuildsFiveLostFragments(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, 20_000)
	c.waitForRepair()
	var copyHolder *testServer
	var others []*testServer
	for _, s := range c.servers {
		if getState(t, s, key).Fragments[0].HasCopy {
			copyHolder = s
		} else {
			others = append(others, s)
		}
	}
	c.wipe(others[:protocol.MaxUnavailableSlots+1]...)
	c.waitForRepair()
	c.stop(copyHolder)
	c.checkObjects()
}

func TestWholeCopyOnAFormerHolderRebuildsFiveLostFragments(t *testing.T) {
	virtualtime.Test(t, testWholeCopyOnAFormerHolderRebuildsFiveLostFragments)
}

func testWholeCopyOnAFormerHolderRebuildsFiveLostFragments(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	copyHolder := c.getHolders(key)[protocol.GetCopySlot(key)]
	// A PUT sends no copy to a slot that it takes for slow.
	for attempt := 0; attempt == 0 || !getState(t, copyHolder, key).Fragments[0].HasCopy; attempt++ {
		require.Less(t, attempt, 100)
		c.putObject(key, 20_000)
		c.waitUntil(func(t require.TestingT) {
			for _, s := range c.servers {
				require.True(t, getState(t, s, key).Complete)
				require.Len(t, listReadableFragments(t, s, key), 1)
			}
		})
	}
	// Only the destination may fetch, which then is the first source with the index of the copy slot.
	for _, s := range c.servers {
		s.setIntercept(func(call rpc.Call, payload []byte) bool {
			return call.ClientName() == c.describeNode(protocol.SlotCount).Name || dropRequests(protocol.RequestRead)(call, payload)
		})
	}
	wiped := slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return s == copyHolder })[:protocol.MaxUnavailableSlots+1]
	c.wipe(wiped...)
	c.waitForVoters(wiped...)
	added := c.addServer(fault.Settings{}, func(m *placement.Map) { m.GetNode(copyHolder.node.ID).State = placement.StateDraining })
	c.waitUntil(func(t require.TestingT) { require.Contains(t, c.control.GetMap().Partitions[0].Nodes, added.node.ID) })
	c.waitForJoins()
	c.clearIntercepts()
	c.checkFullRedundancy(copyHolder)
}
