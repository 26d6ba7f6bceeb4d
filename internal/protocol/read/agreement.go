package read

import (
	"fmt"

	"ecstore/internal/base/invariants"
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// In most reads, five voters report one confirmed state, which decideResult then returns. Such votes are only counted, so the
// read touches none of its Evidence. The first event of another kind ends that: the held votes are recorded as ordinary replies,
// to which the wait was a network delay. journal/read-agreement.md has the gain.

// maxHeldVoteCount has room for the spare votes that can precede a whole copy.
const maxHeldVoteCount = protocol.VoteQuorum + 2

// heldVote is a reply for which isPlainVote holds, less the state of its agreement.
type heldVote struct {
	digestReply
	slot                    protocol.Slot
	isVerified, isBootKnown bool
	// hasCopy says that CopySink.AcceptCopy has taken the fragments of the reply.
	hasCopy bool
}

// agreement holds the replies of a Read while all are votes for one confirmed state. That state is in Read.result.
type agreement struct {
	// isOpen says that the Evidence of the Read has no reply. isDescribed says that a vote has described the state.
	isOpen, isDescribed bool
	// hasDecided says that the agreement has finished the Read.
	hasDecided bool
	// lacksBytes says that the state needs a whole copy, which has yet to arrive.
	lacksBytes bool
	slots      protocol.SlotSet
	// votes is in the order of arrival, and has one entry for each of slots.
	votes [maxHeldVoteCount]heldVote
}

func (a *agreement) getVotes() []heldVote { return a.votes[:a.slots.Count()] }

// HasAgreement reports whether the first five votes have decided the Read.
func (r *Read) HasAgreement() bool { return r.agreement.hasDecided }

// isPlainVote reports whether reply is the first of a voter in the epoch of the read, and has no more than a heldVote, a state and fragments.
func (r *Read) isPlainVote(source protocol.Slot, tag quorum.Tag, reply *protocol.Reply) bool {
	isVoter := reply.ReplicaState == protocol.ReplicaVoter || mutation.IsDisabled("only voters form an agreement")
	return tag == quorum.TagFirst && (r.sources.getOutstanding() & protocol.AllSlots &^ r.agreement.slots).Contains(source) &&
		reply.Status == protocol.StatusOK && isVoter && reply.Epoch == r.Assignment.Epoch && reply.Assignment == nil &&
		len(reply.Inventory) == 0 && len(reply.Registrations) == 0 && reply.Consensus == nil && !reply.IsRecent && !reply.LacksCopy
}

// holdVote adds reply to the open agreement if it belongs there, and reports whether it has.
func (r *Read) holdVote(source protocol.Slot, tag quorum.Tag, reply *protocol.Reply) bool {
	a := &r.agreement
	voteCount := a.slots.Count()
	if voteCount == maxHeldVoteCount || !r.isPlainVote(source, tag, reply) {
		return false
	}
	hasCopy := len(reply.Fragments) > 0
	if reply.Digest != (protocol.Digest{}) {
		if hasCopy || !r.digests.allowed.Contains(source) || a.isDescribed && !r.matchesResult(&reply.Digest) {
			return false
		}
	} else if !r.agreesOnState(reply) || hasCopy && !r.acceptAgreedCopy(source, reply) {
		return false
	}
	a.votes[voteCount] = heldVote{
		digestReply{reply.Digest, reply.Clock, reply.Reclaimed, reply.Epoch, reply.Held}, source, reply.IsVerified, reply.IsBootKnown, hasCopy,
	}
	a.slots.Add(source)
	return true
}

func (r *Read) matchesResult(digest *protocol.Digest) bool {
	return digest.Matches(r.Key, &r.result.ID) || mutation.IsDisabled("a digest agrees only with its own state")
}

// agreesOnState reports whether reply has confirmed the state of the agreement. The first description sets that state.
func (r *Read) agreesOnState(reply *protocol.Reply) bool {
	a, state, known := &r.agreement, &reply.State, &r.options.Known
	if reply.Confirmed != state.ID && !mutation.IsDisabled("an agreement needs a confirmed state") {
		return false
	}
	if a.isDescribed {
		isEqual := state.ID == r.result.ID || mutation.IsDisabled("the votes of an agreement have one state")
		return isEqual && (state.Marker != nil || state.ID.Version == known.ID.Version)
	}
	// Only the Evidence can tell whether an absent key has lost a version, or a state older than the known one is fenced.
	state.ReplaceKnown(&known.ID, known)
	if state.Marker == nil || state.ID.Version.IsZero() || state.ID != known.ID && !state.ID.Covers(&known.ID) {
		return false
	}
	r.result = *state
	for index := range a.getVotes() {
		if !r.matchesResult(&a.votes[index].digest) {
			return false
		}
	}
	a.isDescribed, a.lacksBytes = true, r.options.Sink != nil && state.IsLive() && r.options.Sink.NeedsBytes(*state)
	return true
}

// acceptAgreedCopy passes the fragments of reply to the sink, if they are the whole copy that the agreement lacks.
func (r *Read) acceptAgreedCopy(source protocol.Slot, reply *protocol.Reply) bool {
	if !r.agreement.lacksBytes || reply.FragmentVersion != r.result.ID.Version.ID || !r.offerCopy(source, &r.result, reply.Fragments) {
		return false
	}
	r.agreement.lacksBytes, r.wholeCopy.wasReceived = false, true
	return true
}

// advanceAgreement finishes the read if the held votes suffice. It returns false unless they do, or the outstanding requests can complete them.
func (r *Read) advanceAgreement() bool {
	a := &r.agreement
	outstanding := r.sources.getOutstanding() &^ a.slots
	if a.lacksBytes {
		isCopyRequested := (outstanding & r.sources.fetching).Contains(r.wholeCopy.slot)
		return isCopyRequested && r.reliesOnCopy() && r.result.Marker.AllowsCopy()
	}
	if !a.isDescribed || !quorum.HasCurrentQuorum(a.slots, 0, false) {
		return outstanding != 0
	}
	if invariants.Enabled {
		r.checkAgreement()
	}
	a.hasDecided = true
	r.Finish(nil)
	return true
}

// checkAgreement panics unless decideResult returns the state of the agreement too.
func (r *Read) checkAgreement() {
	agreed := r.result
	r.closeAgreement()
	r.resolveDigests()
	if _, isDecided := r.decideResult(nil, &r.result); !isDecided || r.result.ID != agreed.ID || r.result.Values != agreed.Values {
		panic(fmt.Sprintf("read of key=%q agrees on state=%+v, but has is_decided=%t result=%+v", r.Key, agreed.ID, isDecided, r.result.ID))
	}
}

// acceptedCopy stands for the fragments of a heldVote with hasCopy.
var acceptedCopy = func() (fragments [protocol.DataFragmentCount]protocol.FragmentData) {
	for index := range fragments {
		fragments[index] = protocol.FragmentData{Index: protocol.Slot(index), Data: []byte{0}}
	}
	return fragments
}()

// closeAgreement records the held votes in the Evidence. It does nothing unless the agreement is open.
func (r *Read) closeAgreement() {
	a := &r.agreement
	if !a.isOpen {
		return
	}
	a.isOpen = false
	state := r.result
	r.result = protocol.State{}
	for _, vote := range a.getVotes() {
		reply := protocol.Reply{
			Clock: vote.clock, Epoch: vote.epoch, Reclaimed: vote.reclaimed, Held: vote.held, Digest: vote.digest,
			IsVerified: vote.isVerified, IsBootKnown: vote.isBootKnown,
		}
		if vote.digest == (protocol.Digest{}) {
			reply.State, reply.Confirmed = state, state.ID
		}
		if vote.hasCopy {
			reply.FragmentVersion, reply.Fragments = state.ID.Version.ID, acceptedCopy[:]
		}
		r.recordReply(vote.slot, quorum.TagFirst, &reply)
	}
}
