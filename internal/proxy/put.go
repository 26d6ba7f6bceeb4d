package proxy

import (
	"math/rand/v2"
	"sync"

	"ecstore/internal/buffer"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/transfer"
)

// writeCall is the pooled state of one write.
type writeCall struct {
	run     coordinator.Run
	write   protocol.Write
	encoder transfer.Encoder
}

var writeCalls = sync.Pool{New: func() any { return new(writeCall) }}

// Recycle implements coordinator.Recycler.
func (c *writeCall) Recycle() { writeCalls.Put(c) }

// Put implements object.Store.
func (p *Proxy) Put(request object.PutRequest) (object.Info, error) {
	if err := p.writeAdmission.acquire(); err != nil {
		return object.Info{}, err
	}
	defer p.writeAdmission.release()
	marker := &protocol.Marker{Size: request.Size, Seed: rand.Uint64()}
	if part := request.Part; part.Number > 0 {
		marker.Seed = part.UploadSeed
		marker.Parts = []protocol.PartRun{{FirstNumber: uint32(part.Number), Count: 1, Size: request.Size}}
	}
	budget := p.streamBudget
	if transfer.IsInline(marker) {
		budget = p.inlineBudget
	}
	call := writeCalls.Get().(*writeCall)
	call.encoder.Open(budget, erasure.NewLayout(marker), request.Body)
	options := protocol.WriteOptions{Version: generateVersionID(), Marker: marker, DateHeaders: request.DateHeaders, AwaitsAllSlots: request.Part.Number > 0}
	options.Values[protocol.RegisterHeaders], options.Values[protocol.RegisterTags] = request.Headers, request.Tags
	if err := p.prepareWrite(call, &request, options); err != nil {
		call.encoder.Close()
		return object.Info{}, classifyError(err)
	}
	defer call.run.Release()
	defer call.encoder.Close()
	if err := call.run.Execute(&call.write); err != nil {
		return object.Info{}, classifyError(err)
	}
	// A key that is being read here would otherwise cost its next read a second round.
	if state := call.write.Result(); transfer.IsInline(marker) && p.cache.find(request.Key) != nil {
		p.cache.insert(request.Key, state, buffer.NewShared(call.encoder.GetLastStripe()))
	}
	return buildInfo(call.write.Result()), nil
}

// prepareWrite reads the whole body, lands all its pieces but the last, and sets up the Write that
// lands the last one and commits. No server acknowledges a fragment before Finish accepts the body.
func (p *Proxy) prepareWrite(call *writeCall, request *object.PutRequest, options protocol.WriteOptions) error {
	encoder := &call.encoder
	err := encoder.EncodePiece()
	var pieceNodes *[protocol.SlotCount]*coordinator.Node
	if err == nil && encoder.HasMore() {
		options.Placements = new(protocol.Placements)
		pieceNodes, *options.Placements, err = encoder.LandLeadingPieces(p.cluster, request.Key, options.Version)
	}
	if err != nil {
		return err
	}
	options.Marker.Checksum = encoder.Checksum
	if options.Marker.Attributes, err = request.Finish(encoder.Checksum); err != nil {
		return err
	}
	lane := rpc.LaneBulk
	if transfer.IsInline(options.Marker) {
		lane = rpc.LaneInteractive
	}
	call.run.Attacher, call.run.Recycler = encoder, call
	route := call.run.Prepare(p.cluster, request.Key, lane, coordinator.PurposeWrite)
	for slot, node := range &call.run.Nodes {
		if pieceNodes != nil && pieceNodes[slot] != node {
			options.Placements[slot] = 0 // The slot moved during the upload.
		}
	}
	options.WallNanos = p.getWallNanos()
	call.write.Init(route, options)
	return nil
}
