package transfer

import (
	"io"
	"math/rand/v2"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// An upload that loses servers cannot hand their fragments off, because the proxy no longer has the earlier pieces. The
// other servers do: the Encoder reads the body back from them, and lands it again under another version.

// TruncateFragments ends the fragments with the bytes that have been read, which makes the fragments of LandLeadingPieces readable. It
// returns those that are acknowledged, once they suffice for Rewind or cannot. Their version must never be committed.
func (e *Encoder) TruncateFragments() (landed quorum.Placements) {
	p := e.pipeline
	if p == nil {
		return landed
	}
	if p.finishBlocks(e) != nil {
		return landed
	}
	run, last := &coordinator.Run{Attacher: e, ExtendsDeadline: true}, &change.Write{}
	route := run.Prepare(p.cluster, p.route.Key, rpc.LaneBulk, coordinator.PurposeWrite)
	p.mutex.Lock()
	for slot, node := range p.nodes {
		if p.placements[slot] != 0 && (node != run.Nodes[slot] || node.HasPieceBacklog()) {
			p.placements[slot] = 0
		}
	}
	all := p.placements
	p.mutex.Unlock()
	if !all.IsRebuildable() {
		return landed
	}
	permit, err := p.cluster.AcquirePiecePermit(run.Nodes[:], nil, e.GetPieceLength(), p.client)
	if err != nil {
		return landed
	}
	e.more = false
	last.Init(route, change.WriteOptions{Version: p.request.Fragment.Version, Placements: &all, LandOnly: true, IsTruncation: true})
	if run.ExecuteWithPermit(last, permit) != nil {
		return landed
	}
	p.request.Epoch = last.Assignment.Epoch
	return last.GetLanded()
}

// finishBlocks sends pieces until the current one is the last of e.blocks, because each piece of a block has bytes from all over it.
func (p *pipeline) finishBlocks(e *Encoder) error {
	for e.pieceEnd < e.blocks.StripeCount {
		placements, _ := p.getPlacements()
		for slot := range placements.FindServers().All() {
			if p.nodes[slot].HasPieceBacklog() {
				placements[slot] = 0
				p.dropSlot(slot)
			}
		}
		if !placements.IsRebuildable() {
			return protocol.ErrNotLanded
		}
		permit, err := p.cluster.AcquirePiecePermit(p.nodes[:], nil, e.GetPieceLength(), p.client)
		if err != nil {
			return err
		}
		p.sendPiece(e, &placements, permit)
		if err := e.EncodePiece(); err != nil {
			return err
		}
	}
	return nil
}

func (p *pipeline) dropSlot(slot protocol.Slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.placements[slot] = 0
}

// HasLeadingPieces reports whether the present attempt has landed its first piece.
func (e *Encoder) HasLeadingPieces() bool { return e.pipeline != nil }

// AddSlowSlots adds slots to slowSlots, unless handoffs could then not make up for all of them. It reports whether slowSlots has grown.
func (e *Encoder) AddSlowSlots(slots protocol.SlotSet) bool {
	slots |= e.slowSlots
	if e.WaitsForSlowSlots || slots == e.slowSlots || slots.Count() > protocol.MaxUnavailableSlots {
		return false
	}
	e.slowSlots = slots
	return true
}

// Rewind returns e to the start of the body, and reports whether it could. landed holds the fragments of LandLeadingPieces
// that end with the current piece. With shouldDiscard, they are removed once they have been read.
func (e *Encoder) Rewind(landed quorum.Placements, shouldDiscard bool) bool {
	p := e.pipeline
	if p == nil || !landed.IsRebuildable() {
		return false
	}
	// The download verifies the bytes against the checksum that they had when they arrived.
	download := p.openDownload(e, &landed, &protocol.Marker{Size: e.blocks.ObjectOffset + int64(e.blocks.Length), Checksum: e.Checksum})
	reader, writer := io.Pipe()
	go func() {
		err := download.WriteRange(writer, 0, download.marker.Size)
		download.Close()
		if shouldDiscard {
			p.discardFragments()
		}
		writer.CloseWithError(err)
	}()
	e.body, e.rewoundBodies = io.MultiReader(reader, e.body), append(e.rewoundBodies, reader)
	e.pipeline, e.Checksum, e.more, e.endsWithEmptyPiece, e.drainsPieces = nil, 0, true, false, false
	e.blocks, e.pieceEnd = erasure.Span{}, 0
	e.releaseMemory()
	return true
}

func (p *pipeline) openDownload(e *Encoder, landed *quorum.Placements, marker *protocol.Marker) *Download {
	d := &Download{account: e.account, marker: marker, layout: e.layout}
	d.streams = Streams{Route: p.route, ControlLane: rpc.LaneInteractive, DataLane: rpc.LaneDownload, cluster: p.cluster}
	copy(d.streams.Nodes[:], p.nodes[:])
	config := fetch.Config{
		Transport: &d.streams, Latency: &d.streams, Partition: p.route.Partition, Epoch: p.route.Assignment.Epoch, Key: p.route.Key,
		Version: p.request.Fragment.Version, Stream: protocol.StreamID(rand.Uint64() | 1),
	}
	// A fragment that is not yet acknowledged is a last resort.
	all, _ := p.getPlacements()
	for slot := range protocol.AllSlots.All() {
		if indexes := all[slot] | landed[slot]; indexes != 0 {
			config.Slots.Add(slot)
			config.Sources[slot] = fetch.Source{Listed: indexes, RemainingOpens: protocol.MaxRequestsPerSlot}
		}
		if landed[slot] == 0 {
			config.Slow.Add(slot)
		}
	}
	d.Fetcher = fetch.NewFetcher(&config)
	return d
}

// DiscardFragments removes the fragments of LandLeadingPieces, whose version must never be committed.
func (e *Encoder) DiscardFragments() { e.pipeline.discardFragments() }

// discardFragments ignores the outcomes. Repair collects the fragments that remain.
func (p *pipeline) discardFragments() {
	request := p.request
	request.Kind, request.Fragment = protocol.RequestDiscard, protocol.Upload{Version: request.Fragment.Version}
	placements, _ := p.getPlacements()
	for slot, indexes := range placements {
		for request.Fragment.Index = range indexes.All() {
			_ = p.nodes[slot].Peer.Notify(rpc.LaneBulk, rpc.Bytes(wire.AppendRequest(nil, &request)))
		}
	}
}
