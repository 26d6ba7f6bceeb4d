package heap

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var garbage []byte

func TestGarbageIsCollectedFarBelowTheLimit(t *testing.T) {
	Configure(t.Context(), 2<<30)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 2 * minGarbage >> 20 {
		garbage = make([]byte, 1<<20)
	}
	require.Eventually(t, func() bool {
		runtime.ReadMemStats(&after)
		return after.NumForcedGC > before.NumForcedGC && after.HeapAlloc < minGarbage+16<<20
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, after.NumGC-before.NumGC, after.NumForcedGC-before.NumForcedGC)
}
