package erasure

import (
	"encoding/binary"
	"hash/crc32"

	"ecstore/internal/base/crc"
	"ecstore/internal/protocol"
)

// The checksums of chunks and those of messages are both CRC32C, so one follows from the others without a pass over the bytes.

// extendChecksum returns the CRC32C of a byte string with the given checksum, followed by a stored chunk of fragment index.
// It assumes that computeChecksum gives chunkChecksum for the chunk.
func (s *Stripe) extendChecksum(checksum uint32, index protocol.Slot, stored []byte, chunkChecksum uint32) uint32 {
	// Combine is linear in its first argument, so this replaces the identity before the chunk by that byte string.
	combined := crc.Castagnoli.Combine(uint64(checksum^s.getIdentityChecksum(index)), uint64(chunkChecksum), int64(s.ChunkLength))
	return ^hashInteger(^uint32(combined), uint64(s.getStoredChecksum(stored)), ChecksumLength)
}

func (s *Stripe) getStoredChecksum(stored []byte) uint32 {
	return binary.LittleEndian.Uint32(stored[s.ChunkLength:])
}

// DeriveChecksum returns the CRC32C that a byte string with the given checksum, followed by storedRun, has if that is the intact run of
// fragment index. It reads only the stored checksums. storedRun must have GetStoredLength bytes.
func (s *Span) DeriveChecksum(checksum uint32, index protocol.Slot, storedRun []byte) uint32 {
	for stripeIndex := range s.StripeCount {
		stripe, stored := s.GetStripe(stripeIndex), GetStoredChunk(storedRun, stripeIndex)
		checksum = stripe.extendChecksum(checksum, index, stored, stripe.getStoredChecksum(stored))
	}
	return checksum
}

// ChecksumRange is VerifyRange that also returns the CRC32C of data, in the same pass.
func (l *Layout) ChecksumRange(index protocol.Slot, offset int64, data []byte) (checksum uint32, isIntact bool) {
	isIntact = true
	position := 0
	for stripe, exists := l.FindStripeInFragment(offset); exists; stripe, exists = l.GetNextStripe(stripe) {
		start := int(stripe.FragmentOffset - offset)
		if start+stripe.GetStoredLength() > len(data) {
			break
		}
		if start >= 0 {
			stored := data[start:][:stripe.GetStoredLength()]
			actual := stripe.computeChecksum(index, stored[:stripe.ChunkLength])
			checksum = stripe.extendChecksum(crc32.Update(checksum, castagnoli, data[position:start]), index, stored, actual)
			isIntact, position = isIntact && actual == stripe.getStoredChecksum(stored), start+len(stored)
		}
	}
	return crc32.Update(checksum, castagnoli, data[position:]), isIntact
}
