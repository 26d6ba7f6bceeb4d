package transfer

import (
	"io"
	"math/rand/v2"
	"time"

	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// An upload that loses servers cannot hand their fragments off, because the proxy no longer has the earlier pieces. The
// other servers do: the Encoder reads the body back from them, and lands it again under another version.

// TruncateFragments sends the current piece as the last one, which makes the fragments of LandLeadingPieces readable. It
// returns those that are acknowledged, once they suffice for Rewind or cannot. Their version must never be committed.
func (e *Encoder) TruncateFragments() (landed protocol.Placements) {
	p := e.pipeline
	if p == nil {
		return landed
	}
	if all, _ := p.getPlacements(); !all.IsRebuildable() {
		return landed
	}
	permit, err := p.cluster.AcquirePiecePermit(p.nodes[:], nil, e.GetPieceLength(), p.client)
	if err != nil {
		return landed
	}
	p.mutex.Lock()
	for slot, indexes := range p.placements {
		if indexes != 0 && p.nodes[slot].HasPieceBacklog() {
			p.placements[slot] = 0
		}
	}
	all := p.placements
	p.mutex.Unlock()
	e.more = false
	p.sendPiece(e, &all, permit)
	for start := time.Now(); ; {
		all, landed = p.getAcknowledged()
		if time.Since(start) > p.cluster.GetTiming().Deadline {
			all = p.findProgressing(all, &landed)
		}
		if landed.IsRebuildable() || !all.IsRebuildable() {
			return landed
		}
		p.awaitReply()
	}
}

func (p *pipeline) getAcknowledged() (all, acknowledged protocol.Placements) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for slot, indexes := range p.placements {
		if p.inFlight[slot] == 0 {
			acknowledged[slot] = indexes
		}
	}
	return p.placements, acknowledged
}

// Rewind returns e to the start of the body, and reports whether it could. landed holds the fragments of LandLeadingPieces
// that end with the current piece. With shouldDiscard, which needs format 2, they are removed once they have been read.
func (e *Encoder) Rewind(landed protocol.Placements, shouldDiscard bool) bool {
	p := e.pipeline
	if p == nil || !landed.IsRebuildable() {
		return false
	}
	// The download verifies the bytes against the checksum that they had when they arrived.
	download := p.openDownload(e, &landed, &protocol.Marker{Size: e.encodedLength, Checksum: e.Checksum})
	reader, writer := io.Pipe()
	go func() {
		err := download.WriteRange(writer, 0, download.marker.Size)
		if download.Close(); shouldDiscard {
			p.discardFragments()
		}
		writer.CloseWithError(err)
	}()
	e.body, e.rewoundBodies = io.MultiReader(reader, e.body), append(e.rewoundBodies, reader)
	e.pipeline, e.next, e.more, e.Checksum, e.encodedLength = nil, e.layout.GetFirstStripe(), true, 0, 0
	return true
}

func (p *pipeline) openDownload(e *Encoder, landed *protocol.Placements, marker *protocol.Marker) *Download {
	d := &Download{account: e.account, marker: marker, layout: e.layout}
	d.streams = Streams{Route: p.route, ControlLane: rpc.LaneInteractive, DataLane: rpc.LaneDownload, cluster: p.cluster}
	copy(d.streams.Nodes[:], p.nodes[:])
	config := fetch.Config{
		Transport: &d.streams, Latency: &d.streams, Partition: p.route.Partition, Epoch: p.route.Assignment.Epoch, Key: p.route.Key,
		Version: p.request.Fragment.Version, Stream: protocol.StreamID(rand.Uint64() | 1),
	}
	// A fragment that is not yet acknowledged is a last resort.
	all, _ := p.getAcknowledged()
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

// discardFragments ignores the outcomes. Repair collects the fragments that remain.
func (p *pipeline) discardFragments() {
	request := p.request
	request.Kind, request.Fragment = protocol.RequestDiscard, protocol.Upload{Version: request.Fragment.Version}
	placements, _ := p.getAcknowledged()
	for slot, indexes := range placements {
		for request.Fragment.Index = range indexes.All() {
			_ = p.nodes[slot].Peer.Notify(rpc.LaneBulk, rpc.Bytes(wire.AppendRequest(nil, &request)))
		}
	}
}
