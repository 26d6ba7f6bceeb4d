package repair

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
)

// typicalEntryBytes covers an encoded protocol.ScanEntry, unless its key or metadata is unusually large.
const typicalEntryBytes = 512

// minPacedReplyBytes is the size up to which decoding a reply costs less than waiting for a processor.
const minPacedReplyBytes = 2048

// handleScan answers a peer's protocol.ScanRequest, off the connection's reader goroutine if it can block.
func (s *Service) handleScan(call rpc.Call, payload []byte) {
	request, err := wire.DecodeScanRequest(payload)
	if err == nil {
		err = s.checkPartition(request.Partition)
	}
	sendReply := func(reply *protocol.ScanReply) {
		encoded := wire.AppendScanReply(buffer.Get((len(reply.Entries) + 1) * typicalEntryBytes)[:0], reply)
		call.Reply(rpc.Bytes(encoded))
		buffer.Put(encoded)
	}
	if err != nil {
		s.recordFailure("a scan by "+call.ClientName(), err)
		sendReply(&protocol.ScanReply{Status: protocol.StatusFailed})
		return
	}
	s.recordPeerAssignment(request.Partition, &request.Assignment)
	host := s.getWorker(request.Partition).newHost(background.CPUPriorityCatchUp)
	if request.Phase == protocol.ScanKeys {
		host.processor.CPUPriority = background.CPUPriorityRepair
	}
	answerScan := func(context.Context) {
		defer host.processor.Release()
		reply := recovery.AnswerScan(host, request)
		if unstored := s.Server.FindUnstoredAssignment(request.Partition, request.Assignment.Epoch, reply.Assignment.Epoch); unstored != nil {
			reply.Assignment = *unstored
		}
		if request.IsProbe() {
			reply.Readiness = host.getOwnReadiness()
		}
		sendReply(reply)
	}
	if view := host.GetPartition(); request.IsProbe() && view.Adopt(s.Node, &request.Assignment) == view && view.Watermarks.Merge(request.Watermarks) == view.Watermarks {
		answerScan(s.ctx)
		return
	}
	// On a disk whose writes block, the scans of peers occupy all tasks of the scheduler's class.
	if request.IsInspection {
		s.startTask(func() { answerScan(s.ctx) })
		return
	}
	// The timeout of a scan begins only after its sender's own part, so one that is late may still count.
	s.servePeer(background.Task{Class: background.ClassPeerScan}, s.Timing.Deadline, answerScan, func() {
		sendReply(&protocol.ScanReply{Status: protocol.StatusOverloaded, Assignment: request.Assignment})
	})
}

// servePeer does not block. It calls serve as task, with a context that ends after timeout, or else refuse.
func (s *Service) servePeer(task background.Task, timeout time.Duration, serve func(context.Context), refuse func()) {
	if !s.peerRequests.TryAcquire(1) {
		refuse()
		return
	}
	s.startTask(func() {
		defer s.peerRequests.Release(1)
		ctx, cancel := context.WithTimeout(s.ctx, timeout)
		defer cancel()
		grant, err := s.scheduler.Acquire(ctx, task)
		if err != nil {
			refuse()
			return
		}
		defer grant.Release()
		serve(ctx)
	})
}

// refreshSlowdown starts a probe if the scheduler has seen no recent one.
func (s *Service) refreshSlowdown() {
	if s.scheduler.ClaimProbe() {
		s.startProbe()
	}
}

// startProbe measures the round trip to always the same few peers.
func (s *Service) startProbe() {
	for id, view := range s.listPartitions() {
		var probes []recovery.ScanCall
		for offset := range protocol.Slot(protocol.VoteQuorum) {
			node := view.Assignment.Nodes[(view.Slot+1+offset)%protocol.SlotCount]
			probes = append(probes, recovery.ScanCall{Node: node, Request: protocol.ScanRequest{Partition: id, Assignment: view.Assignment}})
		}
		s.startTask(func() { s.getWorker(id).newHost(background.CPUPriorityRepair).Scan(probes, nil) })
		return
	}
}

// Scan implements recovery.Host.
func (h taskHost) Scan(calls []recovery.ScanCall, isSufficient func() bool) {
	s := h.service
	outcomes := make(chan scanOutcome, len(calls))
	start, outstanding := time.Now(), make([]*coordinator.Node, len(calls))
	receiver := rpc.ReceiverFunc(func(index uint32, payload []byte, err error) {
		outcomes <- scanOutcome{index, append(buffer.Get(len(payload))[:0], payload...), err, time.Since(start)}
	})
	outstandingCount := 0
	for i := range calls {
		if calls[i].Node == s.Node {
			continue
		}
		node, err := s.findPeer(calls[i].Node)
		if err == nil && calls[i].IsHint {
			calls[i].Reply = s.recallProbeReply(calls[i].Node, &calls[i].Request)
		}
		if err == nil && calls[i].Reply == nil && node.Peer.Call(rpc.LaneRepair, (*scanEncoder)(&calls[i].Request), receiver, uint32(i)) == nil {
			outstanding[i] = node
			outstandingCount++
		}
	}
	for i := range calls {
		if calls[i].Node == s.Node {
			calls[i].Reply = recovery.AnswerScan(h, &calls[i].Request)
		}
	}
	// The timeout begins here, so that a slow local disk cannot make the peers look silent.
	timeout := time.After(s.Timing.GetReplyTimeout())
	var received []scanOutcome
	latencies := make([]time.Duration, 0, protocol.SlotCount)
	recordQuery := func(call *recovery.ScanCall, latency time.Duration) {
		if call.Request.IsQuery() {
			s.latePeers.recordQuery(call.Node, call.Reply, latency)
		}
	}
	decodeReplies := func() {
		for _, outcome := range received {
			if len(outcome.payload) > minPacedReplyBytes && !calls[0].Request.IsProbe() {
				h.processor.Acquire()
			}
			call := &calls[outcome.index]
			call.Reply = decodeScanReply(outcome.payload, outcome.err)
			recordQuery(call, outcome.latency)
			if call.Reply != nil {
				latencies = append(latencies, outcome.latency)
				if call.Reply.Readiness != nil {
					s.readiness.putSample(call.Node, call.Reply.Readiness)
				}
			}
			buffer.Put(outcome.payload)
		}
		received = received[:0]
	}
	for outstandingCount > 0 && (isSufficient == nil || !isSufficient()) {
		h.processor.Release()
		select {
		case outcome := <-outcomes:
			received, outstanding[outcome.index] = append(received, outcome), nil
			outstandingCount--
			if isSufficient != nil {
				decodeReplies()
			}
		case <-timeout:
			for i, node := range outstanding {
				if node != nil {
					node.MarkDown()
					recordQuery(&calls[i], time.Since(start))
				}
			}
			outstandingCount = 0
		case <-s.ctx.Done():
			return
		}
	}
	// Hints go mostly to the servers that are not ready, so their latencies are not typical.
	decodeReplies()
	if len(latencies) > 0 && !calls[0].IsHint {
		s.scheduler.RecordScan(calls[0].Request.IsProbe(), latencies)
	}
}

// scanOutcome is the result of the call with the given index. payload is from package buffer.
type scanOutcome struct {
	index   uint32
	payload []byte
	err     error
	latency time.Duration
}

// scanEncoder is a request as its own rpc.Encoder.
type scanEncoder protocol.ScanRequest

// AppendTo implements rpc.Encoder.
func (e *scanEncoder) AppendTo(destination []byte) []byte {
	return wire.AppendScanRequest(destination, (*protocol.ScanRequest)(e))
}

// decodeScanReply returns nil unless the call has a valid reply.
func decodeScanReply(payload []byte, callErr error) *protocol.ScanReply {
	if callErr != nil {
		return nil
	}
	reply, err := wire.DecodeScanReply(payload)
	if err != nil || reply.Assignment.Epoch == 0 {
		return nil
	}
	return reply
}

// findPeer fails for a silent peer, so a paused server or a dead machine delays one step and not
// every step of every partition. A call that times out must be followed by MarkDown: the age of the
// calls starts again with each new connection, so it cannot show a dead machine.
func (s *Service) findPeer(id protocol.NodeID) (*coordinator.Node, error) {
	node := s.cluster.GetNode(id)
	if node == nil {
		return nil, fmt.Errorf("node %d is not in the cluster map", id)
	}
	if node.IsSilent(rpc.LaneRepair) {
		return nil, fmt.Errorf("node %d is down or silent", id)
	}
	return node, nil
}

// callPeer sends one message on the repair lane, and waits for the reply, which is from package buffer.
func (s *Service) callPeer(id protocol.NodeID, message rpc.Encoder, timeout time.Duration) ([]byte, error) {
	return s.exchangeMessage(id, message, timeout, false)
}

// exchangeMessage is callPeer. With isTransfer, timeout bounds only the time in which the connection delivers nothing.
func (s *Service) exchangeMessage(id protocol.NodeID, message rpc.Encoder, timeout time.Duration, isTransfer bool) ([]byte, error) {
	node, err := s.findPeer(id)
	if err != nil {
		return nil, err
	}
	var reply []byte
	outcome := make(chan error, 1)
	receiver := rpc.ReceiverFunc(func(_ uint32, payload []byte, err error) {
		reply = append(buffer.Get(len(payload))[:0], payload...)
		outcome <- err
	})
	if err := node.Peer.Call(rpc.LaneRepair, message, receiver, 0); err != nil {
		return nil, err
	}
	for remaining := timeout; remaining > 0; remaining = timeout - node.Peer.GetOldestCallAge(rpc.LaneRepair, time.Now()) {
		select {
		case err := <-outcome:
			return reply, err
		case <-time.After(remaining):
		case <-s.ctx.Done():
			return nil, s.ctx.Err()
		}
		if !isTransfer {
			break
		}
	}
	node.MarkDown()
	return nil, context.DeadlineExceeded
}

// RunOperations implements recovery.Host. They are routed by the newest known assignment.
func (w *worker) RunOperations(_ *protocol.Assignment, keys []string, build func(int, quorum.Route) quorum.Operation) {
	var pending sync.WaitGroup
	for i, key := range keys {
		pending.Go(func() {
			var run coordinator.Run
			_ = run.Execute(build(i, run.Prepare(w.service.cluster, key, rpc.LaneRepair, coordinator.PurposeRead))) // The Operation keeps its error.
		})
	}
	pending.Wait()
}
