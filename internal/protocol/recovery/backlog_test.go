package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

// recentBacklogHost is a voter whose backlog has no aged record.
type recentBacklogHost struct {
	Host
	slot    protocol.Slot
	records []protocol.Record
	// listedCount, if not nil, counts the records that ListBacklog returns.
	listedCount *int
}

func (recentBacklogHost) Now() protocol.Instant {
	return protocol.Instant{Boot: 1, Uptime: time.Second}
}
func (recentBacklogHost) GetMove() (protocol.Slot, bool)    { return 0, false }
func (recentBacklogHost) FindSequence(time.Duration) uint64 { return 0 }

func (recentBacklogHost) GetPosition() protocol.Position { return protocol.Position{Sequence: 1 << 20} }

func (h recentBacklogHost) ListUnsettled(_ protocol.Slot, after uint64, limit int) ([]protocol.Record, bool, error) {
	h.records = slices.DeleteFunc(slices.Clone(h.records), func(record protocol.Record) bool { return record.IsSettled() })
	return h.ListBacklog(after, limit)
}

func (recentBacklogHost) HasLatePeer(*protocol.Assignment) bool { return false }

func (recentBacklogHost) GetClusterVersion() format.Version { return format.Latest }

func (h recentBacklogHost) GetPartition() *protocol.Partition {
	return &protocol.Partition{Assignment: protocol.Assignment{Epoch: 1}, IsHolder: true, Slot: h.slot, ReplicaState: protocol.ReplicaVoter}
}

func (h recentBacklogHost) ListBacklog(after uint64, limit int) ([]protocol.Record, bool, error) {
	records := slices.DeleteFunc(slices.Clone(h.records), func(record protocol.Record) bool { return record.Sequence <= after })
	if h.listedCount != nil {
		*h.listedCount += min(len(records), limit)
	}
	return records[:min(len(records), limit)], len(records) > limit, nil
}

func TestPassReadsNoSettledRecordThatIsNotDue(t *testing.T) {
	const recordCount, defectiveIndex = 100, 90
	host := recentBacklogHost{listedCount: new(int)}
	for index := range recordCount {
		record := protocol.Record{Sequence: uint64(index + 1), KeyState: protocol.KeyState{State: protocol.State{Marker: &protocol.Marker{}}}}
		if index != defectiveIndex {
			record.Fragments = []protocol.Fragment{{}}
		}
		host.records = append(host.records, record)
	}
	require.True(t, NewRecovery(host, protocol.DefaultTiming, 0).Step().Rebuilding)
	require.Equal(t, 2, *host.listedCount, "the oldest record, and the defective one")
}

//mutation:requires a pass skips only records that wait for other servers
func TestPassesReadARecordWithAHandoffFragmentOnce(t *testing.T) {
	const recordCount, defectiveIndex = 2 * repairPageSize, 2*repairPageSize - 10
	host := recentBacklogHost{listedCount: new(int)}
	for index := range recordCount {
		record := protocol.Record{Sequence: uint64(index + 1), KeyState: protocol.KeyState{State: protocol.State{Marker: &protocol.Marker{}}}}
		record.Fragments = []protocol.Fragment{{Index: 0}, {Index: 13}}
		if index == defectiveIndex {
			record.Fragments = nil
		}
		host.records = append(host.records, record)
	}
	r := NewRecovery(host, protocol.DefaultTiming, 0)
	for _, expectedCount := range []int{recordCount, recordCount - defectiveIndex} {
		*host.listedCount, r.repair.nextPass = 0, 0
		progress := r.Step()
		for r.repair.pass.isActive {
			progress = r.Step()
		}
		require.True(t, progress.Rebuilding)
		require.Equal(t, 1+expectedCount, *host.listedCount, "the oldest record is listed by itself too")
	}
}

func TestOnlyServersThatWaitForOthersListTheirBacklogLessOften(t *testing.T) {
	for _, test := range []struct {
		slot              protocol.Slot
		hasFragment       bool
		expectedIntervals time.Duration
	}{{degradedRanks - 1, true, 1}, {degradedRanks + 1, true, standbyIntervals}, {degradedRanks + 2, true, standbyIntervals - 1}, {degradedRanks + 1, false, 1}} {
		record := protocol.Record{Sequence: 1, KeyState: protocol.KeyState{State: protocol.State{Marker: &protocol.Marker{}}}}
		if test.hasFragment {
			record.Fragments = []protocol.Fragment{{Index: test.slot}}
		}
		progress := NewRecovery(recentBacklogHost{slot: test.slot, records: []protocol.Record{record}}, protocol.DefaultTiming, 0).Step()
		require.NoError(t, progress.Err)
		require.Equal(t, test.expectedIntervals*protocol.DefaultTiming.GetRecoveryInterval(), progress.Wait, "%+v", test)
	}
}

func TestServerWithFewReachableSlotsDoesNotQueryDegradedKeys(t *testing.T) {
	p := &protocol.Partition{Slot: 9}
	var record protocol.Record
	record.Sequence, record.State.Marker = 1, &protocol.Marker{}
	for reachable, expected := range map[protocol.SlotSet]bool{0b1 << 9: false, 0b1111 << 9: false, 0b11111 << 9: true} {
		r := NewRecovery(nil, protocol.DefaultTiming, 0)
		r.repair.pass.sharedSequence, r.repair.peers = 1, peerView{reachable: reachable, voters: reachable, ready: reachable}
		require.Equal(t, expected, r.isDue(p, &record, recordNeeds{isAged: true}), "reachable=%014b", reachable)
	}
}

// Each page of a pass may probe the peers, and the end of a retry sets the time of the next.
func TestOutageThatBecomesLongDuringARetryStartsAnother(t *testing.T) {
	host, timing := recentBacklogHost{records: []protocol.Record{{Sequence: 1}}}, protocol.DefaultTiming
	r, p := NewRecovery(host, timing, 0), host.GetPartition()
	r.updatePeers(p, nil)
	s := &r.repair
	s.isWaiting, s.pass = true, repairPass{isActive: true, isRetry: true, hasProbed: true, agedSequence: 1}
	s.outageStart -= longOutageDeadlines * timing.Deadline
	r.updatePeers(p, nil)
	require.True(t, s.peers.needsHandoffs)
	for _, expected := range []bool{true, false} {
		r.endPass(p)
		require.NoError(t, r.beginPass(p))
		require.Equal(t, expected, s.pass.isRetry)
		require.Equal(t, expected, s.pass.repeatedQueries)
		s.pass.agedSequence = 1
	}
}
