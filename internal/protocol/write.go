package protocol

import (
	"fmt"

	"ecstore/internal/base/mutation"
)

// maxHandoffsPerSlot bounds the handoff fragments that one Write sends to a slot. A reply with
// DataFragmentCount fragments would count as a whole copy.
const maxHandoffsPerSlot = DataFragmentCount - 2

// ErrNoSpace is ErrNotLanded for a Write that full disks have refused.
const ErrNoSpace Refusal = "too many servers have no free disk space"

// ErrCopyInterrupted is the error of a PartJoiner.CopyParts that has lost servers after its first piece. The Completion starts again.
var ErrCopyInterrupted = fmt.Errorf("the copy of the parts has lost servers: %w", errRestart)

// GetLandingFailure returns the error for too many failed slots, of which full answered StatusNoSpace.
func GetLandingFailure(failed, full SlotSet) error {
	if full.Count() > MaxUnavailableSlots || 2*full.Count() > failed.Count() {
		return ErrNoSpace
	}
	return ErrNotLanded
}

// WriteOptions configures a Write.
type WriteOptions struct {
	Version VersionID
	// Marker passes to the Write, which fills in its slot list.
	Marker *Marker
	Values [RegisterCount]string
	// DateHeaders, if not nil, adds the version's Modification to the value of RegisterHeaders.
	DateHeaders func(headers string, modification Modification) string
	Origin      Origin
	// Position, if not nil, was chosen before the Write, and several Writes may commit it. The Write
	// fails with ErrSuperseded if all voters have, or may have had, a newer version.
	Position *VersionPosition
	// LandOnly ends the Write after the first step. It places the first piece of a large object.
	LandOnly bool
	// IsTruncation lets a LandOnly Write end once the fragments can be read back. Version must never be committed.
	IsTruncation bool
	// AwaitsAllSlots delays the commit until every slot has answered, or until the reply timeout. A
	// multipart part needs it: if a slot lacks a part, the completion has to copy the object.
	AwaitsAllSlots bool
	// NeedsAllSlots fails the Write with ErrNotLanded unless every slot lands its home fragment by
	// the reply timeout.
	NeedsAllSlots bool
	// Placements, if not nil, says where the earlier pieces of a large object went. The last piece
	// follows them, and cannot be handed off.
	Placements *Placements
	// StoresCopy gives the land of the copy slot Upload.HasCopy. It needs Marker.AllowsCopy.
	StoresCopy bool
	// DiscardsOnFailure says that no other Write has Version, so that a failure before the commit may remove the
	// fragments.
	DiscardsOnFailure bool
	// Condition, if not nil, takes a ConditionalChange instead of a Write.
	Condition *Condition

	// attempt is set for the Writes of a Completion that have a Position or a Condition.
	attempt *completionAttempt
}

// Write lands the fragments of a new version, then commits its marker. Landing continues until the
// result, so that no success counts a fragment that is known to be lost. No fragment is sent after the
// result, when the driver no longer has the bytes.
type Write struct {
	committer
	votes
	options    WriteOptions
	unfinished unfinishedVersions

	// These hold fragment indexes by slot. The others are subsets of sent.
	sent, outstanding, landed, resent Placements
	boots                             [SlotCount]BootID
	failed, full, overloaded          SlotSet
	timedOut                          bool
	// restarted holds the slots whose servers have restarted since they last acknowledged a fragment.
	restarted SlotSet
	// unreclaimed holds the slots that have neither reclaimed a tombstone nor set a write watermark at or above options.Position.
	unreclaimed SlotSet
	copySlot    Slot
	// defersCommit leaves the commit to a ConditionalChange.
	defersCommit bool
	// isProposed is set once that has sent the version in an accept. changedSinceProposal holds the slots whose server has been replaced or restarted since.
	isProposed           bool
	changedSinceProposal SlotSet
}

// Init prepares w, which may have been used before, for Start.
func (w *Write) Init(route Route, options WriteOptions) {
	*w = Write{}
	w.Route, w.options, w.origin, w.copySlot = route, options, options.Origin, GetCopySlot(route.Key)
}

// GetPlacements returns the fragments that have landed or still may.
func (w *Write) GetPlacements() Placements {
	placements := w.sent
	for slot := range w.failed.All() {
		placements[slot] = 0
	}
	return placements
}

// GetLanded returns the acknowledged fragments.
func (w *Write) GetLanded() Placements { return w.landed }

// Start implements Operation.
func (w *Write) Start() {
	if w.origin.isAbandoned() {
		w.end(ErrAbandoned)
		return
	} else if !w.defersCommit && w.options.attempt.isExpired() {
		w.end(errRestart)
		return
	}
	for slot := range AllSlots.All() {
		indexes := SlotSet(1) << slot
		if w.options.Placements != nil {
			indexes = w.options.Placements[slot]
		}
		for index := range indexes.All() {
			w.sendFragment(slot, index)
		}
	}
	w.advanceLanding()
}

func (w *Write) sendFragment(slot, index Slot) {
	request := w.prepareRequest(RequestLand)
	request.Fragment, request.NeedsWallClock = Upload{Version: w.options.Version, Index: index}, true
	request.Fragment.HasCopy = w.options.StoresCopy && slot == index && slot == w.copySlot
	w.sent[slot].Add(index)
	if w.sendRequest(slot, tagLand+Tag(index)) {
		w.outstanding[slot].Add(index)
	} else {
		w.failed.Add(slot)
	}
}

// HandleReply implements Operation.
func (w *Write) HandleReply(slot Slot, tag Tag, reply *Reply) {
	if w.done {
		w.handleCommitReply(slot, tag, reply)
		return
	}
	replicaState, usable := w.applyReplyEpoch(slot, reply)
	if tag >= tagLand {
		w.recordLandReply(slot, Slot(tag-tagLand), replicaState, usable, reply)
	} else if tag == w.getRoundTag() {
		w.recordCommitReply(slot, replicaState, usable, reply)
		if usable {
			w.Slow.Remove(slot)
			w.resendLostFragments(slot, reply)
		}
	} else if usable && w.committing && !mutation.IsDisabled("a reply to an earlier round shows lost fragments") {
		w.resendLostFragments(slot, reply)
	}
	w.followReroute()
}

// followReroute follows applyReplyEpoch, and lands on the new servers.
func (w *Write) followReroute() {
	changed := w.reroute()
	w.discardVotes(changed)
	if w.isProposed && w.options.NeedsAllSlots && !mutation.IsDisabled("a proposed completion needs no link on a new holder") {
		w.changedSinceProposal |= changed
	}
	for slot := range changed.All() {
		if w.committing && mutation.IsDisabled("success counts no fragment of a replaced server") {
			break
		}
		w.sent[slot], w.outstanding[slot], w.landed[slot], w.resent[slot] = 0, 0, 0, 0
		// The new server lacks the earlier pieces of a large object.
		w.failed.Add(slot)
		if w.options.Placements == nil {
			w.failed.Remove(slot)
			w.sendFragment(slot, slot)
		}
	}
	if w.committing {
		w.redirectCommits(changed)
	}
	w.advanceLanding()
}

func (w *Write) recordLandReply(slot, index Slot, replicaState ReplicaState, usable bool, reply *Reply) {
	w.outstanding[slot].Remove(index)
	switch {
	case usable && replicaState != ReplicaJoining:
		w.unreclaimed.Remove(slot)
		if w.options.Position != nil && reply.Reclaimed.Compare(w.options.Position.Timestamp) < 0 {
			w.unreclaimed.Add(slot)
		}
		w.recordVote(slot, replicaState, reply)
		w.recordClock(slot, reply)
		w.recordHeaderTime(reply)
		w.unfinished.addInventory(reply.Inventory)
		if w.boots[slot] != reply.Clock.Boot {
			// The server may have restarted without what it acknowledged before.
			w.boots[slot], w.landed[slot] = reply.Clock.Boot, 0
		}
		w.landed[slot].Add(index)
		w.restarted.Remove(slot)
		w.Slow.Remove(slot)
	case w.claimResend(slot, reply):
		w.sendFragment(slot, index)
	default:
		w.failed.Add(slot)
		if reply.Status == StatusNoSpace {
			w.full.Add(slot)
		} else if reply.Status == StatusOverloaded {
			w.overloaded.Add(slot)
		}
	}
}

// resendLostFragments stops counting the fragments that a restarted server lacks by its commit reply, and
// sends them again unless they had earlier pieces.
func (w *Write) resendLostFragments(slot Slot, reply *Reply) {
	// A server that is asked again after its restart may meanwhile have found a fragment damaged.
	isRestarted := w.boots[slot] != reply.Clock.Boot || w.restarted.Contains(slot)
	if !isRestarted || reply.State.ID.Version != w.state.ID.Version || mutation.IsDisabled("success counts no fragment of a wiped disk") {
		return
	}
	w.restarted.Add(slot)
	lost := w.landed[slot] &^ reply.Held
	w.boots[slot], w.landed[slot] = reply.Clock.Boot, w.landed[slot]&^lost
	if w.options.Placements == nil {
		for index := range lost.All() {
			w.sendFragment(slot, index)
		}
	}
}

// resendAfterRestart is resendLostFragments for a reply that need not list the fragments of the version.
func (w *Write) resendAfterRestart(slot Slot, reply *Reply) {
	if lost := w.landed[slot]; w.boots[slot] != reply.Clock.Boot && w.options.Placements == nil && !w.done {
		w.landed[slot] = 0
		if w.isProposed && w.options.NeedsAllSlots && !mutation.IsDisabled("a proposed completion needs no link on a restarted server") {
			w.changedSinceProposal.Add(slot)
		}
		for index := range lost.All() {
			w.sendFragment(slot, index)
		}
	}
}

// HandleError implements Operation.
func (w *Write) HandleError(slot Slot, tag Tag) {
	if w.done || tag < tagLand {
		w.handleCommitError(slot, tag)
	} else {
		w.recordLandError(slot, Slot(tag-tagLand))
	}
	if !w.done {
		w.advanceLanding()
	}
}

// recordLandError gives each fragment one resend, as claimReconnect does for a slot, since they fail together.
func (w *Write) recordLandError(slot, index Slot) {
	w.outstanding[slot].Remove(index)
	if w.resent[slot].Contains(index) || mutation.IsDisabled("fragment is resent after a lost connection") {
		w.failed.Add(slot)
	} else {
		w.resent[slot].Add(index)
		w.Slow.Add(slot)
		w.sendFragment(slot, index)
	}
}

// HandleTimer implements Operation.
func (w *Write) HandleTimer(timer Timer) {
	if w.done || timer == TimerDeadline || timer == TimerWake {
		w.handleCommitTimer(timer)
		w.discardIfFailed()
		return
	}
	if timer == TimerReplyTimeout && w.timedOut && w.lacksOnlyStragglers() {
		w.end(ErrNotLanded)
		return
	}
	w.timedOut = w.timedOut || timer == TimerReplyTimeout
	// While most slots are late, the last four to reply would get 20 handoff fragments that add to the delay.
	if waiting := w.findWaiting(); w.timedOut || (waiting|w.failed).Count() <= MaxUnavailableSlots {
		w.Slow |= waiting
	}
	w.Slow |= w.commitPending
	w.advanceLanding()
}

// lacksOnlyStragglers reports whether a last piece waits for so few slots that the caller should land the object again
// with their handoffs. A later reply would leave no time for the commit.
func (w *Write) lacksOnlyStragglers() bool {
	return w.options.Placements != nil && !w.committing && !w.hasLanded() && w.landed.SurvivesTwoLosses()
}

// findWaiting returns the slots that owe the reply to a land.
func (w *Write) findWaiting() (waiting SlotSet) {
	for slot, indexes := range &w.outstanding {
		if indexes != 0 {
			waiting.Add(Slot(slot))
		}
	}
	return waiting
}

// hasLanded reports whether the acknowledged fragments suffice.
func (w *Write) hasLanded() bool {
	switch {
	case w.options.IsTruncation:
		return w.landed.IsRebuildable()
	case w.committing && (w.options.Placements != nil || w.options.NeedsAllSlots):
		// These fragments cannot be handed off. Their losses since the start of the commit are among the four.
		return w.landed.SurvivesTwoLosses()
	case w.options.NeedsAllSlots:
		// A copy cannot replace a proposal that may be chosen, so a move or a restart after the proposal counts as one during the commit.
		return w.landed.findHomes()|w.changedSinceProposal == AllSlots && w.landed.SurvivesTwoLosses()
	}
	return w.landed.SurvivesFourLosses()
}

// resetProposal precedes a new proposal of the version, for which NeedsAllSlots applies to the current servers again.
func (w *Write) resetProposal() {
	w.isProposed = false
	if w.changedSinceProposal != 0 && !mutation.IsDisabled("each new proposal of a completion needs all links") {
		w.changedSinceProposal = 0
		w.advanceLanding()
	}
}

func (w *Write) advanceLanding() {
	defer w.discardIfFailed()
	isSafe := w.hasLanded()
	if w.options.NeedsAllSlots && !w.committing {
		if !isSafe && (w.failed != 0 || w.timedOut) {
			w.end(ErrNotLanded)
			return
		}
	} else if !isSafe && w.options.Placements == nil {
		w.handOffFragments()
	}
	waiting := w.findWaiting()
	switch {
	case w.committing && !isSafe && waiting|w.commitPending == 0:
		w.end(ErrUncommitted) // ErrNotLanded would promise that the version is never visible.
	case w.committing:
		w.lacksFragments = !isSafe && !mutation.IsDisabled("success waits for resent fragments")
		w.advanceCommit()
	case isSafe && w.defersCommit:
	case isSafe && w.options.LandOnly:
		w.end(nil)
	case isSafe && w.options.AwaitsAllSlots && waiting != 0 && !w.timedOut && !mutation.IsDisabled("part waits for all slots"):
	case isSafe && w.hasQuorum(waiting == 0 || w.timedOut) && w.hasTime():
		w.commitVersion(waiting == 0 || w.timedOut)
	case isSafe && waiting == 0:
		w.end(ErrNoQuorum)
	case waiting == 0 || w.failed.Count() > MaxUnavailableSlots && !w.mayBecomeNoSpace(waiting):
		w.end(GetLandingFailure(w.failed, w.full))
	}
}

// mayBecomeNoSpace reports whether the replies of waiting can still show that a retry is useless. A nearly full
// server answers StatusOverloaded while it compacts, and may do so before the full ones answer.
func (w *Write) mayBecomeNoSpace(waiting SlotSet) bool {
	return w.full|w.overloaded != 0 && !w.timedOut &&
		GetLandingFailure(w.failed, w.full) != ErrNoSpace && (w.full|waiting&^w.failed).Count() > MaxUnavailableSlots
}

// discardIfFailed removes the fragments of a Write that has ended without sending a marker. Repair collects them only
// while all slots vote, so every retry during an outage would enlarge the state of the key.
func (w *Write) discardIfFailed() {
	if w.err != nil && w.options.DiscardsOnFailure && !w.defersCommit && (!w.hasSentMarker() || mutation.IsDisabled("a write that has sent a marker discards nothing")) {
		w.discardFragments()
	}
}

// discardFragments requires that the version can never be committed.
func (w *Write) discardFragments() {
	for slot, indexes := range &w.sent {
		for index := range indexes.All() {
			w.prepareRequest(RequestDiscard).Fragment = Upload{Version: w.options.Version, Index: index}
			w.sendRequest(Slot(slot), tagConfirm)
		}
	}
	w.sent = Placements{}
}

// handOffFragments sends the fragment of each slow or failed slot to five healthy ones, so that no four losses remove it.
// Until the reply timeout it waits while more slots are suspect than handoffs can make up for, which
// keeps a cluster that is slow as a whole from getting extra load.
func (w *Write) handOffFragments() {
	for hasSent := true; hasSent; {
		healthy, expected := AllSlots&^w.Slow&^w.failed, w.landed
		for slot := range healthy.All() {
			expected[slot] |= w.outstanding[slot]
		}
		missing := AllSlots &^ expected.findHomes()
		if missing == 0 || healthy.Count() < CommitQuorum && !w.timedOut || (healthy|expected.FindServers()).Count() < CommitQuorum {
			return
		}
		hasSent = false
		for index := range missing.All() {
			if expected.findHolders(1<<index).Count() > ParityFragmentCount {
				continue
			}
			if host, exists := w.chooseHost(healthy, index); exists {
				w.sendFragment(host, index)
				hasSent = true
			}
		}
	}
}

// chooseHost returns the one of candidates that has been sent the fewest fragments, and not index.
func (w *Write) chooseHost(candidates SlotSet, index Slot) (_ Slot, exists bool) {
	// The version ID is random, so it spreads handoffs over the hosts.
	w.Rotation = Slot(w.options.Version[0] % SlotCount)
	for sentCount := 1; sentCount <= maxHandoffsPerSlot; sentCount++ {
		var hosts SlotSet
		for slot := range candidates.All() {
			if w.sent[slot].Count() == sentCount && !w.sent[slot].Contains(index) {
				hosts.Add(slot)
			}
		}
		if hosts != 0 {
			return w.chooseSlots(hosts, 1).GetLowest(), true
		}
	}
	return 0, false
}

func (w *Write) commitVersion(isExhausted bool) {
	if w.options.Position != nil {
		w.commitPosition(isExhausted)
	} else {
		w.publishVersion(w.buildState(w.choosePosition(w.highest)))
	}
}

func (w *Write) fillHolders(marker *Marker) {
	for slot, indexes := range &w.landed {
		for index := range indexes.All() {
			if marker.Holders[index].Boot == 0 || index == Slot(slot) {
				marker.Holders[index] = Holder{Slot(slot), w.boots[slot]}
			}
		}
	}
}

// buildUndatedState returns version with the values of the options.
func (w *Write) buildUndatedState(version Version) State {
	w.fillHolders(w.options.Marker)
	return State{ID: StateID{Version: version}, Marker: w.options.Marker, Values: w.options.Values}
}

func (w *Write) buildState(position VersionPosition) State {
	state := w.buildUndatedState(Version{Timestamp: position.Timestamp, ID: w.options.Version})
	if w.options.DateHeaders != nil {
		modification, rank := w.getModification(position)
		state.Values[RegisterHeaders] = w.options.DateHeaders(state.Values[RegisterHeaders], modification)
		if w.options.Position != nil {
			// At cluster version 3, the Writes of one version can differ in their dates. The most ambiguous one prevails.
			state.ID.Metadata[RegisterHeaders].SetWriter(rank)
		}
	}
	state.recordStoredTime(&w.origin, position.WallNanos)
	return state
}
