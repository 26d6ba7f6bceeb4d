package transfer

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func TestLongDownloadsAreBoundedAndLeaveRoomForRangesAndOtherBuckets(t *testing.T) {
	const size = 2 << 20
	budget := NewBudget(16<<20, "")
	account := budget.GetAccount("b/layer", admission.PriorityInteractive)
	for range 4096 {
		require.NoError(t, account.reserveRelay(size))
	}
	download := &Download{account: account, marker: &protocol.Marker{Size: size}}
	require.ErrorIs(t, download.WriteRange(io.Discard, 0, size), object.ErrOverloaded)
	for range 200 {
		require.NoError(t, account.reserveRelay(256<<10))
		require.NoError(t, budget.GetAccount("other/layer", admission.PriorityInteractive).reserveRelay(size))
	}
}

func TestShortQueueForMemoryIsServedOnASlowMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := NewBudget(stripeMemory, "").GetAccount("b/tile", admission.PriorityInteractive)
		var transfers sync.WaitGroup
		for range 64 {
			transfers.Go(func() {
				if assert.NoError(t, account.reserve(stripeMemory, false)) {
					time.Sleep(100 * time.Millisecond)
					account.release(stripeMemory)
				}
			})
		}
		transfers.Wait()
	})
}

func TestOverdueReadsStayWithinTheAssemblyBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, readCount := NewAssemblyBudget(6*stripeMemory, t.TempDir()), 0
		for range 10 {
			var sink Sink
			sink.Reset(budget)
			if sink.WaitForMemory("b/tile", false) == nil {
				sink.MarkOverdue()
				readCount++
			}
		}
		require.Equal(t, 4, readCount)
	})
}

func TestReservationOfAnySizeIsReturnedOnce(t *testing.T) {
	budget := NewBudget(1<<20, "")
	for _, size := range []int{0, 1, 1000} {
		reservation, err := budget.GetAccount("b", admission.PriorityBulk).NewReservation(size)
		require.NoError(t, err)
		reservation.Release()
		reservation.Release()
		require.Zero(t, budget.memory.GetUsed(), "size=%d", size)
	}
}

func TestShortDocumentTakesNoPin(t *testing.T) {
	budget := NewBudget(1<<20, "")
	document := budget.GetAccount("b", admission.PriorityBulk).NewDocument()
	defer document.Close()
	for _, length := range []int{10_000, MaxUnbudgetedDocument - 10_000} {
		_, err := document.Write(make([]byte, length))
		require.NoError(t, err)
	}
	require.Zero(t, budget.pins.GetUsed())
}

func TestStartedTransfersWaitWhileTheQueueForMemoryAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := NewBudget(stripeMemory, "").GetAccount("b/layer", admission.PriorityInteractive)
		var transfers sync.WaitGroup
		for range 20 {
			transfers.Go(func() {
				if assert.NoError(t, account.reserve(stripeMemory, true)) {
					time.Sleep(resumeTimeout / 7)
					account.release(stripeMemory)
				}
			})
		}
		transfers.Wait()

		require.NoError(t, account.reserve(stripeMemory, true))
		start := time.Now()
		require.ErrorIs(t, account.reserve(stripeMemory, true), object.ErrOverloaded)
		require.Less(t, time.Since(start), resumeTimeout+time.Second)
	})
}
