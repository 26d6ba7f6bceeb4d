package admission

import "time"

// A baseLatency is a moving average over baseWindow, which rises at most e-fold per baseIncreaseWindow.
const baseWindow, baseIncreaseWindow = 800 * time.Millisecond, 1600 * time.Millisecond

// baseLatency estimates the latency that the shared resources have without excess load.
type baseLatency struct{ value time.Duration }

// addSample lets the base rise only while no limit could lower the latency, and too slowly to follow the start of a flood.
func (b *baseLatency) addSample(duration, latency time.Duration, hasExcessLoad bool) {
	if step := float64(latency-b.value) * computeWeight(duration, baseWindow); step < 0 || !hasExcessLoad {
		b.value += time.Duration(min(step, float64(b.value+targetMargin)*computeWeight(duration, baseIncreaseWindow)))
	}
}
