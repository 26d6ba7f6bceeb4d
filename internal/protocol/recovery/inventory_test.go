package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires repair counts no marker of an earlier boot
func TestInventoryIgnoresTheMarkersOfAnEarlierBoot(t *testing.T) {
	p := &protocol.Partition{Assignment: protocol.Assignment{Nodes: [protocol.SlotCount]protocol.NodeID{1, 2}}}
	for registeredBoot, expectedSourceCount := range map[protocol.BootID]int{7: 0, 9: 1} {
		registration := protocol.Registration{ServerBoot: protocol.ServerBoot{Node: 1, Boot: registeredBoot}, ProbedAt: time.Hour - time.Second}
		query := inventoryQuery{duration: time.Second}
		query.holders[0] = &serverReport{node: 1, clock: protocol.Instant{Boot: 7, Uptime: time.Minute}}
		query.holders[1] = &serverReport{node: 2, clock: protocol.Instant{Boot: 3, Uptime: time.Hour}, registrations: []protocol.Registration{registration}}
		query.discardSuspects(p)
		require.Len(t, query.sources, expectedSourceCount, "registered_boot=%d", registeredBoot)
		require.Equal(t, expectedSourceCount == 1, query.holders[0] == nil)
		require.NotNil(t, query.holders[1])
	}
}
