package erasure

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestDerivedChecksumsEqualComputedOnesExactlyForIntactChunks(t *testing.T) {
	const size = 4*MaxStripeLength + 12345
	data, random := make([]byte, size), rand.New(rand.NewPCG(1, 1))
	rand.NewChaCha8([32]byte{}).Read(data)
	layout, otherLayout := NewPartLayout(7, 1, size), NewPartLayout(7, 1|protocol.BlockLayoutFlag, size)
	fragments := encodeObject(layout, data)
	blocks, otherBlock := layout.GetBlocks(layout.GetFirstStripe(), MaxBlockStripes), otherLayout.FindBlock(0)
	for range 200 {
		index, start := protocol.Slot(random.IntN(protocol.SlotCount)), random.IntN(blocks.StripeCount)
		end := start + 1 + random.IntN(blocks.StripeCount)
		span, otherSpan := blocks.GetSubspan(start, end), otherBlock.GetSubspan(start, end)
		run, prefixChecksum := fragments[index][span.FragmentOffset:][:span.GetStoredLength()], random.Uint32()
		actual := crc32.Update(prefixChecksum, castagnoli, run)
		require.Equal(t, actual, span.DeriveChecksum(prefixChecksum, index, run))
		require.NotEqual(t, actual, span.DeriveChecksum(prefixChecksum, (index+1)%protocol.SlotCount, run))
		require.NotEqual(t, actual, otherSpan.DeriveChecksum(prefixChecksum, index, run))

		// Half of the flips are in a stored checksum.
		position, isDamaged := max(random.IntN(len(run)), random.IntN(2)*(len(run)-1)), random.IntN(2) == 0
		if isDamaged {
			run[position] ^= 1
			require.NotEqual(t, crc32.Checksum(run, castagnoli), span.DeriveChecksum(0, index, run))
		}
		offset := random.Int64N(span.FragmentOffset + 1)
		window := fragments[index][offset:min(int(span.FragmentOffset)+len(run)+random.IntN(100), len(fragments[index]))]
		checksum, isIntact := layout.ChecksumRange(index, offset, window)
		require.Equal(t, crc32.Checksum(window, castagnoli), checksum)
		require.Equal(t, !isDamaged, isIntact)
		if isDamaged {
			run[position] ^= 1
		}
	}
}
