package protocol

import (
	"cmp"
	"slices"
)

// The tags of all Operations in this file and its neighbours. A land has tagLand plus its index.
const (
	tagFirst Tag = iota
	tagFollowUp
	tagCommit
	tagConfirm
	tagLand Tag = 16
)

// FragmentSink keeps the bytes of a Read, which itself only counts indexes.
type FragmentSink interface {
	// NeedsBytes reports whether returning the live state takes fragments. It does not if the
	// bytes are cached, or if the client's condition makes the body unnecessary.
	NeedsBytes(state State) bool
	// AcceptFragment verifies and copies one fragment of state's version, and reports whether it
	// is intact. It is not called again for an index that it has accepted.
	AcceptFragment(slot Slot, state *State, fragment *FragmentData) bool
}

// ReadOptions configures a Read.
type ReadOptions struct {
	// Sink is nil for a read of metadata only.
	Sink FragmentSink
	// Known is a committed state of the key that the coordinator has kept, or the zero State.
	Known State
	// KnownBytes says that Sink has the bytes of Known.
	KnownBytes bool
	// Conditional says that the bytes are probably not needed, so first requests ask for none.
	Conditional bool
	// SpareVotes is the number of voters asked beyond VoteQuorum, so that a slow one costs nothing.
	SpareVotes int
	// versionOnly accepts any register values of a current, committed version.
	versionOnly bool
	// needsWallClock sets Request.NeedsWallClock in first requests.
	needsWallClock bool
}

// candidate is a version that some reply reported.
type candidate struct {
	version Version
	// reporter is a slot whose first reply has the marker of the version, unless all such slots have
	// changed their server.
	reporter Slot
	// probedState is set if the reply to a probe had the marker before any first reply.
	probedState *State
	// isRecent says that a reply with the marker had Reply.IsRecent.
	isRecent bool
	// received holds the accepted indexes. checksummed leaves out those that were merely opened as
	// streams, and retired ones, which will not last.
	received, checksummed SlotSet
	// fetched holds the slots whose follow-up asked for this version's bytes, and delivered the slots
	// that have sent what they hold of it.
	fetched, delivered SlotSet
	// probing holds the slots that were sent a probe for this version, and probed those that answered.
	probing, probed SlotSet
	// writtenBack holds the slots that were sent a write-back of this version.
	writtenBack SlotSet
}

// Read finds a state that is current, committed and, for a GET, rebuildable. A slot's reply to its
// first request is its vote. Follow-up requests serve a single target, within MaxReadRequests in all.
type Read struct {
	exchange
	evidence
	options ReadOptions

	// candidates is in ascending order of version.
	candidates      []candidate
	candidateBuffer [3]candidate

	// A slot in failed gave an error, and is not asked again. Those in disconnected are, as a last resort.
	firstSent, firstPending, followUpPending, failed, disconnected SlotSet
	requestCount                                                   int
	// unjoined holds the slots that replied as joining. They are asked again only when all else has failed.
	unjoined SlotSet
	// stalled holds the slots whose follow-up has outlasted the reply timeout. No plan relies on them.
	// overdue is the subset that has outlasted both timeouts.
	stalled, overdue SlotSet
	// slotRequestCounts adds up to requestCount.
	slotRequestCounts [SlotCount]uint8
	hedged, timedOut  bool

	// target is the version of the follow-ups, once hasTarget.
	target    Version
	hasTarget bool

	result State
}

// Init prepares r, which may have been used before, for Start.
func (r *Read) Init(route Route, options ReadOptions) {
	inventory := r.inventory[:0]
	*r = Read{} // With a field set, the compiler builds the value on the stack, which doubles that stack.
	r.options = options
	r.Route, r.inventory, r.confirmed = route, inventory, options.Known.ID
	r.candidates = r.candidateBuffer[:0]
}

// Result returns the state that a successful Read chose. It is not live for an absent key.
func (r *Read) Result() *State { return &r.result }

// GetRequestCount returns the number of requests sent so far.
func (r *Read) GetRequestCount() int { return r.requestCount }

// GetVersionCount returns the number of data versions that the read considered.
func (r *Read) GetVersionCount() int { return len(r.candidates) }

// getUsable returns the slots that have replied, and can be expected to reply again.
func (r *Read) getUsable() SlotSet { return r.replied &^ r.failed &^ r.stalled }

// GetSpareSlots returns the slots that may still get one request, to resume a stream.
func (r *Read) GetSpareSlots() SlotSet {
	spare, excessCount := AllSlots&^r.replaced, 0
	for slot, count := range r.slotRequestCounts {
		if count >= MaxRequestsPerSlot {
			spare.Remove(Slot(slot))
			excessCount += int(count) - MaxRequestsPerSlot
		}
	}
	// Each excess request has used the share of another slot, if possible one that is of no use.
	withheld := r.chooseSlots(spare&^r.replied, excessCount)
	withheld |= r.chooseSlots(spare&^withheld, excessCount-withheld.Count())
	return spare &^ withheld
}

// IsFinished implements Operation.
func (r *Read) IsFinished() bool { return r.done }

// Start implements Operation.
func (r *Read) Start() {
	count := VoteQuorum + r.options.SpareVotes
	if r.options.Sink != nil && !r.options.KnownBytes && !r.options.Conditional {
		count = DataFragmentCount
	}
	if !r.sendFirstRequests(r.chooseSlots(AllSlots, count), nil) {
		r.advance()
	}
}

// HandleReply implements Operation.
func (r *Read) HandleReply(slot Slot, tag Tag, reply *Reply) {
	replicaState, usable := r.screenReply(slot, reply)
	if changed := r.reroute(); changed != 0 {
		if r.forgetSlots(changed); changed.Contains(slot) {
			r.advance()
			return
		}
	}
	if tag == tagFirst {
		reply.State.replaceKnown(&r.options.Known.ID, &r.options.Known)
		usable = usable && (reply.State.Marker != nil) != reply.State.ID.Version.IsZero()
	}
	if !usable || replicaState == ReplicaJoining {
		if r.cancelRequest(slot); !r.claimResend(slot, reply) {
			r.failed.Add(slot)
		}
		// A second reply would repeat the fragments of the first.
		if usable && len(reply.Fragments) == 0 && r.claimReconnect(slot) {
			r.disconnected.Add(slot)
			r.unjoined.Add(slot)
		}
		r.advance()
		return
	}
	r.clearPending(slot)
	r.Slow.Remove(slot)
	r.recordReply(slot, replicaState, reply)
	if tag == tagFirst {
		c := r.addCandidate(r.first[slot].ID.Version)
		c.reporter, c.isRecent = slot, c.isRecent || reply.IsRecent
	} else {
		r.recordProbe(slot, reply)
	}
	r.receiveFragments(slot, reply)
	r.advance()
}

// HandleError implements Operation.
func (r *Read) HandleError(slot Slot, _ Tag) {
	r.cancelRequest(slot)
	if r.failed.Add(slot); r.claimReconnect(slot) {
		r.disconnected.Add(slot)
	}
	r.advance()
}

// HandleTimer implements Operation.
func (r *Read) HandleTimer(timer Timer) {
	if timer == TimerDeadline {
		r.finish(ErrDeadline)
		return
	}
	r.hedged = true
	if timer == TimerReplyTimeout {
		r.overdue = r.stalled
		r.timedOut, r.stalled = true, r.followUpPending
	}
	r.Slow |= r.firstPending | r.followUpPending
	r.advance()
}

// clearPending relies on a slot never having two requests outstanding.
func (r *Read) clearPending(slot Slot) {
	r.firstPending.Remove(slot)
	r.followUpPending.Remove(slot)
	r.stalled.Remove(slot)
	r.overdue.Remove(slot)
}

// cancelRequest makes the outstanding request of slot count as never sent, except in the budget.
func (r *Read) cancelRequest(slot Slot) {
	if r.firstPending.Contains(slot) {
		r.firstSent.Remove(slot)
	}
	r.clearPending(slot)
	for i := range r.candidates {
		c := &r.candidates[i]
		c.fetched.Remove(slot)
		c.probing.Remove(slot)
	}
}

// forgetSlots discards what the former servers of slots have said, except the fragments that they sent.
func (r *Read) forgetSlots(slots SlotSet) {
	for slot := range slots.All() {
		r.cancelRequest(slot)
	}
	r.discardVotes(slots)
	r.firstSent, r.unjoined = r.firstSent&^slots, r.unjoined&^slots
	// A joining server probably counts for nothing yet, so it is a last resort too.
	joining := slots & r.Assignment.Joining
	r.disconnected = r.disconnected&^slots | joining&^r.replaced
	r.failed = r.failed&^slots | joining | r.replaced
	for i := range r.candidates {
		c := &r.candidates[i]
		c.delivered, c.probed = c.delivered&^slots, c.probed&^slots
		if reporters := r.findReporters(c.version); reporters != 0 {
			c.reporter = reporters.GetLowest()
		}
	}
}

// addCandidate returns the candidate of version. If that is new, it invalidates every assessment.
func (r *Read) addCandidate(version Version) *candidate {
	position, found := slices.BinarySearchFunc(r.candidates, version, func(c candidate, version Version) int {
		return c.version.Compare(version)
	})
	if !found {
		r.candidates = slices.Insert(r.candidates, position, candidate{version: version})
	}
	return &r.candidates[position]
}

// hasState reports whether a state of c is known, with its marker.
func (r *Read) hasState(c *candidate) bool {
	return c.probedState != nil || r.findReporters(c.version) != 0
}

// recordProbe takes the inventory of reply, and the marker of a new version, if it answers a probe.
func (r *Read) recordProbe(slot Slot, reply *Reply) {
	isProbe := false
	for i := range r.candidates {
		if c := &r.candidates[i]; (c.probing &^ c.probed).Contains(slot) {
			isProbe = true
			c.probed.Add(slot)
			r.recordReport(slot, reply)
		}
	}
	if version := reply.State.ID.Version; isProbe && reply.State.Marker != nil && r.findReporters(version) == 0 {
		c := r.addCandidate(version)
		c.probedState, c.isRecent = cmp.Or(c.probedState, new(reply.State)), c.isRecent || reply.IsRecent
	}
}

func (r *Read) receiveFragments(slot Slot, reply *Reply) {
	for i := range r.candidates {
		c := &r.candidates[i]
		if c.fetched.Contains(slot) {
			c.delivered.Add(slot)
		}
		state := cmp.Or(c.probedState, &r.first[c.reporter])
		if len(reply.Fragments) == 0 || c.version.ID != reply.FragmentVersion || !state.IsLive() || r.options.Sink == nil ||
			state.ID.Version != c.version {
			continue
		}
		c.delivered.Add(slot)
		for f := range reply.Fragments {
			fragment := &reply.Fragments[f]
			if !c.received.Contains(fragment.Index) && r.options.Sink.AcceptFragment(slot, state, fragment) {
				c.received.Add(fragment.Index)
				if len(fragment.Data) > 0 {
					c.checksummed |= r.findListed(slot, c.version.ID) & (1 << fragment.Index)
				}
			}
		}
	}
}

// sendFirstRequests reports whether every request was sent. If preferred is not nil, it is a committed
// state, whose bytes are more useful than those of each server's own durable version.
func (r *Read) sendFirstRequests(slots SlotSet, preferred *State) bool {
	if slots == 0 {
		return true
	}
	request := r.prepareRequest(RequestRead)
	request.Describe, request.Known, request.NeedsWallClock = true, r.options.Known.ID, r.options.needsWallClock
	switch {
	case r.options.Sink == nil:
	case preferred != nil:
		request.Fetch = Fetch{Mode: FetchTarget, Version: preferred.ID.Version.ID}
	case r.options.KnownBytes:
		request.Fetch = Fetch{Mode: FetchDurable, Version: r.options.Known.ID.Version.ID}
	case !r.options.Conditional:
		request.Fetch.Mode = FetchDurable
	}
	r.firstSent |= slots
	for slot := range slots.All() {
		r.sendCounted(slot, tagFirst, &r.firstPending)
	}
	return r.failed&slots == 0
}

func (r *Read) sendCounted(slot Slot, tag Tag, pending *SlotSet) {
	if r.requestCount == MaxReadRequests || !r.sendRequest(slot, tag) {
		r.failed.Add(slot)
		return
	}
	pending.Add(slot)
	r.requestCount++
	r.slotRequestCounts[slot]++
}
