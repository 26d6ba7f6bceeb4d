package admission

import (
	"slices"
	"sync"
	"time"
)

// A measurement is the median of at least minSampleCount latencies. About targetSampleCount are taken per adjustment.
const minSampleCount, targetSampleCount = 5, 64

// latencySampler collects the latencies of some reads.
type latencySampler struct {
	epoch time.Time

	mutex     sync.Mutex
	latencies []time.Duration
	// minStartTime excludes the reads that began before the last call of discardSamples.
	minStartTime time.Duration
}

// getUptime never returns 0.
func (s *latencySampler) getUptime() time.Duration { return time.Since(s.epoch) + 1 }

func (s *latencySampler) addSample(startTime time.Duration) {
	latency := s.getUptime() - startTime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if startTime >= s.minStartTime {
		s.latencies = append(s.latencies, latency)
	}
}

// takeMedian consumes the samples, if there are enough.
func (s *latencySampler) takeMedian() (median time.Duration, isValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.latencies) < minSampleCount {
		return 0, false
	}
	slices.Sort(s.latencies)
	median, s.latencies = s.latencies[len(s.latencies)/2], s.latencies[:0]
	return median, true
}

// discardSamples makes the next measurement describe only the reads that begin from now on.
func (s *latencySampler) discardSamples() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latencies, s.minStartTime = s.latencies[:0], s.getUptime()
}
