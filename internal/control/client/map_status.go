package client

import (
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// HandleMapStatusRequest answers wire.MessageMapStatus on a storage server. It first syncs the cache file, which the
// server otherwise writes with a delay, so that the reported map outlasts a crash.
func (c *Client) HandleMapStatusRequest(call rpc.Call, _ []byte) {
	go func() {
		c.CacheMutex.Lock()
		current := c.State.Load()
		err := c.writeCacheLocked(current)
		c.CacheMutex.Unlock()
		status := wire.MapStatus{MapVersion: current.ClusterMap.Version, MembershipToken: current.MembershipToken}
		if err != nil {
			status.WriteError = err.Error()
		}
		call.Reply(rpc.Bytes(wire.AppendMapStatusReply(nil, status)))
	}()
}
