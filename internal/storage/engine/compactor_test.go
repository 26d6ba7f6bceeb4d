package engine

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestActivityMeterCountsRetiredBytesInFullAndDecaysThem(t *testing.T) {
	const retiredBytes = 1 << 20
	var meter activityMeter
	meter.isIdle(time.Second, 0, retiredBytes, time.Hour)
	require.EqualValues(t, retiredBytes, meter.getRecentBytes())
	meter.isIdle(time.Second+time.Minute, 0, 3*retiredBytes, time.Hour)
	require.InDelta(t, retiredBytes/math.E+2*retiredBytes, meter.getRecentBytes(), 1)
}
