package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

const (
	// readinessSampleSize keeps CheckReady cheap in a large cluster, and right while half of it is down.
	readinessSampleSize = 3 * protocol.SlotCount
	readinessTimeout    = time.Second
)

// ErrTooFewServers is the cause of every error of CheckReady.
var ErrTooFewServers = errors.New("too few storage servers are reachable")

// CheckReady fails unless protocol.VoteQuorum servers answer a ping. With fewer, no request can succeed.
// A higher bar would take all proxies out of service during an outage in which they still serve reads.
func (c *Cluster) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(c.GetMap().Nodes), func(node placement.Node) bool { return node.State.IsLost() })
	sample := rand.Perm(len(nodes))[:min(len(nodes), readinessSampleSize)]
	outcomes := make(chan error, len(sample))
	for _, index := range sample {
		go func() {
			_, err := c.GetNode(nodes[index].ID).Peer.Exchange(ctx, rpc.LaneInteractive, &pingMessage)
			outcomes <- err
		}()
	}
	replyCount := 0
	var lastErr error
	for range sample {
		if err := <-outcomes; err != nil {
			lastErr = err
		} else if replyCount++; replyCount == protocol.VoteQuorum {
			return nil
		}
	}
	return fmt.Errorf("%w: %d of %d answered, and a request needs %d: %v", ErrTooFewServers, replyCount, len(sample), protocol.VoteQuorum, lastErr)
}
