package proxy

import (
	"math"
	"time"

	"ecstore/internal/base/admission"
)

// A fair queue keeps a flood from causing refusals, but a saturated cluster is slow for every bucket. The flooding
// bucket is therefore held to the highest of three rates, unless it is the main load. journal/admission.md has the reasons.
const (
	// minFloodShare is a fraction of the saturated throughput.
	minFloodShare = 1.0 / 16
	// Each operation of another bucket displaces at most maxDisplacement of the flood's.
	maxDisplacement = 16
	// usualRateFactor multiplies the rate that the bucket had before.
	usualRateFactor = 1.25

	// A bucket floods while it is refused and floodBacklog requests wait, and for isolationDuration afterwards.
	floodBacklog      = 512
	isolationDuration = time.Second
	// rateCounterCount is the size of the hash table in which the rates of buckets are counted.
	rateCounterCount = 256
)

// isolationController finds the limit on a flooding bucket's operations in progress that gives it its rate.
type isolationController struct {
	usualRates [rateCounterCount]float64

	tenant                   admission.Tenant
	remaining                time.Duration
	saturatedRate, otherRate float64
	// limit is 0 while there is none.
	limit float64
}

func (c *isolationController) adjustLimit(sample *loadSample, recentThroughput float64) int64 {
	if c.remaining = max(c.remaining-adjustmentInterval, 0); sample.hasRefused && sample.backlog >= floodBacklog {
		if c.remaining == 0 {
			c.tenant, c.saturatedRate, c.otherRate = sample.refusedTenant, recentThroughput, 0
		}
		if c.tenant == sample.refusedTenant && (c.remaining > 0 || !c.isMainLoad(c.tenant)) {
			c.remaining = isolationDuration
		}
	}
	index := c.tenant % rateCounterCount
	c.otherRate += (sample.throughput - sample.rates[index] - c.otherRate) / 4
	c.updateUsualRates(sample, index)
	permittedRate := max(minFloodShare*c.saturatedRate, c.saturatedRate-maxDisplacement*c.otherRate, usualRateFactor*c.usualRates[index])
	switch {
	case c.remaining == 0 || permittedRate > 0.9*c.saturatedRate:
		c.limit = 0
	case c.limit == 0:
		c.limit = saturatedCapacity / 4
	default:
		ratio := min(max(permittedRate/max(sample.rates[index], 1), 0.5), 1.5)
		c.limit = min(max(c.limit*ratio, 1), saturatedCapacity)
	}
	return int64(c.limit)
}

func (c *isolationController) updateUsualRates(sample *loadSample, isolatedIndex admission.Tenant) {
	if usualRate := &c.usualRates[isolatedIndex]; c.remaining > 0 {
		// The rate doubles each minute, so a new load that fits is not refused for ever.
		*usualRate = min(max(*usualRate, minFloodShare*c.saturatedRate/usualRateFactor)*math.Exp2(adjustmentInterval.Minutes()), c.saturatedRate)
	} else if sample.backlog == 0 && !sample.hasRefused {
		smoothing := 32.0
		if sample.hasBacklog() {
			smoothing = 256 // This may be the start of a flood.
		}
		for index, rate := range sample.rates {
			c.usualRates[index] += (rate - c.usualRates[index]) / smoothing
		}
	}
}

// isMainLoad reports whether tenant usually has most of the operations.
func (c *isolationController) isMainLoad(tenant admission.Tenant) bool {
	var total float64
	for _, rate := range c.usualRates {
		total += rate
	}
	rate := c.usualRates[tenant%rateCounterCount]
	return rate > total/2 && rate > 2*minFloodShare*c.saturatedRate
}
