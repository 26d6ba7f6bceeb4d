package operator

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/controltest"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// storedKey is a key with a fragment on each of the first intactCount servers, and a damaged one on the next damagedCount.
type storedKey struct {
	id                        protocol.HistoryID
	size                      int64
	intactCount, damagedCount int
}

func (k storedKey) buildEntry(key string, serverIndex int) protocol.ScanEntry {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	marker := &protocol.Marker{Size: k.size, Attributes: protocol.Envelope{HistoryID: k.id}.Wrap("")}
	entry := protocol.ScanEntry{Key: key, State: protocol.State{ID: id, Marker: marker}, Confirmed: id}
	if serverIndex < k.intactCount {
		entry.Held = 1 << serverIndex
	} else if serverIndex < k.intactCount+k.damagedCount {
		entry.Inventory = []protocol.InventoryEntry{{Version: id.Version.ID, Index: protocol.Slot(serverIndex)}}
	}
	return entry
}

// refusingStore fails every read for good.
type refusingStore struct{ object.Store }

func (refusingStore) Get(object.GetRequest) (object.Object, error) {
	return object.Object{}, protocol.ErrFewFragments
}

// findRecoverySteps returns the RecoveryStep of each unreadable key in a partition with stored, whose last removedCount servers are removed.
func findRecoverySteps(t *testing.T, stored map[string]storedKey, removedCount int) map[string]string {
	cluster := buildReportingCluster(startFakeHandlers(t, func(m *placement.Map, serverIndex int, payload []byte) []byte {
		request, err := wire.DecodeScanRequest(payload)
		require.NoError(t, err)
		reply, keys := protocol.ScanReply{Assignment: m.Partitions[0]}, request.Keys
		if len(keys) == 0 {
			keys = slices.Sorted(maps.Keys(stored))
		}
		for _, key := range keys {
			entry := protocol.ScanEntry{Key: key}
			if state, exists := stored[key]; exists {
				entry = state.buildEntry(key, serverIndex)
			}
			reply.Entries = append(reply.Entries, entry)
		}
		return wire.AppendScanReply(nil, &reply)
	}))
	for index := range removedCount {
		cluster.Nodes[protocol.SlotCount-1-index].State = placement.StateRemoved
	}
	prober := NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	steps := map[string]string{}
	require.NoError(t, prober.scanUnreadable(t.Context(), cluster, 0, refusingStore{}, func(key UnreadableKey) bool {
		steps[key.Key] = key.RecoveryStep
		return true
	}))
	return steps
}

const sizeWithoutCopy = protocol.MaxCopySize + 1

func TestDamagedFragmentsCountAsLostOnlyOnRemovedServers(t *testing.T) {
	stored := map[string]storedKey{
		"tiles/damaged": {size: sizeWithoutCopy, intactCount: 9, damagedCount: 5},
		"tiles/lost":    {size: sizeWithoutCopy, intactCount: 8, damagedCount: 1},
	}
	steps := findRecoverySteps(t, stored, 4)
	require.Contains(t, steps["tiles/damaged"], "cannot read their fragments")
	require.Empty(t, steps["tiles/lost"])
	require.Equal(t, map[string]string{"tiles/damaged": "", "tiles/lost": ""}, findRecoverySteps(t, stored, 5))
}

func TestVersionIsLostOnlyWithBothOfItsKeys(t *testing.T) {
	id, otherID := protocol.HistoryID{Nanos: 2, Nonce: 1}, protocol.HistoryID{Nanos: 3, Nonce: 1}
	build := func(id protocol.HistoryID, intactCount, damagedCount int) storedKey {
		return storedKey{id, sizeWithoutCopy, intactCount, damagedCount}
	}
	for name, test := range map[string]struct {
		head, entry  storedKey
		expectedStep string
	}{
		"readable head":      {build(id, 14, 0), build(id, 9, 0), "accept-loss"},
		"damaged head":       {build(id, 9, 1), build(id, 9, 0), "cannot read"},
		"other null version": {build(protocol.HistoryID{Nanos: 3}, 14, 0), build(protocol.HistoryID{}, 9, 0), "accept-loss"},
		"readable entry":     {build(id, 9, 0), build(id, 14, 0), "survives in the history"},
		"both are lost":      {build(id, 9, 0), build(id, 9, 0), "^$"},
		"newer head":         {build(otherID, 14, 0), build(id, 9, 0), "^$"},
	} {
		steps := findRecoverySteps(t, map[string]storedKey{"tiles/a": test.head, object.FormatEntryKey("tiles/a", test.entry.id): test.entry}, 0)
		require.NotEmpty(t, steps, name)
		for _, step := range steps {
			require.Regexp(t, test.expectedStep, step, name)
		}
	}
}

func TestEmptyObjectWithAMarkerIsNotLost(t *testing.T) {
	require.Empty(t, findRecoverySteps(t, map[string]storedKey{"tiles/empty": {intactCount: 9}}, 0))
}

func TestObjectOfADeletedBucketIsNotListedUnderItsSuccessor(t *testing.T) {
	contents := catalog.Contents{Buckets: map[string]*catalog.Bucket{"tiles": {Name: "tiles", ID: "NEW"}}}
	for storeKey, isOmitted := range map[string]bool{"tiles:NEW/a": false, "tiles:OLD/a": true, "tiles/a": true, "other:OLD/a": false} {
		require.Equal(t, isOmitted, describeOrphan(contents, storeKey) != "", storeKey)
		require.Equal(t, isOmitted, describeOrphan(contents, object.FormatEntryKey(storeKey, protocol.HistoryID{})) != "", storeKey)
	}
}
