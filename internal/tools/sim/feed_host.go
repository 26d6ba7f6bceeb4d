package sim

import (
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/recovery"
)

// feedHost implements feed.Host in a proxy. A script gives it a new task for each step.
type feedHost struct {
	*proxy
	task *task
	log  *feedLog
}

func (h *feedHost) GetUptime() time.Duration { return h.getUptime() }

// GetWallNanos has no skew, so that a check can compare a watermark with the virtual time.
func (h *feedHost) GetWallNanos() uint64 { return uint64(wallEpoch + h.cluster.now) }

func (h *feedHost) Sleep(duration time.Duration) {
	h.startTimer(duration, h.task.resume)
	h.task.block()
}

func (h *feedHost) GetAssignment(protocol.PartitionID) *protocol.Assignment { return &h.assignment }

func (h *feedHost) LearnAssignment(_ protocol.PartitionID, assignment *protocol.Assignment) {
	h.cluster.counters.add("feed: followed a new epoch")
	h.learnAssignment(assignment)
}

func (h *feedHost) SendCalls(calls []feed.Call, timeout time.Duration) {
	c, incarnation, started := h.cluster, h.incarnation, h.cluster.now
	group, isResolved := &waitGroup{task: h.task, pendingCount: len(calls)}, make([]bool, len(calls))
	resolve := func(index int, reply *feed.Reply) {
		if h.incarnation == incarnation && !isResolved[index] {
			isResolved[index], calls[index].Reply, calls[index].Latency = true, reply, c.now-started
			group.markDone()
		}
	}
	for index := range calls {
		s, request := c.getServer(calls[index].Node), &calls[index].Request
		for offset := range request.Partitions {
			if partition := &request.Partitions[offset]; c.config.hasTinyPages {
				partition.Limit = min(partition.Limit, 1)
			}
		}
		answer := func() {
			if h.log.ignoresHolds {
				request.Holds = nil
			}
			reply := feed.AnswerRequest(feedServer{host{server: s}}, request)
			if c.trace != nil {
				c.log("%v answers the feed of %v: %s", s, h.proxy, formatFeedReply(request, reply))
			}
			c.transmit(&message{from: &s.process, to: &h.process, isReply: true, deliver: func() { resolve(index, reply) }})
		}
		refuse := func() { h.runWhenAwake(func() { resolve(index, nil) }) }
		c.transmit(&message{from: &h.process, to: &s.process, deliver: answer, refuse: refuse})
	}
	h.startTimer(timeout, func() {
		for index := range isResolved {
			resolve(index, nil)
		}
	})
	group.waitForAll()
}

func (h *feedHost) RunOperations(keys []string, build func(int, quorum.Route) quorum.Operation) {
	c, group := h.cluster, &waitGroup{task: h.task, pendingCount: len(keys)}
	for index, name := range keys {
		d, route := newDriver(&h.process, "feed", c.getKey(name), h.assignment)
		operation := build(index, route)
		d.onDone = func() {
			c.counters.addIf(operation.Err() == nil, "feed: read an undecided key")
			c.counters.addIf(operation.Err() != nil, "feed: failed to read an undecided key")
			group.markDone()
		}
		d.start(operation)
	}
	group.waitForAll()
}

// feedServer implements feed.Server. An answer never blocks, so it has no task.
type feedServer struct{ host }

func (s feedServer) GetHost(protocol.PartitionID) recovery.LocalHost { return s.host }

func (s feedServer) GetContentSequence(key string) uint64 {
	r := s.records[s.cluster.getKey(key).index]
	for r.previous != nil && r.previous.Confirmed.WithoutTags() == r.Confirmed.WithoutTags() {
		r = r.previous
	}
	return r.sequence
}

func (s feedServer) FindUnstoredAssignment(_ protocol.PartitionID, requestEpoch, storedEpoch protocol.Epoch) *protocol.Assignment {
	if s.mapAssignment.MustForward(requestEpoch, storedEpoch) {
		return s.mapAssignment
	}
	return nil
}
