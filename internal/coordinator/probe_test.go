package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

func TestOnlyReadsAvoidARebuildingServer(t *testing.T) {
	f := newFixture(t, 0)
	node := f.run.Nodes[12]
	for _, isRebuilding := range []bool{true, false} {
		node.pings.lastEvent = getUptime() + time.Hour
		(*pingReceiver)(node).Receive(0, wire.AppendPingReply(nil, wire.PingReply{IsVoter: true, IsRebuilding: isRebuilding}), nil)
		node.pings.isRunning.Store(true)
		require.Equal(t, isRebuilding, f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeRead).Slow.Contains(12))
		require.Zero(t, f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeWrite).Slow)
	}
}
