package change

import (
	"encoding/binary"
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// An unconditional write replaces the ancestors in a marker. Every accept therefore repeats the list of versions of the
// highest one in its promises, and adds that of its proposal. A chosen list is part of all later ones, so it shows
// for good which proposals have taken effect. See docs/design/conditional-writes.md.

const (
	// Besides its completions, a list keeps maxDecisionCount entries, of which minDecisionCount may be older than a deadline.
	minDecisionCount, maxDecisionCount = 8, 1024
	// maxCompletionCount bounds the entries with decisionCompletion.
	maxCompletionCount = 16
	// maxEncodedListLength is the length of the longest encoded list.
	maxEncodedListLength = decisionsHeaderLength + (maxDecisionCount+maxCompletionCount)*(decisionLength+2) + maxCompletionCount*255

	// decisionsPrefix starts an encoded list. Without it, the list has only omittedRound, and its entries have no kind.
	decisionsPrefix                       = 0xff
	decisionsHeaderLength, decisionLength = 25, 24
)

// This constant overflows if an encoded list can exceed MaxDecisionsLength.
const _ = uint(protocol.MaxDecisionsLength - maxEncodedListLength)

// decisionKind determines when an entry may leave its list.
type decisionKind uint8

const (
	// decisionUnclassified may be a completion whose record is unknown.
	decisionUnclassified decisionKind = iota
	// decisionChange is needed only by its proposer, which may not know that it is chosen.
	decisionChange
	// decisionCompletion stays until the record of its upload is deleted, or shows the publication.
	decisionCompletion
	// decisionReleased is a completion after that.
	decisionReleased
	// decisionUnadopted is a decisionChange that only its proposer has proposed. Once it is committed, that knows its outcome.
	decisionUnadopted
)

// decision is a conditional version, and the round in which it was first proposed.
type decision struct {
	Round uint64
	ID    protocol.VersionID
	kind  decisionKind
	// recordSuffix is empty unless kind is decisionCompletion. It follows UploadRecord.getRecordPrefix in the key of the record.
	recordSuffix string
}

// decisionList is the decoded form of Consensus.Decisions.
type decisionList struct {
	// entries lacks no completion that was first proposed after releasedRound, and after omittedRound only versions that their proposers have committed.
	omittedRound, releasedRound uint64
	// After unrecordedRound, entries lacks a completion only if its record is deleted or shows the publication.
	unrecordedRound uint64
	entries         []decision
}

// decodeDecisions returns a list that omits all rounds up to c.Accepted if c has none.
func decodeDecisions(c *protocol.Consensus) *decisionList {
	list := new(decisionList)
	if !list.decode([]byte(c.Decisions)) {
		*list = decisionList{}
		list.omitRounds(c.Accepted.Round.Nanos())
	}
	return list
}

func (l *decisionList) decode(encoded []byte) (isValid bool) {
	readRound := binary.BigEndian.Uint64
	hasKinds := len(encoded) >= decisionsHeaderLength && encoded[0] == decisionsPrefix
	switch {
	case hasKinds:
		l.omittedRound, l.releasedRound, l.unrecordedRound = readRound(encoded[1:]), readRound(encoded[9:]), readRound(encoded[17:])
		encoded = encoded[decisionsHeaderLength:]
	case len(encoded) >= 8:
		l.omitRounds(readRound(encoded))
		encoded = encoded[8:]
	default:
		return false
	}
	for len(encoded) >= decisionLength {
		entry := decision{Round: readRound(encoded), ID: protocol.VersionID(encoded[8:])}
		encoded = encoded[decisionLength:]
		if hasKinds {
			if len(encoded) < 2 || len(encoded) < 2+int(encoded[1]) {
				return false
			}
			entry.kind, entry.recordSuffix = decisionKind(encoded[0]), string(encoded[2:][:encoded[1]])
			encoded = encoded[2+len(entry.recordSuffix):]
		}
		l.entries = append(l.entries, entry)
	}
	return len(encoded) == 0
}

// encode returns "" for nil.
func (l *decisionList) encode() string {
	if l == nil {
		return ""
	}
	encoded := []byte{decisionsPrefix}
	for _, round := range [...]uint64{l.omittedRound, l.releasedRound, l.unrecordedRound} {
		encoded = binary.BigEndian.AppendUint64(encoded, round)
	}
	for _, entry := range l.entries {
		encoded = append(binary.BigEndian.AppendUint64(encoded, entry.Round), entry.ID[:]...)
		encoded = append(append(encoded, byte(entry.kind), byte(len(entry.recordSuffix))), entry.recordSuffix...)
	}
	return string(encoded)
}

// omitRounds records that l may lack any version that was first proposed up to round.
func (l *decisionList) omitRounds(round uint64) {
	l.omittedRound, l.releasedRound, l.unrecordedRound = max(l.omittedRound, round), max(l.releasedRound, round), max(l.unrecordedRound, round)
}

// coversRoundsAfter reports whether l, which may be nil, has every decided version that was first proposed after round,
// and whose proposer does not know that.
func (l *decisionList) coversRoundsAfter(round uint64) bool {
	return l != nil && (l.omittedRound <= round || mutation.IsDisabled("a list of decisions says nothing about omitted rounds"))
}

// coversCompletionsAfter reports whether l, which may be nil, has every decided completion that was first proposed after round.
func (l *decisionList) coversCompletionsAfter(round uint64) bool {
	return l != nil && (l.releasedRound <= round || mutation.IsDisabled("an attempt does not rely on a list that has released completions"))
}

// coversClaimsAfter is coversCompletionsAfter for the uploads whose records still have an unpublished claim after l was chosen.
func (l *decisionList) coversClaimsAfter(round uint64) bool {
	return l != nil && l.unrecordedRound <= round
}

func (l *decisionList) hasVersion(id protocol.VersionID) bool {
	return l != nil && slices.ContainsFunc(l.entries, func(entry decision) bool { return entry.ID == id })
}

// hasCompletion reports whether an attempt to publish the same object as id is decided.
func (l *decisionList) hasCompletion(id protocol.VersionID) bool {
	return l != nil && slices.ContainsFunc(l.entries, func(entry decision) bool { return entry.ID.HasSameSuffix(id) })
}

// listCompletions returns the entries with decisionCompletion. l may be nil.
func (l *decisionList) listCompletions() []decision {
	if l == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.entries), func(entry decision) bool { return entry.kind != decisionCompletion })
}

// addDecision appends added, and evicts the oldest entries without decisionCompletion.
func (l *decisionList) addDecision(added decision) {
	l.entries = append(l.entries, added)
	entryCount := len(l.entries) - len(l.listCompletions())
	l.entries = slices.DeleteFunc(l.entries, func(entry decision) bool {
		isExpired := added.Round-entry.Round > uint64(protocol.DefaultTiming.Deadline)
		if entry.kind == decisionCompletion || entryCount <= minDecisionCount || entryCount <= maxDecisionCount && !isExpired {
			return false
		}
		l.omittedRound = max(l.omittedRound, entry.Round)
		if entry.kind == decisionUnclassified {
			l.omitRounds(entry.Round)
		} else if entry.kind == decisionReleased {
			l.releasedRound = max(l.releasedRound, entry.Round)
		}
		entryCount--
		return true
	})
}

// releaseCompletions permits the eviction of recorded, whose records are deleted or show their publication.
func (l *decisionList) releaseCompletions(recorded []protocol.VersionID) {
	for index, entry := range l.entries {
		if slices.Contains(recorded, entry.ID) {
			l.entries[index] = decision{Round: entry.Round, ID: entry.ID, kind: decisionReleased}
		}
	}
}

// removeCommitted removes the entry of committed if its proposer has sent that commit.
func (l *decisionList) removeCommitted(committed protocol.VersionID) {
	l.entries = slices.DeleteFunc(l.entries, func(entry decision) bool {
		return entry.ID == committed && entry.kind == decisionUnadopted && !mutation.IsDisabled("a version that its proposer has committed leaves the decisions")
	})
}

// recordAdoption keeps the entry of adopted, which another than its proposer may commit, from removeCommitted.
func (l *decisionList) recordAdoption(adopted protocol.VersionID) {
	for index, entry := range l.entries {
		if entry.ID == adopted && entry.kind == decisionUnadopted && !mutation.IsDisabled("an adopted version stays in the decisions") {
			l.entries[index].kind = decisionChange
		}
	}
}

// buildDecisions returns the list for an accept of proposal, which may be nil, in the present ballot. It is nil for a tag update.
func (c *ConditionalChange) buildDecisions(proposal *protocol.Proposal) *decisionList {
	highest := &c.promises.accepted
	if c.computeTags != nil {
		return nil
	}
	list := decodeDecisions(highest)
	// Later lists may have been reclaimed with their records.
	list.omitRounds(c.promises.reclaimed.Nanos())
	list.releaseCompletions(c.check.recordedCompletions)
	list.removeCommitted(c.base.ID.Version.ID)
	if proposal != nil && proposal != c.own {
		list.recordAdoption(proposal.State.ID.Version.ID)
	}
	if pending := highest.Proposal; pending != nil && pending.IsPendingOn(&c.base) && (proposal == nil || proposal.State.ID != pending.State.ID) &&
		!mutation.IsDisabled("a cancelled proposal leaves the decisions") {
		list.entries = slices.DeleteFunc(list.entries, func(entry decision) bool { return entry.ID == pending.State.ID.Version.ID })
	}
	if proposal != nil && !proposal.IsTagUpdate() && !list.hasVersion(proposal.State.ID.Version.ID) {
		list.addDecision(c.buildDecision(proposal))
	}
	return list
}

func (c *ConditionalChange) buildDecision(proposal *protocol.Proposal) decision {
	entry := decision{Round: c.ballot.Round.Nanos(), ID: proposal.State.ID.Version.ID}
	switch {
	case proposal != c.own, mutation.IsDisabled("the decisions keep a completion until its record shows it"):
	case c.check.claimed != nil:
		entry.kind, entry.recordSuffix = decisionCompletion, c.check.recordSuffix
	default:
		entry.kind = decisionUnadopted
	}
	return entry
}
