package storage

import (
	"sync"

	"ecstore/internal/rpc"
)

// replyBatch sends the replies of a group commit with one system call per connection. It has a lock
// because the store also completes a redundant commit on the goroutine that submits it.
type replyBatch struct {
	mutex   sync.Mutex
	replies rpc.ReplyBatch
}

func (b *replyBatch) addReply(call rpc.Call, encoder rpc.Encoder) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replies.AddReply(call, encoder)
}

// Flush implements store.Flusher.
func (b *replyBatch) Flush() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replies.Flush()
}
