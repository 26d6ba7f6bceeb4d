package statelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/diskio"
)

func TestTailKeepsUncommittedBytesAndBoundsTheOthers(t *testing.T) {
	const memoryBytes, firstPosition = 8 * diskio.BlockBytes, 3*diskio.BlockBytes + 12
	random, expected, log := rand.New(rand.NewPCG(1, 2)), make([]byte, firstPosition), newTail(memoryBytes)
	log.start, log.end = firstPosition, firstPosition
	committed := Range{Start: firstPosition, End: firstPosition}
	for range 2000 {
		if random.IntN(20) == 0 {
			committed.End = log.end
			committed.Start += random.Int64N(committed.End-committed.Start+1) / int64(1+random.IntN(8))
			log.trimChunks(committed)
			require.LessOrEqual(t, log.getMemoryBytes(), min(memoryBytes, committed.End-committed.Start+2*diskio.BlockBytes))
		}
		data := make([]byte, random.IntN(2*diskio.BlockBytes))
		for index := range data {
			data[index] = byte(random.Uint32())
		}
		log.appendBytes(data, committed.End)
		expected = append(expected, data...)
		require.LessOrEqual(t, log.start, committed.End)
		actual := make([]byte, log.end-log.start)
		log.copyBytes(actual, log.start)
		require.True(t, string(expected[log.start:]) == string(actual), "start=%d end=%d", log.start, log.end)
	}
}
