package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/faultfs"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// countRefusedLands writes new objects until their fragments take 73% of the disk of one server, which takes about 3 s.
func countRefusedLands(t *testing.T, sendsCopies bool) (refusedCount int) {
	const diskBytes, fragmentBytes = 32 << 20, 40_000
	f := newFixture(t)
	fileSystem := faultfs.Wrap(f.FS)
	fileSystem.CapacityBytes.Store(diskBytes)
	f.Stop()
	f.FS = fileSystem
	f.Start(protocol.ReplicaVoter)
	fragment, wholeCopy := newFragment(1, fragmentBytes), newFragment(1, protocol.DataFragmentCount*fragmentBytes)
	for index := range diskBytes * 73 / 100 / fragmentBytes {
		time.Sleep(4 * time.Millisecond)
		land, commit := newLand(1, 0, fragment), newCommit(1)
		if sendsCopies && index%protocol.SlotCount == 0 {
			land.Fragment.Data, land.Fragment.HasCopy = wholeCopy, true
		}
		land.Key = fmt.Sprint(testKey, index)
		if f.sendRequest(land).Status != protocol.StatusOK {
			refusedCount++
			continue
		}
		commit.Key, commit.State.Marker.Size = land.Key, int64(len(wholeCopy))
		f.requireOK(commit)
		confirm := protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: commit.State.ID, Complete: true}
		require.NoError(t, f.GetStore().Apply(land.Key, 0, &confirm, nil))
	}
	return refusedCount
}

// A server begins to discard copies only above minDiscardingShare, and each then keeps its space for the grace period.
func TestKnownIssueWholeCopiesRefuseFragmentsThatFit(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) { require.Zero(t, countRefusedLands(t, false)) })
	virtualtime.Test(t, func(t *testing.T) {
		refusedCount := countRefusedLands(t, true)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, refusedCount) })
	})
}
