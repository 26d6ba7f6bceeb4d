package proxy

import (
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/rpc"
)

const (
	// An upload of up to maxInteractiveUpload shares the connections, and so the batches, of reads. For
	// saturationDuration after an upload has found maxUnsentBytes waiting on one of them, maxSaturatedUpload applies instead, and every upload
	// waits for a coordinator.PiecePermit.
	maxInteractiveUpload, maxSaturatedUpload = 128 << 10, 8 << 10
	maxUnsentBytes                           = 64 << 10
	saturationDuration                       = 5 * time.Second
	// A busy proxy also finds a backlog whenever a server has waited a few milliseconds for a processor, and the other lane
	// costs a tenth more CPU time. So within each sampleWindow, every samplesPerBacklog uploads of the previous one
	// that found no backlog excuse one that does. A single saturated link of 14 exceeds that share.
	sampleWindow      = 250 * time.Millisecond
	samplesPerBacklog = 64
)

// lanePolicy keeps the requests of reads from waiting behind the bytes of uploads.
type lanePolicy struct {
	// saturationEnd is nil until a connection has had a backlog.
	saturationEnd atomic.Pointer[time.Time]

	// mutex guards the fields below, which describe the sampleWindow that ends at windowEnd.
	mutex     sync.Mutex
	windowEnd time.Time
	// clearCount uploads have found no backlog, and toleratedCount more may find one.
	clearCount, toleratedCount int
}

func (p *lanePolicy) isSaturated() bool {
	end := p.saturationEnd.Load()
	return end != nil && time.Now().Before(*end)
}

func (p *lanePolicy) chooseLane(size int64) rpc.Lane {
	if size > maxInteractiveUpload || size > maxSaturatedUpload && p.isSaturated() {
		return rpc.LaneBulk
	}
	return rpc.LaneInteractive
}

// observeUpload precedes an upload on lane. peer is one of its servers.
func (p *lanePolicy) observeUpload(lane rpc.Lane, peer interface{ CountUnsentBytes(rpc.Lane) int }) {
	if lane != rpc.LaneInteractive {
		return
	}
	hasBacklog, now := peer.CountUnsentBytes(lane) > maxUnsentBytes, time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceWindowLocked(now)
	switch {
	case !hasBacklog:
		p.clearCount++
	case p.toleratedCount > 0:
		p.toleratedCount--
	default:
		p.saturationEnd.Store(new(now.Add(saturationDuration)))
	}
}

func (p *lanePolicy) advanceWindowLocked(now time.Time) {
	if now.Before(p.windowEnd) {
		return
	}
	p.toleratedCount = 0
	if now.Sub(p.windowEnd) < sampleWindow {
		p.toleratedCount = p.clearCount / samplesPerBacklog
	}
	p.windowEnd, p.clearCount = now.Add(sampleWindow), 0
}
