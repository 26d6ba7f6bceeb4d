package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/protocol"
)

// GetIncarnations returns the newest published incarnation of each server that has one (see
// rpc.ServerConfig.Incarnation). The result must not be modified.
func (c *Client) GetIncarnations() map[protocol.NodeID]uint64 { return c.state.Load().incarnations }

// PublishIncarnation tells every process about a boot of node, unless a newer one is known. It retries
// until it succeeds or ctx ends.
func (c *Client) PublishIncarnation(ctx context.Context, node protocol.NodeID, incarnation uint64) {
	operation := putIncarnation(node, incarnation)
	for {
		_, err := c.commit(ctx, nil, operation)
		if err == nil || !sleep(ctx, time.Second) {
			return
		}
		slog.Debug("cannot publish the incarnation", "error", err)
	}
}

func putIncarnation(node protocol.NodeID, incarnation uint64) clientv3.Op {
	return putMaximum(incarnationPrefix+strconv.Itoa(int(node)), incarnation)
}

// putIncarnations returns the operations that publish those of incarnations that are newer than published.
func putIncarnations(incarnations, published map[protocol.NodeID]uint64) (operations []clientv3.Op) {
	for node, incarnation := range incarnations {
		if incarnation > published[node] {
			operations = append(operations, putIncarnation(node, incarnation))
		}
	}
	return operations
}

// mergeIncarnations adds to next, a state from etcd, and to etcd the incarnations that a restore has lost.
func (c *Client) mergeIncarnations(next *state, known map[protocol.NodeID]uint64) {
	for _, batch := range splitOperations(putIncarnations(known, next.incarnations)) {
		if _, err := c.commit(c.lifetime, nil, batch...); err != nil {
			slog.Warn("cannot upload the servers' incarnations", "error", err)
			break
		}
	}
	for node, incarnation := range known {
		next.incarnations[node] = max(next.incarnations[node], incarnation)
	}
}

func (s *state) applyIncarnation(name string, value []byte) error {
	node, nodeErr := strconv.ParseUint(name, 10, 32)
	incarnation, err := strconv.ParseUint(string(value), 10, 64)
	if err = errors.Join(nodeErr, err); err != nil {
		return fmt.Errorf("decode %s%s: %w", incarnationPrefix, name, err)
	}
	s.incarnations[protocol.NodeID(node)] = max(incarnation, s.incarnations[protocol.NodeID(node)])
	return nil
}
