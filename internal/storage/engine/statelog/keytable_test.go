package statelog

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/diskio"
)

func TestKeyTableMatchesMap(t *testing.T) {
	random, expected, table := rand.New(rand.NewPCG(1, 2)), make(map[Sequence]uint32), new(KeyTable)
	defer table.setSlots(nil, 0)
	// The table grows out of the Go heap and shrinks again. Some fingerprints collide, at both ends.
	for round := range 60_000 {
		sequence := Sequence(1 + random.IntN(5000))
		fingerprint := []uint32{1, math.MaxUint32, max(1, uint32(sequence/2)*0x9e3779b1)}[min(2, sequence%100)]
		require.Equal(t, expected[sequence] != 0, table.findSequence(fingerprint, sequence) >= 0)
		if (random.IntN(10) == 0) == (round < 30_000) {
			table.removeEntry(fingerprint, sequence)
			delete(expected, sequence)
		} else {
			table.putEntry(&TableEntry{Fingerprint: fingerprint, Packed: uint64(sequence) | getTestFlags(sequence)}, sequence)
			expected[sequence] = fingerprint
		}
		require.Equal(t, len(expected), table.count)
		require.Less(t, len(table.slots), 2*len(expected)+100)
		if round%50 == 0 {
			requireOldestEntries(t, table, expected, Filter(random.IntN(2)), Sequence(random.IntN(5000)))
		}
	}
}

func requireOldestEntries(t *testing.T, table *KeyTable, entries map[Sequence]uint32, filter Filter, start Sequence) {
	const limit = 50
	var actual []Sequence
	for _, e := range table.findOldest(filter, 0, start, limit) {
		actual = append(actual, e.GetSequence())
	}
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(sequence Sequence) bool {
		return sequence <= start || getTestFlags(sequence)&filterFlags[filter] != filterFlags[filter]
	})
	require.True(t, slices.Equal(expected[:min(limit, len(expected))], actual), "filter=%d start=%d", filter, start)
}

func getTestFlags(sequence Sequence) uint64 {
	return uint64(diskio.PackFlag(sequence%71 == 0, 1)) * NeedsRepairFlag
}

func TestTableEntryLocatesRecordsAfterItsPositionWraps(t *testing.T) {
	for _, base := range []int64{0, maxStateLogBytes - 8, 5*maxStateLogBytes + 4096} {
		for _, distance := range []int64{0, 8, 1 << 35, maxStateLogBytes - StateAlignment} {
			for _, length := range []int{12, MinReadBytes, MinReadBytes + 4, MinReadBytes << MaxSizeClass} {
				e := TableEntry{Packed: math.MaxUint64}
				e.setRecord(base+distance, length)
				require.Equal(t, base+distance, e.getPosition(base))
				require.True(t, e.getReadBytes() >= length && e.getReadBytes() < max(2*length, MinReadBytes+1), "length=%d", length)
				require.EqualValues(t, 1<<SequenceBits-1, e.GetSequence())
				require.EqualValues(t, uint64(math.MaxUint64)>>heldShift, e.Packed>>heldShift)
			}
		}
	}
}
