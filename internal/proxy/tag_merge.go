package proxy

import (
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// MergeTags implements object.Store.
func (p *Proxy) MergeTags(request object.TagMergeRequest) error {
	ticket, err := p.admitWrite(request.Key)
	if err != nil {
		return err
	}
	defer ticket.Finish()
	var merged protocol.State
	merge := change.TagMerge{Key: request.Key, Tags: request.Tags, Timestamp: request.Timestamp, Check: func(current *protocol.State) error {
		merged = *current
		return request.Check(buildInfo(current))
	}}
	if err := merge.Commit(executor{p, request.Client}); err != nil || !request.IsVersioned {
		return classifyError(err)
	}
	versions, keys := p.openHistory(request.Key, nil)
	merged.Values[protocol.RegisterTags], merged.ID.Metadata[protocol.RegisterTags], keys.hasTakenEffect = request.Tags, request.Timestamp, true
	return keys.classifyError(versions.SpreadTags(request.Key, &merged))
}
