package usage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

const partitionCount = 64

// mockServers hold 2 objects of 100 bytes in each partition, unless offsets changes their count.
type mockServers struct {
	t       *testing.T
	offsets map[protocol.NodeID]int64
	// failsAfter is the number of exchanges that a server answers.
	failsAfter    map[protocol.NodeID]int
	exchangeCount int
}

func (s *mockServers) exchange(requests map[protocol.NodeID]*Request) map[protocol.NodeID]*Reply {
	replies := map[protocol.NodeID]*Reply{}
	for node, sent := range requests {
		if limit, fails := s.failsAfter[node]; fails && s.exchangeCount >= limit {
			continue
		}
		request, err := DecodeRequest(sent.AppendTo(nil))
		require.NoError(s.t, err)
		count, requested := 2+s.offsets[node], int64(len(request.Partitions))
		reply := &Reply{PartitionCount: len(request.Partitions), Prefixes: map[string]Total{
			"tiles:ID/": {count * requested, 100 * count * requested}, "tiles:OLD/": {7, 7},
			"\xfetiles:ID/": {requested, 0}, "\xfdtiles:ID/": {3 * requested, 50 * requested},
		}}
		// A server also reports the partitions that it has lost.
		for partition := range protocol.PartitionID(partitionCount + 1) {
			reply.Slots = append(reply.Slots, SlotTotal{partition, Total{count, 100 * count}})
		}
		replies[node], err = DecodeReply(reply.AppendTo(nil))
		require.NoError(s.t, err)
	}
	s.exchangeCount++
	return replies
}

func TestCollectCountsEachPartitionOnce(t *testing.T) {
	nodes := make([]placement.Node, 20)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprint("storage-", index), Address: fmt.Sprint("storage.invalid:", index)}
	}
	m, err := placement.BuildMap(nodes, partitionCount)
	require.NoError(t, err)
	buckets := []*catalog.Bucket{{Name: "empty"}, {Name: "tiles", ID: "ID"}}
	expected := &Report{Buckets: []Bucket{{Name: "empty"}, {Name: "tiles", Objects: 128, Bytes: 12800, Uploads: 64, UploadBytes: 3200}}}
	for name, servers := range map[string]*mockServers{
		"all servers answer":             {},
		"4 servers have missed writes":   {offsets: map[protocol.NodeID]int64{1: -1, 2: -1, 3: -2, 4: -1}},
		"4 are down, 4 missed deletes":   {offsets: map[protocol.NodeID]int64{1: 1, 2: 1, 3: 1, 4: 1}, failsAfter: map[protocol.NodeID]int{5: 0, 6: 0, 7: 0, 8: 0}},
		"servers fail between exchanges": {failsAfter: map[protocol.NodeID]int{1: 1, 2: 1, 3: 1, 4: 2}},
	} {
		servers.t = t
		require.Equal(t, expected, Collect(m, buckets, servers.exchange), name)
	}

	servers := &mockServers{t: t, failsAfter: map[protocol.NodeID]int{}}
	for _, node := range m.Partitions[0].Nodes {
		servers.failsAfter[node] = 0
	}
	require.Positive(t, Collect(m, buckets, servers.exchange).UncountedPartitions)
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add((&Request{Partitions: []protocol.PartitionID{1, 300}}).AppendTo(nil))
	f.Add((&Reply{Slots: []SlotTotal{{3, Total{1, 2}}}, PartitionCount: 2, Prefixes: map[string]Total{"a/": {4, 5}}}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := DecodeRequest(payload); err == nil {
			decoded, err := DecodeRequest(request.AppendTo(nil))
			require.NoError(t, err)
			require.Equal(t, request, decoded)
		}
		if reply, err := DecodeReply(payload); err == nil {
			decoded, err := DecodeReply(reply.AppendTo(nil))
			require.NoError(t, err)
			require.Equal(t, reply, decoded)
		}
	})
}

func TestServersThatMissedAMoveBetweenBucketsAreNotChosen(t *testing.T) {
	nodes := make([]placement.Node, protocol.SlotCount)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprint("storage-", index), Address: fmt.Sprint("storage.invalid:", index)}
	}
	m, err := placement.BuildMap(nodes, partitionCount)
	require.NoError(t, err)
	buckets := []*catalog.Bucket{{Name: "archive"}, {Name: "tiles"}}
	report := Collect(m, buckets, func(requests map[protocol.NodeID]*Request) map[protocol.NodeID]*Reply {
		replies := map[protocol.NodeID]*Reply{}
		for node, request := range requests {
			prefix, requested := buckets[0].FormatKey(""), len(request.Partitions)
			if node <= protocol.MaxUnavailableSlots {
				prefix = buckets[1].FormatKey("")
			}
			reply := &Reply{PartitionCount: requested, Prefixes: map[string]Total{prefix: {int64(requested), 0}}}
			for partition := range protocol.PartitionID(partitionCount) {
				reply.Slots, reply.Digests = append(reply.Slots, SlotTotal{partition, Total{1, 0}}), append(reply.Digests, HashPrefix(prefix, Total{1, 0}))
			}
			replies[node], err = DecodeReply(reply.AppendTo(nil))
			require.NoError(t, err)
		}
		return replies
	})
	require.Equal(t, []Bucket{{Name: "archive", Objects: partitionCount}, {Name: "tiles"}}, report.Buckets)
}
