package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestOverwriteInFlightNeedsNoInventoryQuery(t *testing.T) {
	now := protocol.Instant{Boot: 1, Uptime: time.Hour}
	previous := protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}
	current := protocol.Version{Timestamp: protocol.NewDataTimestamp(2), ID: protocol.VersionID{2}}
	record := protocol.Record{Sequence: 2, KeyState: protocol.KeyState{
		State: protocol.State{ID: protocol.StateID{Version: current}, Marker: &protocol.Marker{}},
		Fragments: []protocol.Fragment{
			{Version: previous.ID, Timestamp: previous.Timestamp, Landed: protocol.Instant{Boot: 1}},
			{Version: current.ID, Timestamp: current.Timestamp, Landed: now},
		},
	}}
	r := NewRecovery(nil, protocol.DefaultTiming, 0)
	require.Zero(t, r.assessRecord(&protocol.Partition{}, &record, now))

	r.repair.pass.agedSequence = record.Sequence
	require.Equal(t, recordNeeds{isAged: true, hasExpiredFragments: true}, r.assessRecord(&protocol.Partition{}, &record, now))

	r.repair.pass.agedSequence, record.Fragments[0].Timestamp = 0, protocol.DataTimestamp{}
	require.Equal(t, recordNeeds{hasExpiredFragments: true}, r.assessRecord(&protocol.Partition{}, &record, now), "an abandoned fragment")
}
