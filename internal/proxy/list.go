package proxy

import (
	"ecstore/internal/base/admission"
	"ecstore/internal/object"
)

// PaceListing returns when the limit of the named bucket's listings allows another. A caller must hold no shared resource:
// the requests that queued for it would be missing from the flow's queue, which determines the guaranteed rate.
func (p *Proxy) PaceListing(bucketName string, client object.Client) error {
	return p.paceFlow(bucketName, admission.PriorityListing, minPageCost, client)
}

// List implements object.Store. It charges the page to the flow of PaceListing, and does not wait for that flow.
func (p *Proxy) List(request object.ListRequest) (object.ListPage, error) {
	page, err := p.lister.List(request)
	// A page asks every server, and its cost is known only now.
	pageCost := int64(len(page.Entries)+len(p.cluster.GetMap().Nodes)) / entriesPerCost
	p.limiter.DeferCost(admission.Request{Tenant: object.GetTenant(request.Prefix), Priority: admission.PriorityListing, Cost: pageCost - minPageCost})
	return page, classifyError(err)
}
