package proxy

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
)

// One value in meanSampling moves a sampledMean by 1/meanSmoothing of its difference.
const meanSampling, meanSmoothing = 16, 64

// sampledMean is a moving average that rarely writes its cache line. Concurrent steps may overwrite each other.
type sampledMean struct{ bits atomic.Uint64 }

func (m *sampledMean) getMean() float64 { return math.Float64frombits(m.bits.Load()) }

func (m *sampledMean) observeValue(value float64) {
	if rand.Uint32()%meanSampling == 0 {
		mean := m.getMean()
		m.bits.Store(math.Float64bits(mean + (value-mean)/meanSmoothing))
	}
}
