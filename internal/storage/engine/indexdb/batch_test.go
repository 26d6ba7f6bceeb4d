package indexdb

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchSortsKeysStably(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var batch Batch
	for range 5000 {
		// Few distinct bytes give long common prefixes, trailing zeros and equal keys.
		key := make([]byte, random.IntN(4*keyWindowBytes))
		for index := range key {
			key[index] = byte(random.IntN(10) / 9)
		}
		batch.Set(key, []byte{1})
	}
	expected := slices.Clone(batch.records)
	slices.SortStableFunc(expected, func(x, y batchRecord) int { return bytes.Compare(batch.getKey(&x), batch.getKey(&y)) })
	batch.sortRecords(batch.records, 0)
	for index := range expected {
		require.Equal(t, expected[index].offset, batch.records[index].offset, "index=%d", index)
	}
}
