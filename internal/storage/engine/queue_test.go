package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var bulkRecord = make([]byte, 1<<20)

// drainQueue pushes operations, and returns them in the order of the log, with the batch number of each.
func drainQueue(t *testing.T, operations []*operation) (ordered []*operation, batchNumbers map[*operation]uint64) {
	q, batchNumbers := &operationQueue{wakeup: newSignal(), queuedBatch: queuedBatch{number: 1}}, map[*operation]uint64{}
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
		operations = append(operations, &operation{record: record{kind: recordPiece, key: fmt.Sprint("layer", index)}, encoded: bulkRecord})
	}
	tile := &operation{record: record{kind: recordFragment, key: "tile"}, encoded: bulkRecord[:128<<10]}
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
			o := &operation{record: record{kind: recordMutation, key: fmt.Sprint(keyIndex)}, entry: &entries[keyIndex]}
			if choice := random.IntN(50); choice < 25 {
				o.kind, o.encoded = recordPiece, bulkRecord
			} else if choice == 25 {
				o.kind = []recordKind{0, recordComposition, recordNamed}[random.IntN(3)]
			}
			operations = append(operations, o)
		}
		ordered, batchNumbers := drainQueue(t, operations)
		for index, o := range ordered {
			require.GreaterOrEqual(t, o.entry.queuedBatch, batchNumbers[o])
			for _, later := range ordered[index+1:] {
				if slices.Index(operations, later) < slices.Index(operations, o) {
					require.NotEqual(t, o.key, later.key)
					require.Subset(t, []recordKind{recordMutation, recordPiece}, []recordKind{o.kind, later.kind})
				}
			}
		}
	}
}
