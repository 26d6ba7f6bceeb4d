package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/read"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

// unconfirmingSender counts requests by their kind, and drops the confirms.
type unconfirmingSender struct {
	quorum.Sender
	counts map[protocol.RequestKind]int
}

func (s *unconfirmingSender) Send(slot protocol.Slot, tag quorum.Tag, request *protocol.Request) bool {
	s.counts[request.Kind]++
	return request.Kind == protocol.RequestConfirm || s.Sender.Send(slot, tag, request)
}

func TestNewCoordinatorVerifiesUnconfirmedHoldersByPings(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
		for _, node := range cluster.Nodes[protocol.CommitQuorum:] {
			node.Stop()
		}
		prepareRun := func(view *coordinator.Cluster) (*coordinator.Run, quorum.Route, map[protocol.RequestKind]int) {
			run := new(coordinator.Run)
			route := run.Prepare(view, "key", rpc.LaneInteractive, coordinator.PurposeWrite)
			sender := &unconfirmingSender{route.Sender, map[protocol.RequestKind]int{}}
			route.Sender = sender
			return run, route, sender.counts
		}
		run, route, _ := prepareRun(cluster.NewCoordinator(protocol.DefaultTiming))
		var deletion change.Delete
		deletion.Init(route, protocol.VersionID{1}, change.Origin{})
		require.NoError(t, run.Execute(&deletion))

		reader := cluster.NewCoordinator(protocol.DefaultTiming)
		for _, isFirstRead := range []bool{true, false} {
			run, route, counts := prepareRun(reader)
			var head read.Read
			head.Init(route, read.Options{})
			require.NoError(t, run.Execute(&head))
			require.Equal(t, protocol.VersionID{1}, head.Result().ID.Version.ID)
			require.Equal(t, isFirstRead, counts[protocol.RequestPing] > 0, "only unknown boots need pings")
			require.Zero(t, counts[protocol.RequestCommit], "the holders need no write-back")
		}
	})
}
