package diskio

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledCallBoundsTheMissesOfThePageCache(t *testing.T) {
	var m CallMonitor
	require.True(t, m.admitRead())
	call, missCount := m.BeginCall(), 0
	for ; m.admitRead(); missCount++ {
		require.Less(t, missCount, 2*maxPeriodMissCount)
		m.missCount.Add(1)
	}
	m.EndCall(call)
	require.True(t, m.admitRead())
}
