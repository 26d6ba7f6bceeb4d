package quorum

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Tag tells the requests of one Operation to one slot apart.
type Tag uint8

// Sender is the network as an Operation sees it.
type Sender interface {
	// Send sets the Deadline of request if it needs one, and transmits request, which it must not retain, and must not call back into the Operation.
	// If it returns true, the driver later calls HandleReply or HandleError with the same slot and
	// tag at most once, unless the request is one-way. It returns false if nothing was sent.
	Send(slot protocol.Slot, tag Tag, request *protocol.Request) bool
	// Reroute drops the outstanding calls to slots, without any event, and sends later ones to their
	// servers in assignment. It returns those of slots whose server it knows.
	Reroute(assignment *protocol.Assignment, slots protocol.SlotSet) (routed protocol.SlotSet)
	// BindSource makes source, from SlotCount to MaxSourceCount-1, stand for the former holder node in
	// later calls. It returns false if it does not know that server.
	BindSource(source protocol.Slot, node protocol.NodeID) bool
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
	HandleReply(slot protocol.Slot, tag Tag, reply *protocol.Reply)
	// HandleError reports that a request will get no reply.
	HandleError(slot protocol.Slot, tag Tag)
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
	Partition  protocol.PartitionID
	Assignment protocol.Assignment
	Sender     Sender
	// Slow holds the slots that are known to lag or to be down. They are asked last.
	Slow protocol.SlotSet
	// NonVoters holds the slots that recently replied as non-voters. They are asked after voters.
	NonVoters protocol.SlotSet
	// Rotation spreads the choice among equal slots. With 0, data slots come first.
	Rotation protocol.Slot
}

// Exchange is the part of an Operation that sends requests, follows epochs and holds the result.
type Exchange struct {
	Route
	// Request is reused for every send.
	Request protocol.Request
	// Replaced holds the slots that are unusable, because their server lost them in a newer epoch and
	// the Sender does not reach the new one. changed is the subset that reroute has yet to try.
	Replaced, Changed protocol.SlotSet
	// Reconnected holds the slots that have had their resend after a lost connection, and expiries
	// counts the resends after StatusExpired.
	Reconnected protocol.SlotSet
	Expiries    [protocol.SlotCount]uint8
	Done        bool
	Failure     error
}

// IsDone implements Operation.
func (e *Exchange) IsDone() bool { return e.Done }

// Err implements Operation.
func (e *Exchange) Err() error { return e.Failure }

// Finish records the first result.
func (e *Exchange) Finish(err error) {
	if !e.Done {
		e.Done, e.Failure = true, err
	}
}

// PrepareRequest resets the reusable request.
func (e *Exchange) PrepareRequest(kind protocol.RequestKind) *protocol.Request {
	e.Request = protocol.Request{Kind: kind, Partition: e.Partition, Epoch: e.Assignment.Epoch, Key: e.Key}
	return &e.Request
}

// SendRequest sends the prepared request.
func (e *Exchange) SendRequest(slot protocol.Slot, tag Tag) bool {
	e.Request.Assignment = nil
	if e.Assignment.GetFirstPredecessor(slot).Node != 0 {
		e.Request.Assignment = new(e.Assignment)
	}
	return !e.Replaced.Contains(slot) && e.Sender.Send(slot, tag, &e.Request)
}

// ApplyReplyEpoch adopts a newer epoch from reply, and returns how much the reply counts. Evidence from
// changed slots must be discarded afterwards, because a write in the new epoch can miss them.
func (e *Exchange) ApplyReplyEpoch(slot protocol.Slot, reply *protocol.Reply) (replicaState protocol.ReplicaState, usable bool) {
	if next := reply.Assignment; next != nil && next.Epoch > e.Assignment.Epoch {
		for s := range protocol.Slot(protocol.SlotCount) {
			// A joining slot may have left and come back to the same server in between.
			if next.Nodes[s] != e.Assignment.Nodes[s] || next.Joining.Contains(s) && next.Epoch > e.Assignment.Epoch+1 {
				e.Changed.Add(s)
			}
		}
		if mutation.IsDisabled("replaced server no longer counts") {
			e.Changed = 0
		}
		e.Assignment, e.Replaced = *next, e.Replaced|e.Changed
	}
	replicaState = reply.ReplicaState
	if reply.Epoch < e.Assignment.Epoch && e.Assignment.Joining.Contains(slot) {
		// The server may speak for an earlier assignment period of the slot.
		replicaState = protocol.ReplicaJoining
	}
	return replicaState, reply.Status == protocol.StatusOK && !e.Replaced.Contains(slot)
}

// Reroute follows ApplyReplyEpoch, and returns the slots that have changed their server. Nothing that was
// sent to them is answered, and they are as new to the Operation.
func (e *Exchange) Reroute() (changed protocol.SlotSet) {
	changed, e.Changed = e.Changed, 0
	if changed == 0 {
		return 0
	}
	if routed := e.Sender.Reroute(&e.Assignment, changed); !mutation.IsDisabled("operation asks the new holder") {
		e.Replaced &^= routed
	}
	e.Slow &^= changed
	e.Reconnected &^= changed
	for slot := range changed.All() {
		e.Expiries[slot] = 0
	}
	return changed
}

// ChooseSlots returns up to count of the candidates: voters first, and slow slots last.
func (e *Exchange) ChooseSlots(candidates protocol.SlotSet, count int) (chosen protocol.SlotSet) {
	for _, class := range [...]protocol.SlotSet{candidates &^ e.Slow &^ e.NonVoters, candidates &^ e.Slow & e.NonVoters, candidates & e.Slow} {
		for offset := protocol.Slot(0); offset < protocol.SlotCount && class != 0 && count > 0; offset++ {
			if slot := (e.Rotation + offset) % protocol.SlotCount; class.Contains(slot) {
				chosen.Add(slot)
				count--
			}
		}
	}
	return chosen
}

// maxExpiryResends allows for a first clock sample, and for one that a restart has made useless.
const maxExpiryResends = 2

// ClaimResend reports whether a refused change can succeed when it is sent again, now that the refusal
// has told the driver the server's clock and the Operation the server's epoch. It counts that resend.
func (e *Exchange) ClaimResend(slot protocol.Slot, reply *protocol.Reply) bool {
	if reply.Status == protocol.StatusExpired && e.Expiries[slot] < maxExpiryResends {
		e.Expiries[slot]++
		return true
	}
	// Each such refusal takes a newer epoch than the last.
	return reply.Status == protocol.StatusStaleEpoch && reply.Assignment != nil
}

// ClaimReconnect uses up the one resend that slot gets after an error. A connection that has timed out
// in an outage fails all its calls, those from after the outage too.
func (e *Exchange) ClaimReconnect(slot protocol.Slot) bool {
	isFirst := !e.Reconnected.Contains(slot)
	e.Reconnected.Add(slot)
	return isFirst && !mutation.IsDisabled("request is resent after a lost connection")
}

// The tags that Operations give their requests. A land has TagLand plus its index.
const (
	TagFirst Tag = iota
	TagFollowUp
	TagCommit
	TagConfirm
	TagPing
	TagLand Tag = 16
)
