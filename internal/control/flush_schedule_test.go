package control

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProxyFlushesAChangeOnlyAfterItsAuthorHadTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule flushSchedule
		require.True(t, schedule.isDue(0), "at the start")
		schedule.recordFlush(nil)
		require.False(t, schedule.isDue(1))
		time.Sleep(logTimeout - time.Millisecond)
		require.False(t, schedule.isDue(1))
		time.Sleep(logTimeout + time.Millisecond)
		require.True(t, schedule.isDue(1))
		schedule.recordFlush(errors.New("unavailable"))
		time.Sleep(logTimeout)
		require.True(t, schedule.isDue(1))
		schedule.recordFlush(nil)
		time.Sleep(logTimeout)
		require.False(t, schedule.isDue(1))
	})
}
