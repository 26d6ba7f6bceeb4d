package coordinator

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"time"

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
	nodes := c.sampleHolders()
	replyCount := 0
	var lastErr error
	for _, err := range c.pingNodes(ctx, nodes) {
		if err != nil {
			lastErr = err
		} else {
			replyCount++
			if replyCount == protocol.VoteQuorum {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: %d of %d answered, and a request needs %d: %v", ErrTooFewServers, replyCount, len(nodes), protocol.VoteQuorum, lastErr)
}

// CheckSecret fails unless more servers accept the cluster secret of this process than refuse it or might. A server
// that is down counts for neither, so that the first servers of a stopped cluster can start.
func (c *Cluster) CheckSecret(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	nodes := c.sampleHolders()
	var acceptedCount, refusedCount, silentCount int
	for _, err := range c.pingNodes(ctx, nodes) {
		switch {
		case err == nil:
			acceptedCount++
		case errors.Is(err, rpc.ErrAuthentication):
			refusedCount++
		case ctx.Err() != nil:
			silentCount++
		}
		if 2*acceptedCount > len(nodes) {
			return nil
		}
	}
	if refusedCount > 0 && refusedCount >= acceptedCount {
		return fmt.Errorf("%d of %d storage servers have another cluster secret: check --secret-file", refusedCount, len(nodes))
	}
	if silentCount > 0 && refusedCount+silentCount >= acceptedCount {
		return fmt.Errorf("%w to confirm the cluster secret: %d of %d did not answer", ErrTooFewServers, silentCount, len(nodes))
	}
	return nil
}

func (c *Cluster) sampleHolders() []protocol.NodeID {
	nodes := c.listHolders()
	rand.Shuffle(len(nodes), reflect.Swapper(nodes))
	return nodes[:min(len(nodes), readinessSampleSize)]
}

// FindUnreachable returns the servers that do not answer a ping within the reply timeout. It returns none if
// the process is not ready, since that gets no requests.
func (c *Cluster) FindUnreachable(ctx context.Context) (unreachable []protocol.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, c.GetTiming().GetReplyTimeout())
	defer cancel()
	nodes := c.listHolders()
	for id, err := range c.pingNodes(ctx, nodes) {
		if err != nil {
			unreachable = append(unreachable, id)
		}
	}
	if len(nodes)-len(unreachable) < protocol.VoteQuorum {
		return nil
	}
	return unreachable
}

// HasManySilentServers reports whether operations have lost contact with more servers than a partition can spare.
func (c *Cluster) HasManySilentServers() bool {
	v, count := c.getView(), 0
	for _, id := range c.listHolders() {
		if int(id) < len(v.nodes) {
			if node := v.nodes[id].Load(); node != nil && node.IsSilent(rpc.LaneInteractive) {
				count++
			}
		}
	}
	return count > protocol.MaxUnavailableSlots
}

// listHolders returns the nodes that hold a slot.
func (c *Cluster) listHolders() (nodes []protocol.NodeID) {
	for id, slotCount := range c.GetMap().CountSlots() {
		if slotCount > 0 {
			nodes = append(nodes, protocol.NodeID(id))
		}
	}
	return nodes
}

// pingNodes pings all nodes at once, and yields the outcomes as they arrive.
func (c *Cluster) pingNodes(ctx context.Context, nodes []protocol.NodeID) iter.Seq2[protocol.NodeID, error] {
	return func(yield func(protocol.NodeID, error) bool) {
		outcomes, finished := make([]error, len(nodes)), make(chan int, len(nodes))
		for index, id := range nodes {
			go func() {
				_, outcomes[index] = c.GetNode(id).Peer.Exchange(ctx, rpc.LaneInteractive, &pingMessage)
				finished <- index
			}()
		}
		for range nodes {
			if index := <-finished; !yield(nodes[index], outcomes[index]) {
				return
			}
		}
	}
}
