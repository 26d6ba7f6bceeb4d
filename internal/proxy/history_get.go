package proxy

import (
	"errors"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/history"
)

// GetVersion implements object.VersionStore.
func (p *Proxy) GetVersion(request object.GetRequest, id object.HistoryID) (object.Object, error) {
	versions, keys := p.openHistory(request.Key, nil)
	g := versionGet{proxy: p, request: request, id: id, maySkipCommit: !mutation.IsDisabled("a read by ID commits no other version")}
	_, err := versions.Search(id, g.lookUpKey)
	// A confirmed entry has all acknowledged tags, whichever version is current. Without one, the uncommitted head may have dropped the
	// version, which another read could still find.
	if errors.Is(err, protocol.ErrNotFound) && g.hasSkippedCommit && !mutation.IsDisabled("a version is absent only beside a committed head") {
		g.maySkipCommit = false
		if head, headErr := g.lookUpKey(request.Key); headErr != nil || head != nil && history.Selects(id, head) {
			err = headErr
		}
	}
	if err != nil {
		g.result.Close()
		return object.Object{BackendRequests: g.requestCount}, keys.classifyError(err)
	}
	g.result.BackendRequests = g.requestCount
	return g.result, g.err
}

// versionGet is the state of one GetVersion.
type versionGet struct {
	proxy   *Proxy
	request object.GetRequest
	id      object.HistoryID
	// maySkipCommit spares the read of a hot head the write-back of another version, which would leave too few requests for the entry.
	maySkipCommit, hasSkippedCommit bool
	// result and err are those of the latest Get, and requestCount is the sum for all.
	result       object.Object
	err          error
	requestCount int
}

// lookUpKey is a history.Lookup.
func (g *versionGet) lookUpKey(key string) (*object.Info, error) {
	g.result.Close()
	request := g.request
	// A condition costs a round of votes before the fetch, and an entry rarely has bytes that are not needed.
	if request.Key = key; key == g.request.Key || request.NeedsBody != nil {
		request.NeedsBody = func(info object.Info) bool {
			return history.Selects(g.id, &info) && (g.request.NeedsBody == nil || g.request.NeedsBody(omitRenewal(key, info)))
		}
	}
	if g.maySkipCommit {
		request.AcceptsUncommitted = func(info object.Info, isVersionCommitted bool) bool {
			isOther := key == g.request.Key && !history.Selects(g.id, &info)
			g.hasSkippedCommit = g.hasSkippedCommit || isOther && !isVersionCommitted
			return isOther
		}
	}
	g.result, g.err = g.proxy.Get(request)
	g.requestCount += g.result.BackendRequests
	if hidden, isHidden := errors.AsType[*object.HiddenError](g.err); isHidden {
		return &hidden.Info, nil
	} else if errors.Is(g.err, object.ErrNotFound) {
		return nil, nil
	}
	g.result.Info = omitRenewal(key, g.result.Info)
	return &g.result.Info, g.err
}

// omitRenewal returns info without the stored time of an entry, which would keep the version's own date from validating it.
func omitRenewal(key string, info object.Info) object.Info {
	if object.IsEntryKey(key) {
		info.StoredTime = time.Time{}
	}
	return info
}
