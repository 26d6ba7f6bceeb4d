package coordinator

import (
	"sync/atomic"
	"time"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// condition is a set of hints about a server. Hints affect only which servers are asked first.
type condition uint32

const (
	// conditionSlowReads is cleared by a prompt ping, since reads avoid the server.
	conditionSlowReads condition = 1 << iota
	// conditionSlowWrites is cleared by a prompt write, since writes go to every slot.
	conditionSlowWrites
	// conditionSlowDisk is cleared by prompt reads of the disk, since a ping does not reach that.
	conditionSlowDisk
	conditionDown
	conditionNonVoter
	// conditionRebuilding is wire.PingReply.IsRebuilding.
	conditionRebuilding

	conditionsToProbe = conditionSlowReads | conditionDown | conditionNonVoter | conditionRebuilding
)

const (
	// A late disk read adds lateReadScore to Node.diskScore, and a prompt one subtracts 1. conditionSlowDisk is set at
	// slowDiskScore and cleared at 0, so it lasts while over a fifth of the reads are late, despite the page cache.
	lateReadScore, slowDiskScore = 4, 12
	minSlowDiskDuration          = 250 * time.Millisecond
	// clockSampleInterval keeps the allowance for drift near a millisecond.
	clockSampleInterval = 100 * time.Millisecond
)

// Node is one storage server, with its clock and what is known of its health.
type Node struct {
	Peer    *rpc.Peer
	cluster *Cluster

	conditions atomic.Uint32
	isLoopback bool
	// slowSince and slowDiskSince are the uptimes at which conditionSlowReads and conditionSlowDisk were last set.
	slowSince, slowDiskSince atomic.Int64
	// lagEnd is the uptime until which the server counts as lagging.
	lagEnd    atomic.Int64
	clock     atomic.Pointer[clockSample]
	diskScore atomic.Int32
	// fetchBacklogEnd is the uptime until which the server's fragments count as queued on LaneInteractive.
	fetchBacklogEnd atomic.Int64
	// expiredFragmentTime is the uptime of the first of the recent calls of observeExpiredFragment.
	expiredFragmentTime atomic.Int64

	clockHistory      protocol.ClockHistory
	pings, diskProbes probeSchedule
	latencies         [trafficClassCount]serverLatency
	// window is guarded by the mutex of Cluster.pieces.
	window sendWindow
	// excessBytes counts the bytes that passing pieces have sent beyond window. Waiting ones may send as many.
	excessBytes int64
}

// clockSample is an immutable PeerClock, with its last reading.
type clockSample struct {
	protocol.PeerClock
	reading    protocol.ClockReading
	suspension protocol.ShortSuspension
}

func newNode(cluster *Cluster, peer *rpc.Peer) *Node {
	node := &Node{Peer: peer, cluster: cluster, isLoopback: placement.IsLoopback(peer.Address())}
	node.clock.Store(&clockSample{})
	return node
}

// IsSlow reports whether the server lags or is down.
func (n *Node) IsSlow() bool {
	return n.checkConditions(getUptime())&(conditionSlowReads|conditionDown) != 0
}

// HasSlowDisk reports whether the server's reads of its disk have been late.
func (n *Node) HasSlowDisk() bool { return n.hasCondition(conditionSlowDisk) }

// IsDown reports whether the last contact with the server failed.
func (n *Node) IsDown() bool { return n.checkConditions(getUptime())&conditionDown != 0 }

// IsSilent reports whether a reply on lane is not worth waiting for: the server is down, or has
// left the lane without a byte for a whole reply timeout.
func (n *Node) IsSilent(lane rpc.Lane) bool {
	return n.isSilentFor(lane, n.cluster.config.Timing.GetReplyTimeout())
}

func (n *Node) isSilentFor(lane rpc.Lane, duration time.Duration) bool {
	return n.IsDown() || n.Peer.GetOldestCallAge(lane, time.Now()) >= duration
}

// MarkDown makes the server count as down until it answers a probe.
func (n *Node) MarkDown() { n.setConditions(conditionDown, true) }

// checkConditions returns the hints, and starts a probe if one is due. Probes ride on traffic, so
// an idle process sends none.
func (n *Node) checkConditions(now time.Duration) condition {
	conditions := condition(n.conditions.Load())
	if conditions&conditionsToProbe != 0 && n.pings.claimProbe(now) {
		if err := n.Peer.Call(rpc.LaneInteractive, &pingMessage, (*pingReceiver)(n), 0); err != nil {
			(*pingReceiver)(n).Receive(0, nil, err)
		}
	}
	return conditions
}

func (n *Node) hasCondition(conditions condition) bool {
	return condition(n.conditions.Load())&conditions != 0
}

// hasLastingLag reports whether the server is down, or has been slow for longer than a ping needs to refute that.
func (n *Node) hasLastingLag(now time.Duration) bool {
	return n.hasCondition(conditionDown) || n.hasCondition(conditionSlowReads) && now-time.Duration(n.slowSince.Load()) > minLag/2
}

// hasLastingMark also holds for a disk that has been slow for longer than a transient queue takes to drain.
func (n *Node) hasLastingMark(now time.Duration) bool {
	return n.hasLastingLag(now) || n.HasSlowDisk() && now-time.Duration(n.slowDiskSince.Load()) > minSlowDiskDuration
}

// recordDiskRead updates conditionSlowDisk. Concurrent calls may overwrite each other.
func (n *Node) recordDiskRead(isLate bool) {
	switch score := n.diskScore.Load(); {
	case isLate:
		n.diskScore.Store(min(score+lateReadScore, slowDiskScore))
		if score+lateReadScore >= slowDiskScore {
			n.setConditions(conditionSlowDisk, true)
		}
	case score > 0:
		n.diskScore.Store(score - 1)
	default:
		n.setConditions(conditionSlowDisk, false)
	}
}

// setConditions writes only on a change, so that the cache line stays shared.
func (n *Node) setConditions(conditions condition, present bool) {
	switch current := condition(n.conditions.Load()) & conditions; {
	case present && current != conditions:
		if conditions&^current&conditionSlowReads != 0 {
			n.slowSince.Store(int64(getUptime()))
		}
		if conditions&^current&conditionSlowDisk != 0 {
			n.slowDiskSince.Store(int64(getUptime()))
		}
		n.conditions.Or(uint32(conditions))
	case !present && current != 0:
		n.conditions.And(^uint32(conditions))
	}
}

// observeClock takes a sample if the last one is old, is of another boot, or led to a refusal.
func (n *Node) observeClock(reading protocol.ClockReading, sentAt time.Duration, wasRefused bool) {
	last := n.clock.Load()
	if !wasRefused && last.reading.Remote.Boot == reading.Remote.Boot && reading.Latest-last.reading.Latest <= clockSampleInterval {
		return
	}
	next := &clockSample{last.PeerClock, reading, last.suspension}
	if isLocal, isRemote := last.reading.DetectSuspension(reading); isLocal {
		n.cluster.expireDeadlines()
		next.suspension = protocol.ShortSuspension{}
	} else if isRemote {
		next.PeerClock = protocol.PeerClock{}
	}
	next.suspension.RecordReading(reading, n.cluster.config.Timing)
	next.Observe(reading.Remote, sentAt, reading.Latest)
	n.clock.Store(next)
}

// translateDeadline returns the local time deadline on the server's clock, unless a suspension has expired it.
func (n *Node) translateDeadline(deadline time.Duration) (_ protocol.Instant, isValid bool) {
	// The order of the loads is the reverse of the stores in observeClock.
	sample := n.clock.Load()
	translated := sample.Translate(deadline - sample.suspension.GetCorrection(deadline))
	return translated, int64(deadline) > n.cluster.lastExpiredDeadline.Load()
}
