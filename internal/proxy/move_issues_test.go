package proxy

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// prepareMoves starts a cluster with moveCount spare servers. moveSlots gives them the first moveCount slots, and stops no server.
func prepareMoves(t *testing.T, moveCount int) (p *Proxy, cluster *storagetest.Cluster, moveSlots func()) {
	cluster = storagetest.StartCluster(t, protocol.SlotCount+moveCount, 1)
	p = newCachingProxy(cluster, 0)
	// This opens the connections, so that the next upload has no handoffs.
	require.NoError(t, putBody(p, "b/tile", bytes.NewReader(nil), 0))
	time.Sleep(time.Second)
	next, slot := cluster.GetMap().Clone(), 0
	for _, node := range cluster.Nodes {
		if _, isHolder := cluster.GetMap().Partitions[0].FindSlot(node.ID); !isHolder {
			next.Partitions[0].Nodes[slot] = node.ID
			next.Partitions[0].Epoch++
			slot++
		}
	}
	return p, cluster, sync.OnceFunc(func() {
		for _, node := range cluster.Nodes {
			node.PublishMap(next, protocol.ReplicaVoter)
		}
	})
}

// The probe directly precedes the proposal, so the replies to the proposal report the move.
func TestKnownIssueMoveDuringItsProposalRefusesALargeConditionalPut(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, _, moveSlots := prepareMoves(t, 1)
		body := generateBody(blockLength + pieceLength)
		_, err := p.Put(object.PutRequest{
			Key: "b/layer", Body: bytes.NewReader(body), Size: int64(len(body)), Condition: &object.Condition{},
			Client: probeObserver{onProbe: moveSlots}, Finish: func(uint64) (string, error) { return "", nil },
		})
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorContains(t, err, protocol.ErrUndecided.Error())
	})
}

func putDuringMoves(t *testing.T, moveCount int) error {
	const key = "b/layer"
	p, cluster, moveSlots := prepareMoves(t, moveCount)
	body := generateBody(blockLength + pieceLength)
	return putBody(p, key, newFaultingReader(cluster, key, body, uploadFault{blockLength + 5, 0, 1, func(*storagetest.Node) {
		time.Sleep(time.Second) // All servers acknowledge the earlier pieces meanwhile.
		moveSlots()
	}}), len(body))
}

func TestKnownIssueUploadFailsAfterFiveMovesBetweenTwoPieces(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		require.NoError(t, putDuringMoves(t, protocol.MaxUnavailableSlots))
		err := putDuringMoves(t, protocol.MaxUnavailableSlots+1)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorIs(t, err, object.ErrUnavailable)
	})
}
