package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestPartitionsAreSpreadEvenlyOnlyWithClients(t *testing.T) {
	const partitionCount, bucketCount, period = 128, 16, time.Second
	s := &Service{Config: Config{Node: 3}, pacer: newPacer(0)}
	countOffsets := func() (counts [bucketCount]int) {
		for id := range protocol.PartitionID(partitionCount) {
			counts[(&worker{service: s, id: id}).getOffset(period)*bucketCount/period]++
		}
		return counts
	}
	require.Equal(t, partitionCount, countOffsets()[0])

	s.pacer.recordLoad(2*minClientRate, 1, s.pacer.sampled.Add(time.Second))
	for _, count := range countOffsets() {
		require.InDelta(t, partitionCount/bucketCount, count, 2)
	}
}
