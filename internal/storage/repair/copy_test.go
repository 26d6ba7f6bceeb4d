package repair

import (
	"testing"

	"ecstore/internal/protocol"
)

func TestWholeCopyRebuildsFiveLostFragments(t *testing.T) {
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
