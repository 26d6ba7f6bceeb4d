package repair

import (
	"slices"
	"sync"
	"time"

	"ecstore/internal/protocol"
)

// readinessCache lets one reply to a probe stand for all partitions that the two servers share. Otherwise the probes of
// a degraded cluster are about as many packets as the requests of its clients (journal/restart-latency.md).
type readinessCache struct {
	mutex sync.Mutex
	// samples holds those of the peers, and of this server.
	samples map[protocol.NodeID]readinessSample
}

type readinessSample struct {
	*protocol.Readiness
	sampled time.Time
}

func (c *readinessCache) putSample(node protocol.NodeID, readiness *protocol.Readiness) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.samples == nil {
		c.samples = map[protocol.NodeID]readinessSample{}
	}
	c.samples[node] = readinessSample{readiness, time.Now()}
}

// getSample returns nil if it has none.
func (c *readinessCache) getSample(node protocol.NodeID) (_ *protocol.Readiness, age time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := c.samples[node]
	return sample.Readiness, time.Since(sample.sampled)
}

// getOwnReadiness returns nil while the store refuses writes. The server then
// lacks keys although it votes, so FindOwnedPartitions must leave it no share.
func (w *worker) getOwnReadiness() *protocol.Readiness {
	s := w.service
	if readiness, age := s.readiness.getSample(s.Node); age < s.Timing.GetRecoveryInterval()/4 {
		return readiness
	}
	if status := s.Server.GetStatus(); status.Full || status.WritesFailing {
		s.readiness.putSample(s.Node, nil)
		return nil
	}
	readiness := new(protocol.Readiness)
	for id, view := range s.listPartitions() {
		if view.IsHolder && !view.IsVoter() {
			readiness.NonVoting = append(readiness.NonVoting, id)
		} else if view.IsHolder && s.getWorker(id).IsRebuilding() {
			readiness.Rebuilding = append(readiness.Rebuilding, id)
		}
	}
	s.readiness.putSample(s.Node, readiness)
	return readiness
}

// recallProbeReply returns what peer has recently said about the partition of request, or nil. That a server is ready
// is believed for longer, because a query shows the opposite soon enough.
func (s *Service) recallProbeReply(peer protocol.NodeID, request *protocol.ScanRequest) *protocol.ScanReply {
	const readyIntervals = 3
	readiness, age := s.readiness.getSample(peer)
	if readiness == nil {
		return nil
	}
	_, isNonVoter := slices.BinarySearch(readiness.NonVoting, request.Partition)
	_, isRebuilding := slices.BinarySearch(readiness.Rebuilding, request.Partition)
	if interval := s.Timing.GetRecoveryInterval(); age > readyIntervals*interval || age > interval && (isNonVoter || isRebuilding) {
		return nil
	}
	reply := &protocol.ScanReply{Assignment: request.Assignment, ReplicaState: protocol.ReplicaVoter, Rebuilding: isRebuilding}
	if isNonVoter {
		reply.ReplicaState = protocol.ReplicaStale
	}
	return reply
}
