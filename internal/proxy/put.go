package proxy

import (
	"bytes"
	"math/rand/v2"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/transfer"
)

// writeCall is the pooled state of one write.
type writeCall struct {
	shard   *shard
	key     string
	lane    rpc.Lane
	options protocol.WriteOptions
	// pieceNodes holds the servers that have the leading pieces of a large object.
	pieceNodes *[protocol.SlotCount]*coordinator.Node
	encoder    transfer.Encoder
	run        coordinator.Run
	write      protocol.Write
}

// BuildOperation implements coordinator.Builder. The Write lands the last piece and commits.
func (c *writeCall) BuildOperation() protocol.Operation {
	route := c.run.Prepare(c.shard.cluster, c.key, c.lane, coordinator.PurposeWrite)
	for slot, node := range &c.run.Nodes {
		if c.pieceNodes != nil && c.pieceNodes[slot] != node {
			c.options.Placements[slot] = 0 // The slot moved during the upload.
		}
	}
	c.write.Init(route, c.options)
	return &c.write
}

// Recycle implements coordinator.Recycler.
func (c *writeCall) Recycle() { c.shard.writeCalls.Put(c) }

// Put implements object.Store.
func (p *Proxy) Put(request object.PutRequest) (object.Info, error) {
	if err := p.writeAdmission.enter(); err != nil {
		return object.Info{}, err
	}
	defer p.writeAdmission.leave()
	marker := &protocol.Marker{Size: request.Size, Seed: rand.Uint64()}
	if part := request.Part; part.Number > 0 {
		marker.Seed = part.UploadSeed
		marker.Parts = []protocol.PartRun{{FirstNumber: uint32(part.Number), Count: 1, Size: request.Size}}
	}
	call := p.chooseShard().writeCalls.Get().(*writeCall)
	if err := call.encoder.Open(p.budget, erasure.NewLayout(marker), request.Body); err != nil {
		return object.Info{}, err
	}
	call.key, call.pieceNodes = request.Key, nil
	call.options = protocol.WriteOptions{Version: generateVersionID(), Marker: marker}
	call.options.Values[protocol.RegisterHeaders], call.options.Values[protocol.RegisterTags] = request.Headers, request.Tags
	if err := call.receiveBody(&request); err != nil {
		call.encoder.Close()
		return object.Info{}, classifyError(err)
	}
	defer call.run.Release()
	defer call.encoder.Close()
	call.options.WallNanos = p.getWallNanos()
	if err := call.commitVersion(); err != nil {
		return object.Info{}, classifyError(err)
	}
	// A key that is being read here would otherwise cost its next read a second round.
	if state := call.write.Result(); transfer.IsInline(marker) && p.cache.find(request.Key) != nil {
		p.cache.insert(request.Key, state, bytes.Clone(call.encoder.GetLastStripe()), true)
	}
	return buildInfo(call.write.Result()), nil
}

// receiveBody reads the whole body, lands all its pieces but the last, and completes the marker. No
// server acknowledges a fragment before Finish accepts the body.
func (c *writeCall) receiveBody(request *object.PutRequest) error {
	err := c.encoder.EncodePiece()
	if err == nil && c.encoder.HasMore() {
		c.options.Placements = new(protocol.Placements)
		c.pieceNodes, *c.options.Placements, err = c.encoder.LandLeadingPieces(c.shard.cluster, c.key, c.options.Version)
	}
	if err != nil {
		return err
	}
	c.options.Marker.Checksum = c.encoder.Checksum
	c.options.Marker.Attributes, err = request.Finish(c.encoder.Checksum)
	return err
}

func (c *writeCall) commitVersion() error {
	if transfer.IsInline(c.options.Marker) {
		c.lane = rpc.LaneInteractive
		return c.run.Submit(c.shard.cluster, c)
	}
	c.lane = rpc.LaneBulk
	return c.run.Execute(c.BuildOperation())
}

// Delete implements object.Store.
func (p *Proxy) Delete(key string) error {
	if err := p.writeAdmission.enter(); err != nil {
		return err
	}
	defer p.writeAdmission.leave()
	run, operation := &coordinator.Run{}, &protocol.Delete{}
	operation.Init(run.Prepare(p.chooseShard().cluster, key, rpc.LaneInteractive, coordinator.PurposeWrite), generateVersionID(), p.getWallNanos())
	err := run.Execute(operation)
	p.cache.remove(key)
	return classifyError(err)
}
