package proxy

import (
	"math/rand/v2"

	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// updateCall is the pooled state of one metadata update.
type updateCall struct {
	shard   *shard
	key     string
	options protocol.UpdateOptions
	run     coordinator.Run
	update  protocol.Update
}

// BuildOperation implements coordinator.Builder.
func (c *updateCall) BuildOperation() protocol.Operation {
	c.update.Init(c.run.Prepare(c.shard.cluster, c.key, rpc.LaneInteractive, coordinator.PurposeRead), c.options)
	return &c.update
}

// Recycle implements coordinator.Recycler.
func (c *updateCall) Recycle() { c.shard.updateCalls.Put(c) }

// UpdateTags implements object.Store.
func (p *Proxy) UpdateTags(key, tags string) error {
	_, err := p.updateRegister(key, protocol.UpdateOptions{Register: protocol.RegisterTags, Value: tags})
	return err
}

// UpdateHeaders implements object.Store.
func (p *Proxy) UpdateHeaders(key string, update func(object.Info) (string, error)) (object.Info, error) {
	return p.updateRegister(key, protocol.UpdateOptions{
		Register:     protocol.RegisterHeaders,
		ComputeValue: func(current *protocol.State) (string, error) { return update(buildInfo(current)) },
	})
}

func (p *Proxy) updateRegister(key string, options protocol.UpdateOptions) (object.Info, error) {
	if err := p.writeAdmission.enter(); err != nil {
		return object.Info{}, err
	}
	defer p.writeAdmission.leave()
	entry := p.cache.find(key)
	options.Known, options.SpareVotes = entry.getState(), spareVotes
	options.WallNanos, options.Writer = p.getWallNanos(), rand.Uint64()

	call := p.chooseShard().updateCalls.Get().(*updateCall)
	defer call.run.Release()
	call.key, call.options = key, options
	if err := call.run.Submit(call.shard.cluster, call); err != nil {
		return object.Info{}, classifyError(err)
	}
	p.cache.validate(key, entry, call.update.Result())
	return buildInfo(call.update.Result()), nil
}
