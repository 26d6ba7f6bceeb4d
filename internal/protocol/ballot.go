package protocol

import (
	"cmp"
	"time"

	"ecstore/internal/base/mutation"
)

// This file has the acceptor's side of consensus. docs/design/conditional-writes.md gives the rules.

// Ballot identifies one attempt to choose the next state of a key.
type Ballot struct {
	// Round is chosen like a data timestamp, so that Partition.Reclaimed can stand in for a forgotten promise.
	Round DataTimestamp
	Nonce uint64
}

// Compare orders ballots by round, and ties by nonce.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(b.Round.Compare(other.Round), cmp.Compare(b.Nonce, other.Nonce))
}

// Proposal is a candidate for the state that directly follows Base. It is immutable.
type Proposal struct {
	// State is a successor of Base's version, or that version with new tags.
	State State
	Base  StateID
	// IsCreate says that Base is not live. Any such base below State then stands for it.
	IsCreate bool
}

// isResolvedBy reports whether the committed state id is the proposal, or has taken its place.
func (p *Proposal) isResolvedBy(id *StateID) bool {
	if p.IsCreate {
		return id.Version.comparePosition(p.State.ID.Version) >= 0
	}
	return id.Version.Compare(p.Base.Version) > 0 && !p.passes(id.Version) || id.Covers(&p.State.ID)
}

// MaxDecisionsLength bounds Consensus.Decisions, which a server stores without decoding it.
const MaxDecisionsLength = 31145

// Consensus is what a server stores for the conditional changes of one key. It is immutable, and nil for a
// key that has had none and has no reservation.
type Consensus struct {
	// Promise is the highest ballot that the server has seen, and Accepted the highest whose accept it has stored.
	Promise, Accepted Ballot
	// Proposal is that of Accepted. It is nil if that was empty, or is resolved.
	Proposal *Proposal
	// Decisions is the encoded decisionList of Accepted, or empty.
	Decisions string
	// Guarded is the newest version whose metadata a condition has depended on.
	Guarded Version
	// Reserved belongs to no ballot. It is a field of Consensus because it too is only on a quorum, and recovery must merge it.
	Reserved Reservation
	// WriteWatermark exceeds the versions that a settlement has found without a marker. It needs format 4.
	WriteWatermark DataTimestamp
}

// IsOpen reports whether a ballot is unfinished. c may be nil.
func (c *Consensus) IsOpen() bool { return c != nil && (c.Promise != c.Accepted || c.Proposal != nil) }

// Merge returns the least Consensus that covers both, which is c itself if that covers other. Either may be nil.
func (c *Consensus) Merge(other *Consensus) *Consensus {
	if c == nil || other == nil {
		return cmp.Or(c, other)
	}
	merged := *c
	if other.Promise.Compare(c.Promise) > 0 {
		merged.Promise = other.Promise
	}
	if order := other.Accepted.Compare(c.Accepted); order > 0 {
		merged.Accepted, merged.Proposal, merged.Decisions = other.Accepted, other.Proposal, other.Decisions
	} else if order == 0 && other.Proposal == nil {
		merged.Proposal = nil
	}
	if other.Guarded.Compare(c.Guarded) > 0 {
		merged.Guarded = other.Guarded
	}
	merged.WriteWatermark = c.WriteWatermark.Max(other.WriteWatermark)
	merged.Reserved.Merge(&other.Reserved)
	if merged == *c {
		return c
	}
	return &merged
}

// applyConsensus follows every Mutation, and reports whether it changed k.Consensus.
func (k *KeyState) applyConsensus(m *Mutation) (changed bool) {
	before := k.Consensus
	switch {
	case m.Kind == MutationMergeConsensus, m.Kind == MutationBallot && (before == nil || m.Consensus.Promise.Compare(before.Promise) >= 0):
		k.Consensus = before.Merge(m.Consensus)
	case m.Kind == MutationDropConsensus && before != nil && before.Promise == m.Consensus.Promise && before.Accepted == m.Consensus.Accepted && before.Reserved == m.Consensus.Reserved:
		k.Consensus = nil
	}
	if c := k.Consensus; c != nil && c.Proposal != nil && (c.Proposal.isResolvedBy(&k.Confirmed) ||
		mutation.IsDisabled("a proposal stays under an unconfirmed marker") && c.Proposal.isResolvedBy(&k.State.ID)) {
		k.Consensus = new(*c)
		k.Consensus.Proposal = nil
	}
	k.releaseReservation()
	return k.Consensus != before && (before == nil || k.Consensus == nil || *before != *k.Consensus)
}

// reportConsensus gives reply as much of k.Consensus, which is not nil, as the sender of request needs.
func (k *KeyState) reportConsensus(request *Request, reply *Reply) {
	switch c := k.Consensus; request.Kind {
	case RequestBallot:
		reply.Consensus = c
		if c.Proposal != nil && c.Accepted == c.Promise {
			// The request was an accept, or has been refused.
			reply.Consensus = &Consensus{Promise: c.Promise, Accepted: c.Accepted}
		}
		for i := range k.Fragments {
			// After its deadline a write either has a marker, which the promises show, or never gets one.
			if f := &k.Fragments[i]; k.isUnfinished(f, request) && (!f.IsExpired(reply.Clock, DefaultTiming) || mutation.IsDisabled("an expired fragment dates no version")) {
				reply.UnfinishedAge = max(reply.UnfinishedAge, f.GetAge(reply.Clock), time.Nanosecond)
			}
		}
	case RequestRead:
		if request.NeedsWallClock && c.IsOpen() {
			reply.Consensus = &Consensus{Promise: c.Promise}
		}
	case RequestLand:
		if c.Promise.Round.Compare(k.State.ID.GetLatestTime()) > 0 {
			reply.Consensus = &Consensus{Promise: c.Promise}
		}
	case RequestReserve, RequestCommit:
		if request.Kind == RequestReserve && c.Guarded.IsZero() {
			return
		}
		if !c.IsOpen() {
			reply.Consensus = &Consensus{Promise: c.Promise, Accepted: c.Accepted, Guarded: c.Guarded}
		} else if !c.Guarded.IsZero() {
			reply.Consensus = &Consensus{Promise: c.Promise, Guarded: c.Guarded}
		}
	}
}

func (p *Proposal) IsTagUpdate() bool { return p.State.ID.Version == p.Base.Version }

// IsPendingOn reports whether p is a candidate for the state after base.
func (p *Proposal) IsPendingOn(base *State) bool {
	switch {
	case p.passes(base.ID.Version):
		return true
	case p.IsCreate && !mutation.IsDisabled("a tombstone and no record are the same base"):
		return !base.IsLive() && base.ID.Version.comparePosition(p.State.ID.Version) < 0
	case p.IsTagUpdate():
		return base.ID.CompareRegister(&p.Base, RegisterTags) == 0
	}
	return base.ID.Version == p.Base.Version
}
