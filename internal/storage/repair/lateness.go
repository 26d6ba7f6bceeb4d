package repair

import (
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

const (
	// requiredPromptChecks consecutive checks end the lateness of a peer. An overloaded server is sometimes prompt by chance.
	requiredPromptChecks = 2
	// latenessDeadlines is how long a peer stays late without a further late reply. A dead machine then counts as down.
	latenessDeadlines = 4
	// checkedKey is the key that a check asks for. It need not exist.
	checkedKey = "check"
)

// latePeers holds the servers that have answered a query late. One late reply informs all partitions that the two servers
// share, and one check stands for all of them. A check is a query for one key. Unlike a probe, it waits for the peer's disk.
type latePeers struct {
	timing protocol.Timing
	mutex  sync.Mutex
	peers  map[protocol.NodeID]*latePeer
}

type latePeer struct {
	// nextCheck is zero while a check is in flight.
	expiry, nextCheck time.Time
	promptCheckCount  int
}

// isLateReply also holds for a refusal by a full queue. reply may be nil.
func (l *latePeers) isLateReply(reply *protocol.ScanReply, latency time.Duration) bool {
	return latency > l.timing.GetMaxPromptLatency() || reply != nil && reply.Status == protocol.StatusOverloaded
}

// recordQuery takes the outcome of a query. reply is nil after a timeout or an error.
func (l *latePeers) recordQuery(node protocol.NodeID, reply *protocol.ScanReply, latency time.Duration) {
	if !l.isLateReply(reply, latency) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	peer := l.peers[node]
	if peer == nil {
		peer = &latePeer{nextCheck: time.Now()}
		l.peers[node] = peer
	}
	peer.expiry, peer.promptCheckCount = time.Now().Add(latenessDeadlines*l.timing.Deadline), 0
}

// recordCheck takes the outcome of a check. The pause after a late one grows with its latency, so that a slower server gets fewer.
func (l *latePeers) recordCheck(node protocol.NodeID, reply *protocol.ScanReply, latency time.Duration) {
	l.recordQuery(node, reply, latency)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	peer := l.peers[node]
	if peer == nil {
		return
	}
	pause := l.timing.GetRecoveryInterval() / 2
	if l.isLateReply(reply, latency) {
		pause += min(2*latency, l.timing.Deadline)
	} else {
		peer.promptCheckCount++
	}
	peer.nextCheck = time.Now().Add(pause)
	if peer.promptCheckCount == requiredPromptChecks {
		delete(l.peers, node)
	}
}

// claimChecks reports whether any of nodes is late, and returns those for which the caller must call recordCheck.
func (l *latePeers) claimChecks(nodes []protocol.NodeID) (due []protocol.NodeID, isAnyLate bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	for _, node := range nodes {
		peer := l.peers[node]
		if peer == nil {
			continue
		}
		if now.After(peer.expiry) {
			delete(l.peers, node)
			continue
		}
		isAnyLate = true
		if !peer.nextCheck.IsZero() && !now.Before(peer.nextCheck) {
			peer.nextCheck, due = time.Time{}, append(due, node)
		}
	}
	return due, isAnyLate
}

// HasLatePeer implements recovery.Host. It starts the checks that are due, so a server without a backlog sends none.
func (w *worker) HasLatePeer(assignment *protocol.Assignment) bool {
	due, isAnyLate := w.service.latePeers.claimChecks(assignment.Nodes[:])
	for _, id := range due {
		w.service.startCheck(id, &protocol.ScanRequest{Partition: w.id, Assignment: *assignment, Keys: []string{checkedKey}})
	}
	return isAnyLate
}

// startCheck sets no timeout, because a late reply is what tells a slow server from a dead one.
func (s *Service) startCheck(id protocol.NodeID, request *protocol.ScanRequest) {
	start := time.Now()
	receiver := rpc.ReceiverFunc(func(_ uint32, payload []byte, err error) {
		latency := time.Since(start)
		if err != nil {
			latency = 0 // A server that is down is not late.
		}
		s.latePeers.recordCheck(id, decodeScanReply(payload, err), latency)
	})
	if node := s.cluster.GetNode(id); node == nil || node.Peer.Call(rpc.LaneRepair, (*scanEncoder)(request), receiver, 0) != nil {
		s.latePeers.recordCheck(id, nil, 0)
	}
}
