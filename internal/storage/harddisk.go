package storage

import (
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// maxHardDiskWorkerCount fills the command queue of a SATA disk. Further reads wait in the order of their priorities.
const maxHardDiskWorkerCount = 32

// selectWorkers returns the pool for a read of the bytes of fragment. With a flash directory the hard disk has its own pool,
// so that its reads, which take a hundred times as long, never occupy the workers of the tiles.
func (s *Server) selectWorkers(fragment *protocol.Fragment) *workerPool {
	if s.store.IsOnHardDisk(fragment) {
		return s.hardDiskWorkers
	}
	return s.workers
}

// switchWorkers selects the pool for fragment, and reports whether that is another one. The current worker must then not block.
func (e *exchange) switchWorkers(fragment *protocol.Fragment) (isSwitched bool) {
	previous := e.workers
	e.workers = e.server.selectWorkers(fragment)
	return e.workers != previous
}

// replyAfterBacklog sends the reply to a large land once the hard disk has caught up. To the protocol that is a delay of the
// network. The send windows of the proxies bound the number of such replies.
func (e *exchange) replyAfterBacklog() {
	store, call, reply := e.server.store, e.call, rpc.Bytes(e.AppendTo(nil))
	e.isDelayed = false
	go func() {
		store.WaitForBacklog()
		call.Reply(reply)
	}()
}
