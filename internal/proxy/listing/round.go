package listing

import (
	"context"
	"errors"
	"math"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// maxRoundEntries bounds the entries that one round asks of all servers together.
	maxRoundEntries = 64 << 10
	// minStragglerWait is the least time that a round with a quorum waits for healthy servers.
	minStragglerWait = 2 * time.Millisecond
	// silenceCheckInterval is how long a round without enough voters waits for servers that are known to be silent.
	silenceCheckInterval = 10 * time.Millisecond
)

var errStaleAssignment = errors.New("the round used an outdated assignment")

// round is one request to every server that holds a slot of partitions.
type round struct {
	*protocol.ListRound
	lister      *Lister
	keys        protocol.KeyRange
	partitions  []protocol.PartitionID
	assignments []protocol.Assignment
	// results has room for every server, so a reply that nobody awaits does not block its connection.
	results chan result
	// awaited holds the servers that have not answered, and whether each was healthy when asked.
	awaited             map[protocol.NodeID]bool
	awaitedHealthyCount int
	hasStaleAssignment  bool
}

// result is the outcome of one call. A failed call has a reply with StatusFailed.
type result struct {
	node  protocol.NodeID
	reply protocol.ListReply
}

// runRound returns up to limit items, which account for the keys up to end.
func (l *Lister) runRound(ctx context.Context, keys protocol.KeyRange, limit, amplification int) (_ []protocol.ListItem, end protocol.Bound, _ error) {
	clusterMap := l.cluster.GetMap()
	r := &round{lister: l, keys: keys, assignments: make([]protocol.Assignment, len(clusterMap.Partitions)), awaited: map[protocol.NodeID]bool{}}
	r.partitions = selectPartitions(clusterMap, keys.Prefix)
	for _, partition := range r.partitions {
		r.assignments[partition] = *l.cluster.GetAssignment(partition)
	}
	r.ListRound = protocol.NewListRound(keys, r.partitions, r.assignments, clusterMap.GetPartition)
	r.sendRequests(limit, amplification)
	items, end, err := r.Merge(limit, r.collectReplies(ctx))
	if err != nil && ctx.Err() != nil {
		err = protocol.ErrDeadline
	} else if err != nil && r.hasStaleAssignment {
		err = errStaleAssignment
	}
	return items, end, err
}

// selectPartitions returns the partitions that can have a key with prefix.
func selectPartitions(clusterMap *placement.Map, prefix string) []protocol.PartitionID {
	if object.SharesPlacementKey(prefix) {
		return []protocol.PartitionID{clusterMap.GetPartition(prefix)}
	}
	partitions := make([]protocol.PartitionID, len(clusterMap.Partitions))
	for index := range partitions {
		partitions[index] = protocol.PartitionID(index)
	}
	return partitions
}

func (r *round) sendRequests(limit, amplification int) {
	holdings := map[protocol.NodeID][]protocol.PartitionEpoch{}
	for _, partition := range r.partitions {
		assignment := &r.assignments[partition]
		for _, id := range assignment.Nodes {
			holdings[id] = append(holdings[id], protocol.PartitionEpoch{Partition: partition, Epoch: assignment.Epoch})
		}
	}
	r.results = make(chan result, len(holdings))
	for id, partitions := range holdings {
		// The keys of a server in the page are close to binomial. One standard deviation of slack is
		// enough, because the page ends at the fifth-furthest server of a partition.
		share := float64(limit*len(partitions)) / float64(len(r.partitions))
		serverLimit := min(int(share+math.Sqrt(share)+2)*amplification, max(maxRoundEntries/len(holdings), 1), wire.MaxListEntries)
		request := listEncoder{KeyRange: r.keys, Limit: serverLimit, Partitions: partitions}
		if node := r.lister.cluster.GetNode(id); node != nil && node.Peer.Call(rpc.LaneBulk, &request, r, uint32(id)) == nil {
			if r.awaited[id] = !node.IsSlow(); r.awaited[id] {
				r.awaitedHealthyCount++
			}
		}
	}
}

type listEncoder protocol.ListRequest

// AppendTo implements rpc.Encoder.
func (e *listEncoder) AppendTo(destination []byte) []byte {
	return wire.AppendListRequest(destination, (*protocol.ListRequest)(e))
}

// Receive implements rpc.Receiver.
func (r *round) Receive(token uint32, payload []byte, err error) {
	outcome := result{node: protocol.NodeID(token)}
	if err != nil || wire.DecodeListReply(payload, &r.keys, &outcome.reply) != nil {
		outcome.reply = protocol.ListReply{Status: protocol.StatusFailed}
	}
	r.results <- outcome
}

// collectReplies waits for a quorum in every partition, and then as long again for the healthy
// servers, whose replies lengthen the covered range and leave fewer keys undecided. It reports
// whether no more replies are expected. The reply timeout only lets non-voters count: a round without
// any quorum waits until ctx ends.
func (r *round) collectReplies(ctx context.Context) (exhausted bool) {
	started := time.Now()
	replyTimeout := r.lister.cluster.GetTiming().GetReplyTimeout()
	silenceCheck := time.NewTicker(silenceCheckInterval)
	defer silenceCheck.Stop()
	var stragglerTimeout <-chan time.Time
	for len(r.awaited) > 0 {
		select {
		case outcome := <-r.results:
			r.recordResult(&outcome)
		case <-stragglerTimeout:
			return false
		case <-ctx.Done():
			return true
		case <-silenceCheck.C:
			if len(r.results) == 0 && r.HasQuorum(true) && (time.Since(started) >= replyTimeout || r.awaitsOnlySilentServers()) {
				return true
			}
		}
		if stragglerTimeout == nil && len(r.results) == 0 && r.HasQuorum(false) {
			stragglerTimeout = time.After(max(time.Since(started), minStragglerWait))
		}
		if stragglerTimeout != nil && r.awaitedHealthyCount == 0 {
			break
		}
	}
	return len(r.awaited) == 0
}

// awaitsOnlySilentServers reports whether earlier requests have already timed out on every server that
// owes a reply. The quorum that a round then accepts is safe at any time; it only needs more replies.
func (r *round) awaitsOnlySilentServers() bool {
	for id := range r.awaited {
		if node := r.lister.cluster.GetNode(id); node != nil && !node.IsSilent(rpc.LaneBulk) && !node.IsSilent(rpc.LaneInteractive) {
			return false
		}
	}
	return true
}

func (r *round) recordResult(outcome *result) {
	if r.awaited[outcome.node] {
		r.awaitedHealthyCount--
	}
	delete(r.awaited, outcome.node)
	r.AddReply(outcome.node, outcome.reply)
	for _, exception := range outcome.reply.Exceptions {
		if exception.Assignment != nil && int(exception.Partition) < len(r.assignments) {
			r.lister.cluster.LearnAssignment(exception.Partition, exception.Assignment)
			r.hasStaleAssignment = true
		}
	}
}
