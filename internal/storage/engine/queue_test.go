package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/logrecord"
)

var bulkRecord = make([]byte, 1<<20)

// drainQueue pushes operations, and returns them in the order of the log, with the batch number of each.
func drainQueue(t *testing.T, operations []*operation) (ordered []*operation, batchNumbers map[*operation]uint64) {
	q, batchNumbers := &operationQueue{queuedBatch: queuedBatch{number: 1}}, map[*operation]uint64{}
	for _, o := range operations {
		require.NoError(t, q.push(o, 1<<30))
	}
	for !q.getStatus().isEmpty {
		require.True(t, q.getStatus().isUrgent)
		batch := q.take(queuedBatch{})
		require.NotEmpty(t, batch.operations)
		for _, o := range batch.operations {
			ordered, batchNumbers[o] = append(ordered, o), batch.number
			q.releaseBytes(o.queuedBytes)
		}
	}
	require.Len(t, batchNumbers, len(operations))
	require.Len(t, ordered, len(operations))
	return ordered, batchNumbers
}

func TestSmallChangeJoinsTheFirstGroupOfABacklogOfUploads(t *testing.T) {
	var operations []*operation
	for index := range 40 {
		operations = append(operations, &operation{Record: logrecord.Record{Kind: logrecord.KindPiece, Key: fmt.Sprint("layer", index)}, encoded: bulkRecord})
	}
	tile := &operation{Record: logrecord.Record{Kind: logrecord.KindFragment, Key: "tile"}, encoded: bulkRecord[:128<<10]}
	ordered, batchNumbers := drainQueue(t, append(operations, tile))
	require.EqualValues(t, 1, batchNumbers[tile])
	require.Less(t, slices.Index(ordered, tile), getGroupLength(ordered))
}

func TestQueueKeepsTheOrderOfEachKeyAndOfBarriers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		var operations []*operation
		entries := make([]entry, 20)
		for range 100 {
			keyIndex := random.IntN(len(entries))
			o := &operation{Record: logrecord.Record{Kind: logrecord.KindMutation, Key: fmt.Sprint(keyIndex)}, entry: &entries[keyIndex]}
			if choice := random.IntN(50); choice < 25 {
				o.Kind, o.encoded = logrecord.KindPiece, bulkRecord
			} else if choice == 25 {
				o.Kind = []logrecord.Kind{0, logrecord.KindComposition, logrecord.KindNamed}[random.IntN(3)]
			}
			operations = append(operations, o)
		}
		ordered, batchNumbers := drainQueue(t, operations)
		for index, o := range ordered {
			require.GreaterOrEqual(t, o.entry.queuedBatch, batchNumbers[o])
			for _, later := range ordered[index+1:] {
				if slices.Index(operations, later) < slices.Index(operations, o) {
					require.NotEqual(t, o.Key, later.Key)
					require.Subset(t, []logrecord.Kind{logrecord.KindMutation, logrecord.KindPiece}, []logrecord.Kind{o.Kind, later.Kind})
				}
			}
		}
	}
}
