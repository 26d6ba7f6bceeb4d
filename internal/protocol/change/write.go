package change

import (
	"fmt"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// maxHandoffsPerSlot bounds the handoff fragments that one Write sends to a slot. A reply with
// DataFragmentCount fragments would count as a whole copy.
const maxHandoffsPerSlot = protocol.DataFragmentCount - 2

// ErrCopyInterrupted is the error of a PartJoiner.CopyParts that has lost servers after its first piece. The Completion starts again.
var ErrCopyInterrupted = fmt.Errorf("the copy of the parts has lost servers: %w", errRestart)

// GetLandingFailure returns the error for too many failed slots, of which full answered StatusNoSpace.
func GetLandingFailure(failed, full protocol.SlotSet) error {
	if full.Count() > protocol.MaxUnavailableSlots || 2*full.Count() > failed.Count() {
		return protocol.ErrNoSpace
	}
	return protocol.ErrNotLanded
}

// WriteOptions configures a Write.
type WriteOptions struct {
	Version protocol.VersionID
	// Marker passes to the Write, which fills in its slot list.
	Marker *protocol.Marker
	Values [protocol.RegisterCount]string
	// DateHeaders, if not nil, adds the version's Modification to the value of RegisterHeaders.
	DateHeaders func(headers string, modification protocol.Modification) string
	Origin      Origin
	// Position, if not nil, was chosen before the Write, and several Writes may commit it. The Write
	// fails with ErrSuperseded if all voters have, or may have had, a newer version.
	Position *VersionPosition
	// LandOnly ends the Write after the first step. It places the first piece of a large object.
	LandOnly bool
	// IsTruncation lets a LandOnly Write end once the fragments can be read back. Version must never be committed.
	IsTruncation bool
	// NeedsAllSlots fails the Write with ErrNotLanded unless every slot lands its home fragment by
	// the reply timeout.
	NeedsAllSlots bool
	// Placements, if not nil, says where the earlier pieces of a large object went. The last piece
	// follows them, and cannot be handed off.
	Placements *quorum.Placements
	// StoresCopy gives the land of the copy slot Upload.HasCopy. It needs Marker.AllowsCopy.
	StoresCopy bool
	// DiscardsOnFailure says that no other Write has Version, so that a failure before the commit may remove the
	// fragments.
	DiscardsOnFailure bool
	// Condition, if not nil, takes a ConditionalChange instead of a Write.
	Condition *Condition
	// TagTimestamp is that of the tags in Values. It needs Condition.
	TagTimestamp protocol.MetadataTimestamp

	// attempt is set for the Writes of a Completion that have a Position or a Condition.
	attempt *completionAttempt
}

// Write lands the fragments of a new version, then commits its marker. Landing continues until the
// result, so that no success counts a fragment that is known to be lost. No fragment is sent after the
// result, when the driver no longer has the bytes.
type Write struct {
	committer
	quorum.Votes
	options    WriteOptions
	unfinished unfinishedVersions

	// These hold fragment indexes by slot. The others are subsets of sent.
	sent, outstanding, landed, resent quorum.Placements
	boots                             [protocol.SlotCount]protocol.BootID
	failed, full, overloaded          protocol.SlotSet
	timedOut                          bool
	// restarted holds the slots whose servers have restarted since they last acknowledged a fragment.
	restarted protocol.SlotSet
	// unreclaimed holds the slots that have neither reclaimed a tombstone nor set a write watermark at or above options.Position.
	unreclaimed protocol.SlotSet
	copySlot    protocol.Slot
	// defersCommit leaves the commit to a ConditionalChange.
	defersCommit bool
	// isProposed is set once that has sent the version in an accept. changedSinceProposal holds the slots whose server has been replaced or restarted since.
	isProposed           bool
	changedSinceProposal protocol.SlotSet
}

// Init prepares w, which may have been used before, for Start.
func (w *Write) Init(route quorum.Route, options WriteOptions) {
	*w = Write{}
	w.Route, w.options, w.origin, w.copySlot = route, options, options.Origin, protocol.GetCopySlot(route.Key)
}

// GetPlacements returns the fragments that have landed or still may.
func (w *Write) GetPlacements() quorum.Placements {
	placements := w.sent
	for slot := range w.failed.All() {
		placements[slot] = 0
	}
	return placements
}

// GetLanded returns the acknowledged fragments.
func (w *Write) GetLanded() quorum.Placements { return w.landed }

// Start implements Operation.
func (w *Write) Start() {
	if w.origin.isAbandoned() {
		w.end(protocol.ErrAbandoned)
		return
	} else if !w.defersCommit && w.options.attempt.isExpired() {
		w.end(errRestart)
		return
	}
	if o := &w.options; o.DiscardsOnFailure && o.Position == nil && !o.LandOnly && !w.defersCommit {
		w.proposal.nanos = w.origin.getProposedNanos()
	}
	for slot := range protocol.AllSlots.All() {
		indexes := protocol.SlotSet(1) << slot
		if w.options.Placements != nil {
			indexes = w.options.Placements[slot]
		}
		for index := range indexes.All() {
			w.sendLand(slot, index, w.proposal.nanos)
		}
	}
	w.advanceLanding()
}

// sendFragment sends a land after the start, which proposes nothing.
func (w *Write) sendFragment(slot, index protocol.Slot) { w.sendLand(slot, index, 0) }

func (w *Write) sendLand(slot, index protocol.Slot, proposedNanos uint64) {
	request := w.PrepareRequest(protocol.RequestLand)
	request.Fragment, request.NeedsWallClock = protocol.Upload{Version: w.options.Version, Index: index}, true
	request.Fragment.HasCopy = w.options.StoresCopy && slot == index && slot == w.copySlot
	if slot == index {
		request.ProposedNanos = proposedNanos
	}
	w.sent[slot].Add(index)
	if !w.SendRequest(slot, quorum.TagLand+quorum.Tag(index)) {
		w.failed.Add(slot)
		return
	}
	w.outstanding[slot].Add(index)
	if request.ProposedNanos != 0 {
		w.RecordProposal(slot, request)
	}
}

// HandleReply implements Operation.
func (w *Write) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	if w.Done {
		w.handleCommitReply(slot, tag, reply)
		return
	}
	replicaState, usable := w.ApplyReplyEpoch(slot, reply)
	if tag >= quorum.TagLand {
		w.recordLandReply(slot, protocol.Slot(tag-quorum.TagLand), replicaState, usable, reply)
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

// followReroute follows ApplyReplyEpoch, and lands on the new servers.
func (w *Write) followReroute() {
	changed := w.Reroute()
	w.DiscardVotes(changed)
	w.proposal.discardSlots(changed)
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

func (w *Write) recordLandReply(slot, index protocol.Slot, replicaState protocol.ReplicaState, usable bool, reply *protocol.Reply) {
	w.outstanding[slot].Remove(index)
	if slot == index && w.proposal.pending.Contains(slot) {
		w.proposal.pending.Remove(slot)
		if usable && reply.IsReserved {
			w.recordProposalReply(slot, replicaState, reply, w.proposal.opposesVersion(reply, w.options.Version))
		}
	}
	switch {
	case usable && replicaState != protocol.ReplicaJoining:
		w.unreclaimed.Remove(slot)
		if w.options.Position != nil && reply.Reclaimed.Compare(w.options.Position.Timestamp) < 0 {
			w.unreclaimed.Add(slot)
		}
		w.RecordVote(slot, replicaState, reply)
		w.recordClock(slot, reply)
		w.RecordHeaderTime(reply)
		w.unfinished.addInventory(reply.Inventory)
		if w.boots[slot] != reply.Clock.Boot {
			// The server may have restarted without what it acknowledged before.
			w.boots[slot], w.landed[slot] = reply.Clock.Boot, 0
		}
		w.landed[slot].Add(index)
		w.restarted.Remove(slot)
		w.Slow.Remove(slot)
	case w.ClaimResend(slot, reply):
		w.sendFragment(slot, index)
	default:
		w.failed.Add(slot)
		if reply.Status == protocol.StatusNoSpace {
			w.full.Add(slot)
		} else if reply.Status == protocol.StatusOverloaded {
			w.overloaded.Add(slot)
		}
	}
}

// resendLostFragments stops counting the fragments that a restarted server lacks by its commit reply, and
// sends them again unless they had earlier pieces.
func (w *Write) resendLostFragments(slot protocol.Slot, reply *protocol.Reply) {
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
func (w *Write) resendAfterRestart(slot protocol.Slot, reply *protocol.Reply) {
	if lost := w.landed[slot]; w.boots[slot] != reply.Clock.Boot && w.options.Placements == nil && !w.Done {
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
func (w *Write) HandleError(slot protocol.Slot, tag quorum.Tag) {
	if w.Done || tag < quorum.TagLand {
		w.handleCommitError(slot, tag)
	} else {
		w.recordLandError(slot, protocol.Slot(tag-quorum.TagLand))
	}
	if !w.Done {
		w.advanceLanding()
	}
}

// recordLandError gives each fragment one resend, as ClaimReconnect does for a slot, since they fail together.
func (w *Write) recordLandError(slot, index protocol.Slot) {
	w.outstanding[slot].Remove(index)
	w.proposal.pending.Remove(slot)
	if w.resent[slot].Contains(index) || mutation.IsDisabled("fragment is resent after a lost connection") {
		w.failed.Add(slot)
	} else {
		w.resent[slot].Add(index)
		w.Slow.Add(slot)
		w.sendFragment(slot, index)
	}
}

// HandleTimer implements Operation.
func (w *Write) HandleTimer(timer quorum.Timer) {
	if w.Done || timer == quorum.TimerDeadline || timer == quorum.TimerWake {
		w.handleCommitTimer(timer)
		w.discardIfFailed()
		return
	}
	if timer == quorum.TimerReplyTimeout && w.timedOut && w.lacksOnlyStragglers() {
		w.end(protocol.ErrNotLanded)
		return
	}
	w.timedOut = w.timedOut || timer == quorum.TimerReplyTimeout
	// While most slots are late, the last four to reply would get 20 handoff fragments that add to the delay.
	if waiting := w.findWaiting(); w.timedOut || (waiting|w.failed).Count() <= protocol.MaxUnavailableSlots {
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
func (w *Write) findWaiting() (waiting protocol.SlotSet) {
	for slot, indexes := range &w.outstanding {
		if indexes != 0 {
			waiting.Add(protocol.Slot(slot))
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
		return w.landed.FindHomes()|w.changedSinceProposal == protocol.AllSlots && w.landed.SurvivesTwoLosses()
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
			w.end(protocol.ErrNotLanded)
			return
		}
	} else if !isSafe && w.options.Placements == nil {
		w.handOffFragments()
	}
	waiting := w.findWaiting()
	switch {
	case w.committing && !isSafe && waiting|w.commitPending == 0:
		w.end(protocol.ErrUncommitted) // ErrNotLanded would promise that the version is never visible.
	case w.committing:
		w.lacksFragments = !isSafe && !mutation.IsDisabled("success waits for resent fragments")
		w.advanceCommit()
	case isSafe && w.defersCommit:
	case isSafe && w.options.LandOnly:
		w.end(nil)
	case isSafe && w.HasQuorum(waiting == 0 || w.timedOut) && w.hasTime():
		w.commitVersion(waiting == 0 || w.timedOut)
	case isSafe && waiting == 0:
		w.end(protocol.ErrNoQuorum)
	case waiting == 0 || w.failed.Count() > protocol.MaxUnavailableSlots && !w.mayBecomeNoSpace(waiting):
		w.end(GetLandingFailure(w.failed, w.full))
	}
}

// mayBecomeNoSpace reports whether the replies of waiting can still show that a retry is useless. A nearly full
// server answers StatusOverloaded while it compacts, and may do so before the full ones answer.
func (w *Write) mayBecomeNoSpace(waiting protocol.SlotSet) bool {
	return w.full|w.overloaded != 0 && !w.timedOut &&
		GetLandingFailure(w.failed, w.full) != protocol.ErrNoSpace && (w.full|waiting&^w.failed).Count() > protocol.MaxUnavailableSlots
}

// discardIfFailed removes the fragments of a Write that has ended without sending a marker. Repair collects them only
// while all slots vote, so every retry during an outage would enlarge the state of the key.
func (w *Write) discardIfFailed() {
	if w.Failure != nil && w.options.DiscardsOnFailure && !w.defersCommit && (!w.hasSentMarker() || mutation.IsDisabled("a write that has sent a marker discards nothing")) {
		w.discardFragments()
	}
}

// discardFragments requires that the version can never be committed.
func (w *Write) discardFragments() {
	for slot, indexes := range &w.sent {
		for index := range indexes.All() {
			w.PrepareRequest(protocol.RequestDiscard).Fragment = protocol.Upload{Version: w.options.Version, Index: index}
			w.SendRequest(protocol.Slot(slot), quorum.TagConfirm)
		}
	}
	w.sent = quorum.Placements{}
}

// handOffFragments sends the fragment of each slow or failed slot to five healthy ones, so that no four losses remove it.
// Until the reply timeout it waits while more slots are suspect than handoffs can make up for, which
// keeps a cluster that is slow as a whole from getting extra load.
func (w *Write) handOffFragments() {
	for hasSent := true; hasSent; {
		healthy, expected := protocol.AllSlots&^w.Slow&^w.failed, w.landed
		for slot := range healthy.All() {
			expected[slot] |= w.outstanding[slot]
		}
		missing := protocol.AllSlots &^ expected.FindHomes()
		if missing == 0 || healthy.Count() < protocol.CommitQuorum && !w.timedOut || (healthy|expected.FindServers()).Count() < protocol.CommitQuorum {
			return
		}
		hasSent = false
		for index := range missing.All() {
			if expected.FindHolders(1<<index).Count() > protocol.ParityFragmentCount {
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
func (w *Write) chooseHost(candidates protocol.SlotSet, index protocol.Slot) (_ protocol.Slot, exists bool) {
	// The version ID is random, so it spreads handoffs over the hosts. The parts of one upload share this byte.
	w.Rotation = protocol.Slot(w.options.Version[0] % protocol.SlotCount)
	for sentCount := 1; sentCount <= maxHandoffsPerSlot; sentCount++ {
		var hosts protocol.SlotSet
		for slot := range candidates.All() {
			if w.sent[slot].Count() == sentCount && !w.sent[slot].Contains(index) {
				hosts.Add(slot)
			}
		}
		if hosts != 0 {
			return w.ChooseSlots(hosts, 1).GetLowest(), true
		}
	}
	return 0, false
}

func (w *Write) commitVersion(isExhausted bool) {
	if w.options.Position != nil {
		w.commitPosition(isExhausted)
	} else {
		w.publishVersion(w.buildState(w.chooseVersionPosition(w.Highest)))
	}
}

func (w *Write) fillHolders(marker *protocol.Marker) {
	for slot, indexes := range &w.landed {
		for index := range indexes.All() {
			if marker.Holders[index].Boot == 0 || index == protocol.Slot(slot) {
				marker.Holders[index] = protocol.Holder{Slot: protocol.Slot(slot), Boot: w.boots[slot]}
			}
		}
	}
}

// buildUndatedState returns version with the values of the options.
func (w *Write) buildUndatedState(version protocol.Version) protocol.State {
	w.fillHolders(w.options.Marker)
	return protocol.State{ID: protocol.StateID{Version: version}, Marker: w.options.Marker, Values: w.options.Values}
}

func (w *Write) buildState(position VersionPosition) protocol.State {
	state := w.buildUndatedState(protocol.Version{Timestamp: position.Timestamp, ID: w.options.Version})
	if w.options.DateHeaders != nil {
		modification, rank := w.getModification(position)
		state.Values[protocol.RegisterHeaders] = w.options.DateHeaders(state.Values[protocol.RegisterHeaders], modification)
		if w.options.Position != nil {
			// At cluster version 3, the Writes of one version can differ in their dates. The most ambiguous one prevails.
			state.ID.Metadata[protocol.RegisterHeaders].SetWriter(rank)
		}
	}
	recordStoredTime(&state, &w.origin, position.WallNanos)
	return state
}

// GetInsufficientLanding returns the acknowledged fragments of a failed Write if they were too few to commit, and
// otherwise none. Such a Write has sent no marker.
func (w *Write) GetInsufficientLanding() quorum.Placements {
	if w.committing || w.hasLanded() {
		return quorum.Placements{}
	}
	return w.landed
}
