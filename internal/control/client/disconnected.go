package client

import (
	"context"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
)

// NewDisconnected returns a client for tests, whose clocks do not advance. It panics if it uses etcd.
func NewDisconnected(log *mirror.Log, contents catalog.Contents) *Client {
	c := &Client{Log: log, ReadClocks: func() ClockPair { return ClockPair{} }}
	c.State.Store(&control.State{ClusterMap: &placement.Map{ClusterVersion: format.Latest}, Catalog: contents})
	return c
}

// NewLogFollower is NewDisconnected for a client that uses the system clocks, and can probe log until ctx ends.
func NewLogFollower(ctx context.Context, log *mirror.Log, contents catalog.Contents) *Client {
	c := NewDisconnected(log, contents)
	c.Lifetime, c.servers, c.ReadClocks = ctx, new(rpc.Client), ReadSystemClocks
	return c
}
