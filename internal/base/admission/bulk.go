package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// bulkFactor is the factor of the target for transfers and listings, whose bursts raise the p99 much more than the median.
	bulkFactor = 1.25
	// Bulk work keeps minBulkRate and minBulkShare of the viewers' rate. If its queue takes over maxBulkDelay, it may nearly saturate the cluster.
	minBulkRate, minBulkShare, maxBulkDelay = 512, 0.25, 4 * time.Second
	// maxBulkRate exceeds what any proxy can serve. Work that has not started gets at most maxBulkHeadroom times its rate.
	maxBulkRate, maxBulkHeadroom = 1 << 22, 4
)

// computeMinBulkRate returns 0 if f needs no limit.
func (c *controller) computeMinBulkRate(f *flowState) float64 {
	if c.load.viewerRate == 0 {
		return 0
	}
	return max(minBulkRate, minBulkShare*c.load.viewerRate)
}

func (c *controller) setInitialBulkRate(f *flowState) {
	if f.request.HasStarted {
		f.pacer.rate.Store(maxBulkRate)
	} else {
		f.pacer.rate.Store(int64(cmp.Or(c.computeMinBulkRate(f), maxBulkRate)))
	}
}

// adjustBulkRates reports whether a lower rate would slow down some bulk work.
func (c *controller) adjustBulkRates(elapsed time.Duration) (canSlowDown bool) {
	for _, f := range c.flows {
		if f.pacer == nil {
			continue
		}
		minRate, rate := c.computeMinBulkRate(f), float64(maxBulkRate)
		if minRate > 0 {
			rate = min(max(c.computeBulkRate(f, minRate, elapsed), minRate), maxBulkRate)
			canSlowDown = canSlowDown || rate > minRate && f.pacer.hasWaiters()
		}
		f.pacer.rate.Store(int64(math.Round(rate)))
	}
	return canSlowDown
}

func (c *controller) computeBulkRate(f *flowState, minRate float64, elapsed time.Duration) float64 {
	if c.isCalibrating() {
		return minRate
	}
	rate, usedRate := float64(f.pacer.rate.Load()), max(f.usualRate, f.servedRate)
	if !f.request.HasStarted {
		rate = min(rate, maxBulkHeadroom*max(usedRate, minRate))
	}
	target := c.computeTarget(bulkFactor, f.servedRate)
	if float64(f.totals.getPending()) > rate*maxBulkDelay.Seconds() {
		target = c.getSaturatedLatency()
	}
	step := c.computeStep(target, elapsed)
	switch {
	case step >= 1:
		return rate * step
	case f.servedRate < minRate/2:
		// This work is not what delays the viewers.
		return rate
	}
	return min(rate, 2*usedRate) * step
}
