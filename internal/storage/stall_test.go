package storage_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// The disks of a host share the goroutine that reads a connection, and that goroutine answers pings.
func TestStalledDiskNeverBlocksTheConnection(t *testing.T) {
	f := newFixture(t)
	var disk sync.RWMutex
	f.writeVersion(1, newFragment(1, 100_000))
	f.Stop()
	f.FS = errorfs.Wrap(f.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// For a file in memory, ReadAt stands for the read of the page cache that never waits.
		if operation.Kind != errorfs.OpFileReadAt {
			disk.RLock()
			defer disk.RUnlock()
		}
		return nil
	}))
	f.Start(protocol.ReplicaVoter)
	f.requireOK(newRead(fetchDurable))
	disk.Lock()
	defer disk.Unlock()

	piece := newLand(3, 0, newFragment(3, 100_000))
	piece.Fragment.More = true
	requests := []protocol.Request{
		newRead(fetchDurable), newLand(2, 0, newFragment(2, 100_000)), piece, newCommit(2), {Kind: protocol.RequestConfirm, State: newState(1)},
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for index := range 400 {
		messages := []rpc.Bytes{
			wire.AppendStreamWindow(nil, wire.StreamWindow{Stream: 1, Version: protocol.VersionID{1}, Length: 1000}), wire.AppendStreamClose(nil, 1),
		}
		for _, request := range requests {
			if index%2 == 1 {
				request.Key = fmt.Sprint(testKey, index)
			}
			messages = append(messages, f.encodeRequest(request))
		}
		for _, message := range messages {
			require.NoError(t, f.GetPeer().Call(rpc.LaneInteractive, message, rpc.ReceiverFunc(func(uint32, []byte, error) {}), 0))
		}
		_, err := f.GetPeer().Exchange(ctx, rpc.LaneInteractive, rpc.Bytes(wire.AppendPing(nil)))
		require.NoError(t, err)
	}
}
