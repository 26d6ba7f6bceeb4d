package read

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// listedRecord is one record of a server in a scripted listing. A timestamp of 0 is no marker.
type listedRecord struct {
	key                      string
	timestamp                uint64
	isDeleted, isUnconfirmed bool
	abstention               protocol.ReplicaState
	// registerNanos is by register. The size of the object is the sum of these and timestamp.
	registerNanos [protocol.TimestampCount]uint64
}

// listedGroup is count servers, in consecutive slots, that send the same reply.
type listedGroup struct {
	count      int
	records    []listedRecord
	end        protocol.Bound
	exceptions []protocol.ListException
}

func (g *listedGroup) buildReply() protocol.ListReply {
	reply := protocol.ListReply{End: g.end, Exceptions: g.exceptions}
	for _, record := range g.records {
		state := protocol.KeyState{Abstention: record.abstention}
		if record.timestamp != 0 {
			state.State.ID.Version.Timestamp = protocol.NewDataTimestamp(record.timestamp)
			state.State.Marker = &protocol.Marker{Deleted: record.isDeleted, Size: int64(record.timestamp)}
		}
		for register, nanos := range record.registerNanos {
			if nanos != 0 {
				state.State.ID.Metadata[register].SetNanos(nanos)
				state.State.Marker.Size += int64(nanos)
			}
		}
		if !record.isUnconfirmed {
			state.Confirmed = state.State.ID
		}
		if state.IsListed() {
			reply.Entries = append(reply.Entries, state.GetListEntry(record.key))
		}
	}
	return reply
}

func TestListRoundMerge(t *testing.T) {
	const undecided = -1
	assignment := protocol.Assignment{Epoch: 1, Nodes: [protocol.SlotCount]protocol.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}}
	moved := assignment
	moved.Epoch, moved.Nodes[0] = 2, 15
	stale := []protocol.ListException{{Epoch: 1, ReplicaState: protocol.ReplicaStale}}
	older, newer := []listedRecord{{key: "k", timestamp: 1}}, []listedRecord{{key: "k", timestamp: 2}}
	unfinished := []listedRecord{{key: "k", timestamp: 3, isUnconfirmed: true}}
	for name, c := range map[string]struct {
		groups    []listedGroup
		exhausted bool
		// expected maps each item to its size. It is nil if there is no quorum.
		expected    map[string]int64
		expectedEnd protocol.Bound
	}{
		"lagging voters do not hide an overwrite": {
			groups: []listedGroup{{count: 4, records: older}, {count: 1, records: newer}}, expected: map[string]int64{"k": 2},
		},
		"lagging voters do not hide a date": {
			groups:   []listedGroup{{count: 2, records: older}, {count: 1, records: []listedRecord{{key: "k", timestamp: 1, registerNanos: [protocol.TimestampCount]uint64{protocol.RegisterDate: 10}}}}, {count: 2, records: older}},
			expected: map[string]int64{"k": 11},
		},
		"lagging voters do not hide a checksum register": {
			groups:   []listedGroup{{count: 2, records: older}, {count: 1, records: []listedRecord{{key: "k", timestamp: 1, registerNanos: [protocol.TimestampCount]uint64{protocol.RegisterChecksum: 10}}}}, {count: 2, records: older}},
			expected: map[string]int64{"k": 11},
		},
		"a confirmed tombstone outvotes lagging voters": {
			groups:   []listedGroup{{count: 4, records: older}, {count: 5, records: []listedRecord{{key: "k", timestamp: 2, isDeleted: true}}}},
			expected: map[string]int64{},
		},
		"an omission may be older or newer than an entry": {
			groups: []listedGroup{{count: 4, records: older}, {count: 4}}, expected: map[string]int64{"k": undecided},
		},
		"an unconfirmed tombstone may never take effect": {
			groups:   []listedGroup{{count: 9, records: []listedRecord{{key: "k", timestamp: 2, isDeleted: true, isUnconfirmed: true}}}},
			expected: map[string]int64{"k": undecided},
		},
		"a read must verify the boots of ten holders of an unconfirmed version": {
			groups:   []listedGroup{{count: 10, records: []listedRecord{{key: "k", timestamp: 2, isUnconfirmed: true}}}},
			expected: map[string]int64{"k": undecided},
		},
		"newer markers do not commit a PUT that may be fenced": {
			groups:   []listedGroup{{count: 4, records: older}, {count: 4, records: []listedRecord{{key: "k", timestamp: 2, isUnconfirmed: true}}}, {count: 6, records: unfinished}},
			expected: map[string]int64{"k": undecided},
		},
		"newer markers do not commit a DELETE that may be fenced": {
			groups:   []listedGroup{{count: 4, records: older}, {count: 4, records: []listedRecord{{key: "k", timestamp: 2, isDeleted: true, isUnconfirmed: true}}}, {count: 6, records: unfinished}},
			expected: map[string]int64{"k": undecided},
		},
		"a newer confirm does not commit a PUT that may be fenced": {
			groups:   []listedGroup{{count: 1, records: []listedRecord{{key: "k", timestamp: 2, isUnconfirmed: true}}}, {count: 4, records: older}, {count: 1, records: []listedRecord{{key: "k", timestamp: 3}}}},
			expected: map[string]int64{"k": 3},
		},
		"an abstention without a marker is no vote for absence": {
			groups:   []listedGroup{{count: 4}, {count: 1, records: []listedRecord{{key: "k", abstention: protocol.ReplicaStale}}}},
			expected: map[string]int64{"k": undecided},
		},
		"an abstention with a marker is no vote for it": {
			groups:   []listedGroup{{count: 4, records: older}, {count: 1, records: []listedRecord{{key: "k", timestamp: 1, abstention: protocol.ReplicaStale}}}},
			expected: map[string]int64{"k": undecided},
		},
		"the range ends at the fifth-furthest voter": {
			groups:   []listedGroup{{count: 4, records: older}, {count: 1, end: "c"}, {count: 9, end: "b"}},
			expected: map[string]int64{}, expectedEnd: "c",
		},
		"servers that skipped a prefix do not cover its rest": {
			groups:   []listedGroup{{count: 4, records: []listedRecord{{key: "p/1", timestamp: 1}}}, {count: 4}},
			expected: map[string]int64{"p/1": undecided}, expectedEnd: "p/1\x00",
		},
		"servers that skipped a key do not vote for its absence": {
			groups: []listedGroup{
				{count: 4, records: []listedRecord{{key: "p/1", timestamp: 1}}}, {count: 4},
				{count: 1, records: []listedRecord{{key: "p/2", timestamp: 2}}},
			},
			expected: map[string]int64{"p/2": undecided}, expectedEnd: "p/2\x00",
		},
		"a replaced voter counts for nothing": {
			groups: []listedGroup{{count: 4}, {count: 1, exceptions: []protocol.ListException{{Epoch: 2, Assignment: &moved}}}},
		},
		"stale servers wait for voters": {groups: []listedGroup{{count: 13, records: older, exceptions: stale}}},
		"ten stale servers suffice at the end": {
			groups: []listedGroup{{count: 10, records: older, exceptions: stale}}, exhausted: true, expected: map[string]int64{"k": 1},
		},
		"nine stale servers never do": {groups: []listedGroup{{count: 9, exceptions: stale}}, exhausted: true},
	} {
		t.Run(name, func(t *testing.T) {
			round := NewListRound(protocol.KeyRange{Delimiter: "/"}, []protocol.PartitionID{0}, []protocol.Assignment{assignment}, func(string) protocol.PartitionID { return 0 })
			var node protocol.NodeID
			for _, group := range c.groups {
				for range group.count {
					node++
					round.AddReply(node, group.buildReply())
				}
			}
			items, end, err := round.Merge(10, c.exhausted)
			if c.expected == nil {
				require.ErrorIs(t, err, protocol.ErrNoQuorum)
				return
			}
			require.NoError(t, err)
			actual := map[string]int64{}
			for _, item := range items {
				actual[item.Key] = undecided
				if item.Entry != nil {
					actual[item.Key] = item.Entry.Size
				}
			}
			require.Equal(t, c.expected, actual)
			require.Equal(t, c.expectedEnd, end)
		})
	}
}
