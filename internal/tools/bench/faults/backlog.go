package faults

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"ecstore/internal/tools/bench/history"
)

// backlogMatcher pairs the refusals of punctual requests with late requests that were answered. A proxy that sheds
// a backlog cannot know the generator's schedule, so it may refuse either request of such a pair, but not both.
type backlogMatcher struct {
	rules *classifier
	// lateAnswers is in ascending order of Start.
	lateAnswers []*history.Operation
	isMatched   map[*history.Operation]bool
}

func newBacklogMatcher(rules *classifier, operations iter.Seq[*history.Operation]) *backlogMatcher {
	m := &backlogMatcher{rules: rules, isMatched: map[*history.Operation]bool{}}
	for operation := range operations {
		if operation.Outcome.IsAnswer() && isLate(operation) {
			m.lateAnswers = append(m.lateAnswers, operation)
		}
	}
	slices.SortFunc(m.lateAnswers, func(a, b *history.Operation) int { return cmp.Compare(a.Start, b.Start) })
	return m
}

// matchRefusal finds an unmatched answer whose refusal would have had ReasonBacklog. It must have been in flight at
// the same proxy throughout refusal, and both must be reads or both changes.
func (m *backlogMatcher) matchRefusal(refusal *history.Operation) (found bool) {
	if refusal.Outcome != history.Refused || !m.rules.followsOutage(refusal) {
		return false
	}
	startedCount := sort.Search(len(m.lateAnswers), func(index int) bool { return m.lateAnswers[index].Start > refusal.Start })
	for _, answer := range slices.Backward(m.lateAnswers[:startedCount]) {
		if refusal.End-answer.Start > m.rules.timeout {
			break
		}
		if answer.End >= refusal.End && answer.Endpoint == refusal.Endpoint && answer.Kind.IsRead() == refusal.Kind.IsRead() &&
			!m.isMatched[answer] && m.rules.followsOutage(answer) {
			m.isMatched[answer] = true
			return true
		}
	}
	return false
}
