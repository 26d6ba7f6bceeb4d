package admission

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	meterStripeCount = 8
	// rateWindow and standingCostWindow are the time constants of a meter.
	rateWindow, standingCostWindow = 200 * time.Millisecond, 1600 * time.Millisecond
)

// meter measures the load of one flow. Its counters are striped, so concurrent requests seldom write the same cache line.
type meter struct {
	stripes [meterStripeCount]meterStripe
	// The results of takeSample. Rates are per second. costRate is admittedRate plus the costs that were added later.
	costRate, admittedRate, viewerRate float64
	// pendingCost is the admitted cost of the waiting and running requests. standingCost follows it down at once, and up within seconds.
	pendingCost, standingCost float64
}

type meterStripe struct {
	_                                                                [64]byte
	pendingCost, finishedCost, addedCost, finishedCount, viewerCount atomic.Int64
}

func (m *meter) chooseStripe() *meterStripe { return &m.stripes[rand.Uint32()%meterStripeCount] }

// takeSample returns the number of requests that have finished in duration, the time since the previous sample.
func (m *meter) takeSample(duration time.Duration) (finishedCount int64) {
	var pendingCost, finishedCost, addedCost, viewerCount int64
	for index := range m.stripes {
		stripe := &m.stripes[index]
		pendingCost += stripe.pendingCost.Load()
		finishedCost += stripe.finishedCost.Swap(0)
		addedCost += stripe.addedCost.Swap(0)
		finishedCount += stripe.finishedCount.Swap(0)
		viewerCount += stripe.viewerCount.Swap(0)
	}
	updateRate := func(rate *float64, count int64) {
		*rate += (float64(count)/duration.Seconds() - *rate) * computeWeight(duration, rateWindow)
	}
	updateRate(&m.costRate, finishedCost+addedCost)
	updateRate(&m.admittedRate, finishedCost)
	updateRate(&m.viewerRate, viewerCount)
	m.pendingCost = float64(pendingCost)
	m.standingCost = min(m.standingCost+(m.pendingCost-m.standingCost)*computeWeight(duration, standingCostWindow), m.pendingCost)
	return finishedCount
}

// computeWeight returns the weight of a sample of duration in a moving average over window.
func computeWeight(duration, window time.Duration) float64 {
	return min(duration.Seconds()/window.Seconds(), 1)
}

// getCostFactor returns the mean ratio of a request's whole cost to its admitted cost.
func (m *meter) getCostFactor() float64 { return max(m.costRate/max(m.admittedRate, 1), 1) }
