package repair

import (
	"testing"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

func TestMarkerRebuildsFiveLostFragmentsOfAnEmptyObject(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, testTiming)
		const key = "b/empty"
		c.putObject(key, 0)
		c.waitForRepair()
		// The copy slot is among the lost ones.
		holders, first := c.getHolders(key), int(protocol.GetCopySlot(key))
		holders = append(holders[first:], holders[:first]...)
		c.wipe(holders[:protocol.MaxUnavailableSlots+1]...)
		c.waitForRepair()
		c.stop(holders[protocol.SlotCount-protocol.MaxUnavailableSlots:]...)
		c.checkObjects()
	})
}
