package history

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/google/btree"
)

// chain is a Put or a PutIfAbsent, and the changes with If-Match that followed it. Each of those directly
// follows the version that it names, so no other write takes effect within zone.
type chain struct {
	zone
	first *Operation
	// isDeleted is set if the last change is a DeleteIfMatch.
	isDeleted bool
}

// linkChains joins the versions into chains, and checks the order within each.
func (c *keyChecker) linkChains() {
	for _, deletion := range c.conditionalDeletes {
		c.linkSuccessors(deletion)
	}
	for _, write := range c.writes {
		if write.operation.Kind == PutIfMatch && write.dataZone.minEnd != never {
			c.linkSuccessors(write.operation)
		}
	}
	for index := range c.writes {
		if first := &c.writes[index]; first.operation.Kind == Put || first.operation.Kind == PutIfAbsent {
			c.chains = append(c.chains, c.mergeChain(first))
		}
	}
}

// linkSuccessors makes change, which took effect, the successor of its base. The base then took effect too.
func (c *keyChecker) linkSuccessors(change *Operation) {
	for change.Kind.HasBase() {
		base := c.findWrite(change.DataID, never)
		switch {
		case base == nil || !base.operation.Kind.IsPut():
			c.addViolation(RuleCondition, "If-Match held for a version that no PUT of this key had sent", change)
			return
		case base.successor == change:
			return
		case base.successor != nil:
			c.addViolation(RuleCondition, "If-Match held twice for one version", base.operation, base.successor, change)
			return
		}
		base.successor, change = change, base.operation
	}
}

func (c *keyChecker) mergeChain(version *write) chain {
	merged := chain{zone: version.dataZone, first: version.operation}
	for version.successor != nil {
		successor := version.successor
		next := newZone(successor)
		if successor.Kind == PutIfMatch {
			version = c.findWrite(successor.TagID, never)
			next = version.dataZone
		}
		if next.minEnd < merged.maxStart {
			c.addViolation(RuleCondition, "a version was observed or written after a conditional change had replaced it", successor, next.firstEnded, merged.lastStarted)
		}
		merged.merge(next)
		if successor.Kind == DeleteIfMatch {
			merged.isDeleted = true
			break
		}
	}
	return merged
}

// listChainDeletes returns for each DeleteIfMatch the interval in which it can explain an absence. That ends
// with the first chain that must follow its own, however long the delete's response took.
func (c *keyChecker) listChainDeletes() (deletes []zone) {
	if len(c.conditionalDeletes) == 0 {
		return nil
	}
	forward := newOverwrites(slices.DeleteFunc(c.listChainZones(), func(z zone) bool { return !z.isForward() }))
	backward := newOverwrites(slices.DeleteFunc(c.listChainZones(), func(z zone) bool { return z.isForward() }))
	for _, chain := range c.chains {
		if chain.isDeleted {
			forwardEnd, _ := forward.findFirstAfter(max(chain.minEnd, chain.maxStart))
			backwardEnd, _ := backward.findFirstAfter(chain.minEnd)
			deletes = append(deletes, zone{maxStart: chain.maxStart, minEnd: min(forwardEnd, backwardEnd), isOverwritten: true})
		}
	}
	return deletes
}

// listCreates returns the interval of each PutIfAbsent that took effect.
func (c *keyChecker) listCreates() (creates []zone) {
	for _, chain := range c.chains {
		if chain.first.Kind == PutIfAbsent && chain.minEnd != never {
			creates = append(creates, zone{maxStart: chain.first.Start, minEnd: chain.minEnd, firstEnded: chain.first})
		}
	}
	return creates
}

// checkCreates gives each create a delete of its own, or the initial absence. That delete must follow every
// chain that began before the create started. Creates choose in the order of their deadlines, and each takes
// the suitable delete with the earliest deadline, which is the least useful to the others.
func (c *keyChecker) checkCreates(creates, deletes []zone) {
	if len(creates) == 0 {
		return
	}
	compareEnds := func(a, b zone) int { return cmp.Compare(a.minEnd, b.minEnd) }
	slices.SortFunc(creates, compareEnds)
	deletes = append(slices.Clone(deletes), zone{maxStart: -1, minEnd: -1})
	slices.SortFunc(deletes, func(a, b zone) int { return cmp.Compare(a.maxStart, b.maxStart) })
	// The maxStart of each element is the latest one up to that element.
	earlier := c.listChainZones()
	slices.SortFunc(earlier, compareEnds)
	for index := 1; index < len(earlier); index++ {
		earlier[index].maxStart = max(earlier[index].maxStart, earlier[index-1].maxStart)
	}
	unused, startedCount := btree.NewG(8, isEarlierDeadline), 0
	for _, create := range creates {
		for ; startedCount < len(deletes) && deletes[startedCount].maxStart <= create.minEnd; startedCount++ {
			unused.ReplaceOrInsert(sweepEvent{deadline: deletes[startedCount].minEnd, index: startedCount})
		}
		presentUntil := time.Duration(-1)
		if count := sort.Search(len(earlier), func(index int) bool { return earlier[index].minEnd >= create.maxStart }); count > 0 {
			presentUntil = earlier[count-1].maxStart
		}
		chosen := sweepEvent{index: -1}
		unused.AscendGreaterOrEqual(sweepEvent{deadline: presentUntil}, func(deletion sweepEvent) bool {
			chosen = deletion
			return false
		})
		if _, found := unused.Delete(chosen); !found {
			c.addViolation(RuleCondition, "If-None-Match held, with no DELETE of its own that can explain it", create.firstEnded)
		}
	}
}

// checkMismatches requires for each 412 of an If-Match a PUT that can have replaced the named version.
func (c *keyChecker) checkMismatches() {
	if len(c.preconditionFailures) == 0 {
		return
	}
	var puts []*write
	for index := range c.writes {
		if c.writes[index].operation.Kind.IsPut() {
			puts = append(puts, &c.writes[index])
		}
	}
	slices.SortFunc(puts, func(a, b *write) int { return cmp.Compare(a.operation.Start, b.operation.Start) })
	// latest[n] has the two of puts[:n] that can take effect last.
	latest := make([][2]*write, 1, len(puts)+1)
	for _, put := range puts {
		pair := latest[len(latest)-1]
		for rank := range pair {
			if put != nil && (pair[rank] == nil || put.dataZone.minEnd > pair[rank].dataZone.minEnd) {
				pair[rank], put = put, pair[rank]
			}
		}
		latest = append(latest, pair)
	}
	for _, failure := range c.preconditionFailures {
		change := failure.firstEnded
		base := c.findWrite(change.DataID, never)
		if !change.Kind.HasBase() || base == nil || base.dataZone.minEnd >= change.Start {
			continue
		}
		pair := latest[sort.Search(len(puts), func(index int) bool { return puts[index].operation.Start > change.End })]
		canFollowBase := func(put *write) bool {
			return put != nil && put != base && put.dataZone.minEnd >= base.dataZone.maxStart
		}
		if change.End < base.dataZone.maxStart || !slices.ContainsFunc(pair[:], canFollowBase) {
			c.addViolation(RuleCondition, "412 for If-Match, with no PUT that can have replaced that version", change, base.operation, base.dataZone.lastStarted)
		}
	}
}

func (c *keyChecker) listChainZones() []zone {
	zones := make([]zone, len(c.chains))
	for index, chain := range c.chains {
		zones[index] = chain.zone
	}
	return zones
}
