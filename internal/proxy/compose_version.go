package proxy

import (
	"errors"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/history"
)

// composeVersion runs the completion of a request with Versioning. A failed condition leaves the upload open for the next attempt.
func (p *Proxy) composeVersion(request *object.ComposeRequest, completion change.Completion) error {
	if completion.Condition != nil {
		return p.publishVersion(request, completion, *request.Versioning)
	}
	versioning := *request.Versioning
	isOverwritten, err := completion.YieldToOverwrite(func(head *protocol.State) bool {
		return (versioning.WritesNull || versioning.Interval > 0) && head.GetEnvelope().HistoryID.IsNull() == versioning.WritesNull
	})
	if isOverwritten {
		versioning.Interval = 0 // A retry that has to follow a later write keeps it.
	}
	if err == nil {
		err = p.publishVersion(request, completion, versioning)
	}
	if errors.Is(err, change.ErrReplaced) {
		return nil
	}
	return classifyError(err)
}

func (p *Proxy) publishVersion(request *object.ComposeRequest, completion change.Completion, versioning object.Versioning) error {
	versions, keys := p.openHistory(request.Key, nil)
	var published *protocol.State
	id, err := versions.Replace(history.Replacement{
		// A repeated request finds its own object as the head, which must not be archived.
		Versioning: versioning, Condition: completion.Condition, IsWriteCheap: true,
		Write: func(condition *change.Condition) error {
			attempt := completion
			attempt.Condition, condition.GetDate = condition, completion.GetDate
			err := attempt.Run()
			published, keys.hasTakenEffect = attempt.GetPublished(), err == nil
			return err
		},
	})
	if err != nil {
		return keys.classifyError(err)
	}
	if published.IsLive() {
		id = published.GetEnvelope().HistoryID
	}
	request.ReportID(id)
	return nil
}
