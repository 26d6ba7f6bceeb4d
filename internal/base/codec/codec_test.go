package codec

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawBytes favors the bytes at which the length of a varint changes.
func drawBytes(t *rapid.T) []byte {
	return rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom([]byte{0, 1, 0x7f, 0x80, 0xff}), rapid.Byte()), 0, 140).Draw(t, "data")
}

func TestReadBoundedEqualsTheStandardLibrary(t *testing.T) {
	for shift := range 64 {
		for _, value := range []uint64{1<<shift - 1, 1 << shift, math.MaxUint64 >> shift} {
			for trailingCount := range 9 {
				data := append(AppendUvarint(nil, value), "\xff\x00\xff\x80\x01\xff\xff\xff"[:trailingCount]...)
				reader := NewReader(data)
				require.Equal(t, value, reader.ReadBounded("value", value))
				require.Equal(t, trailingCount, reader.Len())
				reader.Reset(data)
				if value != 0 {
					require.Zero(t, reader.ReadBounded("value", value-1))
					require.ErrorContains(t, reader.Err(), "exceeds limit")
				}
			}
		}
	}
}

func TestReadsOfArbitraryBytesEqualTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, limit := drawBytes(t), rapid.IntRange(0, 200).Draw(t, "limit")
		expected, length := binary.Uvarint(data)
		reader := NewReader(data)
		require.Equal(t, expected, reader.ReadUvarint())
		require.Equal(t, length <= 0, reader.Err() != nil)

		reader.Reset(data)
		actual := reader.ReadBytes(limit)
		if length <= 0 || expected > uint64(min(limit, len(data)-length)) {
			require.Empty(t, actual)
			require.ErrorIs(t, reader.Finish(), ErrMalformed)
			return
		}
		require.Equal(t, data[length:][:expected], actual)
		require.Equal(t, length+int(expected) != len(data), reader.Finish() != nil)
	})
}
