package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// The first requests of a PUT, DELETE or tag update ask the servers to reserve the coordinator's time. The change keeps
// that timestamp if its votes show nothing at or above it. Its reservation then needs no round of its own. Otherwise it
// chooses a higher one and reserves that, as a change without a proposal does. See docs/design/writes.md.

const (
	// maxProposalError is how far the data timestamp of a proposal may be from the servers' time in the replies. It protects
	// only dates and expiry: the order of changes is right with any proposal.
	maxProposalError = 750 * time.Millisecond
	// tagProposalSlotCount slots get the proposal of a tag update, so that one late reply costs nothing.
	tagProposalSlotCount = protocol.CommitQuorum + 1
	// tagProposal marks the proposals of a change that lands nothing, except those of its Read.
	tagProposal = quorum.TagLand
)

// proposal is the progress of reserving a timestamp in the first round.
type proposal struct {
	// nanos is 0 if the change proposes nothing.
	nanos uint64
	// pending holds the slots that owe their reply, and holders those that have reserved the timestamp.
	pending, holders protocol.SlotSet
	// unopposed holds the voters that had no timestamp of another change at or above it.
	unopposed protocol.SlotSet
	// uncontended holds the holders that no other change of the key has reached between Origin.ConnectedAt and the reservation.
	uncontended protocol.SlotSet
}

func (p *proposal) discardSlots(slots protocol.SlotSet) {
	p.pending, p.holders, p.unopposed, p.uncontended = p.pending&^slots, p.holders&^slots, p.unopposed&^slots, p.uncontended&^slots
}

// hasVotes reports whether the timestamp exceeds that of every change which had ended before the first round. Such a change
// has sent no marker, or its reservation is on all but MaxUnavailableSlots voters. The other voters may show a concurrent one.
func (p *proposal) hasVotes() bool {
	requiredCount := protocol.VoteQuorum
	if mutation.IsDisabled("a proposed timestamp needs 5 voters without a higher one") {
		requiredCount--
	}
	return p.unopposed.Count() >= requiredCount
}

// awaitsReplies reports whether the pending replies, except those of slow, can still complete the reservation.
func (p *proposal) awaitsReplies(slow protocol.SlotSet) bool {
	return p.holders.Count() < protocol.CommitQuorum && (p.holders|p.pending&^slow).Count() >= protocol.CommitQuorum
}

// RecordProposal implements read.ProposalObserver.
func (c *committer) RecordProposal(slot protocol.Slot, request *protocol.Request) {
	c.proposal.pending.Add(slot)
	c.holderBoots.RecordChangeRequest(slot, request)
}

// recordProposalReply takes a reply with StatusOK, in which slot has reserved the proposed timestamp.
func (c *committer) recordProposalReply(slot protocol.Slot, replicaState protocol.ReplicaState, reply *protocol.Reply, isOpposed bool) {
	if replicaState == protocol.ReplicaJoining {
		return
	}
	c.holderBoots.RecordChangeReply(&c.Assignment, slot, reply)
	c.proposal.holders.Add(slot)
	if since := reply.UncontendedSince; since != 0 && since < c.origin.ConnectedAt {
		c.proposal.uncontended.Add(slot)
	}
	if !isOpposed && (replicaState == protocol.ReplicaVoter || mutation.IsDisabled("only voters support a proposed timestamp")) {
		c.proposal.unopposed.Add(slot)
	}
}

// opposesVersion reports whether reply shows a reservation of another version than ownID that choosePosition would have to exceed.
func (p *proposal) opposesVersion(reply *protocol.Reply, ownID protocol.VersionID) bool {
	if reply.Consensus == nil || mutation.IsDisabled("a reserved version opposes a lower proposal") {
		return false
	}
	reserved := reply.Consensus.Reserved.Write.Version
	return reserved.ID != ownID && getWriteWatermark(reserved).Nanos() >= p.nanos
}

// chooseVersionPosition is choosePosition that keeps the proposed timestamp if it can. Any other exceeds that, so that its
// confirm releases the first reservation too.
func (c *committer) chooseVersionPosition(highest protocol.DataTimestamp) VersionPosition {
	proposed, wallNanos := protocol.NewDataTimestamp(c.proposal.nanos), c.getTime()
	c.origin.recordServerTime(wallNanos)
	isAboveMarkers := proposed.Compare(highest) > 0 || mutation.IsDisabled("a proposed version exceeds the markers and watermarks")
	isTimely := time.Duration(wallNanos-c.proposal.nanos).Abs() <= maxProposalError || mutation.IsDisabled("a proposed version has the servers' time")
	if c.proposal.hasVotes() && isAboveMarkers && isTimely {
		return VersionPosition{proposed, wallNanos}
	}
	c.proposal.holders = 0
	if !mutation.IsDisabled("a chosen timestamp exceeds the proposed one") {
		highest = highest.Max(proposed)
	}
	return c.choosePosition(highest)
}

// sendProposals begins a Delete with the reservation of its version.
func (d *Delete) sendProposals() {
	version := protocol.Version{Timestamp: protocol.NewDataTimestamp(d.proposal.nanos), ID: d.version}
	request := d.PrepareRequest(protocol.RequestReserve)
	request.Consensus, request.IsDeletion, request.NeedsWallClock = &protocol.Consensus{Reserved: buildWriteReservation(version, 0)}, true, true
	for slot := range protocol.AllSlots.All() {
		if d.SendRequest(slot, tagProposal) {
			d.queryPending.Add(slot)
			d.RecordProposal(slot, request)
		}
	}
}

// awaitsProposal reports whether d waits for further replies before it chooses its position. A RequestReserve would be answered
// no sooner, so it waits for slow slots too, unless one of the others may accept a second request.
func (d *Delete) awaitsProposal() bool {
	p := &d.proposal
	if p.holders|p.pending == protocol.AllSlots {
		return p.awaitsReplies(0)
	}
	return p.awaitsReplies(d.Slow)
}

// mayProposeTags reports whether the update replaces only the tags, with a timestamp that depends on nothing that it reads.
func (o *UpdateOptions) mayProposeTags() bool {
	return o.Register == protocol.RegisterTags && o.chooseTimestamp == nil && o.checksumRegister == "" && !o.restartsAge && o.resolvedVersion.IsZero() &&
		o.TagBound.Nanos() == 0 && !o.isQueryOnly
}

func (u *Update) getProposedTags() protocol.MetadataTimestamp {
	return protocol.MetadataTimestamp{}.Advance(u.proposal.nanos, u.options.Writer)
}

// sendProposals follows the start of the Read, whose requests have the proposal too. The further replies need no marker.
func (u *Update) sendProposals() {
	slots := u.ChooseSlots(protocol.AllSlots&^u.proposal.pending, tagProposalSlotCount-u.proposal.pending.Count())
	request := u.PrepareRequest(protocol.RequestRead)
	request.NeedsWallClock, request.Known = true, u.options.Known.ID
	request.ProposedNanos, request.ProposedWriter = u.getProposedTags().Parts()
	for slot := range slots.All() {
		if u.SendRequest(slot, tagProposal) {
			u.RecordProposal(slot, request)
		}
	}
}

// observeProposalReply takes every reply before the commit. The servers reserve for the version of their marker, and only those
// with the newest such version count.
func (u *Update) observeProposalReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	p := &u.proposal
	if reply.Assignment != nil {
		// The round of the reservation follows the new epoch.
		p.discardSlots(protocol.AllSlots)
	}
	if !p.pending.Contains(slot) || tag != quorum.TagFirst && tag != tagProposal {
		return
	}
	p.pending.Remove(slot)
	version := reply.State.ID.Version
	if reply.Status != protocol.StatusOK || !reply.IsReserved || version.Compare(u.proposedVersion) < 0 {
		return
	}
	if version != u.proposedVersion {
		u.proposedVersion, p.holders, p.unopposed = version, 0, 0
	}
	replicaState, _ := u.ApplyReplyEpoch(slot, reply)
	u.recordProposalReply(slot, replicaState, reply, u.isOpposed(reply))
}

// isOpposed reports whether reply, which has reserved the proposal of u, allows for an earlier update with a higher timestamp.
func (u *Update) isOpposed(reply *protocol.Reply) bool {
	proposed := reply.State.ID
	proposed.Metadata[protocol.RegisterTags] = u.getProposedTags()
	isReserved := reply.Consensus != nil && reply.Consensus.Reserved.Update.CompareRegister(&proposed, protocol.RegisterTags) > 0 &&
		!mutation.IsDisabled("reserved tags oppose a lower proposal")
	isStored := reply.State.ID.CompareRegister(&proposed, protocol.RegisterTags) > 0 && !mutation.IsDisabled("stored tags oppose a lower proposal")
	return isReserved || isStored || reply.TagWatermark != 0 && !mutation.IsDisabled("a tag watermark opposes a lower proposal")
}

// chooseTagTimestamp is chooseMetadataTimestamp for the tags of id, the state that the Read has found. It keeps the proposed
// timestamp if it can, and otherwise exceeds that and the tag watermarks.
func (u *Update) chooseTagTimestamp(id *protocol.StateID) protocol.MetadataTimestamp {
	if u.proposal.hasVotes() && (u.proposedVersion == id.Version || mutation.IsDisabled("proposed tags are reserved for one version")) {
		return u.getProposedTags()
	}
	u.proposal.holders = 0
	timestamp := u.chooseMetadataTimestamp(id, protocol.RegisterTags, u.options.Writer)
	minNanos := max(u.proposal.nanos, u.options.TagBound.Nanos())
	if !mutation.IsDisabled("a tag update exceeds the tag watermarks") {
		minNanos = max(minNanos, u.tagWatermarks.getNanos((u.findVotes(id.Version) & u.read.Voters).Count()))
	}
	timestamp.SetNanos(max(timestamp.Nanos(), minNanos+1))
	return timestamp
}
