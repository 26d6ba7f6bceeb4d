package proxy

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

func TestSlowServerDoesNotPaceParts(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const replyDelay = time.Second
		p, cluster := newSmallProxy(t, t.TempDir())
		cluster.Nodes[0].Faults.SetSettings(fault.Settings{ReplyDelayMilliseconds: replyDelay.Milliseconds()})
		start := time.Now()
		request, whole := putParts(t, p, pieceLength, pieceLength, pieceLength)
		require.Less(t, time.Since(start), replyDelay)
		require.NoError(t, p.Compose(request))
		checkContent(t, p, request.Key, whole, func(int) {})
	})
}

// countLiveBytes returns the size of the live records of the running servers.
func countLiveBytes(t *testing.T, cluster *storagetest.Cluster) (byteCount int64) {
	for _, node := range cluster.Nodes {
		if node.Server != nil {
			require.NoError(t, node.Barrier())
			byteCount += node.GetStore().GetStats().LiveBytes
		}
	}
	return byteCount
}

func TestCompletionEncodesOnlyThePartsThatLackAFragment(t *testing.T) {
	const partCount, partSize = 4, 2*pieceLength + 1000
	// The first stoppedCount slots are stopped from the part stopIndex on, and run again from startIndex on. The completion has the index partCount.
	for name, c := range map[string]struct{ stoppedCount, stopIndex, startIndex, expectedFragmentCount int }{
		"one is down throughout":      {1, 0, -1, 0},
		"four are down throughout":    {4, 0, -1, 0},
		"one stops after a part":      {1, 1, -1, 5},
		"two stop after all parts":    {2, partCount, -1, 2 * 5 * partCount},
		"one returns after two parts": {1, 0, 2, 2},
	} {
		for _, condition := range []*object.Condition{nil, {}} {
			virtualtime.Run(t, fmt.Sprint(name, condition != nil), func(t *testing.T) {
				p, cluster := newSmallProxy(t, t.TempDir())
				request, _ := putParts(t, p)
				var whole []byte
				for index := range partCount + 1 {
					for slot := range protocol.Slot(c.stoppedCount) {
						if node := cluster.GetHolder(request.Key, slot); index == c.stopIndex {
							node.Stop()
						} else if index == c.startIndex {
							node.Start(protocol.ReplicaVoter)
						}
					}
					// The proxy learns which servers are down.
					require.NoError(t, putBody(p, "b/tile", bytes.NewReader(nil), 0))
					if index < partCount {
						whole = append(whole, putPart(t, p, &request, true, partSize+index)...)
					}
				}
				request.Condition = condition
				previousBytes := countLiveBytes(t, cluster)
				require.NoError(t, p.Compose(request))
				const fragmentSize = partSize / protocol.DataFragmentCount
				require.InDelta(t, c.expectedFragmentCount*fragmentSize, countLiveBytes(t, cluster)-previousBytes, erasure.MaxChunkLength)
				requireFourToleratedLosses(t, p, cluster, request.Key)
				for _, part := range request.Sources {
					require.NoError(t, p.Delete(part.Key, nil))
				}
				for slot := protocol.Slot(c.stoppedCount); slot < protocol.MaxUnavailableSlots; slot++ {
					cluster.GetHolder(request.Key, slot).Stop()
				}
				checkContent(t, p, request.Key, whole, func(int) {})
			})
		}
	}
}
