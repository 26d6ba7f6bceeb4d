package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Get extends a pooled pointer to its class size, so a class that is too large
// for the original slice would expose foreign memory.
func TestFloorClassIsTheLargestThatFits(t *testing.T) {
	require.Equal(t, MinSize, getClassSize(0))
	require.Equal(t, MaxSize, getClassSize(classCount-1))
	for class := 1; class < classCount; class++ {
		require.Equal(t, class, getFloorClass(getClassSize(class)))
		require.Equal(t, class-1, getFloorClass(getClassSize(class)-1))
	}
}

func TestGetReturnsTheRequestedLengthWithBoundedCapacity(t *testing.T) {
	Put(nil)
	for _, size := range []int{0, 1, MinSize, MinSize + 1, 1000, 64<<10 + 16, MaxSize, MaxSize + 1} {
		Put(make([]byte, size))
		data := Get(size)
		require.Equal(t, size, len(data))
		require.LessOrEqual(t, cap(data), max(MinSize, size+size/4))
		Put(data)
	}
}

func TestGrowPreservesContents(t *testing.T) {
	var actual, expected []byte
	for value := range 10000 {
		actual = Grow(actual, 1)
		require.Greater(t, cap(actual), len(actual))
		actual, expected = append(actual, byte(value)), append(expected, byte(value))
	}
	require.Equal(t, expected, actual)
}
