package admission

import (
	"cmp"
	"time"
)

// Bulk work raises the latency to its target, so a base that is too high never falls beside it. That happens if the work precedes
// the viewers, or outlasts a lag of the servers. A calibration holds the work at its guaranteed rate, while the base follows the latency.

const (
	// calibrationDuration lets the transfers in progress drain. As with a pause, all proxies calibrate at the multiples of calibrationInterval.
	calibrationDuration, calibrationInterval = time.Second, 16 * time.Second
	// Bulk work is heavy above heavyBulkFactor times its guaranteed rate.
	heavyBulkFactor = 2
)

type calibration struct {
	endTime time.Time
	// lowestBase is the lowest base since the viewers have arrived, or 0 without viewers.
	lowestBase time.Duration
}

func (c *controller) isCalibrating() bool { return c.now.Before(c.calibration.endTime) }

// updateCalibration starts a calibration for new viewers, and periodically while the base is far above its lowest value.
// previous is the time of the previous adjustment.
func (c *controller) updateCalibration(previous time.Time) {
	state := &c.calibration
	if c.load.viewerRate == 0 {
		state.lowestBase = 0
		return
	}
	hasNewViewers := state.lowestBase == 0 && c.now.Sub(state.endTime) >= calibrationInterval
	state.lowestBase = min(cmp.Or(state.lowestBase, c.baseLatency), c.baseLatency)
	isBaseHigh := c.baseLatency > 2*state.lowestBase+minLowTarget
	if (hasNewViewers || isBaseHigh && c.hasPassedMultiple(calibrationInterval, previous)) && c.hasHeavyBulkWork() {
		state.endTime = c.now.Add(calibrationDuration)
	}
}

func (c *controller) hasHeavyBulkWork() bool {
	for _, f := range c.flows {
		if f.pacer != nil && f.servedRate > heavyBulkFactor*c.computeMinBulkRate(f) {
			return true
		}
	}
	return false
}
