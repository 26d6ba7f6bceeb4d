package proxy

import (
	"ecstore/internal/coordinator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/rpc"
)

// Delete implements object.Store.
func (p *Proxy) Delete(key string, client object.Client) error {
	return p.writeTombstone(key, generateVersionID(), client)
}

func (p *Proxy) writeTombstone(key string, version protocol.VersionID, client object.Client) error {
	ticket, err := p.admitWrite(key)
	if err != nil {
		return err
	}
	defer ticket.Finish()
	run, operation := &coordinator.Run{}, &change.Delete{}
	operation.Init(run.Prepare(p.cluster, key, rpc.LaneInteractive, coordinator.PurposeWrite), version, p.getOrigin(client))
	err = run.Execute(operation)
	p.cache.remove(key)
	return classifyError(err)
}

// DeleteIf implements object.Store.
func (p *Proxy) DeleteIf(key string, condition object.Condition, client object.Client) error {
	converted := convertCondition(&condition)
	ticket, err := p.admitWrite(key)
	if err != nil {
		return err
	}
	defer ticket.Finish()
	defer p.conditionalQueue.enter(key)()
	run := new(coordinator.Run)
	options := change.WriteOptions{Version: generateVersionID(), Origin: p.getOrigin(client), Condition: converted}
	err = run.Execute(change.NewConditionalChange(run.Prepare(p.cluster, key, rpc.LaneInteractive, coordinator.PurposeUpdate), options))
	if err == nil {
		p.cache.remove(key)
	}
	return classifyError(err)
}
