package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestAssessKey(t *testing.T) {
	newState := func(nanos uint64) protocol.State {
		return protocol.State{ID: protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(nanos), ID: protocol.VersionID{byte(nanos)}}}, Marker: &protocol.Marker{Size: protocol.MaxCopySize + 1}}
	}
	confirmed, unfinished := newState(1), newState(2)
	// Each letter is a server with its home fragment: c of the confirmed version, u of the unfinished one, and s and f
	// of the confirmed one as a stale server and a former holder. m has only the marker, d a damaged fragment, and e is empty.
	for servers, expected := range map[string]KeyCondition{
		"ccccccccccmmmm":  {true, true, 10},
		"cccccccccmmmmm":  {false, true, 9},
		"mccccccccmmmmcf": {true, true, 10},
		"ccccccccccuuuu":  {true, true, 10},
		"ccccuuuuueeeee":  {false, true, 5},
		"cccccccccdmmmm":  {false, true, 9},
		"ssssssssssee":    {true, true, 10},
		"ssssssssseeeee":  {false, false, 9},
	} {
		var reports []KeyReport
		for index, kind := range servers {
			report := KeyReport{ScanEntry: &protocol.ScanEntry{State: confirmed, Confirmed: confirmed.ID, Held: 1 << (index % protocol.SlotCount)}}
			switch kind {
			case 'u':
				report.State = unfinished
			case 's':
				report.ReplicaState = protocol.ReplicaStale
			case 'f':
				report.ReplicaState = protocol.ReplicaJoining
			case 'm':
				report.Held = 0
			case 'd':
				report.Held, report.Inventory = 0, []protocol.InventoryEntry{{Version: confirmed.ID.Version.ID, Index: protocol.Slot(index)}}
			case 'e':
				report.ScanEntry = &protocol.ScanEntry{Abstention: protocol.ReplicaEmpty}
			}
			reports = append(reports, report)
		}
		require.Equal(t, expected, AssessKey(reports), servers)
	}
}
