package proxy

import (
	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

// List implements object.Store.
func (p *Proxy) List(request object.ListRequest) (object.ListPage, error) {
	if err := p.operations.waitForTurn(request.Prefix, admission.PriorityListing, listingCost); err != nil {
		return object.ListPage{}, err
	}
	page, err := p.lister.List(request)
	// A page asks every server, and its cost is known only now.
	p.operations.paceFlow(request.Prefix, admission.PriorityListing, int64(len(page.Entries)+len(p.cluster.GetMap().Nodes))/entriesPerCost)
	return page, classifyError(err)
}
