package replicate

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ecstore/internal/tools/bucketcopy"
)

// Status is the progress of a Replicator.
type Status struct {
	// Summary counts the keys since the start of the process.
	bucketcopy.Summary
	// Lag is the age of the oldest change that the destination may lack, apart from the keys after ComparedKey. It is nil while that is unknown.
	Lag *time.Duration
	// ComparedKey is nil unless a comparison is in progress.
	ComparedKey                                 *string
	QueuedCount, FailingKeyCount, ExtraKeyCount int64
}

// GetStatus may be called at any time.
func (r *Replicator) GetStatus() Status {
	status := Status{Summary: r.changeJob.GetSummary()}
	status.Add(r.comparisonJob.GetSummary())
	s := r.session.Load()
	if s == nil {
		return status
	}
	current := r.getCheckpoint()
	if !current.watermark.IsZero() {
		lag := max(time.Since(current.watermark), 0)
		for _, failing := range current.FailingKeys {
			lag = max(lag, time.Since(failing.Since))
		}
		status.Lag = &lag
	}
	status.ComparedKey, status.ExtraKeyCount = current.ComparedKey, current.ExtraKeyCount
	status.QueuedCount, status.FailingKeyCount = int64(s.changes.getProgress().queuedCount), int64(len(current.FailingKeys))
	return status
}

// RegisterMetrics exports the Status.
func (r *Replicator) RegisterMetrics(registerer prometheus.Registerer) {
	const prefix = "ecstore_replication_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, get func(Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return get(r.GetStatus()) })
	}
	addCounter := func(name, help string, labels prometheus.Labels, get func(Status) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help, ConstLabels: labels}, func() float64 { return float64(get(r.GetStatus())) })
	}
	addGauge("lag_seconds", "Age of the oldest change that the destination may lack, apart from a comparison in progress. It is infinite while that is unknown.", func(s Status) float64 {
		if s.Lag == nil {
			return math.Inf(1)
		}
		return s.Lag.Seconds()
	})
	addGauge("queued_keys", "Changed keys that wait or are in progress.", func(s Status) float64 { return float64(s.QueuedCount) })
	addGauge("failing_keys", "Keys that keep failing, and are stored with the cursor.", func(s Status) float64 { return float64(s.FailingKeyCount) })
	addGauge("extra_keys", "Keys that the latest comparison has found only in the destination, and has kept.", func(s Status) float64 { return float64(s.ExtraKeyCount) })
	addGauge("comparison_in_progress", "1 during the first copy or another comparison of all keys.", func(s Status) float64 {
		if s.ComparedKey != nil {
			return 1
		}
		return 0
	})
	for result, get := range map[string]func(Status) int64{
		"copied": func(s Status) int64 { return s.Copied }, "tagged": func(s Status) int64 { return s.Retagged },
		"deleted": func(s Status) int64 { return s.Deleted }, "unchanged": func(s Status) int64 { return s.Unchanged },
	} {
		addCounter("keys_total", "Keys that were examined, by result.", prometheus.Labels{"result": result}, get)
	}
	addCounter("copied_bytes_total", "Bytes of the copied objects.", nil, func(s Status) int64 { return s.CopiedBytes })
	addCounter("failures_total", "Attempts for a key or for the settings that failed and are retried.", nil, func(Status) int64 { return r.failureCount.Load() })
}
