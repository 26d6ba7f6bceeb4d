package operator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

func TestOnlyAConclusiveRefusalMakesAKeyUnreadable(t *testing.T) {
	timeoutErr := fmt.Errorf("%w: %w", object.ErrUnavailable, protocol.ErrDeadline)
	for _, test := range []struct {
		errs                 []error
		isReadable, hasError bool
	}{
		{[]error{timeoutErr, object.ErrOverloaded, nil}, true, false},
		{[]error{object.ErrNotFound}, true, false},
		{[]error{protocol.ErrFewFragments}, false, false},
		{[]error{timeoutErr, timeoutErr, timeoutErr}, false, true},
		{[]error{timeoutErr, timeoutErr, errors.Join(protocol.ErrFewFragments, fetch.ErrSourceUnavailable)}, false, true},
		{[]error{object.ErrOverloaded, object.ErrOverloaded, object.ErrOverloaded}, false, true},
	} {
		isReadable, err := CheckReadable(t.Context(), &controltest.FailingStore{Errs: test.errs}, "key")
		require.Equal(t, [2]bool{test.isReadable, test.hasError}, [2]bool{isReadable, err != nil}, "%v", test.errs)
	}
}

// startFakeServers returns a map of one partition, whose holders answer all requests with buildReply.
func startFakeServers(t *testing.T, buildReply func(m *placement.Map, serverIndex int, requestCount int64) []byte) *placement.Map {
	var requestCounts [protocol.SlotCount]atomic.Int64
	return startFakeHandlers(t, func(m *placement.Map, serverIndex int, _ []byte) []byte {
		return buildReply(m, serverIndex, requestCounts[serverIndex].Add(1))
	})
}

// startFakeHandlers is startFakeServers for replies that depend on the payload of the request.
func startFakeHandlers(t *testing.T, buildReply func(m *placement.Map, serverIndex int, payload []byte) []byte) *placement.Map {
	nodes, listeners := make([]placement.Node, protocol.SlotCount), make([]net.Listener, protocol.SlotCount)
	for index := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		name := string(rune('a' + index))
		nodes[index], listeners[index] = placement.Node{Name: name, Host: name, Address: listener.Addr().String()}, listener
	}
	m, err := placement.BuildMap(nodes, 1)
	require.NoError(t, err)
	for index, listener := range listeners {
		server := rpc.NewServer(rpc.ServerConfig{ClusterID: m.ClusterID, NodeID: uint32(index + 1), Credentials: controltest.Credentials},
			rpc.HandlerFunc(func(call rpc.Call, payload []byte) { call.Reply(rpc.Bytes(buildReply(m, index, payload))) }))
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
	}
	return m
}

func TestKeyThatIsOverwrittenDuringTheScanIsNotUnreadable(t *testing.T) {
	buildEntries := func(nanos uint64, serverIndex int) []protocol.ScanEntry {
		id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(nanos), ID: protocol.VersionID{byte(nanos)}}}
		return []protocol.ScanEntry{{Key: "key", State: protocol.State{ID: id, Marker: &protocol.Marker{Size: protocol.MaxCopySize + 1}}, Confirmed: id, Held: 1 << serverIndex}}
	}
	for name, store := range map[string]object.Store{"with store": &controltest.FailingStore{Errs: []error{nil}}, "without store": nil} {
		t.Run(name, func(t *testing.T) {
			// Only server 0 answers the first query after the overwrite.
			m := startFakeServers(t, func(m *placement.Map, serverIndex int, requestCount int64) []byte {
				reply := protocol.ScanReply{Assignment: m.Partitions[0], Entries: buildEntries(2, serverIndex)}
				if serverIndex > 0 && requestCount == 1 {
					reply.Entries = buildEntries(1, serverIndex)
				}
				return wire.AppendScanReply(nil, &reply)
			})
			client := rpc.NewClient(rpc.ClientConfig{ClusterID: m.ClusterID, Credentials: controltest.Credentials})
			defer client.Close()
			scanner := partitionScanner{m: m, holderCount: protocol.SlotCount, examined: map[string]bool{}, store: store}
			for _, node := range m.Nodes {
				scanner.peers = append(scanner.peers, client.GetPeer(uint32(node.ID), node.Address))
			}
			require.NoError(t, scanner.examineKeys(t.Context(), buildEntries(1, 0), func(key UnreadableKey) bool {
				t.Errorf("an intact key is reported as unreadable: %+v", key)
				return true
			}))
		})
	}
}

func TestScanFindsTheKeysThatDependOnRemovedServers(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	state := protocol.State{ID: id, Marker: &protocol.Marker{Size: protocol.MaxCopySize + 1}}
	m := startFakeServers(t, func(m *placement.Map, serverIndex int, _ int64) []byte {
		entry := protocol.ScanEntry{Key: "tiles/key", State: state, Confirmed: id, Held: 1 << serverIndex}
		return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0], Entries: []protocol.ScanEntry{entry}})
	})
	prober := NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	for removedCount, expected := range map[int]Loss{
		4: {},
		5: {DependentObjects: 1, DependentKeys: []string{"tiles/key"}, RequiredServers: []string{"a", "b", "c", "d", "e"}},
	} {
		cluster := &health.Cluster{Map: m, Nodes: health.ListNodes(m), Partitions: []health.Partition{{Voters: protocol.AllSlots}}}
		for index := range cluster.Nodes {
			cluster.Nodes[index].Status = new(admin.StorageStatus)
			if index < removedCount {
				cluster.Nodes[index].State = placement.StateRemoved
			}
		}
		var loss Loss
		require.NoError(t, prober.scanKeys(t.Context(), cluster, 0, nil, func(UnreadableKey) bool { return false },
			func(key string) { loss.addDependentKeys(cluster, 0, []string{key}) }))
		require.Equal(t, expected, loss, "removed_count=%d", removedCount)
	}
}

func TestKeyWhoseServerPausesDuringOneReadIsNotUnreadable(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	entries := []protocol.ScanEntry{{Key: "key", State: protocol.State{ID: id, Marker: &protocol.Marker{Size: 1}}}}
	store := &controltest.FailingStore{Errs: append(slices.Repeat([]error{protocol.ErrDeadline}, MaxReadAttempts), nil)}
	scanner := partitionScanner{examined: map[string]bool{}, store: store}
	require.NoError(t, scanner.examineKeys(t.Context(), entries, func(UnreadableKey) bool { return false }))
}

func TestKeyWhoseReadsTimeOutMayRecover(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	entries := []protocol.ScanEntry{{Key: "key", State: protocol.State{ID: id, Marker: &protocol.Marker{Size: 1}}}}
	for refusal, expectedStep := range map[protocol.Refusal]string{protocol.ErrDeadline: "slow or unreachable", protocol.ErrFewFragments: "^$"} {
		scanner := partitionScanner{examined: map[string]bool{}, store: &controltest.FailingStore{Errs: slices.Repeat([]error{refusal}, 2*MaxReadAttempts)}}
		require.ErrorIs(t, scanner.examineKeys(t.Context(), entries, func(key UnreadableKey) bool {
			require.Regexp(t, expectedStep, key.RecoveryStep)
			return false
		}), errScanStopped)
	}
}

func TestStoppedRemovedServerCountsAsLostOnlyAfterAnAcceptedLoss(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	// Only the first 10 servers have a fragment.
	m := startFakeServers(t, func(m *placement.Map, serverIndex int, _ int64) []byte {
		entry := protocol.ScanEntry{Key: "tiles/key", State: protocol.State{ID: id, Marker: &protocol.Marker{Size: protocol.MaxCopySize + 1}}, Confirmed: id}
		if serverIndex < protocol.DataFragmentCount {
			entry.Held = 1 << serverIndex
		}
		return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0], Entries: []protocol.ScanEntry{entry}})
	})
	prober := NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	cluster := buildReportingCluster(m)
	listLostKeys := func(silent ...protocol.NodeID) (keys []string) {
		require.NoError(t, prober.scanUnreadable(t.Context(), cluster, 0, nil, func(key UnreadableKey) bool {
			if assessRecovery(cluster, key, silent).RecoveryStep == "" {
				keys = append(keys, key.Key)
			}
			return true
		}))
		return keys
	}
	cluster.Nodes[0].State = placement.StateRemoved
	require.Empty(t, listLostKeys())
	cluster.Nodes[0].Status = nil
	require.Empty(t, listLostKeys(1))
	cluster.Nodes[0].IsAbandoned = true
	require.Equal(t, []string{"tiles/key"}, listLostKeys(1))
}

// buildReportingCluster returns the model of m in which every server is up.
func buildReportingCluster(m *placement.Map) *health.Cluster {
	cluster := &health.Cluster{Map: m, Nodes: health.ListNodes(m), Partitions: []health.Partition{{Voters: protocol.AllSlots &^ 1}}}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Status, cluster.Nodes[index].Condition = new(admin.StorageStatus), health.ConditionUp
	}
	return cluster
}

func TestHungRemovedServerIsOnlyInspected(t *testing.T) {
	m := startFakeHandlers(t, func(m *placement.Map, serverIndex int, payload []byte) []byte {
		request, err := wire.DecodeScanRequest(payload)
		assert.NoError(t, err)
		assert.Equal(t, serverIndex == 0, request.IsInspection, "server_index=%d", serverIndex)
		return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0]})
	})
	prober := NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	cluster := buildReportingCluster(m)
	cluster.Nodes[0].State, cluster.Nodes[0].Condition = placement.StateRemoved, health.ConditionFailing
	require.NoError(t, prober.scanUnreadable(t.Context(), cluster, 0, nil, func(UnreadableKey) bool { return true }))
}

func TestAbandonedHoldersWithdrawTheirVotesOrAreDeclaredStopped(t *testing.T) {
	var isRecorded, hasWithdrawn [protocol.SlotCount]atomic.Bool
	m := startFakeHandlers(t, func(m *placement.Map, serverIndex int, payload []byte) []byte {
		_, epoch, err := wire.DecodeWithdrawVotes(payload)
		hasWithdrawn[serverIndex].Store(err == nil && epoch == m.Partitions[0].Epoch && isRecorded[serverIndex].Load())
		return wire.AppendAcceptLossReply(nil, err)
	})
	next := m.Clone()
	next.Partitions[0].Epoch++
	for slot, id := range m.Partitions[0].Nodes {
		if id <= 2 {
			next.Partitions[0].Nodes[slot] = protocol.SlotCount + id
		}
	}
	// Server a runs, and server b is stopped: another server answers at its address.
	m.Nodes[1].Address = m.Nodes[2].Address
	cluster := buildReportingCluster(m)
	cluster.Nodes[1].Status = nil
	prober := NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	record := func(_ context.Context, id protocol.NodeID, withdrawal control.Withdrawal) error {
		isRecorded[id-1].Store(withdrawal == control.Withdrawal{Partition: 0, Epoch: m.Partitions[0].Epoch})
		return nil
	}
	require.ErrorContains(t, prober.withdrawVotes(t.Context(), cluster, next, record), "b has not withdrawn its votes")
	cluster.Nodes[1].IsAbandoned = true
	require.NoError(t, prober.withdrawVotes(t.Context(), cluster, next, record))
	for index := range hasWithdrawn {
		require.Equal(t, index == 0, hasWithdrawn[index].Load(), "server_index=%d", index)
	}
}

func TestKeyIsLostOnlyIfNoServerCanRecoverIt(t *testing.T) {
	m := startFakeServers(t, nil)
	lacksFragment := health.KeyCondition{HasQuorum: true, FragmentCount: 9}
	for name, test := range map[string]struct {
		downState      placement.NodeState
		isAbandoned    bool
		clusterVersion format.Version
		condition      health.KeyCondition
		expectedStep   string
	}{
		"active server":            {placement.StateActive, false, format.Version4, lacksFragment, "waits for a "},
		"dead server":              {placement.StateDead, false, format.Version4, lacksFragment, "waits for a "},
		"removed server":           {placement.StateRemoved, false, format.Version4, lacksFragment, "removed servers a, which do not respond"},
		"no quorum":                {placement.StateRemoved, true, format.Version4, health.KeyCondition{FragmentCount: 9}, "caught up"},
		"undecided intact version": {placement.StateRemoved, true, format.Version4, health.KeyCondition{HasQuorum: true, FragmentCount: 10}, "caught up"},
		"lost":                     {placement.StateRemoved, true, format.Version4, lacksFragment, "^$"},
		"lost at version 3":        {placement.StateRemoved, false, format.Version3, lacksFragment, "^$"},
	} {
		m.ClusterVersion = test.clusterVersion
		cluster := buildReportingCluster(m)
		node := &cluster.Nodes[0]
		node.State, node.IsAbandoned, node.Status, node.Condition = test.downState, test.isAbandoned, nil, health.ConditionDown
		key := assessRecovery(cluster, UnreadableKey{KeyCondition: test.condition}, nil)
		require.Regexp(t, test.expectedStep, key.RecoveryStep, name)
		require.Equal(t, test.isAbandoned || test.clusterVersion == format.Version3, slices.Contains(key.AbandonedServers, "a"), name)
	}
}

// The store of the scan sends nothing to a server that was silent at the start, so it cannot find a whole copy there.
func TestKeyIsNotLostIfARemovedServerStartsDuringTheScan(t *testing.T) {
	cluster := buildReportingCluster(startFakeServers(t, nil))
	cluster.Nodes[0].State = placement.StateRemoved
	key := assessRecovery(cluster, UnreadableKey{KeyCondition: health.KeyCondition{HasQuorum: true, FragmentCount: 9}}, []protocol.NodeID{1})
	require.Contains(t, key.RecoveryStep, "removed servers a,")
}
