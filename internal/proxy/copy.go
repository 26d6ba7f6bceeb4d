package proxy

import (
	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// maxCopyMissRate is near the break-even: relying on a copy takes 5 requests instead of 10, or 14 if there is none.
const maxCopyMissRate = 0.5

// copyPolicy decides read.Options.ExpectsCopy. A read accepts a copy either way, so the rate recovers.
type copyPolicy struct{ missRate sampledMean }

// getCopyPolicy separates the reads of ranges, which are mostly of large objects, from those of tiles.
func (p *Proxy) getCopyPolicy(request *object.GetRequest) *copyPolicy {
	if request.SelectRange != nil {
		return &p.rangeCopies
	}
	return &p.copies
}

func (p *copyPolicy) expectsCopy() bool { return p.missRate.getMean() < maxCopyMissRate }

// observeRead takes a successful read that had a sink.
func (p *copyPolicy) observeRead(call *readCall) {
	known, state := call.entry.getState(), call.read.Result()
	switch {
	case known.IsLive() && !known.Marker.AllowsCopy():
	case !state.IsLive() || call.read.HasReceivedCopy():
		p.missRate.observeValue(0)
	case call.NeedsBytes(*state):
		p.missRate.observeValue(1)
	}
}

// mayHaveCopy excludes the noncurrent versions, which are read too rarely to be worth the space of a whole copy.
func mayHaveCopy(key string) bool { return !object.IsEntryKey(key) }

// maySendCopy reports whether the version of marker gets a whole copy now. A long one is a burden for a link that is slow already.
func (p *Proxy) maySendCopy(marker *protocol.Marker) bool {
	return marker.AllowsCopy() && (marker.Size <= protocol.MaxShortCopySize || p.usesFormat4() && !p.lanes.isSaturated() && !p.cluster.HasSlowPieces())
}

// restoreCopy sends data, the verified result of call, to a copy slot that has asked for it.
func (p *Proxy) restoreCopy(call *readCall, data []byte) {
	if !mayHaveCopy(call.read.Key) {
		return
	}
	request := call.read.BuildCopyLand()
	if request == nil || !p.maySendCopy(call.read.Result().Marker) {
		return
	}
	layout := erasure.NewLayout(call.read.Result().Marker)
	stripe, size := layout.GetFirstStripe(), int(layout.GetFragmentSize())
	memory := buffer.Get(protocol.SlotCount * size)
	defer buffer.Put(memory)
	fragments := erasure.SplitChunks(memory)
	stripe.Encode(&fragments, data)
	request.Fragment.Data = memory[:protocol.DataFragmentCount*size]
	if call.run.Nodes[request.Fragment.Index].Peer.Notify(p.lanes.chooseLane(int64(len(data))), rpc.Bytes(wire.AppendRequest(nil, request))) == nil {
		p.metrics.restoredCopies.Inc()
	}
}
