package client

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control"
	"ecstore/internal/protocol"
)

// ReadWithdrawals returns the recorded withdrawals of node. A restore can lose those that precede a published epoch, so
// it also waits until GetMap is as new as the control plane's map. It fails after the time that Connect waits before it
// uses the cache file.
func (c *Client) ReadWithdrawals(ctx context.Context, node protocol.NodeID) ([]control.Withdrawal, error) {
	ctx, cancel := context.WithTimeout(ctx, cacheFallbackTimeout)
	defer cancel()
	changes, unsubscribe := c.Subscribe()
	defer unsubscribe()
	response, err := c.Commit(ctx, nil, clientv3.OpGet(control.MapVersionKey), clientv3.OpGet(control.FormatWithdrawalPrefix(node), clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	entries := response.Responses[0].GetResponseRange().Kvs
	if len(entries) == 0 {
		return nil, fmt.Errorf("the control plane has no key %s", control.MapVersionKey)
	}
	identity, err := control.DecodeJSON[control.MapIdentity](entries[0].Key, entries[0].Value)
	if err != nil {
		return nil, err
	}
	for c.GetMap().Version < identity.Version {
		select {
		case <-changes:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for map_version=%d: %w", identity.Version, ctx.Err())
		}
	}
	var withdrawals []control.Withdrawal
	for _, entry := range response.Responses[1].GetResponseRange().Kvs {
		withdrawal, err := control.DecodeJSON[control.Withdrawal](entry.Key, entry.Value)
		if err != nil {
			return nil, err
		}
		withdrawals = append(withdrawals, *withdrawal)
	}
	return withdrawals, nil
}
