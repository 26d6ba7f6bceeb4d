package fetch

import (
	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// Buffer holds the chunks of an object of one stripe: the data chunks in object order, then the parity.
type Buffer struct {
	Stripe erasure.Stripe
	// Memory is from package buffer. If it is nil, chunks are only verified.
	Memory []byte
}

// GetStripeMemory returns the length of Buffer.Memory for stripe.
func GetStripeMemory(stripe *erasure.Stripe) int { return protocol.SlotCount * stripe.ChunkLength }

// NewBuffer returns a Buffer without chunks.
func NewBuffer(stripe erasure.Stripe) Buffer {
	return Buffer{stripe, buffer.Get(GetStripeMemory(&stripe))}
}

// GetChunk returns the position of a chunk, without its checksum.
func (b *Buffer) GetChunk(index protocol.Slot) []byte {
	return b.Memory[int(index)*b.Stripe.ChunkLength:][:b.Stripe.ChunkLength]
}

// StoreChunk verifies and copies a chunk that is followed by its checksum.
func (b *Buffer) StoreChunk(index protocol.Slot, stored []byte) bool {
	if !b.Stripe.VerifyChunk(index, stored) {
		return false
	}
	if b.Memory != nil {
		copy(b.GetChunk(index), stored)
	}
	return true
}

// Decode returns the object bytes of the stripe, which alias the buffer.
func (b *Buffer) Decode(present protocol.SlotSet) ([]byte, error) {
	var chunks erasure.Chunks
	for index := range protocol.AllSlots.All() {
		chunks[index] = b.GetChunk(index)
	}
	return b.Stripe.Decode(b.Memory[:b.Stripe.GetPaddedLength()], &chunks, present)
}
