package faults

import (
	"iter"
	"slices"
	"time"

	"ecstore/internal/tools/bench/history"
)

// maxWriterWait is how long a conditional change waits for a PUT or DELETE of its key that is in progress.
const maxWriterWait = 2 * time.Second

// findUnsettled returns the refusals that have ReasonUnsettled among operations.
func findUnsettled(operations iter.Seq[*history.Operation]) map[*history.Operation]bool {
	refusals := map[uint32][]*history.Operation{}
	for operation := range operations {
		if operation.Outcome == history.Refused && operation.Kind.IsConditional() {
			refusals[operation.Key] = append(refusals[operation.Key], operation)
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	unfinished, successes := map[uint32][]*history.Operation{}, map[uint32][]*history.Operation{}
	for write := range operations {
		if write.Kind != history.Put && write.Kind != history.Delete || refusals[write.Key] == nil {
			continue
		}
		if write.Outcome.IsIndeterminate() || write.End-write.Start >= maxWriterWait {
			unfinished[write.Key] = append(unfinished[write.Key], write)
		}
		if write.Outcome == history.OK {
			successes[write.Key] = append(successes[write.Key], write)
		}
	}
	unsettled := map[*history.Operation]bool{}
	for key, keyRefusals := range refusals {
		for _, refusal := range keyRefusals {
			unsettled[refusal] = slices.ContainsFunc(unfinished[key], func(write *history.Operation) bool {
				return mayBlock(write, refusal, successes[key])
			})
		}
	}
	return unsettled
}

// mayBlock reports whether write was running during refusal, or had failed before it and none of successes has replaced it.
func mayBlock(write, refusal *history.Operation, successes []*history.Operation) bool {
	if write.Start > refusal.End {
		return false
	}
	if !write.Outcome.IsIndeterminate() {
		return write.End >= refusal.Start
	}
	return !slices.ContainsFunc(successes, func(later *history.Operation) bool {
		return later.Start > write.End+history.FailedChangeWindow && later.End < refusal.Start
	})
}
