package statelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// buildStatesOfPartitions returns the states of 128 partitions, each with its own selection of boots in its slots.
func buildStatesOfPartitions(boots []protocol.BootID) []protocol.KeyState {
	states := make([]protocol.KeyState, 128)
	for index := range states {
		marker := &protocol.Marker{Size: 2000, Attributes: "0123456789abcdef"}
		for slot, bootIndex := range rand.Perm(len(boots))[:protocol.SlotCount] {
			marker.Holders[slot] = protocol.Holder{Slot: protocol.Slot(slot), Boot: boots[bootIndex]}
		}
		states[index].State.Marker = marker
	}
	return states
}

func TestBootsWithEqualLowBitsKeepTheirCodes(t *testing.T) {
	var boots []protocol.BootID
	for index := range protocol.BootID(2 * protocol.SlotCount) {
		boots = append(boots, index<<32|1)
	}
	table := NewBootTable()
	for _, state := range buildStatesOfPartitions(boots) {
		decoded, _, err := DecodeKeyState(AppendKeyState(nil, table, &state, new(Summary)), table)
		require.NoError(t, err)
		require.Equal(t, state.State.Marker.Holders, decoded.State.Marker.Holders)
	}
	require.ElementsMatch(t, boots, table.GetBoots())
}

func BenchmarkAppendKeyState(b *testing.B) {
	for name, serverCount := range map[string]int{"servers=14": 14, "servers=600": 600} {
		b.Run(name, func(b *testing.B) {
			boots := make([]protocol.BootID, serverCount)
			for index := range boots {
				boots[index] = protocol.BootID(rand.Uint64() | 1)
			}
			table, states := NewBootTable(), buildStatesOfPartitions(boots)
			var value []byte
			for index := 0; b.Loop(); index++ {
				value = AppendKeyState(value[:0], table, &states[index%len(states)], new(Summary))
			}
		})
	}
}
