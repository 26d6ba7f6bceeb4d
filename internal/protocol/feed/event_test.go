package feed

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ecstore/internal/protocol"
)

func drawStateID(t *rapid.T) (id protocol.StateID) {
	numbers := rapid.SampledFrom([]uint64{0, 1, 2, 1 << 63, math.MaxUint64})
	id.Version.Timestamp, id.Version.Rank = protocol.NewDataTimestamp(rapid.Uint64Range(1, 2).Draw(t, "timestamp")), rapid.Uint64Range(0, 1).Draw(t, "rank")
	id.Version.ID[0] = 1
	for register := range id.Metadata {
		id.Metadata[register] = protocol.NewMetadataTimestamp(numbers.Draw(t, "nanos"), numbers.Draw(t, "writer"))
	}
	return id
}

func TestSequencerRisesWithEveryChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		before := drawStateID(t)
		after := before
		isChanged := after.Merge(new(drawStateID(t)))
		first, second := NewSequencer(&before), NewSequencer(&after)
		require.Equal(t, isChanged, bytes.Compare(first[:], second[:]) < 0)
	})
}
