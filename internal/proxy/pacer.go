package proxy

import (
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

const (
	// Bulk work yields from a delay of viewerDelay, if there are minViewerRate reads of tiles a second.
	viewerDelay   = 250 * time.Microsecond
	minViewerRate = 100
	// However slow the replies are, bulk uploads get minUploadRate bytes a second, and listings minListingRate entries.
	minUploadRate, minListingRate = 64 << 20, 10_000
	uploadQuantum, listingQuantum = 4 << 20, 2048
	// An uploaded byte costs at least uploadCostFactor times as much as a byte that is read. Uploads that cost less
	// than the reads of tiles are not the main cause of their latency, and are not paced. See journal/admission.md.
	uploadCostFactor = 4
)

// pacer lowers the rate of one kind of bulk work while that delays the reads of tiles.
type pacer struct {
	minRate float64
	limiter *rate.Limiter
	// turn allows one reservation at a time, so buckets alternate and a change of the rate takes effect at once.
	turn     *admission.Semaphore
	consumed atomic.Int64

	// Only adjustRate uses these.
	recentRate, recentExemptRate float64
	baseLatency                  time.Duration
}

func newPacer(minRate float64, quantum int) *pacer {
	turn := admission.NewSemaphore(admission.Config{Capacity: 1, Policy: admission.Policy{Target: time.Second}})
	return &pacer{minRate: minRate, limiter: rate.NewLimiter(rate.Inf, quantum), turn: turn}
}

// waitForShare charges amount, up to the quantum, to the bucket of key.
func (p *pacer) waitForShare(key string, amount int) {
	if request := (admission.Request{Tenant: object.GetTenant(key), HasStarted: true}); p.isLimited() && p.turn.Acquire(request) == nil {
		time.Sleep(p.limiter.ReserveN(time.Now(), min(amount, p.limiter.Burst())).Delay())
		p.turn.Release(request)
	}
	p.consumed.Add(int64(amount))
}

func (p *pacer) isLimited() bool { return p.limiter.Limit() != rate.Inf }

// adjustRate keeps the limit at or above both minRate and the moving average of exemptRate.
func (p *pacer) adjustRate(sample *loadSample, exemptRate float64) {
	p.recentRate += (sample.takeRate(&p.consumed) - p.recentRate) / 8
	p.recentExemptRate += (exemptRate - p.recentExemptRate) / 8
	limit, minRate := float64(p.limiter.Limit()), max(p.minRate, p.recentExemptRate)
	if p.recentRate < minRate*5/4 {
		// This work is too little to cause the latency.
		p.baseLatency += (sample.replyLatency - p.baseLatency) / 128
	}
	if p.baseLatency = min(p.baseLatency, sample.replyLatency); sample.replyLatency > 2*p.baseLatency+viewerDelay && sample.tileReadRate >= minViewerRate {
		limit = max(min(limit, 2*p.recentRate)*3/4, minRate)
	} else if limit += limit / 16; limit > 4*max(p.recentRate, minRate) {
		limit = float64(rate.Inf)
	}
	p.limiter.SetLimit(rate.Limit(limit))
}

// pacedBody reads the body of a bulk upload. It waits once per uploadQuantum, because concurrent uploads that
// took turns at each read would all finish at the same moment.
type pacedBody struct {
	io.Reader
	pacer *pacer
	key   string
	// Of the unread bytes, permittedBytes have been waited for and pendingBytes have not.
	permittedBytes, pendingBytes int64
}

func (b *pacedBody) Read(data []byte) (int, error) {
	if b.permittedBytes <= 0 {
		quantum := min(b.pendingBytes, uploadQuantum)
		b.permittedBytes, b.pendingBytes = b.permittedBytes+quantum, b.pendingBytes-quantum
		b.pacer.waitForShare(b.key, int(quantum))
	}
	count, err := b.Reader.Read(data)
	b.permittedBytes -= int64(count)
	return count, err
}
