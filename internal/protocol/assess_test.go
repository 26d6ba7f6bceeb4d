package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverwriteInFlightNeedsNoInventoryQuery(t *testing.T) {
	now := Instant{Boot: 1, Uptime: time.Hour}
	previous := Version{DataTimestamp{}.advance(1), VersionID{1}}
	current := Version{previous.Timestamp.advance(2), VersionID{2}}
	record := Record{Sequence: 2, KeyState: KeyState{
		State: State{ID: StateID{Version: current}, Marker: &Marker{}},
		Fragments: []Fragment{
			{Version: previous.ID, Timestamp: previous.Timestamp, Landed: Instant{Boot: 1}},
			{Version: current.ID, Timestamp: current.Timestamp, Landed: now},
		},
	}}
	r := NewRecovery(nil, DefaultTiming, 0)
	require.Zero(t, r.assessRecord(&Partition{}, &record, now))

	r.repair.pass.agedSequence = record.Sequence
	require.Equal(t, recordNeeds{isAged: true, hasExpiredFragments: true}, r.assessRecord(&Partition{}, &record, now))

	r.repair.pass.agedSequence, record.Fragments[0].Timestamp = 0, DataTimestamp{}
	require.Equal(t, recordNeeds{hasExpiredFragments: true}, r.assessRecord(&Partition{}, &record, now), "an abandoned fragment")
}
