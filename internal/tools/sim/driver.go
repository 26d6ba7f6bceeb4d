package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
)

// call is one backend request, with what the refusal check needs to know about its fate.
type call struct {
	driver  *driver
	server  *server
	slot    protocol.Slot
	tag     quorum.Tag
	request protocol.Request

	sentAt, resolvedAt time.Duration
	// sentUptime is sentAt on the sender's clock.
	sentUptime time.Duration
	// wallNanos is the server's wall clock when the request arrived, if that asked for it.
	wallNanos uint64
	// isUnsent says that Send failed, so no request left the process.
	isUnsent bool
	// isRerouted says that the slot has since changed its server.
	isRerouted bool
	// isResolved says that the Operation got the reply or an error, and status is then the reply's
	// or StatusFailed.
	isResolved bool
	status     protocol.Status
	// isDisconnected says that the Operation got an error instead of a reply, and isCorrupt that the reply showed a fragment to be corrupt.
	isDisconnected, isCorrupt bool
	// hasFailedProbe says that the server found a fragment of the probed version corrupt.
	hasFailedProbe bool
}

// driver runs one quorum.Operation in a process: it is the Operation's Sender and its timers.
type driver struct {
	owner       *process
	incarnation uint32
	name        string
	key         *key
	operation   quorum.Operation
	assignment  protocol.Assignment
	// formerHolders holds the sources from protocol.SlotCount on.
	formerHolders [protocol.MaxSourceCount - protocol.SlotCount]protocol.NodeID
	// joining holds the slots that are joining in any assignment that the Operation has seen.
	joining protocol.SlotSet
	// slow holds the slots of Route.Slow, and those that owed a reply at a timer event.
	slow protocol.SlotSet
	// replyTimeout and deadline are in the owner's clock. replyTimeout becomes deadline after its last event.
	replyTimeout, deadline time.Duration
	started                time.Duration
	calls                  []*call
	pings                  []*ping

	// opensStreams says that the Operation reads for a client, so config.streamsFragments applies.
	opensStreams bool
	// isWriter says that the Operation commits a version of its own.
	isWriter bool
	// linked, if set, is the PUT of the part that the lands name as their source.
	linked *clientRequest
	// getPayload returns the bytes of a Land request.
	getPayload func(upload *protocol.Upload) []byte
	// onSend, onReply and onReroute, if set, observe the traffic. onSend returns false to take over the message.
	onSend    func(m *message) bool
	onReply   func(call *call, reply *protocol.Reply)
	onReroute func(slots protocol.SlotSet)
	// onDone runs once, when the Operation has its result.
	onDone func()
}

// newDriver returns a driver and the Route for its Operation.
func newDriver(owner *process, name string, k *key, assignment protocol.Assignment) (*driver, quorum.Route) {
	d := &driver{owner: owner, incarnation: owner.incarnation, name: name, key: k, assignment: assignment, joining: assignment.Joining}
	d.calls = make([]*call, 0, 2*protocol.SlotCount)
	route := quorum.Route{Key: k.name, Partition: owner.cluster.config.partition, Assignment: assignment, Sender: d}
	route.Slow, route.NonVoters = owner.getHints(owner.slow, &assignment), owner.getHints(owner.nonVoters, &assignment)
	d.slow = route.Slow
	return d, route
}

func (d *driver) start(operation quorum.Operation) {
	d.operation, d.deadline = operation, d.owner.getUptime()+timing.Deadline
	d.started, d.replyTimeout = d.owner.cluster.now, d.owner.getUptime()+timing.GetReplyTimeout()
	operation.Start()
	d.reportResult()
	config := &d.owner.cluster.config
	if _, isWrite := operation.(*change.Write); config.lacksHedgeBudget && !isWrite {
		d.startTimers(timing.GetLatestHedge(timing.GetLatestHedge(config.hedgeDelay)))
	} else {
		d.startTimers(config.hedgeDelay)
	}
}

// startTimers chains the hedges, at growing intervals, the reply timeout and the deadline, so that
// an Operation has one pending event and leaves none behind for long.
func (d *driver) startTimers(hedgeDelay time.Duration) {
	if d.operation.IsFinished() {
		return
	}
	delay := min(hedgeDelay, d.replyTimeout-d.owner.getUptime())
	due := d.owner.getUptime() + delay
	d.owner.startTimer(max(delay, 0), func() {
		if !d.admitEvent() {
			return
		}
		timer, now := quorum.TimerHedge, max(d.owner.getUptime(), due)
		d.replyTimeout = timing.PostponeReplyTimeout(d.replyTimeout, due, now, d.deadline)
		if now >= d.replyTimeout && d.replyTimeout < d.deadline {
			timer, d.replyTimeout = quorum.TimerReplyTimeout, timing.RepeatReplyTimeout(now, d.deadline)
		}
		d.markSlow()
		d.operation.HandleTimer(timer)
		d.reportResult()
		d.startTimers(min(hedgeDelay*4, timing.Deadline/10))
	})
}

// admitEvent reports whether the Operation takes another event. After the deadline it gets
// TimerDeadline instead.
func (d *driver) admitEvent() bool {
	if d.operation.IsFinished() {
		return false
	}
	if d.owner.getUptime() < d.deadline {
		return true
	}
	d.operation.HandleTimer(quorum.TimerDeadline)
	d.reportResult()
	if !d.operation.IsFinished() {
		d.owner.cluster.fail(CheckProgress, "%s is not finished after its deadline", d.name)
	}
	return false
}

func (d *driver) reportResult() {
	if onDone := d.onDone; onDone != nil && d.operation.IsDone() {
		d.onDone = nil
		onDone()
	}
}

func (d *driver) countRequests() (count int) {
	for _, call := range d.calls {
		if !call.isUnsent {
			count++
		}
	}
	return count
}

func (d *driver) markSlow() {
	for _, call := range d.calls {
		if !call.isResolved && !call.isRerouted {
			d.owner.slow.put(&call.server.process, true)
			d.slow.Add(call.slot)
		}
	}
}

// Send implements quorum.Sender.
func (d *driver) Send(slot protocol.Slot, tag quorum.Tag, request *protocol.Request) bool {
	c := d.owner.cluster
	s := c.getServer(d.getSourceNode(slot))
	if request.Kind == protocol.RequestPing {
		d.sendPing(slot, tag, s)
		return true
	}
	call := &call{driver: d, server: s, slot: slot, tag: tag, request: *request, sentAt: c.now, sentUptime: d.owner.getUptime()}
	if request.NeedsDeadline() {
		request.Deadline = d.owner.peerClocks[s.index].Translate(d.deadline)
		call.request.Deadline = request.Deadline
	}
	if request.Kind == protocol.RequestLand {
		call.request.Fragment.Data = d.getPayload(&request.Fragment)
	}
	c.recordCommitted(d.key, request.Confirmed.Version)
	if request.Kind == protocol.RequestCommit && !d.isWriter {
		c.checkWriteBack(d.name, d.key, &request.State, d.started)
	}
	m := &message{from: d.owner, to: &s.process, call: call, deliver: func() { s.receiveCall(call) }}
	if !request.Kind.IsOneWay() {
		d.calls, m.refuse = append(d.calls, call), call.refuse
	}
	if !s.isUp && !s.isSilent && c.drawChance(0.3) {
		call.isUnsent, call.isResolved, call.resolvedAt, call.status = true, true, c.now, protocol.StatusFailed
		c.log("%v -> %v not sent: %v", d.owner, s, call)
		return false
	}
	if c.trace != nil {
		c.log("%v -> %v %v", d.owner, s, call)
	}
	if d.onSend == nil || d.onSend(m) {
		c.transmit(m)
	}
	return true
}

func (s *server) receiveCall(call *call) {
	if call.request.NeedsWallClock {
		call.wallNanos = uint64(wallEpoch + s.cluster.now + s.wallSkew)
	}
	if call.request.Kind == protocol.RequestLand && call.driver.linked != nil && !s.linkFragment(call) {
		s.sendReply(call, protocol.StatusFailed, nil)
	} else {
		s.handleRequest(call)
	}
}

// WakeAfter implements quorum.Sender.
func (d *driver) WakeAfter(delay time.Duration) {
	d.owner.startTimer(delay, func() {
		if d.admitEvent() {
			d.operation.HandleTimer(quorum.TimerWake)
			d.reportResult()
		}
	})
}

// BindSource implements quorum.Sender.
func (d *driver) BindSource(source protocol.Slot, node protocol.NodeID) bool {
	d.formerHolders[source-protocol.SlotCount] = node
	return true
}

func (d *driver) getSourceNode(source protocol.Slot) protocol.NodeID {
	if source < protocol.SlotCount {
		return d.assignment.Nodes[source]
	}
	return d.formerHolders[source-protocol.SlotCount]
}

// Reroute implements quorum.Sender.
func (d *driver) Reroute(assignment *protocol.Assignment, slots protocol.SlotSet) protocol.SlotSet {
	d.owner.cluster.counters.add("membership: operation followed a new epoch")
	d.assignment = *assignment
	for _, call := range d.calls {
		call.isRerouted = call.isRerouted || slots.Contains(call.slot)
	}
	if d.onReroute != nil {
		d.onReroute(slots)
	}
	return slots
}

// refuse reports a failed connection to the sender of the call.
func (call *call) refuse() {
	if d := call.driver; d.owner.incarnation == d.incarnation && !call.request.Kind.IsOneWay() {
		d.owner.runWhenAwake(func() { d.handleReply(call, nil) })
	}
}

// handleReply passes on the first outcome of call. reply is nil for an error.
func (d *driver) handleReply(call *call, reply *protocol.Reply) {
	c, owner := d.owner.cluster, d.owner
	if call.isResolved || call.isRerouted || owner.incarnation != d.incarnation {
		return
	}
	if c.trace != nil {
		c.log("%v <- %v %s/%d %s", owner, call.server, d.name, call.tag, formatReply(reply))
	}
	call.isResolved, call.resolvedAt, call.status = true, c.now, protocol.StatusFailed
	owner.slow.put(&call.server.process, reply == nil || c.now-call.sentAt > c.config.hedgeDelay)
	call.isDisconnected = reply == nil
	if reply != nil {
		call.status = reply.Status
		if reply.Status == protocol.StatusOK {
			reply.WallNanos = call.wallNanos
		}
		call.isCorrupt = call.hasFailedProbe ||
			slices.ContainsFunc(reply.Fragments, func(f protocol.FragmentData) bool { return isCorrupt(f.Data) })
		owner.peerClocks[call.server.index].Observe(reply.Clock, call.sentUptime, owner.getUptime())
		owner.nonVoters.put(&call.server.process, reply.ReplicaState != protocol.ReplicaVoter)
		if reply.Assignment != nil {
			d.joining |= reply.Assignment.Joining
		}
		if d.onReply != nil {
			d.onReply(call, reply)
		}
	}
	if !d.admitEvent() {
		return
	}
	if reply == nil {
		d.operation.HandleError(call.slot, call.tag)
	} else {
		reply.IsBootKnown = owner.peerClocks[call.server.index].HasSeenBoot(reply.Clock.Boot, d.deadline-timing.Deadline)
		owner.recordClockHistory(call.server, reply)
		d.operation.HandleReply(call.slot, call.tag, reply)
	}
	d.reportResult()
}
