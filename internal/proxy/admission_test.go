package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdmissionAbsorbsABurstAndShedsALastingBacklog(t *testing.T) {
	now := time.Second
	a := &admission{sustainedLimit: 100, getUptime: func() time.Duration { return now }}
	fill := func() int64 {
		for a.acquire() == nil {
		}
		return a.active.Load()
	}
	drainTo := func(count int64) {
		for a.active.Load() > count {
			a.release()
		}
	}
	require.EqualValues(t, maxActive, fill())
	now += 2 * burstDuration
	drainTo(50)
	require.EqualValues(t, 100, fill())
	drainTo(25)
	require.EqualValues(t, maxActive, fill())
}
