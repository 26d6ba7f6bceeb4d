package coordinator

import (
	"sync/atomic"
	"time"
)

// Every event reads the latency estimates, so each sample causes a cache miss on every processor. The share of the
// replies that are samples therefore falls as their rate rises.
const (
	// latencySampling and maxLatencySampling bound the replies per sample. Both are powers of two.
	latencySampling, maxLatencySampling = 8, 128
	// The replies per sample double if samplesPerWindow samples take less than samplingWindow.
	samplesPerWindow, samplingWindow = 256, 16 * time.Millisecond
)

// replySampler chooses the samples among the replies. Concurrent calls may overwrite each other.
type replySampler struct {
	// doublingCount is read for every reply, and the other fields only for a sample.
	doublingCount atomic.Uint32
	_             [60]byte
	sampleCount   atomic.Int32
	windowStart   atomic.Int64
}

// drawWeight returns the number of replies for which one reply stands, or 0 if it is no sample.
func (s *replySampler) drawWeight(random uint32, now time.Duration) int64 {
	weight := uint32(latencySampling) << s.doublingCount.Load()
	if random&(weight-1) != 0 {
		return 0
	}
	s.countSample(now)
	return int64(weight)
}

func (s *replySampler) countSample(now time.Duration) {
	elapsed, doublingCount := now-time.Duration(s.windowStart.Load()), s.doublingCount.Load()
	switch {
	case elapsed > 4*samplingWindow:
		doublingCount = 0
	case s.sampleCount.Add(1) < samplesPerWindow:
		return
	case elapsed < samplingWindow && latencySampling<<doublingCount < maxLatencySampling:
		doublingCount++
	}
	s.doublingCount.Store(doublingCount)
	s.sampleCount.Store(0)
	s.windowStart.Store(int64(now))
}

// drawRandom steps a linear congruential generator, which costs a tenth of a call of package rand.
func (r *Run) drawRandom() uint32 {
	r.random = r.random*6364136223846793005 + 1442695040888963407
	return uint32(r.random >> 32)
}

// drawRareWeight is drawWeight for a class whose replies may be rare beside the others.
func drawRareWeight(random uint32) int64 {
	if random%latencySampling != 0 {
		return 0
	}
	return latencySampling
}
