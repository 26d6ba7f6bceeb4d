package heap

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChargedBytesLowerTheLimitByUpToHalf(t *testing.T) {
	const limit = 1 << 30
	original := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(original)
	Charge(limit / 4)
	require.Equal(t, original, debug.SetMemoryLimit(-1), "no limit has been set")
	SetLimit(limit)
	defer SetLimit(0)
	require.EqualValues(t, limit*3/4, debug.SetMemoryLimit(-1))
	Charge(limit)
	require.EqualValues(t, limit/2, debug.SetMemoryLimit(-1))
	Charge(-limit - limit/4)
	require.EqualValues(t, limit, debug.SetMemoryLimit(-1))
}
