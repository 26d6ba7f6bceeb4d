package s3

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// bucketMetrics counts the traffic of each bucket.
type bucketMetrics struct {
	requests, receivedBytes, sentBytes *prometheus.CounterVec
}

// newBucketMetrics accepts a nil registerer.
func newBucketMetrics(registerer prometheus.Registerer) *bucketMetrics {
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "ecstore_s3_bucket_" + name, Help: help}, labels)
	}
	return &bucketMetrics{
		requests:      newCounter("requests_total", "Requests to the bucket, failed ones included.", "bucket", "operation"),
		receivedBytes: newCounter("received_bytes_total", "Bytes of the bodies of requests to the bucket.", "bucket"),
		sentBytes:     newCounter("sent_bytes_total", "Bytes of the bodies of responses from the bucket.", "bucket"),
	}
}

// recordRequest ignores a bucket that does not exist, so that no client can create series.
func (m *bucketMetrics) recordRequest(r *request) {
	if r.bucket == nil {
		return
	}
	m.requests.WithLabelValues(r.bucket.Name, r.operation.name).Inc()
	m.receivedBytes.WithLabelValues(r.bucket.Name).Add(float64(r.payload.readSize))
	m.sentBytes.WithLabelValues(r.bucket.Name).Add(float64(r.SentLength))
}
