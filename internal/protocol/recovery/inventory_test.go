package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// buildQueryOfTwoHolders returns reports from boot 7 of slot 0, and from boot 3 of slot 1, which has run for a minute.
func buildQueryOfTwoHolders(registrations ...protocol.Registration) (query inventoryQuery) {
	query.holders[0] = &serverReport{node: 1, clock: protocol.Instant{Boot: 7, Uptime: 2 * time.Hour}}
	query.holders[1] = &serverReport{node: 2, clock: protocol.Instant{Boot: 3, Uptime: time.Minute}, registrations: registrations}
	return query
}

func TestInventorySuspectsTheReportsBesideANewBootOrARegistration(t *testing.T) {
	p := &protocol.Partition{Assignment: protocol.Assignment{Nodes: [protocol.SlotCount]protocol.NodeID{1, 2}}}
	var knownBoots [protocol.SlotCount]protocol.BootID
	query := buildQueryOfTwoHolders()
	require.Equal(t, protocol.SlotSet(1), query.findSuspects(p, &knownBoots), "slot 1 may have forgotten a registration")
	require.Zero(t, query.findSuspects(p, &knownBoots), "the boot of slot 1 precedes the second query")
	for registeredBoot, expected := range map[protocol.BootID]protocol.SlotSet{7: 0, 9: 1} {
		query = buildQueryOfTwoHolders(protocol.Registration{ServerBoot: protocol.ServerBoot{Node: 1, Boot: registeredBoot}})
		require.Equal(t, expected, query.findSuspects(p, &knownBoots), "registered_boot=%d", registeredBoot)
	}
}

//mutation:requires repair counts no marker of an earlier boot
func TestInventoryIgnoresTheMarkersOfAnEarlierBoot(t *testing.T) {
	for name, test := range map[string]struct {
		reply               *protocol.ScanReply
		expectedSourceCount int
	}{
		"same boot":  {&protocol.ScanReply{Clock: protocol.Instant{Boot: 7}}, 0},
		"other boot": {&protocol.ScanReply{Clock: protocol.Instant{Boot: 9}}, 1},
		"no reply":   {nil, 1},
	} {
		query := buildQueryOfTwoHolders()
		query.discardSuspects(1, &scanReplies{test.reply})
		require.Len(t, query.sources, test.expectedSourceCount, name)
		require.Equal(t, test.expectedSourceCount == 1, query.holders[0] == nil, name)
		require.NotNil(t, query.holders[1], name)
	}
}
