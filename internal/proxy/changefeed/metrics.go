package changefeed

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ecstore/internal/base/interruptible"
)

// consumerInterval is the interval at which the stored cursors are listed. A listing asks every server.
const consumerInterval = 30 * time.Second

type metrics struct {
	events, gaps, failures prometheus.Counter
	consumerLags           *prometheus.GaugeVec
	// startTime is when this proxy has learned of a feed, and nil while there is none.
	startTime atomic.Pointer[time.Time]
}

func (s *Service) registerMetrics() {
	factory, m := promauto.With(s.Registerer), &s.metrics
	m.events = factory.NewCounter(prometheus.CounterOpts{Name: "ecstore_feed_events_total", Help: "Events that this proxy has added to the change feeds."})
	m.gaps = factory.NewCounter(prometheus.CounterOpts{Name: "ecstore_feed_gaps_total", Help: "Gaps that this proxy has found, each of which expires all cursors."})
	m.failures = factory.NewCounter(prometheus.CounterOpts{Name: "ecstore_feed_failures_total", Help: "Reads and writes of the feeds' records that failed and are retried."})
	m.consumerLags = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ecstore_feed_consumer_lag_seconds",
		Help: "Age of the watermark of each stored cursor. Only the owner of the first shard exports it.",
	}, []string{"bucket", "cursor"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ecstore_feed_lag_seconds",
		Help: "Age of the oldest watermark in the checkpoints of the change feeds, or 0 without a feed.",
	}, func() float64 { return s.measureLag().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ecstore_feed_owned_shards",
		Help: "Shards of the change feeds whose changes this proxy reads.",
	}, func() (count float64) {
		for index := range s.shards {
			if s.shards[index].isOwned.Load() {
				count++
			}
		}
		return count
	})
}

// measureLag also grows while a checkpoint has no owner, has not started or cannot be read.
func (s *Service) measureLag() (lag time.Duration) {
	startTime := s.metrics.startTime.Load()
	if startTime == nil {
		return 0
	}
	for index := range s.shards {
		shardLag := time.Since(*startTime)
		if cached := s.shards[index].latest.Load(); cached != nil && cached.current.After(*startTime) && cached.watermarkNanos != 0 {
			shardLag = time.Duration(s.host.GetWallNanos() - cached.watermarkNanos)
		}
		lag = max(lag, shardLag)
	}
	return lag
}

// measureConsumers exports the lags of the stored cursors until ctx ends. The label has no prefix, because
// the metrics are served without authentication.
func (s *Service) measureConsumers(ctx context.Context) {
	defer s.metrics.consumerLags.Reset()
	for interruptible.Sleep(ctx, consumerInterval) {
		lags := map[[2]string]time.Duration{}
		for _, bucket := range s.feeds.Load().buckets {
			cursors, err := s.ListCursors(bucket)
			if err != nil {
				s.shards[0].logFailure(fmt.Errorf("list the cursors of bucket %q: %w", bucket.Name, err))
			}
			for _, cursor := range cursors {
				// A consumer that has not passed its first pages has no watermark, and is at least as far behind as its cursor is old.
				progressTime := cmp.Or(cursor.Watermark, cursor.StoredTime)
				if labels := [2]string{bucket.Name, cursor.Name}; !progressTime.IsZero() {
					lags[labels] = max(lags[labels], time.Unix(0, int64(s.host.GetWallNanos())).Sub(progressTime))
				}
			}
		}
		s.metrics.consumerLags.Reset()
		for labels, lag := range lags {
			s.metrics.consumerLags.WithLabelValues(labels[:]...).Set(lag.Seconds())
		}
	}
}
