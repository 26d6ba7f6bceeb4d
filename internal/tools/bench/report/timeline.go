package report

import (
	"iter"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"ecstore/internal/tools/bench/history"
)

// Percentiles are in milliseconds, with an error below 1%.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// histogram records durations in microseconds. The zero value is empty.
type histogram struct{ values *hdrhistogram.Histogram }

func (h *histogram) recordDuration(duration time.Duration) {
	if h.values == nil {
		h.values = hdrhistogram.New(1, time.Hour.Microseconds(), 2)
	}
	_ = h.values.RecordValue(min(max(duration, 0), time.Hour).Microseconds()) // clamped to the range
}

func (h *histogram) getPercentiles() Percentiles {
	if h.values == nil {
		return Percentiles{}
	}
	getValue := func(percentile float64) float64 { return float64(h.values.ValueAtPercentile(percentile)) / 1000 }
	return Percentiles{getValue(50), getValue(90), getValue(99), getValue(99.9), getValue(100)}
}

// Interval is one step of the timeline. AnswerCount counts the answers that
// arrived in it; the other fields cover the operations scheduled in it.
type Interval struct {
	StartSeconds    float64         `json:"start_seconds"` // since the start of the load
	ScheduledCount  int64           `json:"scheduled_count"`
	AnswerCount     int64           `json:"answer_count"`
	RefusalCount    int64           `json:"refusal_count"`
	ReadLatency     Percentiles     `json:"read_latency_ms"`
	WriteLatency    Percentiles     `json:"write_latency_ms"`
	BackendRequests BackendRequests `json:"backend_requests_per_read"`
}

func buildTimeline(phase *Phase, operations iter.Seq[*history.Operation]) []Interval {
	getIndex := func(instant time.Duration) int { return int(max(instant-phase.Start, 0) / phase.TimelineInterval) }
	timeline := make([]Interval, getIndex(phase.End)+1)
	reads, writes := make([]histogram, len(timeline)), make([]histogram, len(timeline))
	for operation := range operations {
		index := getIndex(operation.GetScheduledTime())
		timeline[index].ScheduledCount++
		timeline[index].BackendRequests.addOperation(operation)
		if operation.Outcome.IsAnswer() {
			timeline[getIndex(operation.End)].AnswerCount++
		} else if operation.Outcome.IsRefusal() {
			timeline[index].RefusalCount++
		}
		if operation.Kind.IsRead() {
			reads[index].recordDuration(phase.getLatency(operation))
		} else {
			writes[index].recordDuration(phase.getLatency(operation))
		}
	}
	for index := range timeline {
		timeline[index].StartSeconds = (time.Duration(index) * phase.TimelineInterval).Seconds()
		timeline[index].ReadLatency, timeline[index].WriteLatency = reads[index].getPercentiles(), writes[index].getPercentiles()
	}
	return timeline
}
