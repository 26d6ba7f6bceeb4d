package checksum

import (
	"hash"
	"sync"
)

const (
	backgroundBlockSize = 256 << 10
	// backgroundQueueLength covers the pauses in which a writer does other work with its data.
	backgroundQueueLength = 4
	// maxBackgroundCount bounds the blocks of all hashes together to 48 MiB.
	maxBackgroundCount = 32
)

type block = [backgroundBlockSize]byte

// backgroundTokens has one element for each running worker.
var backgroundTokens = make(chan struct{}, maxBackgroundCount)

var blockPool = sync.Pool{New: func() any { return new(block) }}

// BackgroundHash computes a slow hash on another goroutine, while the writer receives, encodes and
// sends the same data. It copies its input, so the writer may reuse its buffers at once.
type BackgroundHash struct {
	hash       hash.Hash
	queue      chan *block
	worker     sync.WaitGroup
	current    *block
	usedLength int
}

// StartBackgroundHash takes ownership of destination. The caller must call Close. While
// maxBackgroundCount hashes are running, the result hashes on the caller's goroutine.
func StartBackgroundHash(destination hash.Hash) *BackgroundHash {
	select {
	case backgroundTokens <- struct{}{}:
	default:
		return &BackgroundHash{hash: destination}
	}
	queue := make(chan *block, backgroundQueueLength)
	b := &BackgroundHash{hash: destination, queue: queue}
	b.worker.Go(func() {
		for full := range queue {
			destination.Write(full[:])
			blockPool.Put(full)
		}
	})
	return b
}

// Write never fails. After Sum or Close, it hashes on the caller's goroutine.
func (b *BackgroundHash) Write(data []byte) (int, error) {
	if b.queue == nil {
		return b.hash.Write(data)
	}
	for rest := data; len(rest) > 0; {
		if b.current == nil {
			b.current, b.usedLength = blockPool.Get().(*block), 0
		}
		count := copy(b.current[b.usedLength:], rest)
		rest, b.usedLength = rest[count:], b.usedLength+count
		if b.usedLength == backgroundBlockSize {
			b.queue <- b.current
			b.current = nil
		}
	}
	return len(data), nil
}

// Sum appends the digest of everything written to prefix.
func (b *BackgroundHash) Sum(prefix []byte) []byte {
	b.Close()
	return b.hash.Sum(prefix)
}

// Close waits for the queued data and ends the goroutine. It may be called repeatedly.
func (b *BackgroundHash) Close() {
	if b.queue == nil {
		return
	}
	close(b.queue)
	b.queue = nil
	b.worker.Wait()
	<-backgroundTokens
	if b.current != nil {
		b.hash.Write(b.current[:b.usedLength])
		blockPool.Put(b.current)
	}
}
