package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type leavingClient struct{ departure time.Time }

func (c leavingClient) IsCanceled() bool { return time.Now().After(c.departure) }

func TestWaitersWhoseClientsHaveLeftDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := newPacer(), time.Now()
		p.rate.Store(1)
		require.NoError(t, p.waitForAdmission(1, nil))
		var waiters sync.WaitGroup
		for range 100 {
			waiters.Go(func() { assert.ErrorIs(t, p.waitForAdmission(1, leavingClient{start}), ErrExpired) })
		}
		synctest.Wait()
		require.NoError(t, p.waitForAdmission(1, leavingClient{start.Add(time.Hour)}))
		waiters.Wait()
		require.Equal(t, time.Second, time.Since(start))
	})
}
