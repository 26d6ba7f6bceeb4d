package storage_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

func TestReadsShareTheVerificationOfALargeFragment(t *testing.T) {
	const pieceCount, pieceBytes, readCount = 32, 1 << 20, 200
	f := newFixture(t)
	f.writeVersion(1, newFragment(1, 100))
	f.requireOK(protocol.Request{Kind: protocol.RequestCommit, State: newState(1), Confirmed: newState(1).ID})
	for index := range int64(pieceCount) {
		land := newLand(2, 0, newFragment(2, pieceBytes))
		land.Fragment.Offset, land.Fragment.More = index*pieceBytes, index < pieceCount-1
		f.requireOK(land)
	}
	f.Stop()
	var disk sync.RWMutex
	var segmentReadCount atomic.Int64
	f.FS = errorfs.Wrap(f.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
			disk.RLock()
			defer disk.RUnlock()
			segmentReadCount.Add(1)
		}
		return nil
	}))
	f.Start(protocol.ReplicaVoter)
	startCount := segmentReadCount.Load()

	probe, replies := newRead(protocol.Fetch{}), make(chan protocol.Reply, readCount)
	probe.Verify = true
	func() {
		disk.Lock()
		defer disk.Unlock()
		for range readCount {
			require.NoError(t, f.GetPeer().Call(rpc.LaneInteractive, f.encodeRequest(probe), rpc.ReceiverFunc(func(_ uint32, payload []byte, err error) {
				var reply protocol.Reply
				if err != nil || wire.DecodeReply(payload, &reply) != nil {
					reply.Status = protocol.StatusFailed
				}
				replies <- reply
			}), 0))
		}
		// A window needs a worker, and its unknown stream no disk.
		require.NotEqual(t, protocol.StatusOverloaded, f.readWindow(1, 0, 10).Status)
	}()
	for range readCount {
		if reply := <-replies; reply.Status == protocol.StatusOK {
			require.Len(t, reply.Inventory, 1)
		}
	}
	require.True(t, f.requireOK(probe).IsVerified)
	require.Less(t, segmentReadCount.Load()-startCount, int64(4*pieceCount))
}
