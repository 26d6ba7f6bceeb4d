package control

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/control/health"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/knownissue"
)

// startFakeServers returns a map of one partition, whose holders answer all requests with buildReply.
func startFakeServers(t *testing.T, buildReply func(m *placement.Map, serverIndex int, requestCount int64) []byte) *placement.Map {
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
		var requestCount atomic.Int64
		server := rpc.NewServer(rpc.ServerConfig{ClusterID: m.ClusterID, NodeID: uint32(index + 1), Credentials: testCredentials},
			rpc.HandlerFunc(func(call rpc.Call, _ []byte) { call.Reply(rpc.Bytes(buildReply(m, index, requestCount.Add(1)))) }))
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
	for name, store := range map[string]object.Store{"with store": &failingStore{errs: []error{nil}}, "without store": nil} {
		t.Run(name, func(t *testing.T) {
			// Only server 0 answers the first query after the overwrite.
			m := startFakeServers(t, func(m *placement.Map, serverIndex int, requestCount int64) []byte {
				reply := protocol.ScanReply{Assignment: m.Partitions[0], Entries: buildEntries(2, serverIndex)}
				if serverIndex > 0 && requestCount == 1 {
					reply.Entries = buildEntries(1, serverIndex)
				}
				return wire.AppendScanReply(nil, &reply)
			})
			client := rpc.NewClient(rpc.ClientConfig{ClusterID: m.ClusterID, Credentials: testCredentials})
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

// movedStore has its fragments on the server with node_id=15.
type movedStore struct {
	object.Store
	*MapCache
}

func (s movedStore) Get(object.GetRequest) (object.Object, error) {
	if s.GetMap().GetNode(protocol.SlotCount+1) == nil {
		return object.Object{}, protocol.Refusal("too few fragments")
	}
	return object.Object{}, nil
}

func TestKeyThatMovesDuringTheScanIsNotUnreadable(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	mapCache, err := c.LoadMapCache(ctx)
	require.NoError(t, err)
	c.startServers(c.ChangeNodes(ctx, NodeChanges{Add: c.createServers(1)}))
	isReadable, err := checkReadable(ctx, movedStore{MapCache: mapCache}, "key")
	require.NoError(t, err)
	require.True(t, isReadable)
}

func TestScanFindsTheKeysThatDependOnRemovedServers(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	state := protocol.State{ID: id, Marker: &protocol.Marker{Size: protocol.MaxCopySize + 1}}
	m := startFakeServers(t, func(m *placement.Map, serverIndex int, _ int64) []byte {
		entry := protocol.ScanEntry{Key: "tiles/key", State: state, Confirmed: id, Held: 1 << serverIndex}
		return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0], Entries: []protocol.ScanEntry{entry}})
	})
	prober := newOperatorProber(testCredentials)
	defer prober.close()
	for removedCount, expected := range map[int]Loss{
		4: {},
		5: {DependentObjects: 1, DependentKeys: []string{"tiles/key"}, RequiredServers: []string{"a", "b", "c", "d", "e"}},
	} {
		cluster := &health.Cluster{Map: m, Nodes: health.ListNodes(m), Partitions: []health.Partition{{Voters: protocol.AllSlots}}}
		for index := range cluster.Nodes {
			if cluster.Nodes[index].Status = new(admin.StorageStatus); index < removedCount {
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
	store := &failingStore{errs: append(slices.Repeat([]error{protocol.ErrDeadline}, maxReadAttempts), nil)}
	scanner := partitionScanner{examined: map[string]bool{}, store: store}
	require.NoError(t, scanner.examineKeys(t.Context(), entries, func(UnreadableKey) bool { return false }))
}

func TestKeyWhoseReadsTimeOutMayRecover(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	entries := []protocol.ScanEntry{{Key: "key", State: protocol.State{ID: id, Marker: &protocol.Marker{Size: 1}}}}
	for refusal, expectedStep := range map[protocol.Refusal]string{protocol.ErrDeadline: "slow or unreachable", protocol.ErrFewFragments: "^$"} {
		scanner := partitionScanner{examined: map[string]bool{}, store: &failingStore{errs: slices.Repeat([]error{refusal}, 2*maxReadAttempts)}}
		require.ErrorIs(t, scanner.examineKeys(t.Context(), entries, func(key UnreadableKey) bool {
			require.Regexp(t, expectedStep, key.RecoveryStep)
			return false
		}), errScanStopped)
	}
}

func TestKnownIssueStoppedRemovedServerCountsAsLost(t *testing.T) {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	// Only the first 10 servers have a fragment.
	m := startFakeServers(t, func(m *placement.Map, serverIndex int, _ int64) []byte {
		entry := protocol.ScanEntry{Key: "tiles/key", State: protocol.State{ID: id, Marker: &protocol.Marker{Size: protocol.MaxCopySize + 1}}, Confirmed: id}
		if serverIndex < protocol.DataFragmentCount {
			entry.Held = 1 << serverIndex
		}
		return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0], Entries: []protocol.ScanEntry{entry}})
	})
	prober := newOperatorProber(testCredentials)
	defer prober.close()
	cluster := &health.Cluster{Map: m, Nodes: health.ListNodes(m), Partitions: []health.Partition{{Voters: protocol.AllSlots &^ 1}}}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Status, cluster.Nodes[index].Condition = new(admin.StorageStatus), health.ConditionUp
	}
	listLostKeys := func() (keys []string) {
		require.NoError(t, prober.scanUnreadable(t.Context(), cluster, 0, nil, func(key UnreadableKey) bool {
			if assessRecovery(cluster, key).RecoveryStep == "" {
				keys = append(keys, key.Key)
			}
			return true
		}))
		return keys
	}
	cluster.Nodes[0].State = placement.StateRemoved
	require.Empty(t, listLostKeys())
	cluster.Nodes[0].Status = nil
	lostKeys := listLostKeys()
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, lostKeys) })
}

func TestKnownIssueHungRemovedServerFailsTheScan(t *testing.T) {
	t.Parallel()
	m := startFakeServers(t, func(m *placement.Map, serverIndex int, _ int64) []byte {
		if serverIndex == 0 {
			<-t.Context().Done()
		}
		return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0]})
	})
	prober := newOperatorProber(testCredentials)
	defer prober.close()
	cluster := &health.Cluster{Map: m, Nodes: health.ListNodes(m), Partitions: []health.Partition{{Voters: protocol.AllSlots &^ 1}}}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Status, cluster.Nodes[index].Condition = new(admin.StorageStatus), health.ConditionUp
	}
	cluster.Nodes[0].State, cluster.Nodes[0].Condition = placement.StateRemoved, health.ConditionFailing
	err := prober.scanUnreadable(t.Context(), cluster, 0, nil, func(UnreadableKey) bool { return true })
	require.ErrorContains(t, err, m.Nodes[0].Address)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func TestKeyIsLostOnlyIfNoServerCanRecoverIt(t *testing.T) {
	m := startFakeServers(t, nil)
	for name, test := range map[string]struct {
		downState    placement.NodeState
		condition    health.KeyCondition
		expectedStep string
	}{
		"active server":            {placement.StateActive, health.KeyCondition{HasQuorum: true, FragmentCount: 9}, "waits for a "},
		"dead server":              {placement.StateDead, health.KeyCondition{HasQuorum: true, FragmentCount: 9}, "waits for a "},
		"no quorum":                {placement.StateRemoved, health.KeyCondition{FragmentCount: 9}, "caught up"},
		"undecided intact version": {placement.StateRemoved, health.KeyCondition{HasQuorum: true, FragmentCount: 10}, "caught up"},
		"lost":                     {placement.StateRemoved, health.KeyCondition{HasQuorum: true, FragmentCount: 9}, "^$"},
	} {
		cluster := &health.Cluster{Map: m, Nodes: health.ListNodes(m), Partitions: []health.Partition{{Voters: protocol.AllSlots &^ 1}}}
		cluster.Nodes[0].State = test.downState
		for index := 1; index < len(cluster.Nodes); index++ {
			cluster.Nodes[index].Status, cluster.Nodes[index].Condition = new(admin.StorageStatus), health.ConditionUp
		}
		key := assessRecovery(cluster, UnreadableKey{KeyCondition: test.condition})
		require.Regexp(t, test.expectedStep, key.RecoveryStep, name)
		require.Equal(t, test.downState == placement.StateRemoved, slices.Contains(key.AbandonedServers, "a"), name)
	}
}
