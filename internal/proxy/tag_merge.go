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
	merge := change.TagMerge{
		Key: request.Key, Tags: request.Tags, Timestamp: request.Timestamp,
		Check: func(current *protocol.State) error { return request.Check(buildInfo(current)) },
	}
	return classifyError(merge.Run(executor{p, request.Client}))
}
