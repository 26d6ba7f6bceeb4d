package buffer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArenaStringsOutliveLaterOnes(t *testing.T) {
	var arena StringArena
	var expected, actual []string
	for length := 0; length < 2*arenaChunkSize; length += 37 {
		data := bytes.Repeat([]byte{byte(length)}, length)
		expected, actual = append(expected, string(data)), append(actual, arena.CloneString(data))
		clear(data)
	}
	require.Equal(t, expected, actual)
}
