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
	// Nodes is set by Prepare. An entry is nil if the map lacks that server.
	Nodes [protocol.SlotCount]*Node
	// Attacher and Recycler may be nil.
	Attacher Attacher
	Recycler Recycler

	cluster   *Cluster
	lane      rpc.Lane
	partition protocol.PartitionID
	joining   protocol.SlotSet
	result    chan struct{}
	timer     *time.Timer

	// mutex guards the Operation and the fields below.
	mutex sync.Mutex
	// operation is nil once it has finished.
	operation protocol.Operation
	// references counts outstanding calls and the caller.
	references  int
	resultSent  bool
	now         time.Duration
	schedule    schedule
	sentAt      [protocol.SlotCount]time.Duration
	contacted   protocol.SlotSet
	outstanding [trafficClassCount]protocol.SlotSet
	// answered holds the slots that replied in each class.
	answered [trafficClassCount]protocol.SlotSet
	request  *protocol.Request
	reply    protocol.Reply
}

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
	r.now = getUptime()
	r.operation, r.references, r.resultSent, r.contacted = operation, 1, false, 0
	r.outstanding, r.answered = [trafficClassCount]protocol.SlotSet{}, [trafficClassCount]protocol.SlotSet{}
	r.schedule = schedule{replyTimeout: r.now + timing.GetReplyTimeout(), deadline: r.now + timing.Deadline}
	r.postponeHedge(r.cluster.getHedgeDelay(classBulk))
	operation.Start()
	r.settle()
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
	r.request = request
	if request.Kind == protocol.RequestConfirm {
		return node.Peer.Notify(r.lane, (*requestEncoder)(r)) == nil
	}
	class := classifyRequest(r.lane, request.Kind)
	if err := node.Peer.Call(r.lane, (*requestEncoder)(r), r, uint32(slot)|uint32(tag)<<8|uint32(class)<<16); err != nil {
		r.recordError(node, err)
		return false
	}
	r.references++
	r.sentAt[slot] = r.now
	r.contacted.Add(slot)
	r.outstanding[class].Add(slot)
	r.postponeHedge(r.cluster.getHedgeDelay(class))
	return true
}

// requestEncoder is a Run as the encoder of the request that it is sending.
type requestEncoder Run

// AppendTo implements rpc.Encoder.
func (e *requestEncoder) AppendTo(buffer []byte) []byte { return wire.AppendRequest(buffer, e.request) }

// Receive implements rpc.Receiver.
func (r *Run) Receive(token uint32, payload []byte, err error) {
	slot, tag, class := protocol.Slot(token), protocol.Tag(token>>8), trafficClass(token>>16)
	r.mutex.Lock()
	defer r.dropReference()
	r.now = getUptime()
	r.outstanding[class].Remove(slot)
	if err == nil {
		r.recordLatency(slot, class)
	}
	if r.operation == nil {
		return
	}
	if err == nil {
		err = wire.DecodeReply(payload, &r.reply)
	}
	switch {
	case r.now >= r.schedule.deadline:
		r.operation.HandleTimer(protocol.TimerDeadline)
	case err != nil:
		r.recordError(r.Nodes[slot], err)
		r.operation.HandleError(slot, tag)
	default:
		r.recordReply(slot)
		r.operation.HandleReply(slot, tag, &r.reply)
	}
	r.settle()
}

func (r *Run) recordError(node *Node, err error) {
	if !errors.Is(err, rpc.ErrQueueFull) {
		node.setConditions(conditionDown, true)
	} else if r.lane == rpc.LaneInteractive {
		node.setConditions(conditionSlowReads|conditionSlowWrites, true)
	}
}

func (r *Run) recordLatency(slot protocol.Slot, class trafficClass) {
	r.answered[class].Add(slot)
	latency := r.now - r.sentAt[slot]
	if rand.Uint32()%latencySampling == 0 {
		r.cluster.observeLatency(class, latency)
	}
	// Late replies count too: an operation with spare slots ends before its hedge can fire.
	switch isLate := latency > r.cluster.getHedgeDelay(class); {
	case class == classWrite:
		r.Nodes[slot].setConditions(conditionSlowWrites, isLate)
	case class == classRead && isLate && r.answered[class].Count() > protocol.VoteQuorum:
		r.Nodes[slot].setConditions(conditionSlowReads, true)
	}
}

func (r *Run) recordReply(slot protocol.Slot) {
	node, reply := r.Nodes[slot], &r.reply
	node.observeClock(reply.Clock, r.sentAt[slot], r.now, reply.Status == protocol.StatusExpired)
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

// settle publishes the result and adjusts the timer after an event.
func (r *Run) settle() {
	if !r.resultSent && r.operation.IsDone() {
		r.resultSent = true
		r.result <- struct{}{}
	}
	s := &r.schedule
	if r.operation.IsFinished() {
		r.operation = nil
		if s.armed != 0 {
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
	r.now, s.armed = getUptime(), 0
	switch {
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
	r.settle()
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
