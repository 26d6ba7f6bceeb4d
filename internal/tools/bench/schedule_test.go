package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstsMultiplyTheScheduledRate(t *testing.T) {
	burst, err := ParseBurst("at=2s,for=2s")
	require.NoError(t, err)
	bursts := []Burst{{Duration: time.Second, Factor: 0.5}, burst}
	require.NoError(t, validateBursts(bursts, 5*time.Second))
	s, countsBySecond := newSchedule(time.Second, 5*time.Second, 100, bursts), make([]int, 6)
	for index := range s.requestCount {
		countsBySecond[(s.getScheduledTime(index)+time.Microsecond)/time.Second]++
	}
	require.Equal(t, []int{0, 50, 100, 300, 300, 100}, countsBySecond)
	require.ErrorContains(t, validateBursts(bursts, 3*time.Second), "within duration=3s")
	require.ErrorContains(t, validateBursts([]Burst{burst, burst}, time.Minute), "must follow")
}
