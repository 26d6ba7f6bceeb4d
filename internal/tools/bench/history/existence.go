package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/btree"
)

// conditionSweep decides whether a condition (the object is absent, or it is
// present) can have held at some instant of each operation that observed it.
//
// It sweeps through time and delays every write as long as possible. An enabler
// makes the condition true and a disabler makes it false. When an observer ends
// unsatisfied, the started enabler with the earliest deadline takes effect: any
// other could do the same later. Disablers that have started take effect just
// before an enabler, where they do no harm.
type conditionSweep struct {
	// versions are the intervals in which no other write can take effect.
	versions forwardZones
	holds    bool

	lastEnabled  time.Duration // when an enabler last took effect
	lastDisabled time.Duration // when holds last changed to false
	enablers     *btree.BTreeG[sweepEvent]
	// overwrittenCount counts the enablers with isOverwritten. One of them can be the true cause of an
	// observation that uses another enabler, so the other is recorded in exchangeable and still takes effect.
	overwrittenCount int
	exchangeable     map[int]bool
}

// eventType also orders the events of one instant.
type eventType uint8

const (
	enablerStart eventType = iota
	disablerEnd
	enablerEnd
	overwrittenEnablerEnd
	observerEnd
	versionDisables
)

type sweepEvent struct {
	time, start, deadline time.Duration
	eventType             eventType
	index                 int
	isOverwritten         bool
}

func isEarlierDeadline(a, b sweepEvent) bool {
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.index, b.index)) < 0
}

// findUnsatisfied returns the observers that no order of the writes satisfies.
func (s *conditionSweep) findUnsatisfied(observers, enablers, disablers []zone) []*Operation {
	if len(observers) == 0 {
		return nil
	}
	s.lastEnabled, s.lastDisabled, s.exchangeable = -1, -1, map[int]bool{}
	s.enablers = btree.NewG(8, isEarlierDeadline)
	var unsatisfied []*Operation
	for _, event := range s.buildEvents(observers, enablers, disablers) {
		if !s.applyEvent(event) {
			unsatisfied = append(unsatisfied, observers[event.index].firstEnded)
		}
	}
	return unsatisfied
}

func (s *conditionSweep) buildEvents(observers, enablers, disablers []zone) []sweepEvent {
	var events []sweepEvent
	for index, observer := range observers {
		events = append(events, s.newEndEvent(observer, observerEnd, index))
	}
	for index, enabler := range enablers {
		end := s.newEndEvent(enabler, enablerEnd, index)
		if enabler.isOverwritten {
			end.eventType = overwrittenEnablerEnd
		}
		start := end
		start.time, start.eventType = end.start, enablerStart
		events = append(events, start, end)
	}
	for index, disabler := range disablers {
		if disabler.isForward() {
			events = append(events, sweepEvent{time: disabler.minEnd, eventType: versionDisables})
		} else {
			events = append(events, s.newEndEvent(disabler, disablerEnd, index))
		}
	}
	slices.SortFunc(events, func(a, b sweepEvent) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.eventType, b.eventType))
	})
	return events
}

// newEndEvent returns the event at the last instant at which the backward zone
// can take effect, which is never in the interior of a version's zone.
func (s *conditionSweep) newEndEvent(backward zone, endType eventType, index int) sweepEvent {
	deadline := backward.minEnd
	if version := s.versions.findContaining(deadline); version != nil {
		deadline = version.minEnd
	}
	return sweepEvent{time: deadline, start: backward.maxStart, deadline: deadline, eventType: endType, index: index, isOverwritten: backward.isOverwritten}
}

// applyEvent returns false for an observer that cannot be satisfied.
func (s *conditionSweep) applyEvent(event sweepEvent) bool {
	switch event.eventType {
	case enablerStart:
		s.enablers.ReplaceOrInsert(event)
		if event.isOverwritten {
			s.overwrittenCount++
		}
	case enablerEnd:
		if _, unused := s.enablers.Delete(event); unused || s.exchangeable[event.index] {
			s.enable(event.time)
		}
	case overwrittenEnablerEnd:
		// It can still satisfy the observers that have started.
		if _, unused := s.enablers.Delete(event); unused {
			s.overwrittenCount--
			if !s.holds {
				s.lastDisabled = event.time
			}
		}
	case disablerEnd:
		if event.start > s.lastEnabled {
			s.disable(event.time)
		}
	case versionDisables:
		s.disable(event.time)
	case observerEnd:
		if s.holds || s.lastDisabled >= event.start {
			return true
		}
		switch used, found := s.enablers.DeleteMin(); {
		case !found:
			return false
		case used.isOverwritten:
			s.overwrittenCount--
		case s.overwrittenCount > 0:
			s.exchangeable[used.index] = true
		}
		s.enable(event.time)
	}
	return true
}

func (s *conditionSweep) enable(now time.Duration) { s.holds, s.lastEnabled = true, now }

func (s *conditionSweep) disable(now time.Duration) {
	if s.holds {
		s.holds, s.lastDisabled = false, now
	}
}
