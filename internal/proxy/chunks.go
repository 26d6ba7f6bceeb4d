package proxy

import (
	"encoding/binary"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/buffer"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/transfer"
)

// chunkNamespace begins the cache keys of chunks, and no store key.
const chunkNamespace = "\xfb"

func formatChunkKey(stripe transfer.StripeID, index protocol.Slot) string {
	key := append(append(make([]byte, 0, 48), chunkNamespace...), stripe.Version[:]...)
	for _, value := range [...]uint64{stripe.ObjectChecksum, uint64(stripe.Offset), uint64(stripe.Length)} {
		key = binary.LittleEndian.AppendUint64(key, value)
	}
	return string(append(key, byte(index)))
}

// RetainChunk implements transfer.ChunkStore.
func (c *cache) RetainChunk(stripe transfer.StripeID, index protocol.Slot) (chunk *buffer.Shared) {
	c.visitSlot(formatChunkKey(stripe, index), func(shard *cacheShard, index int32) { chunk = shard.retainBytes(index) })
	return chunk
}

// InsertChunk implements transfer.ChunkStore.
func (c *cache) InsertChunk(stripe transfer.StripeID, index protocol.Slot, chunk []byte) {
	c.insert(formatChunkKey(stripe, index), nil, buffer.NewShared(chunk))
}

// openCachedRange returns the bytes that request selects of the version known, if that is large and they are cached.
func (p *Proxy) openCachedRange(request *object.GetRequest, known *protocol.State) *transfer.CachedRange {
	if !known.IsLive() || transfer.IsInline(known.Marker) {
		return nil
	}
	offset, length := int64(0), known.Marker.Size
	if request.SelectRange != nil {
		offset, length = request.SelectRange(buildInfo(known))
	}
	return p.stripes.OpenRange(p.inlineBudget.GetAccount(request.Key, admission.PriorityInteractive), known, offset, length)
}
