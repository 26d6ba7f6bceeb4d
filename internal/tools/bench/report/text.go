package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/history"
)

// WriteJSON writes the whole report as indented JSON.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(r)
}

// WriteText writes a summary for people, with the timeline if includeTimeline is set.
func (r *Report) WriteText(output io.Writer, includeTimeline bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%s on %s: %d keys; %d CPUs (%s), %d GiB\n", r.Workload.Name, r.System, r.Workload.CountKeys(),
		r.Hardware.CPUCount, r.Hardware.CPUModel, r.Hardware.MemoryBytes>>30)
	if r.Capacity != nil {
		fmt.Fprintf(table, "Capacity: %.0f operations/s, after %d trials\n", r.Capacity.Rate, len(r.Capacity.Trials))
	}
	if f := r.Feed; f != nil {
		fmt.Fprintf(table, "Feed: %d events for %d changes, lag p50 %.0f ms, p99 %.0f ms, max %.0f ms\n", f.EventCount, f.ChangeCount, f.Lag.P50, f.Lag.P99, f.Lag.Max)
	}
	if b := r.SecondBucket; b != nil {
		fmt.Fprintf(table, "Second bucket: %s on %d connections, %.0f answers/s, %.0f failures/s\n", b.Kind, b.ConnectionCount, b.AnswersPerSecond, b.FailuresPerSecond)
	}
	if r.Load != nil {
		r.Load.writeLatencies(table)
		r.Load.writeCosts(table)
		if r.Load.Faults != nil {
			writeFaults(table, r.Load.Faults)
		}
		if includeTimeline {
			r.Load.writeTimeline(table)
		}
	}
	if r.Writers != nil {
		fmt.Fprint(table, "\nWriters\n")
		r.Writers.writeLatencies(table)
		if includeTimeline {
			r.Writers.writeTimeline(table)
		}
	}
	r.writeVerdict(table)
	return table.Flush()
}

func (l *Load) writeLatencies(table io.Writer) {
	mode := fmt.Sprintf("open loop at %.0f/s", l.OfferedRate)
	if l.ClientCount > 0 {
		mode = fmt.Sprintf("closed loop with %d clients", l.ClientCount)
	}
	fmt.Fprintf(table, "Throughput: %.0f operations/s, %.1f MB/s (%s, %.1f s)\n\n", l.Throughput, l.BodyBytesPerSecond/1e6, mode, l.Seconds)
	fmt.Fprint(table, "operation\tcount\tfailed\tp50 ms\tp90\tp99\tp99.9\tmax\t\n")
	for kind := range history.KindCount {
		if statistics, found := l.Operations[kind.String()]; found {
			failedCount := statistics.Count
			for outcome := range history.OutcomeCount {
				if outcome.IsAnswer() {
					failedCount -= statistics.Outcomes[outcome.String()]
				}
			}
			latency := statistics.Latency
			fmt.Fprintf(table, "%s\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t\n", kind, statistics.Count, failedCount,
				latency.P50, latency.P90, latency.P99, latency.P999, latency.Max)
		}
	}
	fmt.Fprintln(table)
	for kind := range history.KindCount {
		if statistics := l.Operations[kind.String()]; statistics.Outcomes[history.PreconditionFailed.String()] > 0 {
			fmt.Fprintf(table, "Answered with 412: %d of %d %s\n", statistics.Outcomes[history.PreconditionFailed.String()], statistics.Count, kind)
		}
	}
	if l.RefusalLatency.Max > 0 {
		fmt.Fprintf(table, "Time to a 503: p50 %.2f ms, p99 %.2f ms\n", l.RefusalLatency.P50, l.RefusalLatency.P99)
	}
}

func (l *Load) writeCosts(table io.Writer) {
	if l.BackendRequests.ReadCount > 0 {
		fmt.Fprintf(table, "Backend requests per read: mean %.2f, max %d\n", l.BackendRequests.Mean, l.BackendRequests.Max)
	}
	if l.StorageBytesPerBodyByte > 0 {
		fmt.Fprintf(table, "Bytes sent by storage servers per body byte: %.2f\n", l.StorageBytesPerBodyByte)
	}
	if disks, count := l.EmulatedDisks, float64(max(l.AnswerCount, 1)); disks != nil {
		fmt.Fprintf(table, "Emulated disks: %.0f%% busy; per operation %.2f read seeks, %.2f write seeks, %.1f ms, %.0f bytes read, %.0f bytes written\n",
			100*disks.BusyDuration.Seconds()/l.Seconds/float64(disks.DiskCount), float64(disks.ReadSeekCount)/count, float64(disks.WriteSeekCount)/count,
			1000*disks.BusyDuration.Seconds()/count, float64(disks.ReadBytes)/count, float64(disks.WrittenBytes)/count)
	}
	if len(l.Roles) > 0 {
		fmt.Fprintf(table, "Cluster: %.0f CPU-µs per operation\n", l.ClusterCPUMicroseconds)
	}
	for _, name := range slices.Sorted(maps.Keys(l.Roles)) {
		fmt.Fprintf(table, "  %s: %.1f CPU-µs, peak RSS %d MiB in one process group\n", name, l.Roles[name].CPUMicroseconds, l.Roles[name].PeakRSSBytes>>20)
	}
	fmt.Fprintf(table, "Generator: %.1f CPU-µs per operation; schedule lateness p50 %.2f ms, p99 %.2f ms, max %.2f ms; %.0f requests in flight at the mean\n",
		l.GeneratorCPUMicroseconds, l.ScheduleLateness.P50, l.ScheduleLateness.P99, l.ScheduleLateness.Max, l.MeanInFlight)
}

func (l *Load) writeTimeline(table io.Writer) {
	fmt.Fprint(table, "\nseconds\tanswers\trefusals\tread p50 ms\tread p99\twrite p50\twrite p99\tbackend mean\t\n")
	for _, interval := range l.Timeline {
		fmt.Fprintf(table, "%.2f\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t\n", interval.StartSeconds, interval.AnswerCount, interval.RefusalCount,
			interval.ReadLatency.P50, interval.ReadLatency.P99, interval.WriteLatency.P50, interval.WriteLatency.P99, interval.BackendRequests.Mean)
	}
	fmt.Fprintln(table)
}

func writeFaults(table io.Writer, summary *faults.Summary) {
	const maxRowCount = 20
	formatDelay := func(event *faults.Event, instant faults.Instant) string {
		if instant == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f", (instant - event.Ending).Seconds())
	}
	fmt.Fprint(table, "\nfault\tprocess\tbegan s\tended s\tto available\tto voter\tto redundancy\t\n")
	for _, event := range summary.Events[:min(len(summary.Events), maxRowCount)] {
		fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\t%s\t%s\t%s\t %s\n", event.Kind, event.Process, event.Began.Seconds(), event.Ending.Seconds(),
			formatDelay(event, event.Available), formatDelay(event, event.Voter), formatDelay(event, event.Redundant), event.Parameters)
	}
	fmt.Fprintf(table, "Faults: %d with seed %d (all in the JSON report); longest time to voter %.1f s, to full redundancy %.1f s; %d disks replaced\n",
		len(summary.Events), summary.Seed, summary.MaxSecondsToVoter, summary.MaxSecondsToRedundancy, summary.ReplacedDiskCount)
	for _, reason := range slices.Sorted(maps.Keys(summary.RefusalsByReason)) {
		fmt.Fprintf(table, "Refusals, %s: %d\n", reason, summary.RefusalsByReason[reason])
	}
	for _, line := range slices.Concat(summary.UnpermittedSamples, summary.Errors) {
		fmt.Fprintln(table, "   ", line)
	}
}

func (r *Report) writeVerdict(table io.Writer) {
	if r.Load != nil && len(r.Errors)+len(r.Check.Samples) > 0 {
		fmt.Fprintf(table, "The times below are on the history's clock, on which the load began at %.3fs.\n", r.Load.StartSeconds)
	}
	for _, sample := range r.Errors {
		fmt.Fprintf(table, "%d %s %s, first: %s\n", sample.Count, sample.Operation, sample.Outcome, sample.Messages[0])
	}
	for _, violation := range r.Check.Samples {
		fmt.Fprintf(table, "Violation %s (%d in all): %s\n    %s\n", violation.Rule, r.Check.CountsByRule[violation.Rule],
			violation.Message, strings.Join(violation.Operations, "\n    "))
	}
	if r.Group != nil {
		fmt.Fprintf(table, "Generators: %d, whose clocks widen an operation by %.2f ms on average\n", r.Group.GeneratorCount, r.Group.MeanWideningMilliseconds)
	}
	fmt.Fprintf(table, "History: %d operations checked in %.1f s, %d violations; %d of %d keys read back\n", r.Check.OperationCount,
		r.CheckSeconds, r.Check.ViolationCount, r.FinalRead.KeyCount-r.FinalRead.UnansweredKeyCount, r.FinalRead.KeyCount)
	if audit := r.Audit; audit != nil {
		fmt.Fprintf(table, "Audit after %.0f s: %d objects with 14 fragments, %d absent keys, %d incomplete keys; disk use %.3f times the coded size of %d MiB\n",
			audit.Seconds, audit.CompleteKeyCount, audit.AbsentKeyCount, audit.IncompleteKeyCount, float64(audit.DiskBytes)/float64(audit.CodedBytes), audit.CodedBytes>>20)
	}
	if len(r.Failures) == 0 {
		fmt.Fprintln(table, "PASSED")
	} else {
		fmt.Fprintln(table, "FAILED:", strings.Join(r.Failures, "; "))
	}
}
