package erasure

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ecstore/internal/protocol"
)

var boundarySizes = []int64{
	0, 1, 9, 10, 11, 639, 640, 641, 1024,
	MaxStripeLength - 1, MaxStripeLength, MaxStripeLength + 1,
	2*MaxStripeLength - 1, 2 * MaxStripeLength, 2*MaxStripeLength + 1,
}

func generateBytes(seed uint64, size int64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func encodeObject(layout Layout, data []byte) (fragments Chunks) {
	for index := range fragments {
		// Encode must not depend on the previous content of a reused buffer.
		fragments[index] = bytes.Repeat([]byte{0xa5}, int(layout.GetFragmentSize()))[:0]
	}
	for stripe := range layout.Stripes() {
		stripe.Encode(&fragments, data[stripe.ObjectOffset:][:stripe.Length])
	}
	return fragments
}

func sliceChunks(stripe Stripe, fragments *Chunks, present protocol.SlotSet) (chunks Chunks) {
	for index := range present.All() {
		chunks[index] = fragments[index][stripe.FragmentOffset:][:stripe.GetStoredLength()]
	}
	return chunks
}

// requireRecovery decodes the object and rebuilds the targets from the fragments in present.
func requireRecovery(t require.TestingT, layout Layout, data []byte, fragments *Chunks, present, targets protocol.SlotSet) {
	var decoded []byte
	var rebuilt Chunks
	for stripe := range layout.Stripes() {
		chunks := sliceChunks(stripe, fragments, present)
		stripeData, err := stripe.Decode(make([]byte, stripe.GetPaddedLength()), &chunks, present)
		require.NoError(t, err)
		decoded = append(decoded, stripeData...)
		require.NoError(t, stripe.Rebuild(&rebuilt, targets, &chunks, present))
	}
	require.True(t, bytes.Equal(data, decoded), "present=%014b", present)
	for index := range targets.All() {
		require.True(t, bytes.Equal(fragments[index], rebuilt[index]), "present=%014b index=%d", present, index)
		require.True(t, layout.VerifyFragment(index, rebuilt[index]))
	}
}

func TestBoundarySizesRoundTrip(t *testing.T) {
	for _, size := range boundarySizes {
		layout, data := NewLayout(&protocol.Marker{Size: size, Seed: 7}), generateBytes(1, size)
		fragments := encodeObject(layout, data)
		for _, present := range []protocol.SlotSet{protocol.AllSlots, dataIndexes, protocol.AllSlots &^ 0b1111, protocol.AllSlots &^ 0b1001000000001} {
			requireRecovery(t, layout, data, &fragments, present, protocol.AllSlots)
		}
	}
}

func TestEverySubsetOfIndexes(t *testing.T) {
	layout, data := NewPartLayout(3, 0, 1031), generateBytes(2, 1031)
	fragments := encodeObject(layout, data)
	stripe := layout.GetFirstStripe()
	for present := range protocol.AllSlots + 1 {
		if present.Count() >= protocol.DataFragmentCount {
			requireRecovery(t, layout, data, &fragments, present, protocol.AllSlots&^present)
			continue
		}
		_, err := stripe.Decode(make([]byte, stripe.GetPaddedLength()), &fragments, present)
		require.ErrorIs(t, err, ErrTooFewChunks)
		require.ErrorIs(t, stripe.Rebuild(new(Chunks), 1, &fragments, present), ErrTooFewChunks)
	}
}

func TestDecodeInPlace(t *testing.T) {
	layout, data := NewPartLayout(3, 0, 50_001), generateBytes(3, 50_001)
	chunks, stripe := encodeObject(layout, data), layout.GetFirstStripe()
	present := protocol.AllSlots &^ 0b1000100011
	buffer := make([]byte, stripe.GetPaddedLength())
	for index := range (present & dataIndexes).All() {
		copy(stripe.GetDataChunk(buffer, index), chunks[index])
		chunks[index] = stripe.GetDataChunk(buffer, index)
	}
	decoded, err := stripe.Decode(buffer, &chunks, present)
	require.NoError(t, err)
	require.Equal(t, data, decoded)
}

func TestComposedObjectIsConcatenationOfParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		marker := protocol.Marker{Seed: rapid.Uint64().Draw(t, "seed")}
		var data []byte
		var fragments Chunks
		for runIndex := range uint32(rapid.IntRange(1, 3).Draw(t, "run_count")) {
			run := protocol.PartRun{
				FirstNumber: 1 + 5*runIndex,
				Count:       rapid.Uint32Range(1, 2).Draw(t, "count"),
				Size:        rapid.OneOf(rapid.SampledFrom(boundarySizes), rapid.Int64Range(0, 5000)).Draw(t, "size"),
			}
			marker.Parts = append(marker.Parts, run)
			for number := run.FirstNumber; number < run.FirstNumber+run.Count; number++ {
				part := generateBytes(uint64(number), run.Size)
				for index, fragment := range encodeObject(NewPartLayout(marker.Seed, number, run.Size), part) {
					fragments[index] = append(fragments[index], fragment...)
				}
				marker.Checksum = CombineChecksums(marker.Checksum, crc64nvme.Checksum(part), run.Size)
				data = append(data, part...)
			}
		}
		marker.Size = int64(len(data))
		require.Equal(t, crc64nvme.Checksum(data), marker.Checksum)
		present := protocol.AllSlots
		for range 4 {
			present.Remove(protocol.Slot(rapid.IntRange(0, protocol.SlotCount-1).Draw(t, "lost_index")))
		}
		layout := NewLayout(&marker)
		requireRecovery(t, layout, data, &fragments, present, protocol.AllSlots&^present)
		requireStripesAreFound(t, layout, marker.Size)
	})
}

func requireStripesAreFound(t require.TestingT, layout Layout, size int64) {
	for expected := range layout.Stripes() {
		for _, offset := range []int64{0, int64(expected.Length) - 1} {
			if actual, exists := layout.FindStripe(expected.ObjectOffset + offset); expected.Length > 0 {
				require.True(t, exists)
				require.Equal(t, expected, actual)
			}
		}
	}
	for _, offset := range []int64{-1, size} {
		_, exists := layout.FindStripe(offset)
		require.False(t, exists)
	}
}

func TestChunkVerifiesOnlyAtItsPosition(t *testing.T) {
	// All chunks of an object of zeros are equal, so only the identity tells them apart.
	const size = 2 * MaxStripeLength
	layout := NewPartLayout(1, 1, size)
	fragments, stripe := encodeObject(layout, make([]byte, size)), layout.GetFirstStripe()
	stored := fragments[0][:stripe.GetStoredLength()]
	require.True(t, stripe.VerifyChunk(0, stored))

	secondStripe, _ := layout.GetNextStripe(stripe)
	otherSeed, otherPart := NewPartLayout(2, 1, size), NewPartLayout(1, 2, size)
	for _, other := range []Stripe{secondStripe, otherSeed.GetFirstStripe(), otherPart.GetFirstStripe()} {
		require.False(t, other.VerifyChunk(0, stored))
	}
	require.False(t, stripe.VerifyChunk(1, stored))
	require.False(t, stripe.VerifyChunk(0, stored[1:]))
	require.False(t, layout.VerifyFragment(0, stored))
	for offset := 0; offset < len(fragments[0]); offset += 4099 {
		fragments[0][offset] ^= 1
		require.False(t, layout.VerifyFragment(0, fragments[0]), "offset=%d", offset)
		fragments[0][offset] ^= 1
	}
}

// TestStoredFormat builds a stripe from the definition in docs/formats/erasure-coding.md.
func TestStoredFormat(t *testing.T) {
	data := generateBytes(4, 995)
	reference, err := reedsolomon.New(10, 4)
	require.NoError(t, err)
	shards, err := reference.Split(bytes.Clone(data))
	require.NoError(t, err)
	require.NoError(t, reference.Encode(shards))
	for index, actual := range encodeObject(NewPartLayout(0x0807060504030201, 9, 995), data) {
		identity := []byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, byte(index)}
		checksum := crc32.Checksum(append(identity, shards[index]...), castagnoli)
		require.Equal(t, binary.LittleEndian.AppendUint32(bytes.Clone(shards[index]), checksum), actual)
	}
}

func BenchmarkStripe(b *testing.B) {
	for _, size := range []int64{1 << 10, 16 << 10, 64 << 10, MaxStripeLength} {
		layout, data := NewPartLayout(1, 0, size), generateBytes(1, size)
		fragments, stripe := encodeObject(layout, data), layout.GetFirstStripe()
		buffer := make([]byte, stripe.GetPaddedLength())
		b.Run(fmt.Sprintf("encode/%d", size), func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				for index := range fragments {
					fragments[index] = fragments[index][:0]
				}
				stripe.Encode(&fragments, data)
			}
		})
		b.Run(fmt.Sprintf("decode_3_missing/%d", size), func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				if _, err := stripe.Decode(buffer, &fragments, protocol.AllSlots&^0b111); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
