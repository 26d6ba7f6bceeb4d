package faults

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"ecstore/internal/tools/bench/history"
)

// maxAncestorCount is the promised number of later conditional changes through which one still learns its outcome.
const maxAncestorCount = 8

// race counts the changes of the same key that overlap a refused conditional change.
type race struct {
	refusal                                        *history.Operation
	rivalCount, successorCount, unconditionalCount int
}

// findUndecided returns the refusals that have ReasonUndecided among operations.
func findUndecided(operations iter.Seq[*history.Operation]) map[*history.Operation]bool {
	races, longest := map[uint32][]race{}, time.Duration(0)
	for operation := range operations {
		if operation.Outcome == history.Refused && operation.Kind.IsConditional() {
			races[operation.Key], longest = append(races[operation.Key], race{refusal: operation}), max(longest, operation.End-operation.Start)
		}
	}
	if len(races) == 0 {
		return nil
	}
	for _, keyRaces := range races {
		slices.SortFunc(keyRaces, func(a, b race) int { return cmp.Compare(a.refusal.Start, b.refusal.Start) })
	}
	for change := range operations {
		if change.Kind.IsRead() || change.Kind == history.UpdateTags {
			continue
		}
		keyRaces := races[change.Key]
		index := sort.Search(len(keyRaces), func(index int) bool { return keyRaces[index].refusal.Start >= change.Start-longest })
		for ; index < len(keyRaces) && keyRaces[index].refusal.Start <= change.End; index++ {
			keyRaces[index].countChange(change)
		}
	}
	undecided := map[*history.Operation]bool{}
	for _, keyRaces := range races {
		for _, r := range keyRaces {
			undecided[r.refusal] = r.rivalCount > 0 && (r.unconditionalCount > 0 || r.successorCount > maxAncestorCount)
		}
	}
	return undecided
}

func (r *race) countChange(change *history.Operation) {
	switch {
	case change == r.refusal || r.refusal.End < change.Start:
	case !change.Kind.IsConditional():
		r.unconditionalCount++
	default:
		r.rivalCount++
		if change.Outcome == history.OK || change.Outcome.IsRefusal() {
			r.successorCount++
		}
	}
}
