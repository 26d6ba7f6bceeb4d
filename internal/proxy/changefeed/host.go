package changefeed

import (
	"context"
	"errors"
	"sync"
	"time"

	"ecstore/internal/coordinator"
	"ecstore/internal/protocol/feed"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// clusterHost implements feed.Host on a cluster.
type clusterHost struct {
	*coordinator.Cluster
	now     func() time.Time
	started time.Time
}

// NewHost returns the feed.Host of a proxy whose wall clock is now.
func NewHost(cluster *coordinator.Cluster, now func() time.Time) feed.Host {
	return clusterHost{cluster, now, time.Now()}
}

func (h clusterHost) GetUptime() time.Duration   { return time.Since(h.started) }
func (h clusterHost) GetWallNanos() uint64       { return uint64(max(h.now().UnixNano(), 1)) }
func (clusterHost) Sleep(duration time.Duration) { time.Sleep(duration) }

// SendCalls skips the servers that are known to be silent, so that a paused one delays only one round.
func (h clusterHost) SendCalls(calls []feed.Call, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var pending sync.WaitGroup
	for index := range calls {
		call := &calls[index]
		node := h.GetNode(call.Node)
		if node == nil || node.IsSilent(rpc.LaneListing) {
			continue
		}
		pending.Go(func() {
			started := time.Now()
			payload, err := node.Peer.Exchange(ctx, rpc.LaneListing, (*requestEncoder)(&call.Request))
			call.Latency = time.Since(started)
			if err == nil {
				reply, decodeErr := wire.DecodeFeedReply(payload, len(call.Request.Partitions))
				if decodeErr == nil {
					call.Reply = reply
				}
			} else if errors.Is(err, context.DeadlineExceeded) && timeout >= h.GetTiming().GetReplyTimeout() {
				node.MarkDown()
			}
		})
	}
	pending.Wait()
}

// requestEncoder is a request as its own rpc.Encoder.
type requestEncoder feed.Request

// AppendTo implements rpc.Encoder.
func (e *requestEncoder) AppendTo(destination []byte) []byte {
	return wire.AppendFeedRequest(destination, (*feed.Request)(e))
}

func (h clusterHost) RunOperations(keys []string, build func(int, quorum.Route) quorum.Operation) {
	var pending sync.WaitGroup
	for index, key := range keys {
		pending.Go(func() {
			var run coordinator.Run
			_ = run.Execute(build(index, run.Prepare(h.Cluster, key, rpc.LaneInteractive, coordinator.PurposeRead))) // The Operation keeps its error.
		})
	}
	pending.Wait()
}
