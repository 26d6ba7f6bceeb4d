// Package testloop gives the servers of a test process an event loop, as those of the product have.
package testloop

import "ecstore/internal/base/eventloop"

// Pool has one loop, so that a task which blocks it stops every server. A test in virtual time must use nil instead.
var Pool = new(eventloop.Pool)

func init() {
	if err := Pool.Grow(1); err != nil {
		panic(err)
	}
}
