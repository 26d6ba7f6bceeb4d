package client

import (
	"context"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/protocol"
)

// RegisterServer tells the control plane, until ctx ends or the upgrade has finished, that node runs
// this program. getMinVersion returns the version below which it durably refuses clients, and takeOldClient is
// rpc.Server.TakeOldClient.
func (c *Client) RegisterServer(ctx context.Context, node protocol.NodeID, getMinVersion func() format.Version, takeOldClient func() string) {
	c.MaintainRegistration(ctx, control.FormatStorageKey(node), func() (_, _ format.Version) { return c.GetClusterVersion(), getMinVersion() }, takeOldClient)
}

func (c *Client) registerProxy() {
	c.MaintainRegistration(c.Lifetime, control.FormatProxyKey(c.InstanceID), func() (_, _ format.Version) { return c.GetClusterVersion(), format.Version1 }, func() string { return "" })
}

// GetRequiredVersion returns the version below which a server must refuse its clients. It reaches a
// new version before the cluster version does.
func (c *Client) GetRequiredVersion() format.Version {
	current := c.State.Load()
	return max(current.RequiredVersion, current.ClusterMap.ClusterVersion)
}
