package transfer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// encodedObject has the fragments of data.
type encodedObject struct {
	data      []byte
	marker    *protocol.Marker
	fragments erasure.Chunks
}

// encodeReference follows the text of the format, and shares no offset computation with the Encoder. flag is 0 or protocol.BlockLayoutFlag.
func encodeReference(flag uint32, partSizes ...int) *encodedObject {
	o := &encodedObject{marker: &protocol.Marker{Seed: 7}}
	blockLength := erasure.MaxStripeLength
	if flag != 0 {
		blockLength *= 16
	}
	for partIndex, size := range partSizes {
		part, number := make([]byte, size), flag|uint32(2*partIndex+1)
		rand.NewChaCha8([32]byte{byte(partIndex), byte(size)}).Read(part)
		o.data, o.marker.Parts = append(o.data, part...), append(o.marker.Parts, protocol.PartRun{FirstNumber: number, Count: 1, Size: int64(size)})
		layout := erasure.NewPartLayout(o.marker.Seed, number, int64(size))
		for stripe := range layout.Stripes() {
			blockStart := int(stripe.ObjectOffset) / blockLength * blockLength
			block := part[blockStart:min(blockStart+blockLength, size)]
			runLength, runOffset := (len(block)+9)/10, (int(stripe.ObjectOffset)-blockStart)/10
			chunks := make([]byte, stripe.GetPaddedLength())
			for index := range protocol.DataFragmentCount {
				copy(chunks[index*stripe.ChunkLength:][:stripe.ChunkLength], block[min(index*runLength+runOffset, len(block)):])
			}
			// The last stripe of a block may have bytes where one in the other layout has its padding.
			stripe.Length = len(chunks)
			stripe.Encode(&o.fragments, chunks)
		}
	}
	o.marker.Size, o.marker.Checksum = int64(len(o.data)), crc64nvme.Checksum(o.data)
	return o
}

// drawPartSize prefers the sizes around the ends of stripes and blocks.
func drawPartSize(random *rand.Rand) int {
	units := []int{1, erasure.MaxStripeLength, erasure.MaxStripeLength, erasure.MaxBlockLength / 2}
	jitters := []int{1, 12, erasure.MaxStripeLength}
	jitter := jitters[random.IntN(len(jitters))]
	return max(random.IntN(6)*units[random.IntN(len(units))]+random.IntN(2*jitter+1)-jitter, 0)
}

func drawObject(random *rand.Rand) *encodedObject {
	sizes := make([]int, 1+random.IntN(3))
	for index := range sizes {
		sizes[index] = drawPartSize(random)
	}
	sizes[0] = max(sizes[0], erasure.MaxStripeLength+1+random.IntN(12))
	return encodeReference([]uint32{0, protocol.BlockLayoutFlag, protocol.BlockLayoutFlag, protocol.BlockLayoutFlag}[random.IntN(4)], sizes...)
}

func TestEncoderMatchesTheFormatWithAnyPiecesAndMemory(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		expected := drawObject(random)
		account := Account{budget: NewBudget([]int64{8 << 20, 64 << 20}[random.IntN(2)], t.TempDir())}
		var encoder Encoder
		var actual erasure.Chunks
		encoder.Open(account, erasure.NewLayout(expected.marker), bytes.NewReader(expected.data))
		var digested bytes.Buffer
		encoder.SetDigest(&digested)
		for encoder.HasMore() {
			encoder.maxPieceStripes = 1 + random.IntN(2*erasure.MaxBlockStripes)
			const pinnedSize = 1 << 30
			isPinned := random.IntN(3) == 0 && account.pin(pinnedSize)
			require.NoError(t, encoder.EncodePiece())
			if isPinned {
				account.Unpin(pinnedSize)
			}
			require.EqualValues(t, len(actual[0]), encoder.offset, "seed=%d", seed)
			for index, piece := range encoder.fragments {
				actual[index] = append(actual[index], piece...)
			}
		}
		require.Equal(t, expected.marker.Checksum, encoder.Checksum, "seed=%d", seed)
		encoder.AwaitDigest()
		require.True(t, bytes.Equal(expected.data, digested.Bytes()), "seed=%d", seed)
		encoder.Close()
		for index := range actual {
			require.True(t, bytes.Equal(expected.fragments[index], actual[index]), "seed=%d index=%d", seed, index)
		}
		require.Zero(t, account.budget.memory.GetUsed()+account.budget.pins.GetUsed()+account.budget.relays.GetUsed())
	}
}

func TestRangesOfBlocksSucceedWithTenReachableIndexes(t *testing.T) {
	const seedsPerObject = 20
	var object *encodedObject
	for seed := range *seedCount / 6 {
		random := rand.New(rand.NewPCG(seed, 3))
		if seed%seedsPerObject == 0 {
			object = drawObject(random)
		}
		s := generateScenario(seed, protocol.DataFragmentCount+random.IntN(1+protocol.ParityFragmentCount))
		s.blockObject, s.memoryLimit = object, []int64{1 << 20, 8 << 20, 192 << 20}[random.IntN(3)]
		offset := random.Int64N(object.marker.Size) * int64(min(random.IntN(4), 1))
		s.length = min(1+random.Int64N(1<<(14+random.IntN(12))), object.marker.Size-offset)
		assert.NoError(t, s.runDownload(t, offset), "seed=%d", seed)
	}
}

func TestRangeOfBlocksTakesOneWindowPerRun(t *testing.T) {
	const runLength, kibibyte = erasure.MaxRunLength, 1 << 10
	long, short := encodeReference(protocol.BlockLayoutFlag, 2*erasure.MaxBlockLength), encodeReference(protocol.BlockLayoutFlag, 2_000_000)
	for name, c := range map[string]struct {
		object                           *encodedObject
		offset, length                   int64
		stopped                          protocol.SlotSet
		maxWindowCount, maxFetchedLength int
	}{
		"inside a run":         {long, 3*runLength + 5, 400 * kibibyte, 0, 1, 449 * kibibyte},
		"across two runs":      {long, 3*runLength - 5, 400 * kibibyte, 0, 2, 513 * kibibyte},
		"across two blocks":    {long, 10*runLength - 5, 10, 0, 2, 129 * kibibyte},
		"two blocks":           {long, 0, 20 * runLength, 0, 20, 20*runLength + 2*kibibyte},
		"an object of 2 MB":    {short, 0, 2_000_000, 0, 10, 2_001_000},
		"a range of that":      {short, 199_999, 2, 0, 2, 69 * kibibyte},
		"inside a missing run": {long, 3*runLength + 5, 400 * kibibyte, 1 << 3, 10, 4490 * kibibyte},
		"a block without four": {long, 0, 10 * runLength, 0b1111 << 2, 10, 10*runLength + kibibyte},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			s.blockObject, s.length = c.object, c.length
			// The read has found the stopped servers, and has opened parity fragments instead.
			for slot := range protocol.Slot(c.stopped.Count()) {
				s.servers[protocol.DataFragmentCount+slot] = mockServer{held: 1 << (protocol.DataFragmentCount + slot), requestCount: 1, isOpen: true, isReported: true}
			}
			for slot := range c.stopped.All() {
				s.servers[slot] = mockServer{requestCount: protocol.MaxRequestsPerSlot}
			}
			require.NoError(t, s.runDownload(t, c.offset))
			require.LessOrEqual(t, s.windowCount, c.maxWindowCount)
			require.LessOrEqual(t, s.fetchedLength, c.maxFetchedLength)
		})
	}
}

func TestSlowLinksCauseNoHedgeOfARun(t *testing.T) {
	s := newScenario()
	s.blockObject = encodeReference(protocol.BlockLayoutFlag, 2*erasure.MaxBlockLength)
	for slot := range s.servers {
		s.servers[slot].windowDelay = 3 * time.Second
	}
	require.NoError(t, s.runDownload(t, 0))
	require.Equal(t, protocol.DataFragmentCount*len(s.fragments[0]), s.fetchedLength)
}

func TestRunOfALaggingServerIsHedged(t *testing.T) {
	s := newScenario()
	s.blockObject = encodeReference(protocol.BlockLayoutFlag, 2*erasure.MaxBlockLength)
	s.servers[0].windowDelay = 3 * time.Second
	require.NoError(t, s.runDownload(t, 0))
	require.Less(t, s.duration, 300*time.Millisecond)
}

func TestDamagedRunsSupplyTheirIntactChunks(t *testing.T) {
	s := newScenario()
	s.blockObject = encodeReference(protocol.BlockLayoutFlag, erasure.MaxBlockLength)
	// Every run is damaged, and every stripe lacks up to four chunks.
	for slot := range s.servers {
		s.servers[slot].damagedOffset = int64(1+slot/protocol.ParityFragmentCount)*erasure.MaxChunkLength + 100
	}
	require.NoError(t, s.runDownload(t, 0))
}

func TestWrongLayoutFlagVerifiesNoChunk(t *testing.T) {
	for _, flag := range []uint32{0, protocol.BlockLayoutFlag} {
		s := newScenario()
		s.blockObject, s.length = encodeReference(flag, 2*erasure.MaxStripeLength), 100
		s.blockObject.marker.Parts[0].FirstNumber ^= protocol.BlockLayoutFlag
		require.ErrorIs(t, s.runDownload(t, erasure.MaxChunkLength), protocol.ErrFewFragments)
	}
}
