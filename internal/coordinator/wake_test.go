package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlarmKeepsTheEarliestPendingTime(t *testing.T) {
	alarm.dueTime = 0
	t.Cleanup(func() { alarm.dueTime = 0 })
	setAlarm(2 * time.Hour)
	setAlarm(time.Hour)
	setAlarm(3 * time.Hour)
	require.InEpsilon(t, time.Hour, alarm.dueTime-getUptime(), 0.1)

	alarm.dueTime = getUptime()
	setAlarm(3 * time.Hour)
	require.InEpsilon(t, 3*time.Hour, alarm.dueTime-getUptime(), 0.1)
}
