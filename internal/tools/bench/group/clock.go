package group

import (
	"math"
	"sort"
	"time"
)

const (
	sampleInterval = 50 * time.Millisecond
	// driftDivisor bounds the difference between the rates of two monotonic clocks. NTP slews each by at most 500 ppm.
	driftDivisor = 1000
	// neighborCount samples on each side of an instant bound its offset.
	neighborCount = 8
)

// ClockSample is a reading of the leader's clock, taken between two readings of a member's.
type ClockSample struct{ Sent, Leader, Received time.Duration }

// clockSamples is in the order of Sent, and not empty.
type clockSamples []ClockSample

// getBounds returns an interval that contains the leader's time at the member's time instant.
func (samples clockSamples) getBounds(instant time.Duration) (earliest, latest time.Duration) {
	index := sort.Search(len(samples), func(index int) bool { return samples[index].Sent > instant })
	earliest, latest = math.MinInt64, math.MaxInt64
	for _, s := range samples[max(index-neighborCount, 0):min(index+neighborCount, len(samples))] {
		earliest = max(earliest, s.Leader+instant-s.Received-(instant-s.Received).Abs()/driftDivisor)
		latest = min(latest, s.Leader+instant-s.Sent+(instant-s.Sent).Abs()/driftDivisor)
	}
	return earliest, latest
}
