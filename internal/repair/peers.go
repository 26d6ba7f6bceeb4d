package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/buffer"
	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/wire"
)

// typicalEntryBytes covers an encoded protocol.ScanEntry, unless its key or metadata is unusually large.
const typicalEntryBytes = 512

// handleScan answers a peer's protocol.ScanRequest, off the connection's reader goroutine.
func (s *Service) handleScan(call rpc.Call, payload []byte) {
	request, err := wire.DecodeScanRequest(payload)
	if err == nil && int(request.Partition) >= len(s.workers) {
		err = fmt.Errorf("partition=%d exceeds partition_count=%d", request.Partition, len(s.workers))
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
	if !s.acceptedScans.TryAcquire(1) {
		sendReply(&protocol.ScanReply{Status: protocol.StatusOverloaded, Assignment: request.Assignment})
		return
	}
	s.startTask(func() {
		defer s.acceptedScans.Release(1)
		if s.runningScans.Acquire(s.ctx, 1) == nil {
			defer s.runningScans.Release(1)
			sendReply(protocol.AnswerScan(s.getWorker(request.Partition), request))
		}
	})
}

// Scan implements protocol.Host.
func (w *worker) Scan(calls []protocol.ScanCall) {
	var pending sync.WaitGroup
	var replyCount, lateCount atomic.Int32
	congestion, start := &w.service.congestion, time.Now()
	for i := range calls {
		pending.Go(func() {
			if call := &calls[i]; call.Node == w.service.Node {
				call.Reply = protocol.AnswerScan(w, &call.Request)
			} else if call.Reply = w.service.scanPeer(call.Node, &call.Request); call.Reply != nil {
				if replyCount.Add(1); congestion.isLate(time.Since(start)) {
					lateCount.Add(1)
				}
			}
		})
	}
	pending.Wait()
	congestion.recordScan(int(lateCount.Load()), int(replyCount.Load()-lateCount.Load()), time.Now())
}

// scanPeer returns nil if the peer gives no valid reply.
func (s *Service) scanPeer(node protocol.NodeID, request *protocol.ScanRequest) *protocol.ScanReply {
	payload, err := s.callPeer(node, wire.AppendScanRequest(nil, request), s.Timing.GetReplyTimeout())
	if err != nil {
		return nil
	}
	reply, err := wire.DecodeScanReply(payload)
	if err != nil || reply.Assignment.Epoch == 0 {
		return nil
	}
	return reply
}

// callPeer sends one message on the repair lane. A silent peer fails at once, so a paused server or
// a dead machine delays one step and not every step of every partition.
func (s *Service) callPeer(id protocol.NodeID, message []byte, timeout time.Duration) ([]byte, error) {
	node := s.cluster.GetNode(id)
	if node == nil {
		return nil, fmt.Errorf("node %d is not in the cluster map", id)
	}
	if node.IsSilent(rpc.LaneRepair) {
		return nil, fmt.Errorf("node %d is down or silent", id)
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	payload, err := node.Peer.Exchange(ctx, rpc.LaneRepair, rpc.Bytes(message))
	if errors.Is(err, context.DeadlineExceeded) {
		// The age of the calls starts again with each new connection, so it cannot show a dead machine.
		node.MarkDown()
	}
	return payload, err
}

// RunReads implements protocol.Host. The reads are routed by the newest known assignment.
func (w *worker) RunReads(_ *protocol.Assignment, keys []string, reads []protocol.Read) {
	var pending sync.WaitGroup
	for i, key := range keys {
		pending.Go(func() {
			var run coordinator.Run
			reads[i].Init(run.Prepare(w.service.cluster, key, rpc.LaneRepair, coordinator.PurposeRead), protocol.ReadOptions{SpareVotes: 1})
			_ = run.Execute(&reads[i]) // The Read keeps its error.
		})
	}
	pending.Wait()
}
