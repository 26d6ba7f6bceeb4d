package proxy

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ecstore/internal/base/admission"
	"ecstore/internal/protocol"
)

type metrics struct {
	backendRequests                         prometheus.Histogram
	mixedReads, cacheHits, corruptFragments prometheus.Counter
	copyReads, restoredCopies               prometheus.Counter
	cacheLimit                              prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		backendRequests: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "ecstore_proxy_read_backend_requests", Help: "Backend requests that a read sent to choose and open its version.",
			Buckets: []float64{5, 6, 10, 14, 18, 22, protocol.MaxReadRequests},
		}),
		mixedReads:       newCounter("ecstore_proxy_mixed_version_reads_total", "Reads whose servers reported more than one data version."),
		cacheHits:        newCounter("ecstore_proxy_cache_hits_total", "Reads that a quorum allowed to use cached bytes."),
		corruptFragments: newCounter("ecstore_proxy_corrupt_fragments_total", "Fetched fragments that failed their checksums."),
		copyReads:        newCounter("ecstore_proxy_whole_copy_reads_total", "Reads that received a whole copy."),
		restoredCopies:   newCounter("ecstore_proxy_restored_whole_copies_total", "Whole copies that reads sent to a server that lacked them."),
		cacheLimit: factory.NewGauge(prometheus.GaugeOpts{
			Name: "ecstore_proxy_cache_limit_bytes", Help: "The cache size, less the memory that the cache has yielded to connections and transfers.",
		}),
	}
}

func registerLimiterMetrics(registerer prometheus.Registerer, limiter *admission.Limiter) {
	addGauge := func(name, help string, getValue func() int64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("ecstore_proxy_operation_limit", "The limit on the running writes and surges of reads, in reads. It follows the latency of the other reads.", limiter.GetCapacity)
	addGauge("ecstore_proxy_waiting_operations", "Operations that wait for admission.", limiter.GetWaiterCount)
}
