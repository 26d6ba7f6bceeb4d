package protocol

import (
	"encoding/binary"
	"slices"

	"ecstore/internal/base/mutation"
)

// An unconditional write replaces the ancestors in a marker. Every accept therefore repeats the list of versions of the
// highest one in its promises, and adds that of its proposal. A chosen list is part of all later ones, so it shows
// for good which proposals have taken effect. See docs/design/conditional-writes.md.

const (
	// A list keeps maxDecisionCount entries, of which minDecisionCount may be older than a deadline.
	minDecisionCount, maxDecisionCount = 8, 64
	// MaxDecisionsLength bounds Consensus.Decisions.
	MaxDecisionsLength = 8 + maxDecisionCount*decisionLength
	decisionLength     = 24
)

// decision is a conditional version, and the round in which it was first proposed.
type decision struct {
	Round uint64
	ID    VersionID
}

// decisionList is the decoded form of Consensus.Decisions.
type decisionList struct {
	// entries lacks no version that was first proposed after omittedRound.
	omittedRound uint64
	entries      []decision
}

// decodeDecisions returns a list that omits all rounds up to c.Accepted if c has none.
func decodeDecisions(c *Consensus) *decisionList {
	encoded := []byte(c.Decisions)
	if len(encoded)%decisionLength != 8 {
		return &decisionList{omittedRound: c.Accepted.Round.dataNanos}
	}
	list := &decisionList{omittedRound: binary.BigEndian.Uint64(encoded)}
	for entry := range slices.Chunk(encoded[8:], decisionLength) {
		list.entries = append(list.entries, decision{binary.BigEndian.Uint64(entry), VersionID(entry[8:])})
	}
	return list
}

// encode returns "" for nil.
func (l *decisionList) encode() string {
	if l == nil {
		return ""
	}
	encoded := binary.BigEndian.AppendUint64(nil, l.omittedRound)
	for _, entry := range l.entries {
		encoded = append(binary.BigEndian.AppendUint64(encoded, entry.Round), entry.ID[:]...)
	}
	return string(encoded)
}

// coversRoundsAfter reports whether l, which may be nil, has every decided version that was first proposed after round.
func (l *decisionList) coversRoundsAfter(round uint64) bool {
	return l != nil && (l.omittedRound <= round || mutation.IsDisabled("a list of decisions says nothing about omitted rounds"))
}

func (l *decisionList) hasVersion(id VersionID) bool {
	return l != nil && slices.ContainsFunc(l.entries, func(entry decision) bool { return entry.ID == id })
}

// hasCompletion reports whether an attempt to publish the same object as id is decided.
func (l *decisionList) hasCompletion(id VersionID) bool {
	return l != nil && slices.ContainsFunc(l.entries, func(entry decision) bool { return entry.ID.hasSameSuffix(id) })
}

func (l *decisionList) addVersion(id VersionID, round uint64) {
	l.entries = append(l.entries, decision{round, id})
	for len(l.entries) > maxDecisionCount || len(l.entries) > minDecisionCount && round-l.entries[0].Round > uint64(DefaultTiming.Deadline) {
		l.omittedRound, l.entries = max(l.omittedRound, l.entries[0].Round), l.entries[1:]
	}
}

// buildDecisions returns the list for an accept of proposal, which may be nil, in the present ballot. It is nil before format 3.
func (c *ConditionalChange) buildDecisions(proposal *Proposal) *decisionList {
	highest := &c.promises.accepted
	if c.computeTags != nil || !c.write.origin.UsesFormat3 && (c.resolution == nil || highest.Decisions == "") {
		return nil
	}
	list := decodeDecisions(highest)
	// Later lists may have been reclaimed with their records.
	list.omittedRound = max(list.omittedRound, c.promises.reclaimed.dataNanos)
	if pending := highest.Proposal; pending != nil && pending.isPendingOn(&c.base) && (proposal == nil || proposal.State.ID != pending.State.ID) &&
		!mutation.IsDisabled("a cancelled proposal leaves the decisions") {
		list.entries = slices.DeleteFunc(list.entries, func(entry decision) bool { return entry.ID == pending.State.ID.Version.ID })
	}
	if proposal != nil && !proposal.isTagUpdate() && !list.hasVersion(proposal.State.ID.Version.ID) {
		list.addVersion(proposal.State.ID.Version.ID, c.ballot.Round.dataNanos)
	}
	return list
}
