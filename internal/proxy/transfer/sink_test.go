package transfer

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func TestSinkBeyondItsBudgetVerifiesFragmentsAndFailsAsOverloaded(t *testing.T) {
	body := bytes.Repeat([]byte("tile"), 25_000)
	state := &protocol.State{Marker: &protocol.Marker{Size: int64(len(body)), Checksum: crc64nvme.Checksum(body)}}
	layout := erasure.NewLayout(state.Marker)
	stripe := layout.GetFirstStripe()
	var fragments erasure.Chunks
	stripe.Encode(&fragments, body)
	budget := NewAssemblyBudget(200_000)
	assembleObject := func(sink *Sink) ([]byte, error) {
		sink.Reset(budget)
		require.False(t, sink.AcceptFragment(0, state, &protocol.FragmentData{Index: 0, Data: fragments[13]}))
		for index := range protocol.Slot(protocol.DataFragmentCount) {
			require.True(t, sink.AcceptFragment(index, state, &protocol.FragmentData{Index: index, Data: fragments[index]}))
		}
		data, err := sink.DecodeObject(state)
		return data.GetBytes(), err
	}
	var first, second Sink
	_, err := assembleObject(&first)
	require.NoError(t, err)
	_, err = assembleObject(&second)
	require.ErrorIs(t, err, object.ErrOverloaded)
	first.Reset(nil)
	data, err := assembleObject(&second)
	require.NoError(t, err)
	require.Equal(t, body, data)
	second.Reset(nil)
	require.Zero(t, budget.used.Load())
}

func TestMoreReadsRunAtOnceWhenObjectsProveSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewAssemblyBudget(12 * stripeMemory)
		countConcurrentReads := func() (readCount int) {
			for ; ; readCount++ {
				var sink Sink
				sink.Reset(budget)
				if err := sink.WaitForMemory("b/tile", false); err != nil {
					require.ErrorIs(t, err, object.ErrOverloaded)
					return readCount
				}
				defer sink.Reset(nil)
			}
		}
		require.Equal(t, 4, countConcurrentReads())
		for range 9 {
			countConcurrentReads()
		}
		require.Greater(t, countConcurrentReads(), 16)
	})
}
