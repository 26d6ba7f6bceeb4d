package proxy

import "ecstore/internal/object"

// List implements object.Store.
func (p *Proxy) List(request object.ListRequest) (object.ListPage, error) {
	page, err := p.lister.List(request)
	return page, classifyError(err)
}
