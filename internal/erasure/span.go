package erasure

import (
	"iter"

	"ecstore/internal/protocol"
)

const (
	// MaxBlockStripes is the number of stripes in every block but the last of a part with protocol.BlockLayoutFlag. In any other part,
	// each stripe is a block.
	MaxBlockStripes = 16
	// MaxRunLength is the number of consecutive object bytes that a data fragment holds of a full block.
	MaxRunLength = MaxBlockStripes * MaxChunkLength
	// MaxBlockLength is the number of object bytes in a full block.
	MaxBlockLength = protocol.DataFragmentCount * MaxRunLength

	fullStoredLength = MaxChunkLength + ChecksumLength
)

// Span is consecutive stripes of one part. The chunks that one fragment has of them are a run.
type Span struct {
	// FragmentOffset is where the run starts in every fragment.
	FragmentOffset int64
	// ObjectOffset and Length are those of the stripes together. They give a range of the object if the span consists of whole blocks.
	ObjectOffset int64
	Length       int
	StripeCount  int
	// RunLength excludes the checksums.
	RunLength int

	first Stripe
}

func newSpan(first Stripe, length int) Span {
	return Span{
		FragmentOffset: first.FragmentOffset, ObjectOffset: first.ObjectOffset, Length: length, StripeCount: int(countStripes(int64(length))),
		RunLength: int(divideRoundingUp(int64(length), protocol.DataFragmentCount)), first: first,
	}
}

// GetSpan returns the span that consists of s.
func (s *Stripe) GetSpan() Span { return newSpan(*s, s.Length) }

// GetBlocks returns the block that begins with first, followed by as many others of its part as fit in maxStripeCount stripes.
func (l *Layout) GetBlocks(first Stripe, maxStripeCount int) Span {
	if first.hasBlocks {
		maxStripeCount = MaxBlockStripes
	}
	remainingLength := l.getRun(first.runIndex).Size - first.number*MaxStripeLength
	return newSpan(first, int(min(remainingLength, int64(maxStripeCount)*MaxStripeLength)))
}

// FindBlock returns the block that contains the byte at offset, which must be inside the object. Its data fragment i holds the
// RunLength bytes from ObjectOffset + i*RunLength on.
func (l *Layout) FindBlock(offset int64) Span {
	first, _ := l.FindStripe(offset)
	if !first.StartsBlock() {
		first, _ = l.FindStripe(first.ObjectOffset - first.number%MaxBlockStripes*MaxStripeLength)
	}
	return l.GetBlocks(first, 1)
}

// StartsBlock reports whether s is the first stripe of a block.
func (s *Stripe) StartsBlock() bool { return !s.hasBlocks || s.number%MaxBlockStripes == 0 }

// HasLongBlocks reports whether the first block, and so any, has several stripes.
func (l *Layout) HasLongBlocks() bool {
	return l.getRun(0).HasBlocks() && l.getRun(0).Size > MaxStripeLength
}

// GetStoredLength returns the length of one run with its checksums.
func (s *Span) GetStoredLength() int { return s.RunLength + s.StripeCount*ChecksumLength }

// GetStripe returns the stripe with the given index in s.
func (s *Span) GetStripe(stripeIndex int) Stripe {
	stripe := s.first
	if stripeIndex > 0 {
		stripe.ObjectOffset += int64(stripeIndex) * MaxStripeLength
		stripe.FragmentOffset += int64(stripeIndex) * fullStoredLength
		stripe.number += int64(stripeIndex)
		stripe.setLength(int64(s.Length - stripeIndex*MaxStripeLength))
	}
	return stripe
}

// GetSubspan returns the stripes of s from index start to end, which is exclusive and may exceed StripeCount.
func (s *Span) GetSubspan(start, end int) Span {
	return newSpan(s.GetStripe(start), min(s.Length, end*MaxStripeLength)-start*MaxStripeLength)
}

// DataChunk is the position of one data chunk of a span.
type DataChunk struct {
	Index       protocol.Slot
	StripeIndex int
	// The chunk has Length bytes from Offset on, which counts from Span.ObjectOffset. PaddingLength zeros follow.
	Offset, Length, PaddingLength int
	// EndsRun says that the chunk is the last that its fragment has of its block.
	EndsRun bool
}

// DataChunks yields the data chunks of a span of whole blocks, in the order of their bytes in the object.
func (s *Span) DataChunks() iter.Seq[DataChunk] {
	return func(yield func(DataChunk) bool) {
		offset := 0
		for position := range protocol.DataFragmentCount * s.StripeCount {
			stripeIndex, index := position/protocol.DataFragmentCount, position%protocol.DataFragmentCount
			if s.first.hasBlocks {
				stripeIndex, index = position%s.StripeCount, position/s.StripeCount
			}
			chunkLength := min(s.RunLength-stripeIndex*MaxChunkLength, MaxChunkLength)
			length := min(chunkLength, s.Length-offset)
			if !yield(DataChunk{protocol.Slot(index), stripeIndex, offset, length, chunkLength - length, !s.first.hasBlocks || stripeIndex == s.StripeCount-1}) {
				return
			}
			offset += length
		}
	}
}

// GetStoredChunk returns the part of storedRun, a run with its checksums, that has the chunk of one stripe and its checksum.
func GetStoredChunk(storedRun []byte, stripeIndex int) []byte {
	rest := storedRun[stripeIndex*fullStoredLength:]
	return rest[:min(len(rest), fullStoredLength)]
}

// GetChunk returns the part of run, which has no checksums, that is the chunk of one stripe.
func GetChunk(run []byte, stripeIndex int) []byte {
	rest := run[stripeIndex*MaxChunkLength:]
	return rest[:min(len(rest), MaxChunkLength)]
}

// EncodeRuns computes the parity and all checksums of storedRuns, which have GetStoredLength bytes each and hold the padded data chunks.
func (s *Span) EncodeRuns(storedRuns *Chunks) {
	for stripeIndex := range s.StripeCount {
		stripe := s.GetStripe(stripeIndex)
		var chunks Chunks
		for index := range chunks {
			chunks[index] = GetStoredChunk(storedRuns[index], stripeIndex)
		}
		stripe.encodeChunks(&chunks)
	}
}

// VerifyRun reports whether storedRun is exactly the run of fragment index with its checksums.
func (s *Span) VerifyRun(index protocol.Slot, storedRun []byte) bool {
	isIntact := len(storedRun) == s.GetStoredLength()
	for stripeIndex := 0; stripeIndex < s.StripeCount && isIntact; stripeIndex++ {
		stripe := s.GetStripe(stripeIndex)
		isIntact = stripe.VerifyChunk(index, GetStoredChunk(storedRun, stripeIndex))
	}
	return isIntact
}

// CopyRun fills run with the chunks of storedRun, without their checksums.
func (s *Span) CopyRun(run, storedRun []byte) {
	for stripeIndex := range s.StripeCount {
		copy(GetChunk(run, stripeIndex), GetStoredChunk(storedRun, stripeIndex))
	}
}

// DecodeRuns computes the runs with an index in targets from the verified ones in present. No run has checksums.
func (s *Span) DecodeRuns(runs *Chunks, targets, present protocol.SlotSet) error {
	sources, err := chooseSources(present)
	if err == nil {
		computeChunks(runs, s.RunLength, sources, targets&^present)
	}
	return err
}
