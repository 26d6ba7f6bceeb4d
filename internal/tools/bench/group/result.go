package group

import (
	"fmt"
	"time"

	"ecstore/internal/tools/bench/history"
)

// Result is what a member sends to the leader. Its times are on the member's clock.
type Result struct {
	Operations []history.Operation
	Samples    []ClockSample
	// Operations[LoadStartIndex:LoadEndIndex] is the measured load.
	LoadStartIndex, LoadEndIndex int
	OfferedRate                  float64
	ClientCount                  int
	BodyBytes                    int64
	GeneratorCPUTime             time.Duration
	// ReadKeyCount and UnansweredKeyCount describe the member's part of the final read.
	ReadKeyCount, UnansweredKeyCount int64
}

// Merge translates the operations to the leader's clock. checked gets all of them, with intervals that
// contain the true ones, so that an error of a clock never causes a violation. measured gets those of the
// load, with their own durations. Merge returns the sum of the widening of the intervals.
func (r *Result) Merge(checked, measured *history.Log) (totalWidening time.Duration, _ error) {
	for index, operation := range r.Operations {
		duration := operation.End - operation.Start
		earliestStart, latestStart := clockSamples(r.Samples).getBounds(operation.Start)
		earliestEnd, latestEnd := clockSamples(r.Samples).getBounds(operation.End)
		if earliestStart > latestStart || earliestEnd > latestEnd {
			return 0, fmt.Errorf("the clock of a generator jumped, or its rate is off by more than 1/%d, at %s", driftDivisor, operation.Start)
		}
		operation.Start, operation.End = earliestStart, latestEnd
		totalWidening += latestEnd - earliestStart - duration
		checked.Append(&operation)
		if r.LoadStartIndex <= index && index < r.LoadEndIndex {
			operation.End = operation.Start + duration
			measured.Append(&operation)
		}
	}
	return totalWidening, nil
}
