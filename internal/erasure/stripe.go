package erasure

import (
	"errors"
	"fmt"
	"slices"

	"ecstore/internal/protocol"
)

// Chunks has one slice for each fragment index.
type Chunks = [protocol.SlotCount][]byte

// SplitChunks returns empty slices that divide memory equally, in the order of their indexes.
func SplitChunks(memory []byte) (chunks Chunks) {
	capacity := len(memory) / len(chunks)
	for index := range chunks {
		chunks[index] = memory[index*capacity:][:0:capacity]
	}
	return chunks
}

// ErrTooFewChunks means that a stripe has fewer than 10 chunks.
var ErrTooFewChunks = errors.New("too few chunks to reconstruct a stripe")

const (
	dataIndexes   protocol.SlotSet = 1<<protocol.DataFragmentCount - 1
	parityIndexes                  = protocol.AllSlots &^ dataIndexes
)

// Encode appends the stripe's chunk and its checksum to each of the 14 fragments. data must be the
// Length bytes of a stripe that is a whole block.
func (s *Stripe) Encode(fragments *Chunks, data []byte) {
	if len(data) != s.Length {
		panic(fmt.Sprintf("erasure: data_length=%d differs from stripe_length=%d", len(data), s.Length))
	}
	var chunks Chunks
	for index := range chunks {
		chunks[index] = s.extendFragment(&fragments[index])
	}
	for _, stored := range chunks[:protocol.DataFragmentCount] {
		copied := copy(stored[:s.ChunkLength], data)
		clear(stored[copied:s.ChunkLength])
		data = data[copied:]
	}
	s.encodeChunks(&chunks)
}

// encodeChunks computes the parity and all checksums of the stored chunks, which hold the padded data.
func (s *Stripe) encodeChunks(chunks *Chunks) {
	computeChunks(chunks, s.ChunkLength, dataIndexes, parityIndexes)
	for index := range protocol.AllSlots.All() {
		s.writeChecksum(index, chunks[index])
	}
}

// AppendChunk appends the stripe's chunk of fragment index, and its checksum, to fragment.
func (s *Stripe) AppendChunk(fragment []byte, index protocol.Slot, chunk []byte) []byte {
	stored := s.extendFragment(&fragment)
	copy(stored, chunk)
	s.writeChecksum(index, stored)
	return fragment
}

// extendFragment lengthens fragment by one stored chunk, which it returns uninitialized.
func (s *Stripe) extendFragment(fragment *[]byte) []byte {
	start := len(*fragment)
	*fragment = slices.Grow(*fragment, s.GetStoredLength())[:start+s.GetStoredLength()]
	return (*fragment)[start:]
}

// Decode assembles the stripe in buffer, which needs GetPaddedLength bytes, and returns its Length
// object bytes. chunks holds the verified chunks of the indexes in present, with or without their
// checksums. A data chunk may already be at its position in buffer (see GetDataChunk); no other
// overlap with buffer is allowed.
func (s *Stripe) Decode(buffer []byte, chunks *Chunks, present protocol.SlotSet) ([]byte, error) {
	sources, err := chooseSources(present)
	if err != nil {
		return nil, err
	}
	working := *chunks
	for index := range dataIndexes.All() {
		working[index] = s.GetDataChunk(buffer, index)
		if present.Contains(index) {
			copy(working[index], chunks[index][:s.ChunkLength])
		}
	}
	computeChunks(&working, s.ChunkLength, sources, dataIndexes&^present)
	return buffer[:s.Length], nil
}

// GetDataChunk returns the position of the data chunk index in a buffer for Decode.
func (s *Stripe) GetDataChunk(buffer []byte, index protocol.Slot) []byte {
	return buffer[int(index)*s.ChunkLength:][:s.ChunkLength]
}

// Rebuild appends the stripe's chunk and its checksum to the fragments with an index in targets.
// chunks holds the verified chunks of the indexes in present, with or without their checksums.
func (s *Stripe) Rebuild(fragments *Chunks, targets protocol.SlotSet, chunks *Chunks, present protocol.SlotSet) error {
	sources, err := chooseSources(present)
	if err != nil {
		return err
	}
	working := *chunks
	for index := range targets.All() {
		working[index] = s.extendFragment(&fragments[index])
		if sources.Contains(index) {
			copy(working[index], chunks[index][:s.ChunkLength])
		}
	}
	computeChunks(&working, s.ChunkLength, sources, targets&^sources)
	for index := range targets.All() {
		s.writeChecksum(index, working[index])
	}
	return nil
}

// chooseSources returns the 10 lowest indexes of present, which include all its data indexes.
func chooseSources(present protocol.SlotSet) (sources protocol.SlotSet, err error) {
	for index := range present.All() {
		sources.Add(index)
		if sources.Count() == protocol.DataFragmentCount {
			return sources, nil
		}
	}
	return 0, fmt.Errorf("%w: chunk_count=%d", ErrTooFewChunks, present.Count())
}
