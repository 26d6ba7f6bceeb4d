package group

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/history"
)

func TestBoundsContainTheLeadersTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rate := range []float64{0.9991, 1, 1.0009} {
		readLeader := func(local time.Duration) time.Duration { return time.Hour + time.Duration(rate*float64(local)) }
		var samples clockSamples
		for sent := time.Duration(0); sent < 10*time.Second; sent += sampleInterval {
			arrival := sent + time.Duration(random.Int64N(2e6))
			samples = append(samples, ClockSample{sent, readLeader(arrival), arrival + time.Duration(random.Int64N(1e5))})
		}
		for instant := time.Duration(0); instant < 10*time.Second; instant += 7 * time.Millisecond {
			earliest, latest := samples.getBounds(instant)
			require.LessOrEqual(t, earliest, readLeader(instant))
			require.GreaterOrEqual(t, latest, readLeader(instant))
			require.Less(t, latest-earliest, 2200*time.Microsecond)
		}
	}
}

func TestStaleReadOnAnotherGeneratorIsFound(t *testing.T) {
	const offset, millisecond = time.Minute, time.Millisecond
	// The overwrite ends at 40 ms, and the member's clock is known to within 2 ms.
	for readStart, violationCount := range map[time.Duration]int{41 * millisecond: 0, 43 * millisecond: 1} {
		log := history.NewLog()
		log.Append(&history.Operation{Kind: history.Put, Start: 10 * millisecond, End: 20 * millisecond, DataID: 1, TagID: 1})
		log.Append(&history.Operation{Kind: history.Put, Start: 30 * millisecond, End: 40 * millisecond, DataID: 2, TagID: 2})
		result := Result{
			Samples:    []ClockSample{{offset, 2 * millisecond, offset + 4*millisecond}},
			Operations: []history.Operation{{Kind: history.Get, Start: offset + readStart, End: offset + 50*millisecond, DataID: 1, TagID: 1}},
		}
		_, err := result.Merge(log, history.NewLog())
		require.NoError(t, err)
		require.Equal(t, violationCount, history.Check(log).ViolationCount)
	}
}
