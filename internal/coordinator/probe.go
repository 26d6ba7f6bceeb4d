package coordinator

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// The interval between the probes of a server doubles while they find it suspect.
const (
	minProbeInterval = 4 * time.Millisecond
	maxProbeInterval = 128 * time.Millisecond
)

// probeSchedule admits one probe at a time.
type probeSchedule struct {
	next atomic.Int64
	// isRunning guards the fields below. lastEvent is the start of the running probe, or the end of the last.
	isRunning           atomic.Bool
	lastEvent, interval time.Duration
}

// claimProbe must be followed by finishProbe if it returns true.
func (s *probeSchedule) claimProbe(now time.Duration) bool {
	if int64(now) < s.next.Load() || !s.isRunning.CompareAndSwap(false, true) {
		return false
	}
	if now-s.lastEvent > 2*s.interval+minProbeInterval {
		s.interval = 0
	}
	s.lastEvent = now
	return true
}

func (s *probeSchedule) finishProbe(now time.Duration) {
	s.lastEvent, s.interval = now, min(max(2*s.interval, minProbeInterval), maxProbeInterval)
	s.next.Store(int64(now + s.interval))
	s.isRunning.Store(false)
}

var pingMessage = rpc.Bytes(wire.AppendPing(nil))

// pingReceiver is a Node as the receiver of its pings.
type pingReceiver Node

// Receive implements rpc.Receiver.
func (p *pingReceiver) Receive(_ uint32, payload []byte, err error) {
	n, now := (*Node)(p), getUptime()
	var reply wire.PingReply
	if err == nil {
		reply, err = wire.DecodePingReply(payload)
	}
	n.setConditions(conditionDown, err != nil)
	if sentAt := n.pings.lastEvent; err == nil {
		n.observeClock(protocol.ClockReading{Remote: reply.Clock, Earliest: sentAt, Latest: now}, now, false)
		n.setConditions(conditionNonVoter, !reply.IsVoter)
		n.setConditions(conditionRebuilding, reply.IsRebuilding)
		n.setConditions(conditionSlowReads, now-sentAt > n.cluster.getHedgeDelay(classRead))
		n.latencies[classRead].observeLatency(now-sentAt, now)
	}
	if !n.hasCondition(conditionsToProbe) {
		n.pings.interval = 0
	}
	n.pings.finishProbe(now)
}

// diskProbe reads one byte or more of a fragment from a server whose disk reads avoid. No operation waits for it.
type diskProbe struct {
	node   *Node
	stream protocol.StreamID
}

func (n *Node) probeDiskIfDue(route *quorum.Route, now time.Duration) {
	if !n.diskProbes.claimProbe(now) {
		return
	}
	p := &diskProbe{n, protocol.StreamID(rand.Uint64() | 1)}
	p.sendMessage(p.receiveFragment, wire.AppendRequest(p.buildHeader(), &protocol.Request{
		Kind: protocol.RequestRead, Partition: route.Partition, Epoch: route.Assignment.Epoch, Key: route.Key,
		Fetch:       protocol.Fetch{Mode: protocol.FetchDurable, Stream: p.stream},
		IsDiskProbe: true,
	}))
}

func (p *diskProbe) buildHeader() []byte {
	return wire.AppendScheduling(nil, wire.Scheduling{Timeout: p.node.cluster.config.Timing.Deadline})
}

func (p *diskProbe) sendMessage(receiver rpc.ReceiverFunc, message rpc.Bytes) {
	if err := p.node.Peer.Call(rpc.LaneInteractive, message, receiver, 0); err != nil {
		receiver(0, nil, err)
	}
}

func (p *diskProbe) receiveFragment(_ uint32, payload []byte, err error) {
	var reply protocol.Reply
	switch {
	case err != nil || wire.DecodeReply(payload, &reply) != nil || len(reply.Fragments) == 0:
		p.node.diskProbes.finishProbe(getUptime())
	case len(reply.Fragments[0].Data) > 0:
		p.recordRead(classFetch)
	default:
		window := wire.StreamWindow{Stream: p.stream, Version: reply.FragmentVersion, Index: reply.Fragments[0].Index, Length: 1}
		p.sendMessage(p.receiveWindow, wire.AppendStreamWindow(p.buildHeader(), window))
	}
}

func (p *diskProbe) receiveWindow(_ uint32, payload []byte, _ error) {
	// A server that misses the message closes the stream after its idle timeout.
	_ = p.node.Peer.Notify(rpc.LaneInteractive, rpc.Bytes(wire.AppendStreamClose(nil, p.stream)))
	if reply, err := wire.DecodeStreamData(payload); err == nil && reply.Status == protocol.StatusOK {
		p.recordRead(classWindow)
	} else {
		p.node.diskProbes.finishProbe(getUptime())
	}
}

func (p *diskProbe) recordRead(class trafficClass) {
	n, now := p.node, getUptime()
	latency := now - n.diskProbes.lastEvent
	n.latencies[class].observeLatency(latency, now)
	isLate := n.cluster.isSlowDiskRead(class, latency)
	n.recordDiskRead(isLate)
	if !isLate {
		n.diskProbes.interval = 0
	}
	n.diskProbes.finishProbe(now)
}
