package history

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

const chunkLength = 1 << 14

type chunk [chunkLength]Operation

// Log is an append-only list of operations, with the clock and the write ID
// sequence that they share. It grows by chunks, so an append never copies.
type Log struct {
	origin        time.Time
	lastWriteID   atomic.Uint32
	writeIDStride uint32

	mutex  sync.Mutex // protects chunks and length
	chunks []*chunk
	length int
}

// NewLog returns an empty log whose clock starts now.
func NewLog() *Log { return &Log{origin: time.Now()} }

// Now returns the current time on the log's monotonic clock.
func (l *Log) Now() time.Duration { return time.Since(l.origin) }

// NewWriteID returns a non-zero ID that no other write in this log has.
func (l *Log) NewWriteID() uint32 { return l.lastWriteID.Add(max(l.writeIDStride, 1)) }

// GetLastWriteID returns the highest ID of a write in this log.
func (l *Log) GetLastWriteID() uint32 { return l.lastWriteID.Load() }

// InterleaveWriteIDs makes the next IDs base+stride, base+2×stride and so on. No operation may be in progress.
func (l *Log) InterleaveWriteIDs(base, stride uint32) {
	l.lastWriteID.Store(base)
	l.writeIDStride = stride
}

// Append records a finished operation. It is safe for concurrent use.
func (l *Log) Append(operation *Operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.length%chunkLength == 0 {
		l.chunks = append(l.chunks, new(chunk))
	}
	l.chunks[l.length/chunkLength][l.length%chunkLength] = *operation
	l.length++
}

// Len returns the number of recorded operations.
func (l *Log) Len() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.length
}

// IterateFrom yields the operations from firstIndex to the last one that was
// recorded before the call.
func (l *Log) IterateFrom(firstIndex int) iter.Seq[*Operation] {
	l.mutex.Lock()
	chunks, length := l.chunks, l.length
	l.mutex.Unlock()
	return func(yield func(*Operation) bool) {
		for index := firstIndex; index < length; index++ {
			if !yield(&chunks[index/chunkLength][index%chunkLength]) {
				return
			}
		}
	}
}
