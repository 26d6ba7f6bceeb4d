package history

import (
	"slices"
	"time"
)

// write is any kind of PUT, or an UpdateTags, together with the operations that observed it.
type write struct {
	operation *Operation
	// tagZone covers the write and the reads that returned its tags.
	tagZone zone
	// dataZone, for a Put, covers every operation on its version.
	dataZone zone
	// reader, for an UpdateTags, is a read that returned its tags. It
	// identifies the version that the update applied to.
	reader *Operation
	// successor is the change with If-Match that replaced the version.
	successor *Operation
}

// keyChecker checks the operations of one key. Unique write IDs tell which
// write each read observed, so no search is needed.
type keyChecker struct {
	violations      *collector
	failed          bool
	hasFailedChange bool
	writes          []write
	writesByID      map[uint32]int
	// deletes have no ID, so a 404 does not tell which one it observed.
	deletes  []zone
	notFound []zone
	// unobservedUpdates are acknowledged tag updates that no read returned.
	unobservedUpdates []zone
	// conditionalDeletes are the acknowledged ones, which deletes omits.
	conditionalDeletes   []*Operation
	chains               []chain
	preconditionFailures []zone
}

func checkLinearizability(operations []*Operation, violations *collector) {
	checker := keyChecker{violations: violations, writesByID: map[uint32]int{}}
	for _, operation := range operations {
		checker.addWrite(operation)
	}
	for _, operation := range operations {
		if operation.Outcome == NotFound {
			checker.notFound = append(checker.notFound, newZone(operation))
		} else if operation.Outcome == PreconditionFailed {
			checker.preconditionFailures = append(checker.preconditionFailures, newZone(operation))
		} else if operation.Kind.IsRead() && operation.Outcome == OK {
			checker.addRead(operation)
		}
	}
	checker.assignTagUpdates()
	checker.linkChains()
	checker.checkOrder()
}

func (c *keyChecker) addViolation(rule Rule, message string, evidence ...*Operation) {
	c.failed = true
	c.violations.addViolation(rule, message, evidence...)
}

func (c *keyChecker) addWrite(operation *Operation) {
	if operation.Kind.IsRead() || (operation.Outcome != OK && !operation.Outcome.IsIndeterminate()) {
		return
	}
	initial := newZone(operation)
	c.hasFailedChange = c.hasFailedChange || operation.Outcome != OK
	if operation.Kind == DeleteIfMatch && operation.Outcome == OK {
		c.conditionalDeletes = append(c.conditionalDeletes, operation)
		return
	}
	if operation.Kind == Delete || operation.Kind == DeleteIfMatch {
		c.deletes = append(c.deletes, initial)
		return
	}
	c.writesByID[operation.TagID] = len(c.writes)
	c.writes = append(c.writes, write{operation: operation, tagZone: initial, dataZone: initial})
}

// findWrite returns the write with writeID if it had started at deadline.
func (c *keyChecker) findWrite(writeID uint32, deadline time.Duration) *write {
	if index, found := c.writesByID[writeID]; found && c.writes[index].operation.Start <= deadline {
		return &c.writes[index]
	}
	return nil
}

func (c *keyChecker) addRead(read *Operation) {
	put := c.findWrite(read.DataID, read.End)
	if put == nil || !put.operation.Kind.IsPut() {
		c.addViolation(RuleUnwrittenValue, "no PUT of this key had sent the version that the read returned", read)
		return
	}
	if read.ETagHash != put.operation.ETagHash {
		c.addViolation(RuleETagMismatch, "the ETag is not the MD5 of the version returned", read, put.operation)
	}
	put.dataZone.merge(newZone(read))
	if read.TagID != 0 {
		c.addTagRead(read, put)
	}
}

func (c *keyChecker) addTagRead(read *Operation, put *write) {
	source := c.findWrite(read.TagID, read.End)
	switch {
	case source == nil:
		c.addViolation(RuleUnwrittenValue, "no write to this key had sent the tags that the read returned", read)
	case source.operation.Kind.IsPut() && source != put:
		c.addViolation(RuleTagVersion, "the read returned the initial tags of another version", read, source.operation)
	case source.reader != nil && source.reader.DataID != read.DataID:
		c.addViolation(RuleTagVersion, "one tag update was returned with two versions", source.operation, source.reader, read)
	default:
		source.reader = read
		source.tagZone.merge(newZone(read))
	}
}

// assignTagUpdates adds each observed tag update to the zone of its version,
// which must have been current when the update took effect.
func (c *keyChecker) assignTagUpdates() {
	for index := range c.writes {
		update := &c.writes[index]
		if update.operation.Kind != UpdateTags {
			continue
		}
		if update.reader == nil {
			if update.operation.Outcome == OK {
				c.unobservedUpdates = append(c.unobservedUpdates, update.tagZone)
			}
			continue
		}
		put := &c.writes[c.writesByID[update.reader.DataID]]
		if update.tagZone.minEnd < put.tagZone.maxStart {
			c.addViolation(RuleTagOrder, "a tag update took effect before the PUT of its version or a read of the initial tags",
				update.tagZone.firstEnded, put.tagZone.lastStarted, update.reader)
			continue
		}
		put.dataZone.merge(update.tagZone)
	}
}

// checkOrder checks versions, then tags, then existence, then 412s. Each stage is skipped
// after a violation, which it would only report again under another rule.
func (c *keyChecker) checkOrder() {
	var tagZones []zone
	for _, write := range c.writes {
		tagZones = append(tagZones, write.tagZone)
	}
	versions := orderZones(append(c.listChainZones(), c.deletes...), c.newConflictReporter(RuleDataOrder,
		"a version was observed before and after another write took effect"))
	if c.failed {
		return
	}
	orderZones(tagZones, c.newConflictReporter(RuleTagOrder,
		"a tag set was observed before and after another write took effect"))
	if !c.failed {
		c.checkExistence(versions)
	}
	if !c.failed {
		c.checkMismatches()
	}
}

func (c *keyChecker) newConflictReporter(rule Rule, message string) func(forward, other zone) {
	return func(forward, other zone) {
		c.addViolation(rule, message, forward.firstEnded, other.lastStarted, other.firstEnded, forward.lastStarted)
	}
}

func (c *keyChecker) checkExistence(versions forwardZones) {
	var outsideVersions []zone
	for _, notFound := range c.notFound {
		if version := versions.findCovering(notFound); version != nil {
			c.addViolation(RuleFalseNotFound, "404 while one version was continuously current",
				version.firstEnded, notFound.firstEnded, version.lastStarted)
		} else {
			outsideVersions = append(outsideVersions, notFound)
		}
	}
	absence, creates, deletes := conditionSweep{versions: versions, holds: true}, c.listCreates(), slices.Concat(c.checkFailedChanges(), c.listChainDeletes())
	for _, operation := range absence.findUnsatisfied(append(outsideVersions, creates...), deletes, c.listChainZones()) {
		if operation.Outcome == NotFound {
			c.addViolation(RuleFalseNotFound, "404 after a PUT, with no DELETE that can explain it", operation)
		} else {
			c.addViolation(RuleCondition, "If-None-Match held after a PUT, with no DELETE that can explain it", operation)
		}
	}
	if !c.failed {
		c.checkCreates(creates, deletes)
	}
	var puts []zone
	for _, chain := range c.chains {
		puts = append(puts, newInterval(chain.first, chain.zone))
	}
	presence := conditionSweep{versions: versions}
	for _, operation := range presence.findUnsatisfied(slices.Concat(c.unobservedUpdates, c.preconditionFailures), puts, c.listAllDeletes()) {
		if operation.Outcome == PreconditionFailed {
			c.addViolation(RuleCondition, "412, with no PUT that can explain it", operation)
		} else {
			c.addViolation(RuleFalsePresence, "a tag update succeeded, with no PUT that can explain it", operation)
		}
	}
}

func (c *keyChecker) listAllDeletes() []zone {
	deletes := slices.Clone(c.deletes)
	for _, deletion := range c.conditionalDeletes {
		deletes = append(deletes, newZone(deletion))
	}
	return deletes
}

// newInterval returns the interval in which change took effect. It can begin
// before observed, the change's zone, because the first read may come much later.
func newInterval(change *Operation, observed zone) zone {
	return zone{maxStart: change.Start, minEnd: observed.minEnd, firstEnded: observed.firstEnded}
}
