package listing

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/read"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// maxRoundEntries bounds the entries that one round asks of all servers together.
	maxRoundEntries = 64 << 10
	// selectedServerCount is how many servers of each partition the first round of a page asks. It asks the
	// others if those fail, or lack a quorum after twice the usual time, and at least minHedgeDelay.
	selectedServerCount = protocol.VoteQuorum + 1
	minHedgeDelay       = 100 * time.Millisecond
	// minStragglerWait is the least time that a round with a quorum waits for healthy servers.
	minStragglerWait = 2 * time.Millisecond
	// silenceCheckInterval is how long a round without enough voters waits for servers that are known to be silent.
	silenceCheckInterval = 10 * time.Millisecond
)

var errStaleAssignment = errors.New("the round used an outdated assignment")

// round is at most one request to each server that holds a slot of partitions.
type round struct {
	*read.ListRound
	lister      *Lister
	keys        protocol.KeyRange
	partitions  []protocol.PartitionID
	assignments []protocol.Assignment
	// skippedPrefixes and exampleKeys, which is by server, are those of the requests.
	skippedPrefixes []string
	exampleKeys     map[protocol.NodeID][]string
	holdings        map[protocol.NodeID][]protocol.PartitionEpoch
	// servers holds the keys of holdings with the hosts in random order, the slow ones first, and spares those not yet asked.
	servers, spares []protocol.NodeID
	// expectedCount is the number of entries that the page needs from the round.
	expectedCount int
	roundOptions
	// results has room for every server, so a reply that nobody awaits does not block its connection.
	results chan *result
	// decoded holds the results that releaseResults recycles.
	decoded []*result
	// awaited holds the servers that have not answered, and whether each was healthy when asked.
	awaited             map[protocol.NodeID]bool
	awaitedHealthyCount int
	hasStaleAssignment  bool
	// Lister.spareMutex guards these.
	chargedBytes int
	isReleased   bool
}

// roundOptions is what the rounds of a page pass on to each other.
type roundOptions struct {
	// amplification multiplies the servers' shares, and maxServerLimit bounds them.
	amplification, maxServerLimit int
	reduceHeaders                 func(string) string
	includesHidden                bool
	// lastHiddenKey is read.ListRound.LastHiddenKey of the latest round.
	lastHiddenKey string
}

func (l *Lister) newRound(keys protocol.KeyRange) *round {
	clusterMap := l.cluster.GetMap()
	r := &round{
		lister: l, keys: keys, partitions: selectPartitions(clusterMap, keys.Prefix), assignments: make([]protocol.Assignment, len(clusterMap.Partitions)),
		roundOptions: roundOptions{maxServerLimit: wire.MaxListEntries},
		holdings:     map[protocol.NodeID][]protocol.PartitionEpoch{}, awaited: map[protocol.NodeID]bool{},
	}
	for _, partition := range r.partitions {
		r.assignments[partition] = *l.cluster.GetAssignment(partition)
		for _, id := range r.assignments[partition].Nodes {
			r.holdings[id] = append(r.holdings[id], protocol.PartitionEpoch{Partition: partition, Epoch: r.assignments[partition].Epoch})
		}
	}
	r.ListRound = read.NewListRound(keys, r.partitions, r.assignments, clusterMap.GetPartition)
	r.results = make(chan *result, len(r.holdings))
	// The disks of a host rarely share a partition, so whole hosts leave more servers spare.
	hosts := map[string][]protocol.NodeID{}
	for id := range r.holdings {
		if node, entry := l.cluster.GetNode(id), clusterMap.GetNode(id); node == nil || entry == nil || node.IsSlow() {
			r.servers = append(r.servers, id)
		} else {
			name := entry.GetHost()
			hosts[name] = append(hosts[name], id)
		}
	}
	healthy := slices.Collect(maps.Values(hosts))
	rand.Shuffle(len(healthy), func(i, j int) { healthy[i], healthy[j] = healthy[j], healthy[i] })
	r.servers = append(r.servers, slices.Concat(healthy...)...)
	return r
}

// runRound returns up to limit entries, nil for an absent key, which account for the keys up to end, except in the prefixes of examples.
func (l *Lister) runRound(ctx context.Context, keys protocol.KeyRange, examples []example, limit int, options *roundOptions) (_ []*object.ListEntry, end protocol.Bound, _ error) {
	r := l.newRound(keys)
	defer r.releaseResults()
	r.expectedCount, r.roundOptions, r.exampleKeys = max(limit-len(examples), 1), *options, map[protocol.NodeID][]string{}
	for _, next := range examples {
		r.skippedPrefixes = append(r.skippedPrefixes, next.prefix)
		for _, id := range r.assignments[l.cluster.GetMap().GetPartition(next.key)].Nodes {
			r.exampleKeys[id] = append(r.exampleKeys[id], next.key)
		}
	}
	r.IncludesHidden = options.includesHidden
	r.sendFirstRequests()
	items, end, err := r.Merge(limit, r.collectReplies(ctx))
	options.maxServerLimit, options.lastHiddenKey = r.getNextServerLimit(), strings.Clone(r.LastHiddenKey)
	switch {
	case err == nil:
		entries, err := l.resolveItems(ctx, &keys, items, options)
		return entries, end, err
	case ctx.Err() != nil:
		err = protocol.ErrDeadline
	case r.hasStaleAssignment:
		err = errStaleAssignment
	}
	return nil, end, err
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

// sendFirstRequests leaves a server spare if each of its partitions has enough others. A repeated round asks
// all, because servers that lag may be the reason for it.
func (r *round) sendFirstRequests() {
	spareCounts := make([]uint8, len(r.assignments))
	for _, id := range r.servers {
		if r.amplification > 1 || slices.ContainsFunc(r.holdings[id], func(held protocol.PartitionEpoch) bool {
			return spareCounts[held.Partition] == protocol.SlotCount-selectedServerCount
		}) {
			r.sendRequest(id, r.getServerLimit(id))
			continue
		}
		r.spares = append(r.spares, id)
		for _, held := range r.holdings[id] {
			spareCounts[held.Partition]++
		}
	}
}

func (r *round) sendSpareRequests() {
	for _, id := range r.spares {
		r.sendRequest(id, r.getServerLimit(id))
	}
	r.spares = nil
}

// getServerLimit allows three standard deviations above the server's share of the page, which is close to binomial.
func (r *round) getServerLimit(id protocol.NodeID) int {
	fraction := float64(len(r.holdings[id])) / float64(len(r.partitions))
	share := float64(r.expectedCount) * fraction
	return min(int(share+3*math.Sqrt(share*(1-fraction))+2)*r.amplification, max(maxRoundEntries/len(r.holdings), 1))
}

func (r *round) sendRequest(id protocol.NodeID, limit int) {
	request := protocol.ListRequest{
		KeyRange: r.keys, Limit: min(limit, r.maxServerLimit), Partitions: r.holdings[id], SkippedPrefixes: r.skippedPrefixes, ExampleKeys: r.exampleKeys[id],
	}
	cluster := r.lister.cluster
	header := wire.AppendScheduling(nil, wire.Scheduling{Priority: admission.PriorityListing, Timeout: cluster.GetTiming().Deadline})
	if node := cluster.GetNode(id); node != nil && node.Peer.Call(rpc.LaneListing, &listEncoder{header, request}, r, uint32(id)) == nil {
		r.awaited[id] = !node.IsSlow()
		if r.awaited[id] {
			r.awaitedHealthyCount++
		}
	}
}

type listEncoder struct {
	header  []byte
	request protocol.ListRequest
}

// AppendTo implements rpc.Encoder.
func (e *listEncoder) AppendTo(destination []byte) []byte {
	return wire.AppendListRequest(append(destination, e.header...), &e.request)
}

// collectReplies waits for a quorum in every partition, and then as long again for the healthy
// servers, whose replies lengthen the covered range and leave fewer keys undecided. It reports
// whether no more replies are expected. The reply timeout only lets non-voters count: a round without
// any quorum waits until ctx ends.
func (r *round) collectReplies(ctx context.Context) (exhausted bool) {
	started := time.Now()
	replyTimeout := r.lister.cluster.GetTiming().GetReplyTimeout()
	hedgeDelay := max(min(2*time.Duration(r.lister.meanQuorumTime.Load()), replyTimeout/4), minHedgeDelay)
	silenceCheck := time.NewTicker(silenceCheckInterval)
	defer silenceCheck.Stop()
	var stragglerTimeout <-chan time.Time
	for len(r.awaited)+len(r.spares) > 0 {
		if stragglerTimeout == nil && len(r.spares) > 0 && (r.awaitedHealthyCount == 0 || time.Since(started) > hedgeDelay) {
			r.sendSpareRequests()
			continue
		}
		select {
		case outcome := <-r.results:
			r.recordResult(outcome)
		case <-stragglerTimeout:
			return false
		case <-ctx.Done():
			return true
		case <-silenceCheck.C:
			if len(r.results)+len(r.spares) == 0 && r.HasQuorum(true) && (time.Since(started) >= replyTimeout || r.awaitsOnlySilentServers()) {
				return true
			}
		}
		if stragglerTimeout == nil && len(r.results) == 0 && r.HasQuorum(false) {
			stragglerTimeout = time.After(max(time.Since(started), minStragglerWait))
			r.lister.recordQuorumTime(time.Since(started))
		}
		if stragglerTimeout != nil && r.awaitedHealthyCount == 0 {
			break
		}
	}
	return len(r.awaited)+len(r.spares) == 0
}

// awaitsOnlySilentServers reports whether earlier requests have already timed out on every server that
// owes a reply. The quorum that a round then accepts is safe at any time; it only needs more replies.
func (r *round) awaitsOnlySilentServers() bool {
	for id := range r.awaited {
		if node := r.lister.cluster.GetNode(id); node != nil && !node.IsSilent(rpc.LaneListing) && !node.IsSilent(rpc.LaneInteractive) {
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
	reply := r.decodeReply(outcome)
	r.AddReply(outcome.node, *reply)
	for _, exception := range reply.Exceptions {
		if exception.Assignment != nil && int(exception.Partition) < len(r.assignments) {
			r.lister.cluster.LearnAssignment(exception.Partition, exception.Assignment)
			r.hasStaleAssignment = true
		}
	}
}
