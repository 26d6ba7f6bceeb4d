package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recentBacklogHost is a voter whose backlog has no aged record.
type recentBacklogHost struct {
	Host
	slot    Slot
	records []Record
}

func (recentBacklogHost) Now() Instant                      { return Instant{Boot: 1, Uptime: time.Second} }
func (recentBacklogHost) GetMove() (Slot, bool)             { return 0, false }
func (recentBacklogHost) FindSequence(time.Duration) uint64 { return 0 }

func (h recentBacklogHost) GetPartition() *Partition {
	return &Partition{IsHolder: true, Slot: h.slot, ReplicaState: ReplicaVoter}
}

func (h recentBacklogHost) ListBacklog(uint64, int) ([]Record, bool, error) {
	return h.records, false, nil
}

func TestOnlyServersThatWaitForOthersListTheirBacklogLessOften(t *testing.T) {
	for _, test := range []struct {
		slot              Slot
		hasFragment       bool
		expectedIntervals time.Duration
	}{{degradedRanks - 1, true, 1}, {degradedRanks, true, standbyIntervals}, {degradedRanks, false, 1}} {
		record := Record{Sequence: 1, KeyState: KeyState{State: State{Marker: &Marker{}}}}
		if test.hasFragment {
			record.Fragments = []Fragment{{Index: test.slot}}
		}
		progress := NewRecovery(recentBacklogHost{slot: test.slot, records: []Record{record}}, DefaultTiming, 0).Step()
		require.NoError(t, progress.Err)
		require.Equal(t, test.expectedIntervals*DefaultTiming.GetRecoveryInterval(), progress.Wait, "%+v", test)
	}
}

func TestServerWithFewReachableSlotsDoesNotQueryDegradedKeys(t *testing.T) {
	p := &Partition{Slot: 9}
	var record Record
	record.Sequence, record.State.Marker = 1, &Marker{}
	for reachable, expected := range map[SlotSet]bool{0b1 << 9: false, 0b1111 << 9: false, 0b11111 << 9: true} {
		r := NewRecovery(nil, DefaultTiming, 0)
		r.repair.pass.sharedSequence, r.repair.peers = 1, peerView{reachable: reachable, voters: reachable, ready: reachable}
		require.Equal(t, expected, r.isDue(p, &record, recordNeeds{isAged: true}), "reachable=%014b", reachable)
	}
}
