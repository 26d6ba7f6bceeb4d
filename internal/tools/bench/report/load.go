package report

import (
	"iter"
	"time"

	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/usage"
)

// Phase holds the measurements of a load phase that are not in its operations.
type Phase struct {
	Start, End                time.Duration // on the log's clock
	Duration                  time.Duration // in which requests were scheduled
	Timeout, TimelineInterval time.Duration
	OfferedRate               float64
	ClientCount               int
	BodyBytes                 int64
	StorageSentBytes          uint64
	GeneratorCPUTime          time.Duration
	Roles                     map[string]usage.Role
	EmulatedDisks             *usage.EmulatedDisks
	Faults                    *faults.Summary
}

// Load summarizes a load phase. Latencies count from the scheduled send time,
// and an operation without an answer counts as at least the timeout.
type Load struct {
	OfferedRate float64 `json:"offered_rate,omitempty"`
	ClientCount int     `json:"client_count,omitempty"`
	// StartSeconds is the phase's start on the clock of the history and the error samples.
	StartSeconds float64 `json:"start_seconds"`
	// Seconds lasts until the last response.
	Seconds        float64 `json:"seconds"`
	OperationCount int64   `json:"operation_count"`
	AnswerCount    int64   `json:"answer_count"`
	RefusalCount   int64   `json:"refusal_count"`
	// Throughput is answers per second. A closed loop divides by its clients' mean running time.
	Throughput         float64                        `json:"throughput"`
	BodyBytesPerSecond float64                        `json:"body_bytes_per_second"`
	Operations         map[string]OperationStatistics `json:"operations"`
	// StorageBytesPerBodyByte counts the RPC replies with their headers. It is 0 for another
	// system, whose connections to storage servers may not last for the phase.
	StorageBytesPerBodyByte float64 `json:"storage_bytes_per_body_byte,omitempty"`
	// MeanInFlight near the connection limit shows that the server, not the generator, caused the lateness.
	MeanInFlight float64 `json:"mean_in_flight"`
	// RefusalLatency is the actual time to a 503, which shows whether shedding is quick.
	RefusalLatency   Percentiles          `json:"refusal_latency_ms"`
	ScheduleLateness Percentiles          `json:"schedule_lateness_ms"`
	BackendRequests  BackendRequests      `json:"backend_requests_per_read"`
	Roles            map[string]RoleUsage `json:"roles"`
	EmulatedDisks    *usage.EmulatedDisks `json:"emulated_disks,omitempty"`
	// CPU times are per answer.
	ClusterCPUMicroseconds   float64         `json:"cluster_cpu_us_per_operation"`
	GeneratorCPUMicroseconds float64         `json:"generator_cpu_us_per_operation"`
	Timeline                 []Interval      `json:"timeline"`
	Faults                   *faults.Summary `json:"faults,omitempty"`
}

// OperationStatistics summarizes the operations of one kind.
type OperationStatistics struct {
	Count    int64            `json:"count"`
	Outcomes map[string]int64 `json:"outcomes"`
	Latency  Percentiles      `json:"latency_ms"`
}

// RoleUsage is the resource use of one process role.
type RoleUsage struct {
	usage.Role
	CPUMicroseconds float64 `json:"cpu_us_per_operation"`
}

// BackendRequests summarizes the reads that reported their backend request count.
type BackendRequests struct {
	ReadCount int64   `json:"read_count"`
	Mean      float64 `json:"mean"`
	Max       uint8   `json:"max"`
}

func (b *BackendRequests) addOperation(operation *history.Operation) {
	if operation.Kind.IsRead() && operation.BackendRequests > 0 {
		b.ReadCount++
		b.Mean += (float64(operation.BackendRequests) - b.Mean) / float64(b.ReadCount)
		b.Max = max(b.Max, operation.BackendRequests)
	}
}

// getLatency returns the latency that operation counts with.
func (p *Phase) getLatency(operation *history.Operation) time.Duration {
	latency := operation.End - operation.GetScheduledTime()
	if operation.Outcome.IsAnswer() {
		return latency
	}
	return max(latency, p.Timeout)
}

// getLoadSeconds returns the divisor of the throughput. In a closed loop one slow
// last request extends the phase, but the other clients send nothing meanwhile.
func (p *Phase) getLoadSeconds(operations iter.Seq[*history.Operation]) float64 {
	if p.ClientCount == 0 {
		return (p.End - p.Start).Seconds()
	}
	scheduleEnd, overrunSeconds := min(p.Start+p.Duration, p.End), 0.0
	for operation := range operations {
		overrunSeconds += max(operation.End-scheduleEnd, 0).Seconds()
	}
	return (scheduleEnd - p.Start).Seconds() + overrunSeconds/float64(p.ClientCount)
}

// SummarizeLoad computes the statistics of the operations of one phase.
func SummarizeLoad(phase Phase, operations iter.Seq[*history.Operation]) *Load {
	load := &Load{OfferedRate: phase.OfferedRate, ClientCount: phase.ClientCount, StartSeconds: phase.Start.Seconds(),
		Seconds: (phase.End - phase.Start).Seconds(), Timeline: buildTimeline(&phase, operations), EmulatedDisks: phase.EmulatedDisks, Faults: phase.Faults}
	load.Operations = summarizeKinds(&phase, operations)
	var lateness, refusalLatency histogram
	for operation := range operations {
		load.OperationCount++
		load.MeanInFlight += (operation.End - operation.Start).Seconds() / load.Seconds
		if operation.Outcome.IsAnswer() {
			load.AnswerCount++
		} else if operation.Outcome.IsRefusal() {
			load.RefusalCount++
		}
		if operation.Outcome == history.Refused {
			refusalLatency.recordDuration(operation.End - operation.Start)
		}
		lateness.recordDuration(operation.Start - operation.GetScheduledTime())
		load.BackendRequests.addOperation(operation)
	}
	load.ScheduleLateness, load.RefusalLatency = lateness.getPercentiles(), refusalLatency.getPercentiles()
	loadSeconds := phase.getLoadSeconds(operations)
	load.Throughput, load.BodyBytesPerSecond = float64(load.AnswerCount)/loadSeconds, float64(phase.BodyBytes)/loadSeconds
	load.StorageBytesPerBodyByte = float64(phase.StorageSentBytes) / float64(max(phase.BodyBytes, 1))
	microsecondsPerCPUSecond := 1e6 / float64(max(load.AnswerCount, 1))
	load.GeneratorCPUMicroseconds = phase.GeneratorCPUTime.Seconds() * microsecondsPerCPUSecond
	load.Roles = map[string]RoleUsage{}
	for name, role := range phase.Roles {
		load.Roles[name] = RoleUsage{role, role.CPUSeconds * microsecondsPerCPUSecond}
		load.ClusterCPUMicroseconds += load.Roles[name].CPUMicroseconds
	}
	return load
}

func summarizeKinds(phase *Phase, operations iter.Seq[*history.Operation]) map[string]OperationStatistics {
	var latencies [history.KindCount]histogram
	var counts [history.KindCount][history.OutcomeCount]int64
	for operation := range operations {
		latencies[operation.Kind].recordDuration(phase.getLatency(operation))
		counts[operation.Kind][operation.Outcome]++
	}
	byKind := map[string]OperationStatistics{}
	for kind := range history.KindCount {
		statistics := OperationStatistics{Outcomes: map[string]int64{}, Latency: latencies[kind].getPercentiles()}
		for outcome, count := range counts[kind] {
			if count > 0 {
				statistics.Count += count
				statistics.Outcomes[history.Outcome(outcome).String()] = count
			}
		}
		if statistics.Count > 0 {
			byKind[kind.String()] = statistics
		}
	}
	return byKind
}
