package protocol

import (
	"errors"
	"time"

	"ecstore/internal/base/mutation"
)

// ErrNotFound fails an Update of a key that is absent or deleted.
var ErrNotFound = errors.New("key not found")

// ErrSuperseded fails an Update whose UpdateOptions.Amended is no longer current.
var ErrSuperseded = errors.New("the amended value was replaced")

// Refusal is a retryable failure of an Operation.
type Refusal string

// Error implements error.
func (r Refusal) Error() string { return string(r) }

// The reasons for a refusal.
const (
	ErrNoQuorum     Refusal = "too few servers replied to establish the current state"
	ErrUncommitted  Refusal = "the current state could not be committed"
	ErrFewFragments Refusal = "too few fragments of the current version are reachable"
	ErrNotLanded    Refusal = "too few servers stored a fragment"
	ErrDeadline     Refusal = "the deadline passed"
)

// Tag tells the requests of one Operation to one slot apart.
type Tag uint8

// Sender is the network as an Operation sees it.
type Sender interface {
	// Send sets the Deadline of request if it needs one, and transmits request, which it must not retain, and must not call back into the Operation.
	// If it returns true, the driver later calls HandleReply or HandleError with the same slot and
	// tag at most once, unless the request is one-way. It returns false if nothing was sent.
	Send(slot Slot, tag Tag, request *Request) bool
	// Reroute drops the outstanding calls to slots, without any event, and sends later ones to their
	// servers in assignment. It returns those of slots whose server it knows.
	Reroute(assignment *Assignment, slots SlotSet) (routed SlotSet)
	// BindSource makes source, from SlotCount to MaxSourceCount-1, stand for the former holder node in
	// later calls. It returns false if it does not know that server.
	BindSource(source Slot, node NodeID) bool
	// WakeAfter schedules one TimerWake.
	WakeAfter(delay time.Duration)
}

// Timer is a time event of an Operation.
type Timer uint8

const (
	// TimerHedge fires repeatedly, whenever replies have taken longer than a healthy server needs.
	TimerHedge Timer = iota
	// TimerReplyTimeout fires after Timing.GetReplyTimeout, or earlier if only servers that are known to
	// be silent owe a reply, and again at Timing.RepeatReplyTimeout. Timing.PostponeReplyTimeout applies to both.
	TimerReplyTimeout
	// TimerDeadline fires once, after Timing.Deadline. The driver reads its clock after it
	// receives a reply and, if the deadline has passed, delivers this event instead.
	TimerDeadline
	// TimerWake answers Sender.WakeAfter.
	TimerWake
)

// Operation coordinates the slots of one partition. The driver serializes all calls, and makes
// none after IsFinished.
type Operation interface {
	Start()
	// HandleReply must not retain reply or its slices, except State and Assignment.
	HandleReply(slot Slot, tag Tag, reply *Reply)
	// HandleError reports that a request will get no reply.
	HandleError(slot Slot, tag Tag)
	HandleTimer(timer Timer)
	// IsDone reports whether the result is final.
	IsDone() bool
	// IsFinished reports whether the background work after the result has ended too.
	IsFinished() bool
	// Err returns the failure of a done Operation, or nil.
	Err() error
}

// Route is what every Operation needs to reach its slots.
type Route struct {
	Key        string
	Partition  PartitionID
	Assignment Assignment
	Sender     Sender
	// Slow holds the slots that are known to lag or to be down. They are asked last.
	Slow SlotSet
	// NonVoters holds the slots that recently replied as non-voters. They are asked after voters.
	NonVoters SlotSet
	// Rotation spreads the choice among equal slots. With 0, data slots come first.
	Rotation Slot
}

// exchange is the part of an Operation that sends requests, follows epochs and holds the result.
type exchange struct {
	Route
	// request is reused for every send.
	request Request
	// replaced holds the slots that are unusable, because their server lost them in a newer epoch and
	// the Sender does not reach the new one. changed is the subset that reroute has yet to try.
	replaced, changed SlotSet
	// reconnected holds the slots that have had their resend after a lost connection, and expiries
	// counts the resends after StatusExpired.
	reconnected SlotSet
	expiries    [SlotCount]uint8
	done        bool
	err         error
}

// IsDone implements Operation.
func (e *exchange) IsDone() bool { return e.done }

// Err implements Operation.
func (e *exchange) Err() error { return e.err }

// finish records the first result.
func (e *exchange) finish(err error) {
	if !e.done {
		e.done, e.err = true, err
	}
}

// prepareRequest resets the reusable request.
func (e *exchange) prepareRequest(kind RequestKind) *Request {
	e.request = Request{Kind: kind, Partition: e.Partition, Epoch: e.Assignment.Epoch, Key: e.Key}
	return &e.request
}

// sendRequest sends the prepared request.
func (e *exchange) sendRequest(slot Slot, tag Tag) bool {
	e.request.Assignment = nil
	if e.Assignment.GetFirstPredecessor(slot).Node != 0 {
		e.request.Assignment = new(e.Assignment)
	}
	return !e.replaced.Contains(slot) && e.Sender.Send(slot, tag, &e.request)
}

// applyReplyEpoch adopts a newer epoch from reply, and returns how much the reply counts. Evidence from
// changed slots must be discarded afterwards, because a write in the new epoch can miss them.
func (e *exchange) applyReplyEpoch(slot Slot, reply *Reply) (replicaState ReplicaState, usable bool) {
	if next := reply.Assignment; next != nil && next.Epoch > e.Assignment.Epoch {
		for s := range Slot(SlotCount) {
			// A joining slot may have left and come back to the same server in between.
			if next.Nodes[s] != e.Assignment.Nodes[s] || next.Joining.Contains(s) && next.Epoch > e.Assignment.Epoch+1 {
				e.changed.Add(s)
			}
		}
		if mutation.IsDisabled("replaced server no longer counts") {
			e.changed = 0
		}
		e.Assignment, e.replaced = *next, e.replaced|e.changed
	}
	replicaState = reply.ReplicaState
	if reply.Epoch < e.Assignment.Epoch && e.Assignment.Joining.Contains(slot) {
		// The server may speak for an earlier assignment period of the slot.
		replicaState = ReplicaJoining
	}
	return replicaState, reply.Status == StatusOK && !e.replaced.Contains(slot)
}

// reroute follows applyReplyEpoch, and returns the slots that have changed their server. Nothing that was
// sent to them is answered, and they are as new to the Operation.
func (e *exchange) reroute() (changed SlotSet) {
	changed, e.changed = e.changed, 0
	if changed == 0 {
		return 0
	}
	if routed := e.Sender.Reroute(&e.Assignment, changed); !mutation.IsDisabled("operation asks the new holder") {
		e.replaced &^= routed
	}
	e.Slow &^= changed
	e.reconnected &^= changed
	for slot := range changed.All() {
		e.expiries[slot] = 0
	}
	return changed
}

// chooseSlots returns up to count of the candidates: voters first, and slow slots last.
func (e *exchange) chooseSlots(candidates SlotSet, count int) (chosen SlotSet) {
	for _, class := range [...]SlotSet{candidates &^ e.Slow &^ e.NonVoters, candidates &^ e.Slow & e.NonVoters, candidates & e.Slow} {
		for offset := Slot(0); offset < SlotCount && class != 0 && count > 0; offset++ {
			if slot := (e.Rotation + offset) % SlotCount; class.Contains(slot) {
				chosen.Add(slot)
				count--
			}
		}
	}
	return chosen
}

// maxExpiryResends allows for a first clock sample, and for one that a restart has made useless.
const maxExpiryResends = 2

// claimResend reports whether a refused change can succeed when it is sent again, now that the refusal
// has told the driver the server's clock and the Operation the server's epoch. It counts that resend.
func (e *exchange) claimResend(slot Slot, reply *Reply) bool {
	if reply.Status == StatusExpired && e.expiries[slot] < maxExpiryResends {
		e.expiries[slot]++
		return true
	}
	// Each such refusal takes a newer epoch than the last.
	return reply.Status == StatusStaleEpoch && reply.Assignment != nil
}

// claimReconnect uses up the one resend that slot gets after an error. A connection that has timed out
// in an outage fails all its calls, those from after the outage too.
func (e *exchange) claimReconnect(slot Slot) bool {
	isFirst := !e.reconnected.Contains(slot)
	e.reconnected.Add(slot)
	return isFirst && !mutation.IsDisabled("request is resent after a lost connection")
}
