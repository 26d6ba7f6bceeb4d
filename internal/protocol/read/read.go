package read

import (
	"fmt"
	"slices"

	"ecstore/internal/base/invariants"
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// maxChangeReadRequests allows a first request, a probe and a write-back to every source.
const maxChangeReadRequests = 3 * protocol.MaxSourceCount

// FragmentSink keeps the bytes of a Read, which itself only counts indexes.
type FragmentSink interface {
	// NeedsBytes reports whether returning the live state takes fragments. It does not if the
	// bytes are cached, or if the client's condition makes the body unnecessary.
	NeedsBytes(state protocol.State) bool
	// AcceptFragment verifies and copies one fragment of state's version, and reports whether it
	// is intact. It is not called again for an index that it has accepted.
	AcceptFragment(source protocol.Slot, state *protocol.State, fragment *protocol.FragmentData) bool
}

// CopySink is a FragmentSink that can verify a whole copy at once.
type CopySink interface {
	// AcceptCopy is AcceptFragment for the data fragments, in the order of their indexes, of which the sink has none. The index
	// of source must pass its own checksum. AcceptCopy accepts all or, without any effect, none.
	AcceptCopy(source protocol.Slot, state *protocol.State, fragments []protocol.FragmentData) bool
}

// Options configures a Read.
type Options struct {
	// Sink is nil for a read of metadata only.
	Sink FragmentSink
	// CopySink is Sink or nil.
	CopySink CopySink
	// NeedsOnlyResult says that the caller does not use the Evidence of the Read.
	NeedsOnlyResult bool
	// Known is a committed state of the key that the coordinator has kept, or the zero State.
	Known protocol.State
	// KnownBytes says that Sink has the bytes of Known.
	KnownBytes bool
	// Conditional says that the bytes are probably not needed, so the read begins without asking for any.
	Conditional bool
	// SpareVotes is the number of voters asked beyond VoteQuorum, so that a slow one costs nothing.
	SpareVotes int
	// ExpectsCopy says that the key probably has a whole copy or no object. The read then
	// begins by asking only the copy slot for bytes.
	ExpectsCopy bool
	// Registrant is Request.Registrant for the slots. The promise of MaxReadRequests does not apply to such a read.
	Registrant protocol.ServerBoot
	// VersionOnly accepts any register values of a current, committed version.
	VersionOnly bool
	// AcceptsUncommitted, if not nil, gets each live state that the read would have to commit. If it returns true, that state
	// becomes the result without its bytes, and a later read may return an older one.
	AcceptsUncommitted func(state protocol.State, isVersionCommitted bool) bool
	// PrecedesChange says that the read is a step of a change, to which the promise of MaxReadRequests does not apply.
	PrecedesChange bool
	// NeedsWallClock sets Request.NeedsWallClock in first requests.
	NeedsWallClock bool
	// ProposedNanos and ProposedWriter are those of the requests that Start sends. They need NeedsWallClock.
	ProposedNanos, ProposedWriter uint64
	// ProposalObserver must be set with them.
	ProposalObserver ProposalObserver
}

// ProposalObserver learns of the requests with Options.ProposedNanos.
type ProposalObserver interface {
	// RecordProposal follows the sending of request to slot.
	RecordProposal(slot protocol.Slot, request *protocol.Request)
}

// candidate is a version that some reply has shown.
type candidate struct {
	// described is the state in the first vote for the version. Until then it may lack the marker.
	described protocol.State
	// describers holds the slots with a vote that have sent the marker. Without one, the version cannot be returned.
	describers protocol.SlotSet
	// isRecent says that one of them sent Reply.IsRecent, and isConfirmed that one has confirmed the version itself.
	isRecent, isConfirmed bool
	// outdated holds the slots whose reports probably precede the landing: all that had reported a timer event before the
	// first description, unless one of them has listed a fragment.
	outdated protocol.SlotSet
	// received holds the accepted indexes. checksummed leaves out those that were merely opened as
	// streams, and retired ones, which will not last.
	received, checksummed protocol.SlotSet
	// requested holds the sources whose outstanding request has this version as its target, delivered those
	// that have sent what they hold of it, and queried those that have answered a query about it.
	requested, delivered, queried protocol.SlotSet
}

// Read finds a state that is current, committed and, for a GET, rebuildable. This file records what the
// sources say. After each event, decideResult and planRequests derive the next step from that record alone.
type Read struct {
	quorum.Evidence
	readState
}

// readState is the part of a Read that every use changes.
type readState struct {
	quorum.Exchange
	options   Options
	agreement agreement
	sources   sourceTable
	digests   digestTable
	wholeCopy copyRecord
	pings     pingTable
	// candidates is in ascending order of version.
	candidates []candidate
	// targets is the buffer for decideResult.
	targets   []target
	hasHedged bool
	// ignoresReplacedFences disables mayLackFence, once the read has failed to get the later version.
	ignoresReplacedFences bool
	result                protocol.State
}

// Init prepares r, which may have been used before, for Start.
func (r *Read) Init(route quorum.Route, options Options) {
	// With a field set, the compiler would build these values on the stack, which doubles that stack.
	if !r.agreement.isOpen {
		inventory, fences := r.Inventory[:0], r.Fences[:0]
		r.Evidence = quorum.Evidence{}
		r.Inventory, r.Fences = inventory, fences
	}
	candidates, targets := r.candidates[:0], r.targets[:0]
	r.readState = readState{}
	r.Route, r.options, r.Confirmed, r.candidates, r.targets = route, options, options.Known.ID, candidates, targets
	r.agreement.isOpen = options.NeedsOnlyResult
	r.sources.setState(protocol.AllSlots, sourceUnasked)
	r.sources.maxRequestCount = protocol.MaxReadRequests
	if options.PrecedesChange && !mutation.IsDisabled("the read of a change may exceed 28 requests") {
		r.sources.maxRequestCount = maxChangeReadRequests
	}
	if options.Registrant.Node != 0 {
		r.sources.maxRequestCount = maxChangeReadRequests
	}
	r.NonVoters |= route.Assignment.Joining
	if options.Sink != nil {
		r.wholeCopy.slot = protocol.GetCopySlot(route.Key)
		r.wholeCopy.isExpected = options.ExpectsCopy && (!options.Known.IsLive() || options.Known.Marker.AllowsCopy())
	}
}

// Result returns the state that a successful Read chose. It is not live for an absent key.
func (r *Read) Result() *protocol.State { return &r.result }

// GetRequestCount returns the number of requests sent so far.
func (r *Read) GetRequestCount() int { return r.sources.requestCount }

// GetVersionCount returns the number of data versions that the read considered.
func (r *Read) GetVersionCount() int {
	if r.agreement.isOpen && r.agreement.isDescribed {
		return 1
	}
	return len(r.candidates)
}

// GetSpareSlots returns the slots that may still get one request, to resume a stream.
func (r *Read) GetSpareSlots() (spare protocol.SlotSet) {
	budget := r.sources.getBudget()
	for _, slots := range [...]protocol.SlotSet{r.Replied, protocol.AllSlots &^ r.Replied} {
		for slot := range (slots &^ r.Replaced).All() {
			share := protocol.MaxRequestsPerSlot - int(r.sources.requestCounts[slot])
			if share > 0 && (share <= budget || mutation.IsDisabled("a download gets only the requests that its read has left")) {
				spare.Add(slot)
				budget -= share
			}
		}
	}
	return spare
}

// IsFinished implements Operation.
func (r *Read) IsFinished() bool { return r.Done }

// Start implements Operation.
func (r *Read) Start() {
	r.bindFormerHolders()
	if r.agreement.isOpen {
		// Without a reply, advance would plan exactly these requests.
		batch := r.planVotes(nil, r.chooseVoteSlots(nil, nil, r.countMissingVotes(nil)))
		r.sendBatch(&batch)
		if batch.sources == r.sources.byState[sourcePending] {
			return
		}
		r.closeAgreement()
	}
	r.advance()
	r.options.ProposedNanos = 0
}

// HandleReply implements Operation.
func (r *Read) HandleReply(source protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	isHeld := r.agreement.isOpen && r.holdVote(source, tag, reply)
	if isHeld && r.advanceAgreement() {
		return
	}
	r.closeAgreement()
	if !isHeld {
		r.recordReply(source, tag, reply)
	}
	r.advance()
}

func (r *Read) recordReply(source protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	if tag == quorum.TagPing {
		r.recordPing(source, reply.Clock.Boot)
	} else if reply.Digest != (protocol.Digest{}) && r.digests.allowed.Contains(source) {
		r.recordDigest(source, reply)
	} else {
		r.receiveReply(source, tag, reply)
	}
}

func (r *Read) receiveReply(source protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	nodes := r.Assignment.Nodes
	replicaState, _ := r.ApplyReplyEpoch(source, reply)
	if reply.Assignment != nil {
		if former := r.followEpoch(&nodes, source); former != source {
			source, tag = former, quorum.TagFirst
		}
	}
	s := &r.sources
	isAwaited := s.isAwaited(source, tag)
	isDescribed := !isAwaited || !s.writing.Contains(source)
	if isDescribed {
		reply.State.ReplaceKnown(&r.options.Known.ID, &r.options.Known)
	}
	if source >= protocol.SlotCount {
		replicaState = protocol.ReplicaJoining
	}
	isValid := reply.Status == protocol.StatusOK && reply.Digest == protocol.Digest{} && (!isDescribed || (reply.State.Marker != nil) != reply.State.ID.Version.IsZero())
	switch {
	case !isAwaited:
		if isValid && (s.getOutstanding() &^ s.reported).Contains(source) {
			r.recordBoot(source, reply, false)
			r.recordDescription(source, replicaState, reply)
		}
	case isValid:
		r.recordBoot(source, reply, true)
		r.recordAnswer(source, replicaState, reply)
		r.endRequest(source, sourceReady)
	case isDescribed && source < protocol.SlotCount && reply.Status == protocol.StatusExpired && r.ClaimResend(source, reply):
		// The refusal of a request with a Registrant has told the driver the server's clock.
		if s.reported.Contains(source) {
			r.endRequest(source, sourceReady)
		} else {
			r.endRequest(source, sourceUnasked)
		}
	case !isDescribed && source < protocol.SlotCount && r.ClaimResend(source, reply) && !mutation.IsDisabled("a refused write-back is repeated"):
		r.endRequest(source, sourceReady)
	case !isDescribed && !mutation.IsDisabled("a slot that refuses a write-back remains a source"):
		s.readOnly.Add(source)
		r.endRequest(source, sourceReady)
	default:
		r.endRequest(source, sourceFailed)
	}
}

// HandleError implements Operation.
func (r *Read) HandleError(source protocol.Slot, tag quorum.Tag) {
	r.closeAgreement()
	switch {
	case tag == quorum.TagPing:
		r.recordPing(source, 0)
	case !r.sources.isAwaited(source, tag):
	case r.ClaimReconnect(source):
		r.endRequest(source, sourceDisconnected)
	default:
		r.endRequest(source, sourceFailed)
	}
	r.advance()
}

// HandleTimer implements Operation.
func (r *Read) HandleTimer(timer quorum.Timer) {
	r.closeAgreement()
	if timer == quorum.TimerDeadline {
		r.Finish(protocol.ErrDeadline)
		return
	}
	r.hasHedged = true
	r.Slow |= r.sources.getOutstanding() & protocol.AllSlots
	r.sources.ageRequests(timer)
	r.pings.agePings()
	r.advance()
}

// advance returns the result if the evidence allows one, and otherwise sends what can bring it
// closer. It fails the read once nothing is outstanding.
func (r *Read) advance() {
	for !r.Done {
		r.resolveDigests()
		var isDecided bool
		r.targets, isDecided = r.decideResult(r.targets[:0], &r.result)
		if isDecided {
			r.Finish(nil)
		} else if r.pingSuspects() {
			return
		} else if batch := r.planRequests(r.targets); batch.sources != 0 && r.sources.getBudget() > 0 {
			r.sendBatch(&batch)
		} else if r.sources.getOutstanding()|r.pings.outstanding != 0 {
			return
		} else if !r.ignoresReplacedFences && !mutation.IsDisabled("a read returns a skipped version instead of a refusal") {
			r.ignoresReplacedFences = true
		} else {
			r.Finish(chooseRefusal(r.targets))
		}
	}
}

func (r *Read) sendBatch(batch *requestBatch) {
	s := &r.sources
	if batch.sources.Count() > s.getBudget() {
		batch.sources = r.limitSources(batch.sources, s.getBudget())
	}
	if invariants.Enabled {
		r.checkBatch(batch)
	}
	var digestSlots protocol.SlotSet
	if s.requestCount == 0 {
		digestSlots = r.chooseDigestSlots(batch)
		r.digests.allowed = digestSlots
	} else {
		r.Boots.RecordRequests(batch.sources & protocol.AllSlots)
	}
	request := &r.Request
	for source := range batch.sources.All() {
		bit := protocol.SlotSet(1) << source
		// The query to a slot overwrites every field in which it can differ from the query to the previous one.
		if source == batch.sources.GetLowest() || source >= protocol.SlotCount || batch.writing != 0 || r.options.Registrant.Node != 0 {
			r.PrepareRequest(protocol.RequestRead)
		}
		if batch.writing.Contains(source) && !mutation.IsDisabled("a read writes an uncommitted state back") {
			request.Kind, request.State = protocol.RequestCommit, batch.target.state
		} else {
			request.Describe, request.AllowsDigest = true, digestSlots.Contains(source)
			request.Verify = batch.verifies || source < protocol.SlotCount && s.requestCounts[source] == 0 && r.isBudgetTight() &&
				!mutation.IsDisabled("beside many former holders every vote verifies")
			request.Known, request.NeedsWallClock = r.options.Known.ID, r.options.NeedsWallClock && source < protocol.SlotCount
			if source < protocol.SlotCount {
				request.Registrant = r.options.Registrant
				request.ProposedNanos, request.ProposedWriter = r.options.ProposedNanos, r.options.ProposedWriter
			}
		}
		request.Fetch = batch.fetch
		if !batch.fetching.Contains(source) {
			request.Fetch.Mode = protocol.FetchNothing
		} else {
			// A move leaves the whole copy on the former holder.
			request.Fetch.AcceptsCopy = source == r.wholeCopy.slot || source >= protocol.SlotCount && !mutation.IsDisabled("a read finds the whole copy on a former holder")
		}
		if !r.SendRequest(source, s.getNextTag(source)) {
			r.endRequest(source, sourceFailed)
			continue
		}
		if request.ProposedNanos != 0 {
			r.options.ProposalObserver.RecordProposal(source, request)
		}
		s.recordRequest(source, r.Slow.Contains(source))
		s.fetching, s.writing = s.fetching&^bit|batch.fetching&bit, s.writing&^bit|batch.writing&bit
		if batch.target != nil {
			batch.target.requested.Add(source)
		}
	}
}

// checkBatch panics if the source table is inconsistent, or if batch breaks a rule.
func (r *Read) checkBatch(batch *requestBatch) {
	s := &r.sources
	s.checkStates()
	if busy := batch.sources &^ s.getIdle() &^ s.getRepeatable(); busy != 0 {
		panic(fmt.Sprintf("read of key=%q asks sources=%#b in states=%#b", r.Key, busy, s.byState))
	}
	if writing := batch.sources & batch.writing; writing != 0 {
		if intact := r.findIntact(batch.target, s.reported); writing&^r.Replied != 0 || !r.MayWriteBack(&batch.target.state, intact) {
			panic(fmt.Sprintf("read of key=%q writes state=%+v back to slots=%#b with replied=%#b intact=%#b", r.Key, batch.target.state.ID, writing, r.Replied, intact))
		}
	}
}

func (r *Read) endRequest(source protocol.Slot, state sourceState) {
	r.sources.setState(1<<source, state)
	for i := range r.candidates {
		r.candidates[i].requested.Remove(source)
	}
}

// recordAnswer takes the valid reply to the outstanding request of source.
func (r *Read) recordAnswer(source protocol.Slot, replicaState protocol.ReplicaState, reply *protocol.Reply) {
	s, bit := &r.sources, protocol.SlotSet(1)<<source
	// A fragment can land just after a slot's first reply, so only a later reply is final.
	final := bit & (s.reported | ^protocol.AllSlots)
	switch {
	case !s.writing.Contains(source):
		r.recordDescription(source, replicaState, reply)
	case replicaState == protocol.ReplicaJoining:
		s.readOnly.Add(source)
	default:
		r.RecordReply(source, replicaState, reply)
		r.addCandidate(&reply.State)
	}
	for i := range r.candidates {
		c := &r.candidates[i]
		c.delivered |= c.requested & final & s.fetching
		c.queried |= c.requested & final &^ s.writing
		if len(reply.Fragments) > 0 && c.described.ID.Version.ID == reply.FragmentVersion && c.described.IsLive() && r.options.Sink != nil {
			r.receiveFragments(source, c, reply.Fragments)
			if source == r.wholeCopy.slot {
				r.recordCopy(c, reply)
			}
		}
	}
}

// recordDescription takes a reply to a request with Describe. Of a source without a vote, only the fragments count.
func (r *Read) recordDescription(source protocol.Slot, replicaState protocol.ReplicaState, reply *protocol.Reply) {
	hasVote := replicaState != protocol.ReplicaJoining
	if !hasVote || r.Replied.Contains(source) {
		r.RecordReport(source, reply)
	}
	r.sources.reported.Add(source)
	if source >= protocol.SlotCount {
		return
	}
	c := r.addCandidate(&reply.State)
	if c.describers == 0 {
		c.described = reply.State
		r.wholeCopy.isExpected = r.wholeCopy.isExpected && (!reply.State.IsLive() || reply.State.Marker.AllowsCopy())
	}
	if hasVote {
		r.RecordReply(source, replicaState, reply)
		c.describers.Add(source)
		c.isRecent = c.isRecent || reply.IsRecent
		c.isConfirmed = c.isConfirmed || reply.Confirmed.Version == reply.State.ID.Version
	}
}

// addCandidate returns the candidate with the version of state, which it adds if need be. That moves the others.
func (r *Read) addCandidate(state *protocol.State) *candidate {
	index := 0
	for ; index < len(r.candidates); index++ {
		if order := r.candidates[index].described.ID.Version.Compare(state.ID.Version); order == 0 {
			return &r.candidates[index]
		} else if order > 0 {
			break
		}
	}
	outdated := r.sources.reportedAtTimer
	isListed := r.findEmpty(outdated, state.ID.Version.ID) != outdated && !mutation.IsDisabled("a listed fragment shows that the landing preceded the replies")
	if isListed || mutation.IsDisabled("slots that replied before the landing precede former holders") {
		outdated = 0
	}
	r.candidates = slices.Insert(r.candidates, index, candidate{described: *state, outdated: outdated})
	return &r.candidates[index]
}

// findEmpty returns those of sources whose report lists no fragment of version.
func (r *Read) findEmpty(sources protocol.SlotSet, version protocol.VersionID) (empty protocol.SlotSet) {
	for source := range sources.All() {
		if r.FindListed(source, version) == 0 {
			empty.Add(source)
		}
	}
	return empty
}

func (r *Read) receiveFragments(source protocol.Slot, c *candidate, fragments []protocol.FragmentData) {
	c.delivered.Add(source)
	isAccepted := &fragments[0] == &acceptedCopy[0] || c.received == 0 && r.offerCopy(source, &c.described, fragments)
	for i := range fragments {
		f := &fragments[i]
		if c.received.Contains(f.Index) || !isAccepted && !r.options.Sink.AcceptFragment(source, &c.described, f) {
			continue
		}
		c.received.Add(f.Index)
		// A chunk of a whole copy proves nothing about a handoff fragment with the same index.
		if len(fragments) >= protocol.DataFragmentCount && f.Index != r.wholeCopy.slot && !mutation.IsDisabled("a whole copy verifies no handoff fragment") {
			continue
		}
		if (len(f.Data) > 0 || mutation.IsDisabled("an opened stream is not verified")) &&
			(r.FindListed(source, c.described.ID.Version.ID).Contains(f.Index) || mutation.IsDisabled("a read does not count a retired copy as intact")) {
			c.checksummed.Add(f.Index)
		}
	}
}
