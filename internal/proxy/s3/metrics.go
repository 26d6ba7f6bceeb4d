package s3

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	// durations is indexed by operation.index, which saves a label lookup per request.
	durations []prometheus.Observer
	errors    *prometheus.CounterVec
}

// newMetrics accepts a nil registerer.
func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "ecstore_s3_request_duration_seconds",
		Help:    "Time from the end of the request headers to the end of the response.",
		Buckets: []float64{.00025, .0005, .001, .0025, .005, .01, .02, .05, .1, .25, .5, 1, 2.5, 10, 60},
	}, []string{"operation"})
	m := &metrics{errors: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "ecstore_s3_errors_total",
		Help: "Requests that failed, by S3 error code.",
	}, []string{"operation", "code"})}
	for _, operation := range operations {
		m.durations = append(m.durations, durations.WithLabelValues(operation.name))
	}
	return m
}
