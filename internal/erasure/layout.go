// Package erasure turns an object into 14 checksummed fragments and back, one stripe at a time, in
// buffers that the caller owns. docs/formats/erasure-coding.md describes the layout.
package erasure

import (
	"iter"

	"ecstore/internal/protocol"
)

const (
	// MaxChunkLength is the length of the chunks of every stripe but the last of a part.
	MaxChunkLength = 64 << 10
	// MaxStripeLength is the number of object bytes in a full stripe.
	MaxStripeLength = protocol.DataFragmentCount * MaxChunkLength
	// ChecksumLength is the length of the CRC32C that follows each chunk in a fragment.
	ChecksumLength = 4
)

// Layout maps the offsets of an object to those of its fragments.
type Layout struct {
	seed uint64
	// runs is empty for an object of one part, which single then describes without an allocation.
	runs   []protocol.PartRun
	single protocol.PartRun
}

// Stripe is one chunk of each fragment, which are encoded together.
type Stripe struct {
	// ObjectOffset and Length give the range of the object that the stripe holds if it is a whole block. The stripes of a longer
	// block hold the bytes of all their ranges, in the order of Span.DataChunks.
	ObjectOffset int64
	Length       int
	// FragmentOffset is where the chunk starts in every fragment.
	FragmentOffset int64
	// ChunkLength excludes the checksum.
	ChunkLength int

	runIndex  int
	partIndex int64 // within the run
	number    int64 // within the part
	hasBlocks bool
	// partState is the CRC32C register after the seed and the part number, and identityState that after the stripe number too.
	partState, identityState uint32
}

// GetStoredLength returns the length of one chunk with its checksum.
func (s *Stripe) GetStoredLength() int { return s.ChunkLength + ChecksumLength }

// GetPaddedLength returns the length of the 10 data chunks, which exceeds Length by at most 9.
func (s *Stripe) GetPaddedLength() int { return s.ChunkLength * protocol.DataFragmentCount }

// NewLayout returns the layout of the version that marker describes.
func NewLayout(marker *protocol.Marker) Layout {
	layout := NewPartLayout(marker.Seed, 0, marker.Size)
	layout.runs = marker.Parts
	return layout
}

// NewPartLayout returns the layout of an object that is one part. An ordinary object has number 0.
func NewPartLayout(seed uint64, number uint32, size int64) Layout {
	return Layout{seed: seed, single: protocol.PartRun{FirstNumber: number, Count: 1, Size: size}}
}

func (l *Layout) getRunCount() int { return max(len(l.runs), 1) }

func (l *Layout) getRun(index int) protocol.PartRun {
	if len(l.runs) == 0 {
		return l.single
	}
	return l.runs[index]
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

func countStripes(partSize int64) int64 { return max(divideRoundingUp(partSize, MaxStripeLength), 1) }

func getPartFragmentSize(partSize int64) int64 {
	return divideRoundingUp(partSize, protocol.DataFragmentCount) + countStripes(partSize)*ChecksumLength
}

// GetFragmentSize returns the size of each of the 14 fragments.
func (l *Layout) GetFragmentSize() (size int64) {
	for index := range l.getRunCount() {
		run := l.getRun(index)
		size += int64(run.Count) * getPartFragmentSize(run.Size)
	}
	return size
}

// resolveStripe completes a stripe whose offsets and position are set.
func (l *Layout) resolveStripe(stripe Stripe) Stripe {
	run := l.getRun(stripe.runIndex)
	stripe.hasBlocks, stripe.partState = run.HasBlocks(), hashPart(l.seed, run.FirstNumber+uint32(stripe.partIndex))
	stripe.setLength(run.Size - stripe.number*MaxStripeLength)
	return stripe
}

// setLength completes a stripe with which the last remainingLength bytes of its part begin.
func (s *Stripe) setLength(remainingLength int64) {
	s.Length = int(min(remainingLength, MaxStripeLength))
	s.ChunkLength = int(divideRoundingUp(int64(s.Length), protocol.DataFragmentCount))
	s.identityState = hashInteger(s.partState, uint64(s.number), 8)
}

// GetFirstStripe returns the stripe at fragment offset 0. Every layout has one.
func (l *Layout) GetFirstStripe() Stripe { return l.resolveStripe(Stripe{}) }

// GetNextStripe returns the stripe that follows stripe, which has Length 0 for an empty part.
func (l *Layout) GetNextStripe(stripe Stripe) (_ Stripe, exists bool) {
	stripe.ObjectOffset += int64(stripe.Length)
	stripe.FragmentOffset += int64(stripe.GetStoredLength())
	run := l.getRun(stripe.runIndex)
	stripe.number++
	if stripe.number == countStripes(run.Size) {
		stripe.number, stripe.partIndex = 0, stripe.partIndex+1
	}
	if stripe.partIndex == int64(run.Count) {
		stripe.partIndex, stripe.runIndex = 0, stripe.runIndex+1
	}
	if stripe.runIndex == l.getRunCount() {
		return Stripe{}, false
	}
	return l.resolveStripe(stripe), true
}

// FindStripe returns the stripe whose ObjectOffset and Length cover offset, if the object has that byte.
func (l *Layout) FindStripe(offset int64) (_ Stripe, exists bool) {
	return l.findStripe(offset, func(partSize int64) int64 { return partSize }, MaxStripeLength)
}

// FindStripeInFragment returns the stripe whose stored chunk contains the byte at fragmentOffset.
func (l *Layout) FindStripeInFragment(fragmentOffset int64) (_ Stripe, exists bool) {
	return l.findStripe(fragmentOffset, getPartFragmentSize, fullStoredLength)
}

// findStripe takes an offset in a byte string in which a full stripe has stripeLength.
func (l *Layout) findStripe(offset int64, getPartLength func(partSize int64) int64, stripeLength int64) (_ Stripe, exists bool) {
	var stripe Stripe
	for ; offset >= 0 && stripe.runIndex < l.getRunCount(); stripe.runIndex++ {
		run := l.getRun(stripe.runIndex)
		partLength := getPartLength(run.Size)
		stripe.partIndex = int64(run.Count)
		exists = offset < stripe.partIndex*partLength
		if exists {
			stripe.partIndex, stripe.number = offset/partLength, offset%partLength/stripeLength
		}
		stripe.ObjectOffset += stripe.partIndex*run.Size + stripe.number*MaxStripeLength
		stripe.FragmentOffset += stripe.partIndex*getPartFragmentSize(run.Size) + stripe.number*fullStoredLength
		if exists {
			return l.resolveStripe(stripe), true
		}
		offset -= stripe.partIndex * partLength
	}
	return Stripe{}, false
}

// Stripes yields every stripe in order.
func (l *Layout) Stripes() iter.Seq[Stripe] {
	return func(yield func(Stripe) bool) {
		for stripe, exists := l.GetFirstStripe(), true; exists && yield(stripe); {
			stripe, exists = l.GetNextStripe(stripe)
		}
	}
}
