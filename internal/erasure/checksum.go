package erasure

import (
	"encoding/binary"
	"hash/crc32"

	"ecstore/internal/base/crc"
	"ecstore/internal/protocol"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// hashInteger feeds the low byteCount bytes of value, little-endian, to a CRC32C register. A slice
// passed to package crc32 would escape to the heap.
func hashInteger(state uint32, value uint64, byteCount int) uint32 {
	for range byteCount {
		state = castagnoli[byte(state)^byte(value)] ^ state>>8
		value >>= 8
	}
	return state
}

func hashPart(seed uint64, partNumber uint32) uint32 {
	return hashInteger(hashInteger(^uint32(0), seed, 8), uint64(partNumber), 4)
}

// computeChecksum returns the CRC32C of seed, part number, stripe number, index and chunk.
func (s *Stripe) computeChecksum(index protocol.Slot, chunk []byte) uint32 {
	return crc32.Update(s.getIdentityChecksum(index), castagnoli, chunk)
}

func (s *Stripe) getIdentityChecksum(index protocol.Slot) uint32 {
	return ^hashInteger(s.identityState, uint64(index), 1)
}

func (s *Stripe) writeChecksum(index protocol.Slot, stored []byte) {
	binary.LittleEndian.PutUint32(stored[s.ChunkLength:], s.computeChecksum(index, stored[:s.ChunkLength]))
}

// VerifyChunk reports whether stored is exactly this stripe's chunk of fragment index, followed by
// its checksum.
func (s *Stripe) VerifyChunk(index protocol.Slot, stored []byte) bool {
	return len(stored) == s.GetStoredLength() && s.getStoredChecksum(stored) == s.computeChecksum(index, stored[:s.ChunkLength])
}

// VerifyFragment reports whether fragment is the whole, intact fragment index.
func (l *Layout) VerifyFragment(index protocol.Slot, fragment []byte) bool {
	return int64(len(fragment)) == l.GetFragmentSize() && l.VerifyRange(index, 0, fragment)
}

// VerifyRange reports whether every whole chunk in data, the bytes of fragment index from offset on, is intact.
func (l *Layout) VerifyRange(index protocol.Slot, offset int64, data []byte) bool {
	_, isIntact := l.ChecksumRange(index, offset, data)
	return isIntact
}

// CombineChecksums returns the CRC64NVME of the concatenation of two byte strings, given the
// CRC64NVME of each and the size of the second. The checksum of no bytes is 0.
func CombineChecksums(first, second uint64, secondSize int64) uint64 {
	return crc.NVME.Combine(first, second, secondSize)
}
