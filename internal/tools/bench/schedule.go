package bench

import (
	"fmt"
	"time"

	"ecstore/internal/tools/bench/fields"
)

const maxBurstFactor = 1000

// Burst multiplies the rate of an open loop for a time.
type Burst struct {
	// At counts from the start of the measured load.
	At, Duration time.Duration
	Factor       float64
}

// ParseBurst parses a burst such as "at=5s,for=3s,factor=3".
func ParseBurst(text string) (Burst, error) {
	burst := Burst{Duration: 3 * time.Second, Factor: 3}
	err := fields.Parse(text, fields.Setters{
		"at": fields.SetDuration(&burst.At), "for": fields.SetDuration(&burst.Duration), "factor": fields.SetFloat(&burst.Factor),
	})
	return burst, err
}

func validateBursts(bursts []Burst, duration time.Duration) error {
	var previousEnd time.Duration
	for _, burst := range bursts {
		if !(burst.Factor > 0 && burst.Factor <= maxBurstFactor) {
			return fmt.Errorf("burst factor=%g must be positive and at most %d", burst.Factor, maxBurstFactor)
		}
		if burst.At < previousEnd || burst.Duration <= 0 || burst.Duration > duration-burst.At {
			return fmt.Errorf("burst at=%s,for=%s must follow the previous burst and lie within duration=%s", burst.At, burst.Duration, duration)
		}
		previousEnd = burst.At + burst.Duration
	}
	return nil
}

// schedule holds the send times of an open loop's requests.
type schedule struct {
	segments     []segment
	requestCount uint64
	peakRate     float64
}

// segment is a period with a constant rate. interval is in nanoseconds.
type segment struct {
	firstIndex uint64
	start      time.Duration
	interval   float64
}

func newSchedule(start, duration time.Duration, rate float64, bursts []Burst) (s schedule) {
	var offset time.Duration
	addSegment := func(end time.Duration, rate float64) {
		s.segments = append(s.segments, segment{s.requestCount, start + offset, float64(time.Second) / rate})
		s.requestCount += uint64(rate * (end - offset).Seconds())
		offset, s.peakRate = end, max(s.peakRate, rate)
	}
	for _, burst := range bursts {
		addSegment(burst.At, rate)
		addSegment(burst.At+burst.Duration, rate*burst.Factor)
	}
	addSegment(duration, rate)
	return s
}

func (s *schedule) findSegment(index uint64) *segment {
	last := len(s.segments) - 1
	for s.segments[last].firstIndex > index {
		last--
	}
	return &s.segments[last]
}

func (s *schedule) getScheduledTime(index uint64) time.Duration {
	segment := s.findSegment(index)
	return segment.start + time.Duration(float64(index-segment.firstIndex)*segment.interval)
}
