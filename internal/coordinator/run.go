package coordinator

import (
	"math/rand/v2"
	"sync"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// Attacher completes requests with what the protocol does not handle: fragment bytes and streams.
type Attacher interface {
	// Attach is called just before request is encoded, and only until the Operation is done or, for
	// commits and confirms, finished.
	Attach(request *protocol.Request)
}

// Recycler takes back the owner of a Run, once nothing refers to the Run or its Operation.
type Recycler interface{ Recycle() }

// Completer gets the result of Run.Start.
type Completer interface {
	// Complete is called once, without a lock, by the goroutine of the event that ends the Operation. That may be
	// the caller of Start. Other replies wait while it runs, so it must not block.
	Complete(err error)
}

// resultChannel is the Completer of Execute.
type resultChannel chan error

// Complete implements Completer.
func (c resultChannel) Complete(err error) { c <- err }

// Run executes one Operation: Prepare, Execute or Start and, if it has a Recycler, Release. The Operation
// runs on the goroutines that deliver its replies, so only the result wakes the caller. Each call into
// it is an event, which comes from Execute, from a reply (call.go) or from the timer (schedule.go).
type Run struct {
	// mutex guards the Operation and all unexported fields.
	mutex sync.Mutex
	// hold shares the cache line of mutex.
	hold replyHold

	// operation is nil once it has finished.
	operation quorum.Operation
	// event is set while mutex is held for one, and nil otherwise.
	event *event
	// references counts outstanding calls and the caller.
	references               int
	resultSent, isCommitting bool
	// isCompletionDue makes the end of the event call completer.
	isCompletionDue bool
	// hasSlowSlots says that the Operation may not wait for all slots.
	hasSlowSlots bool
	priority     admission.Priority
	now          time.Duration
	random       uint64
	schedule     schedule
	sentAt       [protocol.MaxSourceCount]time.Duration
	contacted    protocol.SlotSet
	// reroutes counts the changes of each slot's server, and so identifies the calls to a former one.
	reroutes    [protocol.MaxSourceCount]uint8
	outstanding slotsByClass
	// answered holds the slots that replied in each class.
	answered slotsByClass
	// described is the last state of a reply with a marker or a value. Later replies share its memory.
	described protocol.State
	// postponed is nil unless outcomes wait for the client's authorization. The next event is then that of the timer.
	postponed []postponedOutcome

	cluster *Cluster
	permit  *PiecePermit
	lane    rpc.Lane
	// changeLaneSlots get their short messages on LaneChange instead of LaneInteractive.
	changeLaneSlots protocol.SlotSet
	partition       protocol.PartitionID
	joining         protocol.SlotSet
	result          resultChannel
	// started is the Operation until completer has its result.
	started   quorum.Operation
	completer Completer
	// startReceipt is that of the requests of Start, until the next event.
	startReceipt rpc.Receipt
	timer        *time.Timer

	// longReplies holds the payloads that do not fit in their entry of heldReplies.
	longReplies []byte
	// heldReplies has an entry for each slot, and further ones for the late replies of an earlier step.
	heldReplies [protocol.SlotCount + protocol.MaxUnavailableSlots]heldReply

	// Nodes is set by Prepare, Reroute and BindSource. An entry is nil if the map lacks that server.
	Nodes [protocol.MaxSourceCount]*Node
	// Attacher and Recycler may be nil.
	Attacher Attacher
	Recycler Recycler
	// ExtendsDeadline lets an Operation with a permit continue while its servers acknowledge pieces. It must send no
	// marker, because recovery relies on the deadline of those.
	ExtendsDeadline bool
	// LimitsLanding ends an Operation with a permit once its lands have left too little time for a commit. See CanLandAgain.
	LimitsLanding bool
	// LimitsQueuedLanding is LimitsLanding for a piece that cannot be repeated. It applies later, and only while most lands are unanswered.
	LimitsQueuedLanding bool
	// DrainedSlots holds the slots whose land is empty and follows no unanswered one, so that it may pass the pieces of other uploads.
	DrainedSlots protocol.SlotSet
	// FetchesFragments says that the replies may carry the bytes of an object.
	FetchesFragments bool
}

// event is the working memory of one call into an Operation. It is pooled, because the one that a
// processor used last is still in its cache, and the Run is not.
type event struct {
	scheduling wire.Scheduling
	request    *protocol.Request
	reply      protocol.Reply
	batch      rpc.Batch
	// callCount calls have been made, the last of them with lastKind and lastTag.
	callCount int
	lastKind  protocol.RequestKind
	lastTag   quorum.Tag
	template  requestTemplate
}

var events = sync.Pool{New: func() any { return new(event) }}

// Execute starts operation and returns its error once it is done. The caller may then read its
// result, while its background work continues.
func (r *Run) Execute(operation quorum.Operation) error { return r.ExecuteWithPermit(operation, nil) }

// ExecuteWithPermit is Execute for an operation whose lands carry the piece of permit, which it finishes. permit may be nil.
func (r *Run) ExecuteWithPermit(operation quorum.Operation, permit *PiecePermit) error {
	defer permit.Finish()
	if r.result == nil {
		r.result = make(resultChannel, 1)
	}
	r.startOperation(operation, permit, r.result)
	return <-r.result
}

// Start is Execute without a waiting goroutine. completer may read the result of operation, and must lead to Release.
func (r *Run) Start(operation quorum.Operation, completer Completer) {
	r.startOperation(operation, nil, completer)
}

func (r *Run) startOperation(operation quorum.Operation, permit *PiecePermit, completer Completer) {
	r.mutex.Lock()
	r.started, r.completer = operation, completer
	timing := r.cluster.config.Timing
	r.beginEvent()
	r.permit, r.changeLaneSlots, r.random = permit, 0, rand.Uint64()
	r.operation, r.references, r.resultSent, r.contacted = operation, 2, false, 0
	r.outstanding, r.answered, r.isCommitting = slotsByClass{}, slotsByClass{}, false
	r.schedule = schedule{start: r.now, replyTimeout: r.now + timing.GetReplyTimeout(), deadline: r.now + timing.Deadline}
	if r.LimitsLanding && permit != nil {
		r.schedule.landingEnd = r.now + timing.Deadline*3/5
	} else if r.LimitsQueuedLanding && permit != nil {
		r.schedule.landingEnd, r.schedule.limitsOnlyQueuedLands = r.now+timing.Deadline*4/5, true
	}
	r.postponeHedge(r.cluster.getHedgeDelay(classBulk))
	operation.Start()
	r.startReceipt = r.endEvent()
	r.dropReference()
}

// IsUnsent returns true only if no server can have a request of the Operation yet. Any goroutine may call it between Start and Release.
func (r *Run) IsUnsent() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.startReceipt.IsUnsent()
}

// CanLandAgain reports whether a limit on the landing has ended the Operation, which has then sent neither a marker nor a proposal.
func (r *Run) CanLandAgain() bool { return r.schedule.isLandingLate }

// GetContacted returns the slots that a finished Operation sent requests to.
func (r *Run) GetContacted() protocol.SlotSet { return r.contacted }

// Release ends the caller's use of the Run and of its Operation.
func (r *Run) Release() {
	r.mutex.Lock()
	r.dropReference()
}

// dropReference unlocks the mutex. It ends every event, and so delivers the result.
func (r *Run) dropReference() {
	r.references--
	if r.isCompletionDue {
		r.completeAndUnlock()
		return
	}
	isUnused := r.references == 0 && r.operation == nil
	r.mutex.Unlock()
	if isUnused && r.Recycler != nil {
		r.Recycler.Recycle()
	}
}

// completeAndUnlock never has to recycle the Run, because the caller of Start still has its reference.
func (r *Run) completeAndUnlock() {
	completer, err := r.completer, r.started.Err()
	if r.schedule.isShed {
		err = errShed
	}
	r.isCompletionDue, r.started, r.completer = false, nil, nil
	r.mutex.Unlock()
	completer.Complete(err)
}

func (r *Run) beginEvent() {
	r.now, r.event, r.startReceipt = getUptime(), events.Get().(*event), rpc.Receipt{}
}

// checkFinished follows every call into the Operation.
func (r *Run) checkFinished() {
	if r.operation != nil && r.operation.IsFinished() {
		r.operation, r.described = nil, protocol.State{}
	}
}

// endEvent detects the result and adjusts the timer.
func (r *Run) endEvent() rpc.Receipt {
	e := r.event
	// An Operation that acts or ends before its quorum must not wait for what has already arrived.
	r.checkFinished()
	if e.callCount > 0 || r.operation == nil {
		r.releaseHeldReplies()
	}
	if r.operation != nil {
		r.setReplyQuota(e)
	}
	receipt := e.batch.Flush()
	clear(e.reply.Fragments)
	r.event, e.request, e.callCount, e.template.isRepeatable = nil, nil, 0, false
	events.Put(e)

	if !r.resultSent && (r.operation == nil || r.operation.IsDone()) {
		r.resultSent, r.isCompletionDue = true, true
	}
	r.adjustTimer()
	return receipt
}
