package proxy

import (
	"math"
	"time"

	"ecstore/internal/base/admission"
)

// A fair queue keeps a flood from causing refusals, but a saturated cluster is slow for every bucket. The flooding
// bucket is therefore held to the highest of three rates. journal/admission.md has the reasons.
const (
	// minFloodShare is a fraction of the saturated throughput.
	minFloodShare = 1.0 / 16
	// Each operation that other buckets had before, and still have, displaces at most maxDisplacement of the flood's.
	maxDisplacement = 16
	// usualRateFactor multiplies the rate that the bucket had before.
	usualRateFactor = 1.25

	// The busiest bucket floods if its share has doubled and the proxy has had floodRequestCount requests throughout
	// floodDuration, until fewer have waited for isolationDuration.
	floodRequestCount = 384
	floodDuration     = 300 * time.Millisecond
	isolationDuration = time.Second
	// rateCounterCount is the size of the hash table in which the rates of buckets are counted.
	rateCounterCount = 256
)

// isolationController finds the limit on a flooding bucket's operations in progress that gives it its rate.
type isolationController struct {
	// usualRates and their sum cover the last seconds without a flood, and requestCount the last few samples.
	usualRates                    [rateCounterCount]float64
	usualThroughput, requestCount float64
	busyDuration                  time.Duration

	// The fields below describe the latest flood. It lasts while remaining is positive.
	tenant                   admission.Tenant
	elapsed, remaining       time.Duration
	saturatedRate, otherRate float64
	// limit is 0 while there is none.
	limit float64
}

func (c *isolationController) adjustLimit(sample *loadSample, recentThroughput float64) int64 {
	if c.detectFlood(sample, recentThroughput); c.remaining == 0 {
		c.updateUsualRates(sample)
		c.limit = 0
		return 0
	}
	rate, usualRate := sample.rates[c.tenant%rateCounterCount], c.usualRates[c.tenant%rateCounterCount]
	c.otherRate += (sample.throughput - rate - c.otherRate) / 4
	protectedRate := min(c.otherRate, 2*(c.usualThroughput-usualRate))
	permittedRate := max(minFloodShare*c.saturatedRate, c.saturatedRate-maxDisplacement*protectedRate, usualRateFactor*usualRate)
	// The rate doubles each minute, so a new load that fits is not refused for ever.
	switch permittedRate *= math.Exp2(c.elapsed.Minutes()); {
	case permittedRate >= 0.9*c.saturatedRate:
		c.limit = 0
	case c.limit == 0:
		c.limit = saturatedCapacity / 4
	default:
		ratio := min(max(permittedRate/max(rate, 1), 0.5), 1.5)
		c.limit = min(max(c.limit*ratio, 1), saturatedCapacity)
	}
	return int64(c.limit)
}

func (c *isolationController) detectFlood(sample *loadSample, recentThroughput float64) {
	c.elapsed, c.remaining = min(c.elapsed+adjustmentInterval, time.Hour), max(c.remaining-adjustmentInterval, 0)
	c.requestCount += (float64(sample.used+sample.backlog) - c.requestCount) / 4
	if c.busyDuration += adjustmentInterval; c.requestCount < floodRequestCount {
		c.busyDuration = 0
	}
	index := sample.busiestTenant % rateCounterCount
	hasShareDoubled := sample.rates[index]*c.usualThroughput > 2*c.usualRates[index]*sample.throughput
	if c.remaining > 0 && sample.backlog >= floodRequestCount {
		c.remaining = isolationDuration
	} else if c.remaining == 0 && c.busyDuration >= floodDuration && hasShareDoubled {
		c.tenant, c.saturatedRate, c.otherRate = sample.busiestTenant, recentThroughput, 0
		c.elapsed, c.remaining = 0, isolationDuration
	}
}

func (c *isolationController) updateUsualRates(sample *loadSample) {
	if mayBeFlood := max(c.requestCount, float64(sample.used)) >= floodRequestCount && c.busyDuration < floodDuration; mayBeFlood {
		return
	}
	const smoothing = 64
	c.usualThroughput += (sample.throughput - c.usualThroughput) / smoothing
	for index, rate := range sample.rates {
		c.usualRates[index] += (rate - c.usualRates[index]) / smoothing
	}
}
