package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// FailedChangeWindow is the promised time after its failure from which a change is ordered before every
// change that starts. It is stated here for the same reason as MaxBackendRequests.
const FailedChangeWindow = time.Second

// overwrites holds changes that took effect, in the order of their starts. The minEnd and firstEnded of
// each entry are the earliest ones from that entry on.
type overwrites []zone

// newOverwrites takes the interval in which each change took effect, which may never end.
func newOverwrites(intervals ...[]zone) overwrites {
	sorted := slices.Concat(intervals...)
	slices.SortFunc(sorted, func(a, b zone) int { return cmp.Compare(a.maxStart, b.maxStart) })
	for index := len(sorted) - 2; index >= 0; index-- {
		if next := sorted[index+1]; next.minEnd < sorted[index].minEnd {
			sorted[index].minEnd, sorted[index].firstEnded = next.minEnd, next.firstEnded
		}
	}
	return sorted
}

// findFirst returns the time by which a change had taken effect that is ordered after failed, with the
// operation that proves it.
func (o overwrites) findFirst(failed *Operation) (time.Duration, *Operation) {
	return o.findFirstAfter(failed.End + FailedChangeWindow)
}

// findFirstAfter is findFirst for the changes that start after instant.
func (o overwrites) findFirstAfter(instant time.Duration) (time.Duration, *Operation) {
	index := sort.Search(len(o), func(index int) bool { return o[index].maxStart > instant })
	if index == len(o) {
		return never, nil
	}
	return o[index].minEnd, o[index].firstEnded
}

// checkFailedChanges reports failed writes that were read after a later change, and limits the time
// in which each failed delete can explain a 404.
func (c *keyChecker) checkFailedChanges() (deletes []zone) {
	if !c.hasFailedChange {
		return c.deletes
	}
	var puts, updates []zone
	for _, write := range c.writes {
		if write.operation.Kind.IsPut() {
			puts = append(puts, newInterval(write.operation, write.dataZone))
		} else {
			updates = append(updates, newInterval(write.operation, write.tagZone))
		}
	}
	versions := newOverwrites(puts, c.listAllDeletes())
	tags := newOverwrites(versions, updates)
	for _, write := range c.writes {
		later, observed := versions, write.dataZone
		if write.operation.Kind == UpdateTags {
			later, observed = tags, write.tagZone
		}
		if write.operation.Outcome == OK {
			continue
		}
		if replacedAt, evidence := later.findFirst(write.operation); replacedAt < observed.maxStart {
			c.addViolation(RuleFailedChange, "a failed write was read after a change that started later", write.operation, evidence, observed.lastStarted)
		}
	}
	deletes = slices.Clone(c.deletes)
	for index := range deletes {
		if deletion := &deletes[index]; deletion.firstEnded.Outcome != OK {
			deletion.minEnd, _ = versions.findFirst(deletion.firstEnded)
			deletion.isOverwritten = true
		}
	}
	return deletes
}
