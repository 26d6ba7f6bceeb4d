package transfer

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

func TestSpooledPieceMayBeginWithTheShortLastStripeOfAPart(t *testing.T) {
	const partSize = 2*maxShortStripes*erasure.MaxStripeLength + 1
	layout := erasure.NewLayout(&protocol.Marker{Size: 2 * partSize, Parts: []protocol.PartRun{{FirstNumber: 1, Count: 2, Size: partSize}}})
	body := make([]byte, 2*partSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	account := Account{budget: NewBudget(64<<20, t.TempDir())}
	encodeBody := func(expectsSpool bool) []byte {
		var encoder Encoder
		var pieces []byte
		encoder.Open(account, layout, bytes.NewReader(body))
		defer encoder.Close()
		for encoder.HasMore() {
			require.NoError(t, encoder.EncodePiece())
			pieces = append(pieces, bytes.Join(encoder.fragments[:], nil)...)
		}
		require.Equal(t, expectsSpool, encoder.spool != nil)
		return pieces
	}
	expected := encodeBody(false)
	require.True(t, account.pin(64<<20))
	require.True(t, bytes.Equal(expected, encodeBody(true)))
	require.Zero(t, account.budget.memory.GetUsed())
}
