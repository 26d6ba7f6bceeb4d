package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskWaitsForStartingDisksButNotForAStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var barrier startBarrier
		measureWait := func(openTime time.Duration) time.Duration {
			waitForOthers, withdraw := barrier.addDisk()
			defer withdraw()
			time.Sleep(openTime)
			start := time.Now()
			waitForOthers()
			return time.Since(start)
		}
		require.Zero(t, measureWait(time.Second))

		_, withdrawSlowDisk := barrier.addDisk()
		time.AfterFunc(5*time.Second, withdrawSlowDisk)
		require.Equal(t, time.Second, measureWait(4*time.Second))

		barrier.addDisk()
		require.Equal(t, 4*time.Second, measureWait(4*time.Second))
		require.Equal(t, minBarrierTimeout, measureWait(time.Millisecond))
	})
}
