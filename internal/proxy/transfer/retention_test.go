package transfer

import (
	"bytes"
	"io"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// callbackReader calls itself, and has no bytes.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestUploadThatWaitsForItsClientRetainsNoPiece(t *testing.T) {
	const size = 2 * erasure.MaxBlockLength
	marker := &protocol.Marker{Size: size, Parts: []protocol.PartRun{{FirstNumber: protocol.BlockLayoutFlag, Count: 1, Size: size}}}
	var pieces []weak.Pointer[byte]
	retainedCount := -1
	countRetained := callbackReader(func() {
		// The first collection only ages the pool of buffers.
		runtime.GC()
		runtime.GC()
		retainedCount = 0
		for _, piece := range pieces {
			if piece.Value() != nil {
				retainedCount++
			}
		}
	})
	block := make([]byte, erasure.MaxBlockLength)
	var encoder Encoder
	// The budget is too small for a block, which is therefore spooled.
	encoder.Open(Account{budget: NewBudget(8<<20, t.TempDir())}, erasure.NewLayout(marker), io.MultiReader(bytes.NewReader(block), countRetained, bytes.NewReader(block)))
	defer encoder.Close()
	for retainedCount < 0 {
		require.NoError(t, encoder.EncodePiece())
		for index := range protocol.SlotCount {
			pieces = append(pieces, weak.Make(&encoder.fragments[index][0]))
		}
	}
	require.Zero(t, retainedCount)
}
