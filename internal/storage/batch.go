package storage

import (
	"sync"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
)

// replyBatch is what the exchanges share that one goroutine handles in succession: those of a read from a connection,
// or those of a group commit.
type replyBatch struct {
	server *Server
	// replies is nil if each reply is to be sent by itself.
	replies *rpc.ReplyBatch
	// now and wallNanos are zero until an exchange needs them. They are read after every request of the batch has arrived, so
	// they are as valid as a reading for each request, after which the server could pause too.
	now       protocol.Instant
	wallNanos uint64
	// spare is nil, or an exchange that is free.
	spare *exchange
}

// getNow accepts a nil b, as does getWallNanos.
func (b *replyBatch) getNow(s *Server) protocol.Instant {
	if b == nil {
		return s.Now()
	}
	if b.now.Boot == 0 {
		b.now = s.Now()
	}
	return b.now
}

func (b *replyBatch) getWallNanos(s *Server) uint64 {
	if b != nil && b.wallNanos != 0 {
		return b.wallNanos
	}
	nanos := uint64(max(s.getWallTime().UnixNano(), 1))
	if b != nil {
		b.wallNanos = nanos
	}
	return nanos
}

func (b *replyBatch) resetClocks() { b.now, b.wallNanos = protocol.Instant{}, 0 }

// sendReply accepts a nil replies.
func sendReply(replies *rpc.ReplyBatch, call rpc.Call, encoder rpc.Encoder) {
	if replies != nil {
		replies.AddReply(call, encoder)
	} else {
		call.Reply(encoder)
	}
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

// beginExchange returns an exchange whose request and key the caller must set.
func (b *replyBatch) beginExchange(call rpc.Call, scheduling wire.Scheduling) *exchange {
	e := b.spare
	if e == nil {
		e = exchanges.Get().(*exchange)
	}
	b.spare = nil
	e.server, e.call, e.scheduling, e.batch, e.workers = b.server, call, scheduling, b, b.server.workers
	e.hasReport, e.verification, e.arrival = false, nil, protocol.Arrival{}
	return e
}

// requestBatch handles the requests that a connection has delivered together.
type requestBatch struct {
	replyBatch
	// holdsAdmission says that the batch holds Server.admission shared.
	holdsAdmission bool
	// changes is nil, or a block of which the first usedCount changes have been submitted.
	changes   *changeBlock
	usedCount int
	hints     [engine.MaxPrefetchCount]engine.PrefetchHint
	// marker backs the marker of the current request.
	marker protocol.Marker
}

var requestBatches = sync.Pool{New: func() any { return new(requestBatch) }}

func (s *Server) beginBatch(replies *rpc.ReplyBatch) *requestBatch {
	b := requestBatches.Get().(*requestBatch)
	b.server, b.replies = s, replies
	return b
}

func (b *requestBatch) release() {
	b.endAdmission()
	b.server, b.replies = nil, nil
	requestBatches.Put(b)
}

// beginAdmission returns the instant at which the batch admits its changes. The clock is read under the lock, so
// an admitted change is ordered before every barrier that begins after that instant.
func (b *requestBatch) beginAdmission() protocol.Instant {
	if !b.holdsAdmission {
		b.server.admission.RLock()
		b.holdsAdmission, b.now = true, b.server.Now()
	}
	return b.now
}

func (b *requestBatch) endAdmission() {
	if b.holdsAdmission {
		b.holdsAdmission = false
		b.server.admission.RUnlock()
	}
	b.resetClocks()
}

// Handle implements rpc.Handler.
func (s *Server) Handle(call rpc.Call, payload []byte) {
	s.HandleBatch([]rpc.Request{{Call: call, Payload: payload}}, nil)
}

// HandleBatch implements rpc.BatchHandler. replies may be nil.
func (s *Server) HandleBatch(requests []rpc.Request, replies *rpc.ReplyBatch) {
	b := s.beginBatch(replies)
	defer b.release()
	for len(requests) != 0 {
		count := b.prefetchKeys(requests)
		for index := range count {
			b.handleRequest(requests[index].Call, requests[index].Payload, &b.hints[index].Key, true)
		}
		// Another handler may take the lock itself.
		b.endAdmission()
		clear(b.hints[:count])
		if count == 0 {
			s.handleOtherMessage(requests[0].Call, requests[0].Payload, replies)
		}
		requests = requests[max(count, 1):]
	}
}

// prefetchKeys resolves the keys of the leading requests that are of wire.MessageRequest, into b.hints, and returns their number.
func (b *requestBatch) prefetchKeys(requests []rpc.Request) (count int) {
	s := b.server
	for ; count < min(len(requests), len(b.hints)); count++ {
		summary, isRequest := wire.PeekRequest(requests[count].Payload)
		if !isRequest {
			break
		}
		prefetch.LoadValue(s.GetPartition(summary.Partition))
		if summary.MayBeginChange {
			prefetch.OwnValue(s.arrivals.GetBucket(summary.Key))
		}
		hint := &b.hints[count]
		hint.Key, hint.NeedsState, hint.NeedsValues = s.store.HashKey(buffer.AliasString(summary.Key)), summary.NeedsState, summary.NeedsMarker
	}
	if count > 1 {
		s.store.Prefetch(b.hints[:count])
	}
	return count
}

// handleRequest takes the resolved key of payload.
func (b *requestBatch) handleRequest(call rpc.Call, payload []byte, key *engine.Key, mayHold bool) {
	s, e := b.server, b.beginExchange(call, getScheduling(call, payload))
	request := &e.request
	e.key = *key
	if err := wire.DecodeAliasedRequest(payload, request, &b.marker); err != nil {
		e.release()
		s.rejectMessage(call, err)
		return
	}
	if request.Assignment != nil && mayHold && s.tryHold(call, payload, request) {
		e.release()
		return
	}
	if request.ObservesReservations() {
		e.arrival = s.arrivals.RecordRequest(request, b.getNow(s).Uptime)
	}
	if request.ProposedNanos != 0 {
		s.screenProposal(request)
	}
	if request.Kind != protocol.RequestRead {
		b.submitChange(e)
	} else if status := s.registerReader(request); status != protocol.StatusOK {
		e.refuse(status)
	} else {
		e.advance(false)
	}
}
