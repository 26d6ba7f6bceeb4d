package transfer

import (
	"cmp"
	"fmt"
	"os"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// chunkSpool is an unlinked file that holds the chunks of a read while it waits for lagging servers.
type chunkSpool struct {
	file *os.File
	// reservation is from AssemblyBudget.spools.
	reservation estimate
	// writeError is the first error of storeChunk.
	writeError error
}

func (s *chunkSpool) closeFile() {
	closeSpoolFile(s.file)
	s.reservation.releaseMemory()
}

func getChunkOffset(a *assembly, index protocol.Slot) int64 {
	return int64(a.index*protocol.SlotCount+int(index)) * (erasure.MaxChunkLength + erasure.ChecksumLength)
}

// storeChunk writes a chunk that is followed by its checksum.
func (s *chunkSpool) storeChunk(a *assembly, index protocol.Slot, stored []byte) {
	_, err := s.file.WriteAt(stored, getChunkOffset(a, index))
	s.writeError = cmp.Or(s.writeError, err)
}

// loadChunks verifies the present chunks of a again, and copies them to its memory.
func (s *chunkSpool) loadChunks(a *assembly) error {
	stored := buffer.Get(a.Stripe.GetStoredLength())
	defer buffer.Put(stored)
	for index := range a.present.All() {
		if _, err := s.file.ReadAt(stored, getChunkOffset(a, index)); err != nil || s.writeError != nil {
			return wrapSpoolError(cmp.Or(s.writeError, err))
		}
		if !a.StoreChunk(index, stored) {
			return wrapSpoolError(fmt.Errorf("the chunk with index %d fails its checksum", index))
		}
	}
	return nil
}
