package control

import (
	"context"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
)

// newDisconnectedClient returns a client for tests, whose clocks do not advance. It panics if it uses etcd.
func newDisconnectedClient(log *mirror.Log, contents catalog.Contents) *Client {
	c := &Client{log: log, readClocks: func() clockPair { return clockPair{} }}
	c.state.Store(&state{clusterMap: &placement.Map{ClusterVersion: format.Latest}, catalog: contents})
	return c
}

// newLogFollower is newDisconnectedClient for a client that uses the system clocks, and can probe log until ctx ends.
func newLogFollower(ctx context.Context, log *mirror.Log, contents catalog.Contents) *Client {
	c := newDisconnectedClient(log, contents)
	c.lifetime, c.servers, c.readClocks = ctx, new(rpc.Client), readSystemClocks
	return c
}
