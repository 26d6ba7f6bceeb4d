package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

const laggingSlots protocol.SlotSet = 0b111

func TestWriteAvoidsLaggingServersBesideTwoSlowSyncs(t *testing.T) {
	f := newFixture(t, 0)
	f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeWrite)
	for slot, node := range f.run.Nodes[:protocol.MaxUnavailableSlots+1] {
		latency := time.Millisecond
		if laggingSlots.Contains(protocol.Slot(slot)) {
			latency = 200 * time.Millisecond
		}
		node.setConditions(conditionSlowWrites, true)
		// The observation stays recent however long this test takes.
		node.latencies[classWrite].observeLatency(latency, getUptime()+time.Hour)
	}
	require.Equal(t, laggingSlots, f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeWrite).Slow)
}

func TestBulkWriteAvoidsServersThatAreUsuallyLate(t *testing.T) {
	f := newFixture(t, 0)
	f.run.Prepare(f.cluster, "key", rpc.LaneBulk, PurposeWrite)
	for slot := range laggingSlots.All() {
		f.run.Nodes[slot].latencies[classBulk].observeLatency(900*time.Millisecond, getUptime()+time.Hour)
	}
	require.Equal(t, laggingSlots, f.run.Prepare(f.cluster, "key", rpc.LaneBulk, PurposeWrite).Slow)
	require.Zero(t, f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeWrite).Slow)

	for slot := range laggingSlots.All() {
		f.run.Nodes[slot].latencies[classBulk].observedAt.Store(int64(getUptime() - congestionDuration))
	}
	require.Zero(t, f.run.Prepare(f.cluster, "key", rpc.LaneBulk, PurposeWrite).Slow, "the latencies are outdated")
}
