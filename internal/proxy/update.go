package proxy

import (
	"math/rand/v2"
	"sync"
	"time"

	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// updateCall is the pooled state of one metadata update.
type updateCall struct {
	run    coordinator.Run
	update protocol.Update
}

var updateCalls = sync.Pool{New: func() any { return new(updateCall) }}

// Recycle implements coordinator.Recycler.
func (c *updateCall) Recycle() { updateCalls.Put(c) }

// UpdateTags implements object.Store.
func (p *Proxy) UpdateTags(key, tags string) error {
	if err := p.writeAdmission.acquire(); err != nil {
		return err
	}
	defer p.writeAdmission.release()
	return p.tagSharer.shareChange(key, func() error {
		_, err := p.updateRegister(key, protocol.UpdateOptions{Register: protocol.RegisterTags, Value: tags}, nil)
		return err
	})
}

// UpdateHeaders implements object.Store.
func (p *Proxy) UpdateHeaders(key string, update func(object.Info) (string, error), advanceDate func(string, time.Time) string) (object.Info, error) {
	if err := p.writeAdmission.acquire(); err != nil {
		return object.Info{}, err
	}
	defer p.writeAdmission.release()
	amendment := protocol.UpdateOptions{Register: protocol.RegisterHeaders}
	info, err := p.updateRegister(key, protocol.UpdateOptions{
		Register:     protocol.RegisterHeaders,
		ComputeValue: func(current *protocol.State) (string, error) { return update(buildInfo(current)) },
	}, func(committed *protocol.Update) {
		if date, isReportable := committed.GetReportableTime(); isReportable {
			state := committed.Result()
			amendment.Amended, amendment.Value = new(state.ID), advanceDate(state.Values[protocol.RegisterHeaders], date)
		}
	})
	if amendment.Amended != nil && amendment.Value != info.Headers {
		// The headers are committed, so a failure only leaves them with their earlier date.
		if amended, err := p.updateRegister(key, amendment, nil); err == nil {
			return amended, nil
		}
	}
	return info, err
}

// updateRegister passes a successful Update to onCommit, unless that is nil.
func (p *Proxy) updateRegister(key string, options protocol.UpdateOptions, onCommit func(*protocol.Update)) (object.Info, error) {
	entry := p.cache.find(key)
	options.Known = entry.getState()
	options.WallNanos, options.Writer = p.getWallNanos(), rand.Uint64()

	call := updateCalls.Get().(*updateCall)
	defer call.run.Release()
	call.run.Recycler = call
	call.update.Init(call.run.Prepare(p.cluster, key, rpc.LaneInteractive, coordinator.PurposeRead), options)
	if err := call.run.Execute(&call.update); err != nil {
		return object.Info{}, classifyError(err)
	}
	if onCommit != nil {
		onCommit(&call.update)
	}
	p.cache.validate(key, entry, call.update.Result())
	return buildInfo(call.update.Result()), nil
}
