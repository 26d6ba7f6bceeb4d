package percpu

import (
	"fmt"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"ecstore/internal/base/prefetch"
)

// maxBoundCount makes the sum and the buckets of a stripe fill three cache lines.
const maxBoundCount = 3*prefetch.LineBytes/8 - 2

// Histogram is a Prometheus histogram of integers, such as nanoseconds.
type Histogram struct {
	stripes [StripeCount]struct {
		// sum is in the units of Observe. counts is not cumulative, and has a bucket above the last bound.
		sum    atomic.Int64
		counts [maxBoundCount + 1]atomic.Uint64
	}
	description *prometheus.Desc
	// bounds is in the units of Observe, and exportedBounds in those of the metric.
	bounds         []int64
	exportedBounds []float64
	scale          float64
}

// NewHistogram returns a histogram with the name, help, constant labels and buckets of options, and registers it unless
// registerer is nil. One unit of the metric is scale units of Observe.
func NewHistogram(registerer prometheus.Registerer, scale float64, options prometheus.HistogramOpts) *Histogram {
	if len(options.Buckets) > maxBoundCount {
		panic(fmt.Sprintf("histogram %s has bucket_count=%d above limit=%d", options.Name, len(options.Buckets), maxBoundCount))
	}
	h := &Histogram{description: prometheus.NewDesc(options.Name, options.Help, nil, options.ConstLabels), exportedBounds: options.Buckets, scale: scale}
	for _, bound := range options.Buckets {
		h.bounds = append(h.bounds, int64(bound*scale+0.5))
	}
	if registerer != nil {
		registerer.MustRegister(h)
	}
	return h
}

// Observe adds one value.
func (h *Histogram) Observe(value int64) {
	bucketIndex := 0
	for bucketIndex < len(h.bounds) && value > h.bounds[bucketIndex] {
		bucketIndex++
	}
	stripe := &h.stripes[GetStripe()]
	stripe.sum.Add(value)
	stripe.counts[bucketIndex].Add(1)
}

// Describe implements prometheus.Collector.
func (h *Histogram) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- h.description }

// Collect implements prometheus.Collector. The sum may include a concurrent observation that the counts lack.
func (h *Histogram) Collect(metrics chan<- prometheus.Metric) {
	var count uint64
	cumulativeCounts := make(map[float64]uint64, len(h.bounds))
	for bucketIndex := range len(h.bounds) + 1 {
		for index := range h.stripes {
			count += h.stripes[index].counts[bucketIndex].Load()
		}
		if bucketIndex < len(h.bounds) {
			cumulativeCounts[h.exportedBounds[bucketIndex]] = count
		}
	}
	var sum float64
	for index := range h.stripes {
		sum += float64(h.stripes[index].sum.Load())
	}
	metrics <- prometheus.MustNewConstHistogram(h.description, count, sum/h.scale, cumulativeCounts)
}
