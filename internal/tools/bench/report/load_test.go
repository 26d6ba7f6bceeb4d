package report

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/history"
)

func TestSlowLastRequestCountsOnlyForItsClient(t *testing.T) {
	// Four clients run for 1 s, and the request of one takes 5 s: 2 s at the mean.
	operations := []*history.Operation{{End: time.Second}, {End: time.Second}, {End: time.Second}, {End: 5 * time.Second}}
	phase := Phase{End: 5 * time.Second, Duration: time.Second, TimelineInterval: time.Second, ClientCount: 4}
	require.InDelta(t, 2, SummarizeLoad(phase, slices.Values(operations)).Throughput, 1e-9)
	phase.ClientCount = 0
	require.InDelta(t, 0.8, SummarizeLoad(phase, slices.Values(operations)).Throughput, 1e-9)
}
