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

func encodeObject(body []byte) (state *protocol.State, fragments erasure.Chunks) {
	state = &protocol.State{Marker: &protocol.Marker{Size: int64(len(body)), Checksum: crc64nvme.Checksum(body)}}
	layout := erasure.NewLayout(state.Marker)
	stripe := layout.GetFirstStripe()
	stripe.Encode(&fragments, body)
	return state, fragments
}

func TestSpooledSinkHoldsNoMemoryAndVerifiesItsFile(t *testing.T) {
	budget := NewAssemblyBudget(4*stripeMemory, t.TempDir())
	var first, spooled Sink
	first.Reset(budget)
	require.NoError(t, first.WaitForMemory("b/tile", true))
	bodies := [][]byte{bytes.Repeat([]byte("full"), erasure.MaxStripeLength/4), []byte("tile"), {}}
	receiveVersions := func() (states []*protocol.State) {
		spooled.Reset(budget)
		require.NoError(t, spooled.WaitForMemory("b/tile", true))
		for versionIndex, body := range bodies {
			state, fragments := encodeObject(body)
			state.ID.Version.ID[0] = byte(versionIndex)
			for index := protocol.Slot(protocol.MaxUnavailableSlots); index < protocol.SlotCount; index++ {
				require.True(t, spooled.AcceptFragment(index, state, &protocol.FragmentData{Index: index, Data: fragments[index]}))
			}
			states = append(states, state)
		}
		require.Zero(t, budget.used.Load())
		return states
	}
	for versionIndex, body := range bodies {
		data, err := spooled.DecodeObject(receiveVersions()[versionIndex])
		require.NoError(t, err)
		require.True(t, bytes.Equal(body, data.GetBytes()))
	}
	state := receiveVersions()[0]
	_, err := spooled.spool.file.WriteAt([]byte("x"), getChunkOffset(&spooled.assemblies[0], 5))
	require.NoError(t, err)
	_, err = spooled.DecodeObject(state)
	require.ErrorIs(t, err, object.ErrUnavailable)
	spooled.Reset(nil)
	require.Zero(t, budget.used.Load()+budget.spools.GetUsed()+budget.estimates.GetUsed())
}

func TestSinkBeyondItsBudgetVerifiesFragmentsAndFailsAsOverloaded(t *testing.T) {
	body := bytes.Repeat([]byte("tile"), 25_000)
	state, fragments := encodeObject(body)
	budget := NewAssemblyBudget(200_000, t.TempDir())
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
		budget := NewAssemblyBudget(12*stripeMemory, t.TempDir())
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

func TestWholeCopyIsAcceptedOnlyIfEveryByteAndTheOwnFragmentAreIntact(t *testing.T) {
	const copySlot = 3
	body := bytes.Repeat([]byte("a tile."), 3001)
	state, fragments := encodeObject(body)
	budget := NewAssemblyBudget(200_000, t.TempDir())
	var sink Sink
	offerCopy := func(damage func(wholeCopy []protocol.FragmentData)) bool {
		sink.Reset(budget)
		require.Zero(t, budget.used.Load())
		var wholeCopy []protocol.FragmentData
		for index := range protocol.Slot(protocol.DataFragmentCount) {
			wholeCopy = append(wholeCopy, protocol.FragmentData{Index: index, Data: bytes.Clone(fragments[index])})
		}
		damage(wholeCopy)
		return sink.AcceptCopy(copySlot, state, wholeCopy)
	}
	for name, damage := range map[string]func([]protocol.FragmentData){
		"byte of another fragment":     func(f []protocol.FragmentData) { f[9].Data[0]++ },
		"checksum of the own fragment": func(f []protocol.FragmentData) { f[copySlot].Data[len(f[copySlot].Data)-1]++ },
		"short fragment":               func(f []protocol.FragmentData) { f[0].Data = f[0].Data[:5] },
	} {
		require.False(t, offerCopy(damage), name)
		require.Empty(t, sink.assemblies, name)
	}
	require.True(t, offerCopy(func([]protocol.FragmentData) {}))
	require.True(t, sink.AcceptFragment(13, state, &protocol.FragmentData{Index: 13, Data: fragments[13]}))
	data, err := sink.DecodeObject(state)
	require.NoError(t, err)
	sink.Reset(nil)
	require.Equal(t, body, data.GetBytes())
	require.Zero(t, budget.used.Load())
}
