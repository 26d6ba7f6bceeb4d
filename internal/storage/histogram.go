package storage

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// The upper bounds of the buckets double from minCommitBucket on.
	minCommitBucket   = 125 * time.Microsecond
	commitBucketCount = 16
)

var commitSecondsDescription = prometheus.NewDesc("ecstore_storage_commit_seconds", "Time from the admission of a fragment or a marker until it is on disk.", nil, nil)

// commitHistogram costs two atomic additions per sample, a quarter of a prometheus.Histogram.
type commitHistogram struct {
	sumNanos atomic.Int64
	// The last of counts has no upper bound.
	counts [commitBucketCount + 1]atomic.Uint64
}

func (h *commitHistogram) observe(duration time.Duration) {
	h.counts[min(bits.Len64(uint64(max(duration-1, 0)/minCommitBucket)), commitBucketCount)].Add(1)
	h.sumNanos.Add(int64(duration))
}

func (h *commitHistogram) collect() prometheus.Metric {
	buckets, count := make(map[float64]uint64), uint64(0)
	for index := range commitBucketCount {
		count += h.counts[index].Load()
		buckets[(minCommitBucket << index).Seconds()] = count
	}
	count += h.counts[commitBucketCount].Load()
	return prometheus.MustNewConstHistogram(commitSecondsDescription, count, time.Duration(h.sumNanos.Load()).Seconds(), buckets)
}
