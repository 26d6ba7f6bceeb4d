package expiry

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

type metrics struct {
	scannedCount, expiredCount, expiredBytes, changedCount, failureCount, passCount atomic.Int64
	// oldestCompletion is the earliest bucketScan.completed, or nil without rules.
	oldestCompletion atomic.Pointer[time.Time]
	failureLog       rate.Sometimes
}

func (s *Service) recordFailure(action string, err error) {
	s.metrics.failureCount.Add(1)
	s.metrics.failureLog.Do(func() { s.Logger.Warn(action+" failed and will be retried", "error", err) })
}

// Describe implements prometheus.Collector.
func (s *Service) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Service) Collect(samples chan<- prometheus.Metric) {
	emit := func(valueType prometheus.ValueType, name string, value int64, help string) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc("ecstore_lifecycle_"+name, help, nil, nil), valueType, float64(value))
	}
	m, passAge := &s.metrics, time.Duration(0)
	if completed := m.oldestCompletion.Load(); completed != nil {
		passAge = time.Since(*completed)
	}
	emit(prometheus.GaugeValue, "pass_age_seconds", int64(passAge.Seconds()), "Longest time since a pass over a bucket with rules has ended, or 0 without rules.")
	emit(prometheus.CounterValue, "passes_total", m.passCount.Load(), "Completed passes over a bucket.")
	emit(prometheus.CounterValue, "scanned_keys_total", m.scannedCount.Load(), "Keys whose state was compared with the rules.")
	emit(prometheus.CounterValue, "expired_objects_total", m.expiredCount.Load(), "Objects that a rule has deleted.")
	emit(prometheus.CounterValue, "expired_bytes_total", m.expiredBytes.Load(), "Total size of those objects.")
	emit(prometheus.CounterValue, "changed_objects_total", m.changedCount.Load(), "Deletions that were skipped because the object or the rules had changed since the scan, or the clocks of its own servers disagreed.")
	emit(prometheus.CounterValue, "failures_total", m.failureCount.Load(), "Steps that failed and will be retried.")
}
