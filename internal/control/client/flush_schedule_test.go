package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalogdb"
)

func TestProxyFlushesAChangeOnlyAfterItsAuthorHadTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule flushSchedule
		require.True(t, schedule.isDue(0), "at the start")
		schedule.recordFlush(nil)
		require.False(t, schedule.isDue(1))
		time.Sleep(catalogdb.LogTimeout - time.Millisecond)
		require.False(t, schedule.isDue(1))
		time.Sleep(catalogdb.LogTimeout + time.Millisecond)
		require.True(t, schedule.isDue(1))
		schedule.recordFlush(errors.New("unavailable"))
		time.Sleep(catalogdb.LogTimeout)
		require.True(t, schedule.isDue(1))
		schedule.recordFlush(nil)
		time.Sleep(catalogdb.LogTimeout)
		require.False(t, schedule.isDue(1))
	})
}
