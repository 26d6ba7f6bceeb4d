package proxy

import (
	"sync"

	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/rpc"
)

// updateCall is the pooled state of one metadata update.
type updateCall struct {
	run    coordinator.Run
	update change.Update
	// entryMemory may back the marker of update.
	entryMemory cacheEntry
}

var updateCalls = sync.Pool{New: func() any { return new(updateCall) }}

// Recycle implements coordinator.Recycler.
func (c *updateCall) Recycle() { updateCalls.Put(c) }

// UpdateTags implements object.Store.
func (p *Proxy) UpdateTags(key, tags string, client object.Client) error {
	ticket, err := p.admitWrite(key)
	if err != nil {
		return err
	}
	defer ticket.Finish()
	return p.tagSharer.shareChange(key, client, func(client object.Client) error { return p.executeTagUpdate(key, tags, client) })
}

func (p *Proxy) executeTagUpdate(key, tags string, client object.Client) error {
	call := updateCalls.Get().(*updateCall)
	entry, _ := p.cache.loadEntry(key, &call.entryMemory, false)
	defer call.run.Release()
	call.run.Recycler = call
	call.update.Init(call.run.Prepare(p.cluster, key, rpc.LaneInteractive, coordinator.PurposeUpdate), change.UpdateOptions{
		Origin: p.getOrigin(client), Register: protocol.RegisterTags, Value: tags, Known: entry.getState(), Writer: p.generateTagWriter(key),
	})
	update, err := &call.update, call.run.Execute(&call.update)
	if change.NeedsContinuation(err) {
		call.run.Recycler = nil // The further operations may refer to entryMemory for longer than the run lasts.
		update, err = change.ContinueUpdate(executor{p, client}, key, update)
	}
	if err != nil {
		return classifyError(err)
	}
	p.cache.validate(key, entry, update.Result())
	return nil
}

// UpdateMetadata implements object.Store.
func (p *Proxy) UpdateMetadata(request object.MetadataRequest) (object.Info, error) {
	ticket, err := p.admitWrite(request.Key)
	if err != nil {
		return object.Info{}, err
	}
	defer ticket.Finish()
	selfCopy := change.SelfCopy{
		Key: request.Key, AdvanceDate: request.AdvanceDate, IsAmendment: request.IsAmendment, KeepsAge: request.KeepsAge,
		Tags: request.Tags, ChecksumRegister: request.ChecksumRegister,
		ComputeHeaders: func(current *protocol.State) (string, error) { return request.ComputeHeaders(buildInfo(current)) },
	}
	state, err := selfCopy.Run(executor{p, request.Client})
	if err != nil {
		return object.Info{}, classifyError(err)
	}
	return buildInfo(state), nil
}
