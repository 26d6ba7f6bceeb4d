package statelog

import (
	"math/bits"
	"slices"
	"unsafe"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/storage/engine/diskio"
)

const (
	maxChunkBytes = 256 << 10
	// minChunkCount chunks fit in the memory of a tail, unless they would be smaller than a block.
	minChunkCount = 8
)

// tail holds the newest bytes of the state log in memory. It always has those that no checkpoint has committed, and
// keeps committed ones as a cache. Its chunks contain no pointers, so the garbage collector does not scan them.
type tail struct {
	// The tail holds the positions from start to end.
	start, end int64
	// chunks[0] contains start. A chunk begins at a multiple of its size, which is 1 << chunkShift.
	chunks     [][]byte
	chunkShift int
	// maxChunkCount is exceeded only by uncommitted bytes.
	maxChunkCount int
}

func newTail(memoryBytes int64) tail {
	chunkShift := bits.Len64(uint64(min(max(memoryBytes/minChunkCount, diskio.BlockBytes), maxChunkBytes))) - 1
	return tail{chunkShift: chunkShift, maxChunkCount: int(memoryBytes >> chunkShift)}
}

// getBytes returns the memory from position to the end of its chunk.
func (t *tail) getBytes(position int64) []byte {
	return t.chunks[position>>t.chunkShift-t.start>>t.chunkShift][position&(1<<t.chunkShift-1):]
}

// getFirstChunkEnd returns the position that follows chunks[0].
func (t *tail) getFirstChunkEnd() int64 { return (t.start>>t.chunkShift + 1) << t.chunkShift }

// appendBytes may reuse the memory of the positions below committedEnd.
func (t *tail) appendBytes(data []byte, committedEnd int64) {
	for len(data) != 0 {
		if int(t.end>>t.chunkShift-t.start>>t.chunkShift) == len(t.chunks) {
			t.addChunk(committedEnd)
		}
		count := copy(t.getBytes(t.end), data)
		t.end, data = t.end+int64(count), data[count:]
	}
}

func (t *tail) addChunk(committedEnd int64) {
	if len(t.chunks) >= max(t.maxChunkCount, 1) && t.getFirstChunkEnd() <= committedEnd {
		t.chunks = append(t.chunks, t.takeFirstChunk())
	} else {
		t.chunks = append(t.chunks, make([]byte, 1<<t.chunkShift))
	}
}

func (t *tail) takeFirstChunk() []byte {
	chunk := t.chunks[0]
	t.start, t.chunks[0] = t.getFirstChunkEnd(), nil
	t.chunks = t.chunks[1:]
	return chunk
}

// trimChunks frees the chunks before committed.Start, and the committed ones beyond maxChunkCount.
func (t *tail) trimChunks(committed Range) {
	for len(t.chunks) != 0 {
		end := t.getFirstChunkEnd()
		if end > committed.End || end > committed.Start && len(t.chunks) <= t.maxChunkCount {
			return
		}
		t.takeFirstChunk()
	}
}

// copyBytes fills destination with the bytes from position on, which the tail must hold.
func (t *tail) copyBytes(destination []byte, position int64) {
	for len(destination) != 0 {
		count := copy(destination, t.getBytes(position))
		destination, position = destination[count:], position+int64(count)
	}
}

// overwriteBytes replaces the bytes from position on, which the tail must hold.
func (t *tail) overwriteBytes(position int64, data []byte) {
	for len(data) != 0 {
		count := copy(t.getBytes(position), data)
		position, data = position+int64(count), data[count:]
	}
}

// prefetchBytes ignores a position that the tail does not hold.
func (t *tail) prefetchBytes(position int64, byteCount int) {
	if t.start <= position && position < t.end {
		data := t.getBytes(position)
		prefetch.LoadRange(uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), byteCount)))
	}
}

// cloneChunkList returns a tail from which any goroutine can copy the present uncommitted bytes, until they are committed.
func (t *tail) cloneChunkList() tail {
	clone := *t
	clone.chunks = slices.Clone(t.chunks)
	return clone
}

func (t *tail) getMemoryBytes() int64 { return int64(len(t.chunks)) << t.chunkShift }
