package protocol

import (
	"hash/crc32"
	"sync/atomic"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/mutation"
)

// A change must not replace one that began after its client had left. It needs no probe of that client if the client was connected
// at some time, and no other change of the key has reached CommitQuorum holders of its reservation since then. Each later change
// meets the reservation on those servers, as if it had been stored at that time. See docs/design/client-liveness.md.

// ArrivalTable remembers when a server has last received a request that can observe the reservations of a key. Keys share
// buckets, and a collision only costs a probe. The table belongs to one boot, and its methods may be called concurrently.
type ArrivalTable struct {
	// buckets holds uptimes. Each request raises its bucket, so that it can tell whether another has followed.
	buckets []atomic.Int64
}

// Arrival is the entry of one request in an ArrivalTable. The zero value is that of a request without one.
type Arrival struct {
	bucket           *atomic.Int64
	previous, uptime time.Duration
}

// All servers use the same hash, so that a collision affects the same changes on each of them.
var arrivalHashTable = crc32.MakeTable(crc32.Castagnoli)

// NewArrivalTable requires that bucketCount is a power of 2.
func NewArrivalTable(bucketCount int) *ArrivalTable {
	return &ArrivalTable{buckets: make([]atomic.Int64, bucketCount)}
}

// GetBucket returns the memory that RecordRequest changes for key, which a server may prefetch.
func (t *ArrivalTable) GetBucket(key []byte) *atomic.Int64 {
	return &t.buckets[int(crc32.Checksum(key, arrivalHashTable))&(len(t.buckets)-1)]
}

// RecordRequest must precede the execution of each request. uptime must have been read after the request arrived.
func (t *ArrivalTable) RecordRequest(request *Request, uptime time.Duration) Arrival {
	if !request.ObservesReservations() {
		return Arrival{}
	}
	bucket := t.GetBucket(buffer.AliasBytes(request.Key))
	for {
		previous := time.Duration(bucket.Load())
		next := max(previous+1, uptime)
		if bucket.CompareAndSwap(int64(previous), int64(next)) {
			return Arrival{bucket, previous, next}
		}
	}
}

// ObservesReservations reports whether the reply to r shows the reservations of its key.
func (r *Request) ObservesReservations() bool { return r.NeedsWallClock || r.Kind == RequestBallot }

// Report sets Reply.PreviousArrival. It must follow the step that makes the reservation of request visible to other requests.
func (a *Arrival) Report(memory *PartitionMemory, request *Request, reply *Reply) {
	isProposal := reply.IsReserved || request.Kind == RequestReserve && request.NeedsWallClock
	if a.bucket == nil || !isProposal {
		return
	}
	// A request that has arrived later can still have missed the reservation, which becomes visible only after its fsync.
	if time.Duration(a.bucket.Load()) != a.uptime && !mutation.IsDisabled("a request during the fsync of a reservation counts as an arrival") {
		return
	}
	if mutation.IsDisabled("the start of an epoch counts as an arrival") {
		reply.PreviousArrival = max(a.previous, 1)
	} else if start := memory.epochStart.Load(); start != nil && start.epoch == reply.Epoch && request.Epoch == reply.Epoch {
		// Until then, the changes of the key may have gone to the previous holder of the slot.
		reply.PreviousArrival = max(a.previous, start.uptime, 1)
	}
}

// epochStart says that a server has counted as the holder of its slot in epoch since uptime.
type epochStart struct {
	epoch  Epoch
	uptime time.Duration
}

// RecordView follows each publication of a view, which may be nil. uptime must have been read after that. Calls must not overlap.
func (m *PartitionMemory) RecordView(view *Partition, uptime time.Duration) {
	if view == nil || view.ReplicaState == ReplicaJoining {
		m.epochStart.Store(nil)
	} else if start := m.epochStart.Load(); start == nil || start.epoch != view.Assignment.Epoch {
		m.epochStart.Store(&epochStart{view.Assignment.Epoch, uptime})
	}
}
