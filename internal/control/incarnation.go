package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"ecstore/internal/protocol"
)

// GetIncarnations returns the newest published incarnation of each server that has one (see
// rpc.ServerConfig.Incarnation). The result must not be modified.
func (c *Client) GetIncarnations() map[protocol.NodeID]uint64 { return c.state.Load().incarnations }

// PublishIncarnation tells every process about a boot of node, unless a newer one is known. It retries
// until it succeeds or ctx ends.
func (c *Client) PublishIncarnation(ctx context.Context, node protocol.NodeID, incarnation uint64) {
	operation := putMaximum(incarnationPrefix+strconv.Itoa(int(node)), incarnation)
	for {
		_, err := c.commit(ctx, nil, operation)
		if err == nil || !sleep(ctx, time.Second) {
			return
		}
		slog.Debug("cannot publish the incarnation", "error", err)
	}
}

func (s *state) applyIncarnation(name string, value []byte) error {
	node, nodeErr := strconv.ParseUint(name, 10, 32)
	incarnation, err := strconv.ParseUint(string(value), 10, 64)
	if err = errors.Join(nodeErr, err); err != nil {
		return fmt.Errorf("decode %s%s: %w", incarnationPrefix, name, err)
	}
	s.incarnations[protocol.NodeID(node)] = incarnation
	return nil
}
