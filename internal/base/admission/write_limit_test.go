package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const testMaxCapacity = 16384

// writeLimitModel has viewers with 10,000 reads a second. Each unit of the running cost adds 2 µs to idleLatency.
type writeLimitModel struct {
	WriteLimit
	idleLatency, latency time.Duration
	capacity             int64
}

// runSamples offers writeRate writes a second, which would keep demandedCost in progress.
func (m *writeLimitModel) runSamples(duration time.Duration, writeRate, demandedCost int64) {
	const samplesPerSecond = 20
	for range duration * samplesPerSecond / time.Second {
		runningCost := min(demandedCost, m.capacity)
		m.latency = m.idleLatency + time.Duration(runningCost)*2*time.Microsecond
		m.capacity = m.AdjustLimit(WriteSample{
			Duration: time.Second / samplesPerSecond, Latency: m.latency, ViewerRate: 10_000, ArrivalCount: writeRate / samplesPerSecond, RunningCost: runningCost,
		}, testMaxCapacity)
	}
}

func TestWriteLimitHoldsTheTargetThroughALongFlood(t *testing.T) {
	const idleLatency = 500 * time.Microsecond
	m := &writeLimitModel{idleLatency: idleLatency}
	assertTarget := func(phase string) {
		assert.InEpsilon(t, writeTargetFactor*idleLatency+writeTargetMargin, m.latency, 0.15, phase)
	}
	m.runSamples(10*time.Second, 0, 0)
	m.runSamples(time.Second, 40_000, 4000)
	assertTarget("after a second")
	m.runSamples(24*time.Hour, 40_000, 4000)
	assertTarget("after a day")

	m.idleLatency = 300 * time.Millisecond
	m.runSamples(time.Second, 40_000, 4000)
	assert.EqualValues(t, minWriteLimit, m.capacity)
	m.idleLatency = idleLatency
	m.runSamples(time.Minute, 40_000, 4000)
	assert.Less(t, m.latency, 5*time.Millisecond, "after a temporary slowdown of the servers")

	m.runSamples(5*time.Second, 4000, 100)
	assert.EqualValues(t, testMaxCapacity, m.capacity)
}

func TestWriteLimitRisesAgainIfTheServersStaySlow(t *testing.T) {
	m := &writeLimitModel{idleLatency: time.Millisecond}
	m.runSamples(10*time.Second, 0, 0)
	m.idleLatency = 30 * time.Millisecond
	m.runSamples(10*time.Second, 40_000, 4000)
	assert.EqualValues(t, testMaxCapacity, m.capacity)
}

func TestWriteLimitIgnoresTheLatencyOfALoadWithFewWrites(t *testing.T) {
	m := &writeLimitModel{idleLatency: 300 * time.Millisecond}
	m.runSamples(time.Second, 4000, 4000)
	assert.EqualValues(t, testMaxCapacity, m.capacity)
}
