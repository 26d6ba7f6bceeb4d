package proxy

import (
	"sync/atomic"
	"time"

	"ecstore/internal/rpc"
)

const (
	// An upload of up to maxInteractiveUpload shares the connections, and so the batches, of reads. For
	// saturationDuration after one of them has had maxUnsentBytes waiting, maxSaturatedUpload applies instead, and every upload
	// waits for a coordinator.PiecePermit.
	maxInteractiveUpload, maxSaturatedUpload = 128 << 10, 8 << 10
	maxUnsentBytes                           = 64 << 10
	saturationDuration                       = 5 * time.Second
)

// lanePolicy keeps the requests of reads from waiting behind the bytes of uploads.
type lanePolicy struct {
	// saturationEnd is nil until a connection has had a backlog.
	saturationEnd atomic.Pointer[time.Time]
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
	if lane == rpc.LaneInteractive && peer.CountUnsentBytes(lane) > maxUnsentBytes {
		p.saturationEnd.Store(new(time.Now().Add(saturationDuration)))
	}
}
