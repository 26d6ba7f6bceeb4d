package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const never = time.Duration(math.MaxInt64)

// getDeadline returns the latest time at which operation can take effect.
func getDeadline(operation *Operation) time.Duration {
	if operation.Outcome.IsAnswer() {
		return operation.End
	}
	return never
}

// zone summarizes a set of operations that must be adjacent in any
// linearization: a write and the operations that observed it (Gibbons and
// Korach, "Testing Shared Memories", 1997).
//
// If minEnd < maxStart the zone is forward: the value was current throughout
// that interval. Otherwise it is backward: all its operations can take effect
// together at any instant from maxStart to minEnd.
type zone struct {
	minEnd, maxStart        time.Duration
	firstEnded, lastStarted *Operation
	// isOverwritten marks a failed change that need not take effect, and has none after minEnd.
	isOverwritten bool
}

func newZone(operation *Operation) zone {
	return zone{getDeadline(operation), operation.Start, operation, operation, false}
}

func (z *zone) merge(other zone) {
	if other.minEnd < z.minEnd {
		z.minEnd, z.firstEnded = other.minEnd, other.firstEnded
	}
	if other.maxStart > z.maxStart {
		z.maxStart, z.lastStarted = other.maxStart, other.lastStarted
	}
}

func (z *zone) isForward() bool { return z.minEnd < z.maxStart }

// forwardZones is a list of disjoint forward zones in time order.
type forwardZones []zone

// findContaining returns the zone whose interior contains instant, or nil.
func (f forwardZones) findContaining(instant time.Duration) *zone {
	index := sort.Search(len(f), func(index int) bool { return f[index].maxStart > instant })
	if index < len(f) && f[index].minEnd < instant {
		return &f[index]
	}
	return nil
}

// findCovering returns the zone that leaves no instant for the backward zone, or nil.
func (f forwardZones) findCovering(backward zone) *zone {
	if forward := f.findContaining(backward.maxStart); forward != nil && backward.minEnd < forward.maxStart {
		return forward
	}
	return nil
}

// orderZones calls reportConflict for zones that cannot be ordered: two forward
// zones that overlap, or a backward zone inside a forward one. A total order of
// the zones exists if and only if there is no such pair.
func orderZones(zones []zone, reportConflict func(forward, other zone)) forwardZones {
	var sorted, disjoint forwardZones
	for _, candidate := range zones {
		if candidate.isForward() {
			sorted = append(sorted, candidate)
		}
	}
	slices.SortFunc(sorted, func(a, b zone) int { return cmp.Compare(a.minEnd, b.minEnd) })
	for _, candidate := range sorted {
		if last := len(disjoint) - 1; last >= 0 && candidate.minEnd < disjoint[last].maxStart {
			reportConflict(disjoint[last], candidate)
			continue
		}
		disjoint = append(disjoint, candidate)
	}
	for _, candidate := range zones {
		if candidate.isForward() {
			continue
		}
		if forward := disjoint.findCovering(candidate); forward != nil {
			reportConflict(*forward, candidate)
		}
	}
	return disjoint
}
