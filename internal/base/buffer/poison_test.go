//go:build ecstore_invariants || race

package buffer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedSlicesArePoisoned(t *testing.T) {
	data := make([]byte, 100)
	Put(data[:1])
	require.Equal(t, bytes.Repeat([]byte{poisonByte}, len(data)), data)
}
