package client

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
)

// IsMapCurrent reports whether GetMap is at least as new as the control plane's map was at the call. It waits for
// that as long as Connect waits before it uses the cache file.
func (c *Client) IsMapCurrent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, cacheFallbackTimeout)
	defer cancel()
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	response, err := c.Commit(ctx, nil, clientv3.OpGet(control.MapVersionKey))
	if err != nil {
		return false
	}
	entries := response.Responses[0].GetResponseRange().Kvs
	if len(entries) == 0 {
		return false
	}
	identity, err := control.DecodeJSON[control.MapIdentity](entries[0].Key, entries[0].Value)
	if err != nil {
		return false
	}
	for c.GetMap().Version < identity.Version {
		select {
		case <-changes:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
