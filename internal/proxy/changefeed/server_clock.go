package changefeed

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/object"
	"ecstore/internal/protocol/feed"
)

// clockInterval is the interval at which a proxy with feeds reads the servers' clocks.
const clockInterval = 2 * time.Second

// limitedHost is a feed.Host whose wall clock is never ahead of the servers'. A watermark is that clock at the start of a round,
// so a fast one would cover changes that the round has not seen.
type limitedHost struct {
	feed.Host
	// reading is nil until the servers' clocks have been read.
	reading atomic.Pointer[clockReading]
}

// clockReading says that the servers' clocks had reached serverTime at the monotonic time receivedTime.
type clockReading struct{ serverTime, receivedTime time.Time }

// GetWallNanos implements feed.Host.
func (h *limitedHost) GetWallNanos() uint64 {
	if reading := h.reading.Load(); reading != nil {
		return limitWatermark(h.Host.GetWallNanos(), reading.serverTime.Add(time.Since(reading.receivedTime)))
	}
	return h.Host.GetWallNanos()
}

// readServerClock asks random partitions until one answers. It returns false when ctx ends.
func (s *Service) readServerClock(ctx context.Context) bool {
	for ctx.Err() == nil {
		serverTime, err := s.Store.ReadClock(object.FeedNamespace + strconv.Itoa(rand.Int()))
		if err == nil {
			s.host.reading.Store(&clockReading{serverTime, time.Now()})
			return true
		}
		s.metrics.failures.Inc()
		interruptible.Sleep(ctx, maxStartDelay)
	}
	return false
}
