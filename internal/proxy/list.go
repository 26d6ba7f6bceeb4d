package proxy

import (
	"errors"

	"ecstore/internal/object"
)

// List implements object.Store.
func (p *Proxy) List(object.ListRequest) (object.ListPage, error) {
	return object.ListPage{}, errors.ErrUnsupported
}
