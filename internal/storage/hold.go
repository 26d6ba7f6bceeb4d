package storage

import (
	"bytes"
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// maxHeldBytes bounds the memory of the held requests. Beyond it, a request is answered at once.
const maxHeldBytes = 32 << 20

// joinQueue holds the requests for slots that the server has yet to join. Answered at once, they would
// count for nothing, and a move would cost their operations one more server.
type joinQueue struct {
	adopt   func(protocol.PartitionID, *protocol.Assignment)
	timeout time.Duration

	// releases counts the batches that have yet to be executed.
	releases sync.WaitGroup

	// mutex guards the fields below.
	mutex     sync.Mutex
	batches   map[protocol.PartitionID]*heldBatch
	heldBytes int
}

// heldBatch holds the requests of one partition, in their order of arrival, until timer fires.
type heldBatch struct {
	// newest is the first request of the highest epoch, with only its assignment.
	newest   protocol.Request
	calls    []rpc.Call
	payloads [][]byte
	timer    *time.Timer
}

// HoldJoiningRequests makes the server hold a request with protocol.Partition.MustHold for up to timeout,
// and pass its assignment to adopt, which must not block. It must be called before the server gets a message.
func (s *Server) HoldJoiningRequests(timeout time.Duration, adopt func(protocol.PartitionID, *protocol.Assignment)) {
	s.joins.adopt, s.joins.timeout, s.joins.batches = adopt, timeout, make(map[protocol.PartitionID]*heldBatch)
}

// tryHold reports whether the request, which has an assignment, is going to be executed later.
func (s *Server) tryHold(call rpc.Call, payload []byte, request *protocol.Request) bool {
	q, id := &s.joins, request.Partition
	if q.adopt == nil || int(id) >= len(s.partitions.views) || !s.GetPartition(id).MustHold(request) {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !s.GetPartition(id).MustHold(request) || q.heldBytes+len(payload) > maxHeldBytes {
		return false
	}
	batch := q.batches[id]
	if batch == nil {
		batch = new(heldBatch)
		q.releases.Add(1)
		q.batches[id], batch.timer = batch, time.AfterFunc(q.timeout, func() { s.executeHeld(id) })
	}
	if batch.newest.Assignment == nil || batch.newest.Assignment.Epoch < request.Assignment.Epoch {
		batch.newest.Assignment = request.Assignment
		q.adopt(id, request.Assignment)
	}
	batch.calls, batch.payloads = append(batch.calls, call), append(batch.payloads, bytes.Clone(payload))
	q.heldBytes += len(payload)
	return true
}

// releaseHeld ends the wait of the partition's requests, unless view still makes them wait.
func (s *Server) releaseHeld(id protocol.PartitionID, view *protocol.Partition) {
	s.joins.mutex.Lock()
	defer s.joins.mutex.Unlock()
	if batch := s.joins.batches[id]; batch != nil && !view.MustHold(&batch.newest) && batch.timer.Stop() {
		go s.executeHeld(id)
	}
}

func (s *Server) executeHeld(id protocol.PartitionID) {
	q := &s.joins
	defer q.releases.Done()
	q.mutex.Lock()
	batch := q.batches[id]
	delete(q.batches, id)
	for _, payload := range batch.payloads {
		q.heldBytes -= len(payload)
	}
	q.mutex.Unlock()
	requests := s.beginBatch(nil)
	defer requests.release()
	for i, call := range batch.calls {
		summary, _ := wire.PeekRequest(batch.payloads[i]) // The payload has been decoded before.
		requests.handleRequest(call, batch.payloads[i], new(s.store.ResolveKey(string(summary.Key))), false)
		requests.endAdmission()
	}
}
