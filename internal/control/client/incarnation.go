package client

import (
	"context"
	"log/slog"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/protocol"
)

// GetIncarnations returns the newest published incarnation of each server that has one (see
// rpc.ServerConfig.Incarnation). The result must not be modified.
func (c *Client) GetIncarnations() map[protocol.NodeID]uint64 { return c.State.Load().Incarnations }

// PublishIncarnation tells every process about a boot of node, unless a newer one is known. It retries
// until it succeeds or ctx ends.
func (c *Client) PublishIncarnation(ctx context.Context, node protocol.NodeID, incarnation uint64) {
	operation := control.PutIncarnation(node, incarnation)
	for {
		_, err := c.Commit(ctx, nil, operation)
		if err == nil || !interruptible.Sleep(ctx, time.Second) {
			return
		}
		slog.Debug("cannot publish the incarnation", "error", err)
	}
}

// mergeIncarnations adds to next, a state from etcd, and to etcd the incarnations that a restore has lost.
func (c *Client) mergeIncarnations(next *control.State, known map[protocol.NodeID]uint64) {
	for _, batch := range catalogdb.SplitOperations(control.PutIncarnations(known, next.Incarnations)) {
		if _, err := c.Commit(c.Lifetime, nil, batch...); err != nil {
			slog.Warn("cannot upload the servers' incarnations", "error", err)
			break
		}
	}
	for node, incarnation := range known {
		next.Incarnations[node] = max(next.Incarnations[node], incarnation)
	}
}
