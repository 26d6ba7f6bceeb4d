// Package report turns a recorded run into statistics, and formats them as text or JSON.
package report

import (
	"fmt"

	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/usage"
	"ecstore/internal/tools/bench/workload"
)

// The latency limits that a rate must meet to count as within capacity.
const (
	maxReadP99Milliseconds  = 20
	maxWriteP99Milliseconds = 250
)

// Report is the result of a run. A section is nil if its phase did not run.
type Report struct {
	System       string            `json:"system"`
	Workload     workload.Workload `json:"workload"`
	Hardware     usage.Hardware    `json:"hardware"`
	Preload      *Scan             `json:"preload,omitempty"`
	Capacity     *Capacity         `json:"capacity,omitempty"`
	Load         *Load             `json:"load,omitempty"`
	Writers      *Load             `json:"writers,omitempty"`
	SecondBucket *SecondBucket     `json:"second_bucket,omitempty"`
	Feed         *Feed             `json:"feed,omitempty"`
	FinalRead    *Scan             `json:"final_read"`
	Audit        *faults.Audit     `json:"audit,omitempty"`
	Check        history.Result    `json:"check"`
	CheckSeconds float64           `json:"check_seconds"`
	Group        *Group            `json:"group,omitempty"`
	// ResumedViolationCount is the number of violations in the resumed history by itself.
	ResumedViolationCount int `json:"resumed_violation_count,omitempty"`
	// Errors covers every phase.
	Errors      []ErrorSample `json:"errors,omitempty"`
	Interrupted bool          `json:"interrupted,omitempty"`
	// Failures is empty if and only if the run passed.
	Failures []string `json:"failures"`
}

// Scan summarizes a phase that performs one operation on every key, with retries.
type Scan struct {
	KeyCount           int64   `json:"key_count"`
	UnansweredKeyCount int64   `json:"unanswered_key_count"`
	RequestCount       int     `json:"request_count"`
	Seconds            float64 `json:"seconds"`
}

// SecondBucket describes the clients that competed with the load.
type SecondBucket struct {
	Kind              string  `json:"kind"`
	ConnectionCount   int     `json:"connection_count"`
	AnswersPerSecond  float64 `json:"answers_per_second"`
	FailuresPerSecond float64 `json:"failures_per_second"`
}

// Capacity is the result of a capacity search. Rate is 0 if no rate was confirmed.
type Capacity struct {
	Rate   float64 `json:"rate"`
	Trials []Trial `json:"trials"`
}

// Trial is one load phase of a capacity search.
type Trial struct {
	Rate                 float64 `json:"rate"`
	Seconds              float64 `json:"seconds"`
	ReadP99Milliseconds  float64 `json:"read_p99_ms"`
	WriteP99Milliseconds float64 `json:"write_p99_ms"`
	FailedCount          int64   `json:"failed_count"`
	Passed               bool    `json:"passed"`
}

// NewTrial judges load. Each kind of operation must meet its limit by itself.
func NewTrial(load *Load) Trial {
	trial := Trial{Rate: load.OfferedRate, Seconds: load.Seconds, FailedCount: load.OperationCount - load.AnswerCount}
	for kind := range history.KindCount {
		worstP99 := &trial.WriteP99Milliseconds
		if kind.IsRead() {
			worstP99 = &trial.ReadP99Milliseconds
		}
		*worstP99 = max(*worstP99, load.Operations[kind.String()].Latency.P99)
	}
	trial.Passed = trial.FailedCount == 0 && trial.ReadP99Milliseconds <= maxReadP99Milliseconds &&
		trial.WriteP99Milliseconds <= maxWriteP99Milliseconds
	return trial
}

func (t Trial) String() string {
	return fmt.Sprintf("%.0f/s for %.0f s: read p99 %.2f ms, write p99 %.2f ms, %d failed, passed=%t",
		t.Rate, t.Seconds, t.ReadP99Milliseconds, t.WriteP99Milliseconds, t.FailedCount, t.Passed)
}

// ListFailures sets Failures from the other sections.
func (r *Report) ListFailures(allowRefusals bool) {
	r.Failures = []string{}
	addFailure := func(count int64, description string) {
		if count > 0 {
			r.Failures = append(r.Failures, fmt.Sprintf("%d %s", count, description))
		}
	}
	addFailure(int64(r.Check.ViolationCount), "consistency violations")
	for _, load := range []*Load{r.Load, r.Writers} {
		if load != nil && r.Check.OperationCount == 0 {
			addFailure(load.OperationCount-load.AnswerCount-load.RefusalCount, "wrong answers")
		}
	}
	// Writers are meant to exceed the capacity, so their refusals are no failure.
	if r.Load != nil {
		unpermittedCount := r.Load.RefusalCount
		if r.Load.Faults != nil {
			unpermittedCount = r.Load.Faults.RefusalsByReason[faults.ReasonNotPermitted]
			addFailure(int64(len(r.Load.Faults.Errors)), "failed faults, failed recoveries or crashed processes")
		}
		if !allowRefusals {
			addFailure(unpermittedCount, "refusals that no fault permits")
		}
	}
	if r.Interrupted {
		r.Failures = append(r.Failures, "the run was interrupted")
		return
	}
	addFailure(r.FinalRead.UnansweredKeyCount, "keys were not read back")
	if r.Audit != nil && r.Audit.Error != "" {
		r.Failures = append(r.Failures, "audit: "+r.Audit.Error)
	}
	if r.Capacity != nil && r.Capacity.Rate == 0 {
		r.Failures = append(r.Failures, "no rate met the capacity limits")
	}
}

// Group describes a run whose load, final read and history are those of several generators.
type Group struct {
	GeneratorCount int `json:"generator_count"`
	// MeanWideningMilliseconds is the uncertainty that the clocks add to the interval of an operation.
	MeanWideningMilliseconds float64 `json:"mean_widening_ms"`
}
