package coordinator

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/wire"
)

// Attacher completes requests with what the protocol does not handle: fragment bytes and streams.
type Attacher interface {
	// Attach is called just before request is encoded, and only until the Operation is done or, for
	// commits and confirms, finished.
	Attach(request *protocol.Request)
}

// Recycler takes back the owner of a Run, once nothing refers to the Run or its Operation.
type Recycler interface{ Recycle() }

// Run executes one Operation: Prepare, Execute and, if it has a Recycler, Release. The Operation
// runs on the goroutines that deliver its replies, so only the result wakes the caller.
type Run struct {
	// mutex guards the Operation and all unexported fields. Those that a held reply needs come first,
	// so that they share a cache line.
	mutex sync.Mutex
	inbox inbox

	// operation is nil once it has finished.
	operation protocol.Operation
	// event is set while mutex is held for one, and nil otherwise.
	event *event
	// references counts outstanding calls and the caller.
	references int
	resultSent bool
	now        time.Duration
	schedule   schedule
	sentAt     [protocol.SlotCount]time.Duration
	contacted  protocol.SlotSet
	// reroutes counts the changes of each slot's server, and so identifies the calls to a former one.
	reroutes    [protocol.SlotCount]uint8
	outstanding [trafficClassCount]protocol.SlotSet
	// answered holds the slots that replied in each class.
	answered [trafficClassCount]protocol.SlotSet
	// described is the last state of a reply with a marker or a value. Later replies share its memory.
	described protocol.State

	cluster   *Cluster
	lane      rpc.Lane
	partition protocol.PartitionID
	joining   protocol.SlotSet
	result    chan struct{}
	timer     *time.Timer

	// Nodes is set by Prepare and Reroute. An entry is nil if the map lacks that server.
	Nodes [protocol.SlotCount]*Node
	// Attacher and Recycler may be nil.
	Attacher Attacher
	Recycler Recycler

	heldReplies [protocol.SlotCount]heldReply
}

// event is the working memory of one call into an Operation. It is pooled, because the one that a
// processor used last is still in its cache, and the Run is not.
type event struct {
	fanOut  rpc.FanOut
	request *protocol.Request
	reply   protocol.Reply
	// callCount counts the calls of this event, and lastKind is the kind of the last one.
	callCount int
	lastKind  protocol.RequestKind
}

var events = sync.Pool{New: func() any { return new(event) }}

// AppendTo implements rpc.Encoder.
func (e *event) AppendTo(buffer []byte) []byte { return wire.AppendRequest(buffer, e.request) }

// callToken identifies a call of a Run.
type callToken uint32

func packToken(slot protocol.Slot, tag protocol.Tag, class trafficClass, reroutes uint8) uint32 {
	return uint32(slot) | uint32(tag)<<8 | uint32(class)<<16 | uint32(reroutes)<<24
}

func (t callToken) getSlot() protocol.Slot { return protocol.Slot(t) }
func (t callToken) getTag() protocol.Tag   { return protocol.Tag(t >> 8) }
func (t callToken) getClass() trafficClass { return trafficClass(t >> 16) }
func (t callToken) getReroutes() uint8     { return uint8(t >> 24) }

// schedule holds the local times of the timer events.
type schedule struct {
	hedge, replyTimeout, deadline time.Duration
	// hedgeDelay doubles with every hedge that no request follows.
	hedgeDelay time.Duration
	// armed is when the timer fires, or 0.
	armed time.Duration
}

// latencySampling is the share of replies that update the shared latency estimates.
const latencySampling = 8

// Execute starts operation and returns its error once it is done. The caller may then read its
// result, while its background work continues.
func (r *Run) Execute(operation protocol.Operation) error {
	if r.result == nil {
		r.result = make(chan struct{}, 1)
	}
	r.mutex.Lock()
	timing := r.cluster.config.Timing
	r.beginEvent()
	r.operation, r.references, r.resultSent, r.contacted = operation, 1, false, 0
	r.outstanding, r.answered = [trafficClassCount]protocol.SlotSet{}, [trafficClassCount]protocol.SlotSet{}
	r.schedule = schedule{replyTimeout: r.now + timing.GetReplyTimeout(), deadline: r.now + timing.Deadline}
	r.postponeHedge(r.cluster.getHedgeDelay(classBulk))
	operation.Start()
	r.endEvent()
	r.mutex.Unlock()
	<-r.result
	return operation.Err()
}

// GetContacted returns the slots that a finished Operation sent requests to.
func (r *Run) GetContacted() protocol.SlotSet { return r.contacted }

// Release ends the caller's use of the Run and of its Operation.
func (r *Run) Release() {
	r.mutex.Lock()
	r.dropReference()
}

// dropReference unlocks the mutex.
func (r *Run) dropReference() {
	r.references--
	isUnused := r.references == 0 && r.operation == nil
	r.mutex.Unlock()
	if isUnused && r.Recycler != nil {
		r.Recycler.Recycle()
	}
}

// Send implements protocol.Sender.
func (r *Run) Send(slot protocol.Slot, tag protocol.Tag, request *protocol.Request) bool {
	node := r.Nodes[slot]
	if node == nil {
		return false
	}
	if request.NeedsDeadline() {
		request.Deadline = node.clock.Load().Translate(r.schedule.deadline)
	}
	if r.Attacher != nil {
		r.Attacher.Attach(request)
	}
	e := r.event
	if e.request = request; request.Kind == protocol.RequestConfirm {
		return e.fanOut.Add(node.Peer, r.lane, e, nil, 0) == nil
	}
	class := classifyRequest(r.lane, request.Kind)
	if err := e.fanOut.Add(node.Peer, r.lane, e, r, packToken(slot, tag, class, r.reroutes[slot])); err != nil {
		r.recordError(node, err)
		return false
	}
	e.callCount, e.lastKind = e.callCount+1, request.Kind
	r.references++
	r.sentAt[slot] = r.now
	r.contacted.Add(slot)
	r.outstanding[class].Add(slot)
	r.postponeHedge(r.cluster.getHedgeDelay(class))
	return true
}

// Receive implements rpc.Receiver.
func (r *Run) Receive(token uint32, payload []byte, err error) {
	r.mutex.Lock()
	if err == nil && r.holdReply(callToken(token), payload) {
		r.mutex.Unlock()
		return
	}
	r.references++
	defer r.dropReference()
	r.beginEvent()
	r.releaseHeldReplies()
	r.handleOutcome(callToken(token), payload, err, r.now)
	r.endEvent()
}

// handleOutcome ends a call, whose reply or error came at the time arrived.
func (r *Run) handleOutcome(token callToken, payload []byte, err error, arrived time.Duration) {
	slot := token.getSlot()
	if r.references--; token.getReroutes() != r.reroutes[slot] {
		return
	}
	r.outstanding[token.getClass()].Remove(slot)
	if err == nil {
		r.recordLatency(slot, token.getClass(), arrived)
	}
	if r.operation == nil {
		return
	}
	reply := &r.event.reply
	if err == nil {
		err = wire.DecodeSimilarReply(payload, reply, &r.described)
	}
	switch {
	case r.now >= r.schedule.deadline:
		r.operation.HandleTimer(protocol.TimerDeadline)
	case err != nil:
		r.recordError(r.Nodes[slot], err)
		r.operation.HandleError(slot, token.getTag())
	default:
		r.recordReply(slot, reply, arrived)
		r.operation.HandleReply(slot, token.getTag(), reply)
	}
	r.checkFinished()
}

func (r *Run) recordError(node *Node, err error) {
	if !errors.Is(err, rpc.ErrQueueFull) {
		node.setConditions(conditionDown, true)
	} else if r.lane == rpc.LaneInteractive {
		node.setConditions(conditionSlowReads|conditionSlowWrites, true)
	}
}

func (r *Run) recordLatency(slot protocol.Slot, class trafficClass, arrived time.Duration) {
	r.answered[class].Add(slot)
	latency := arrived - r.sentAt[slot]
	if rand.Uint32()%latencySampling == 0 {
		r.cluster.observeLatency(class, latency, arrived)
	}
	// Late replies count too: an operation with spare slots ends before its hedge can fire.
	switch isLate := latency > r.cluster.getHedgeDelay(class); {
	case class == classWrite:
		r.Nodes[slot].setConditions(conditionSlowWrites, isLate)
	case class == classRead && isLate && r.answered[class].Count() > protocol.VoteQuorum:
		r.Nodes[slot].setConditions(conditionSlowReads, true)
	}
}

func (r *Run) recordReply(slot protocol.Slot, reply *protocol.Reply, arrived time.Duration) {
	if reply.State.Marker != nil || reply.State.Values != [protocol.RegisterCount]string{} {
		r.described = reply.State
	}
	node := r.Nodes[slot]
	node.observeClock(reply.Clock, r.sentAt[slot], arrived, reply.Status == protocol.StatusExpired)
	if reply.Assignment != nil {
		r.cluster.LearnAssignment(r.partition, reply.Assignment)
	}
	if reply.Status == protocol.StatusOK && reply.Standing != protocol.StandingVoter && !r.joining.Contains(slot) {
		node.setConditions(conditionNonVoter, true)
	}
	if reply.Status == protocol.StatusFailed && r.lane == rpc.LaneInteractive {
		node.setConditions(conditionSlowWrites, true)
	}
}

func (r *Run) beginEvent() {
	r.now, r.event = getUptime(), events.Get().(*event)
	r.event.callCount = 0
}

// checkFinished follows every call into the Operation.
func (r *Run) checkFinished() {
	if r.operation != nil && r.operation.IsFinished() {
		r.operation, r.described = nil, protocol.State{}
	}
}

// endEvent queues the event's messages, publishes the result and adjusts the timer.
func (r *Run) endEvent() {
	r.checkFinished()
	e, s := r.event, &r.schedule
	r.setReplyQuota(e.lastKind, e.callCount)
	for failures := e.fanOut.Send(); len(failures) > 0; failures = e.fanOut.Send() {
		r.inbox.quota = 0
		for _, failure := range failures {
			r.handleOutcome(callToken(failure.Token), nil, failure.Err, r.now)
		}
	}
	clear(e.reply.Fragments)
	r.event, e.request = nil, nil
	events.Put(e)

	if !r.resultSent && (r.operation == nil || r.operation.IsDone()) {
		r.resultSent = true
		r.result <- struct{}{}
	}
	if r.operation == nil {
		if s.armed != 0 {
			s.armed = 0
			r.timer.Stop()
		}
		return
	}
	// A timer that is armed too early stays, because most operations end before it fires.
	if next := min(s.hedge, s.replyTimeout, s.deadline); s.armed == 0 || next < s.armed {
		s.armed = next
		if r.timer == nil {
			r.timer = time.AfterFunc(next-r.now, r.handleTimer)
		} else {
			r.timer.Reset(next - r.now)
		}
	}
}

func (r *Run) postponeHedge(delay time.Duration) {
	r.schedule.hedge, r.schedule.hedgeDelay = r.now+delay, delay
}

// handleTimer goes by the schedule alone, so a call left over from an earlier use does no harm.
func (r *Run) handleTimer() {
	r.mutex.Lock()
	if r.operation == nil {
		r.mutex.Unlock()
		return
	}
	r.references++
	defer r.dropReference()
	s := &r.schedule
	r.beginEvent()
	s.armed = 0
	if r.now >= min(s.hedge, s.replyTimeout, s.deadline) {
		r.releaseHeldReplies()
	}
	switch {
	case r.operation == nil:
	case r.now >= s.deadline:
		r.operation.HandleTimer(protocol.TimerDeadline)
	case r.now >= s.replyTimeout:
		s.replyTimeout = s.deadline
		r.operation.HandleTimer(protocol.TimerReplyTimeout)
	case r.now >= s.hedge:
		r.markStragglers(classRead, conditionSlowReads)
		r.markStragglers(classWrite, conditionSlowWrites)
		r.postponeHedge(2 * s.hedgeDelay)
		r.operation.HandleTimer(protocol.TimerHedge)
		if s.replyTimeout < s.deadline && !r.operation.IsDone() && r.awaitsOnlySilentServers() {
			s.replyTimeout = r.now
		}
	}
	r.endEvent()
}

// awaitsOnlySilentServers reports whether earlier operations have already timed out on every server
// that owes a reply. With fewer than five voters, each operation would otherwise repeat that wait.
func (r *Run) awaitsOnlySilentServers() bool {
	for _, slots := range r.outstanding {
		for slot := range slots.All() {
			if !r.Nodes[slot].IsSilent(r.lane) {
				return false
			}
		}
	}
	return true
}

// markStragglers marks the servers that owe a reply as slow only if others have answered, since otherwise
// this process may be the slow one.
func (r *Run) markStragglers(class trafficClass, slowness condition) {
	if r.answered[class] == 0 {
		return
	}
	for slot := range r.outstanding[class].All() {
		if r.now-r.sentAt[slot] >= r.cluster.getHedgeDelay(class)/2 {
			r.Nodes[slot].setConditions(slowness, true)
		}
	}
}
