package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// A proxy that cannot reach enough servers of a partition does not know whether they are down or only out of its own reach.
// It therefore compares itself with the other proxies, which answer the same request to ping the servers.

// isolationCheckInterval exceeds the time in which a proxy answers such a request.
const isolationCheckInterval = 3 * time.Second

// ErrIsolated is the cause of the errors of WatchIsolation.
var ErrIsolated = errors.New("other proxies reach more storage servers than this one")

// WatchIsolation returns a function that fails while this proxy should get no requests, because most others serve more partitions.
// It needs ReportReachability. The proxies compare themselves only while one of them hasManySilentServers, and while the
// control plane is available. Otherwise the function succeeds.
func (c *Client) WatchIsolation(hasManySilentServers func() bool) (checkIsolation func() error) {
	var result atomic.Pointer[error]
	result.Store(new(error))
	c.goroutines.Go(func() {
		// requestRevision is that of the latest request that was known at the previous check, or 0.
		var requestRevision int64
		for interruptible.Sleep(c.Lifetime, isolationCheckInterval) {
			var isolation error
			if *result.Load() != nil || hasManySilentServers() {
				requestRevision, isolation = c.compareWithOtherProxies(c.Lifetime, requestRevision)
			} else {
				requestRevision = 0
			}
			result.Store(&isolation)
		}
	})
	return func() error { return *result.Load() }
}

// compareWithOtherProxies evaluates the answers since requestRevision, and returns the revision of the next request.
// It makes that request only if nobody else has, so that an outage causes one round of pings per interval and not one per proxy.
func (c *Client) compareWithOtherProxies(ctx context.Context, requestRevision int64) (nextRevision int64, isolation error) {
	entries, err := c.ReadKeys(ctx, control.ReachabilityAnswerPrefix, clientv3.WithPrefix())
	if err != nil {
		return 0, nil
	}
	var own *control.ReachabilityAnswer
	var others []*control.ReachabilityAnswer
	for _, entry := range entries.Kvs {
		answer, err := control.DecodeJSON[control.ReachabilityAnswer](entry.Key, entry.Value)
		switch {
		case err != nil || requestRevision == 0 || answer.RequestRevision < requestRevision || !answer.IsServing:
		case string(entry.Key) == control.ReachabilityAnswerPrefix+c.InstanceID:
			own = answer
		default:
			others = append(others, answer)
		}
	}
	if own != nil {
		isolation = findIsolation(c.GetMap(), own, others)
	}
	if _, nextRevision, err = c.ReadValue(ctx, control.ReachabilityRequestKey, nil); err != nil || nextRevision > requestRevision && requestRevision != 0 {
		return nextRevision, isolation
	}
	response, err := c.Commit(ctx, nil, clientv3.OpPut(control.ReachabilityRequestKey, ""))
	if err != nil {
		return 0, isolation
	}
	return response.Header.Revision, isolation
}

// findIsolation fails if at least half of all proxies have at most half as many blocked partitions as own. So the better half stays in service.
func findIsolation(clusterMap *placement.Map, own *control.ReachabilityAnswer, others []*control.ReachabilityAnswer) error {
	blockedCount, betterCount := countBlockedPartitions(clusterMap, own.Unreachable), 0
	for _, other := range others {
		if 2*countBlockedPartitions(clusterMap, other.Unreachable) <= blockedCount {
			betterCount++
		}
	}
	if blockedCount == 0 || 2*betterCount < len(others)+1 {
		return nil
	}
	return fmt.Errorf("%w: %d servers do not answer it, which blocks %d of %d partitions, and %d other proxies have at most half as many blocked",
		ErrIsolated, len(own.Unreachable), blockedCount, len(clusterMap.Partitions), betterCount)
}

// countBlockedPartitions counts the partitions that lack the servers for a write, or for the read of a large object.
func countBlockedPartitions(clusterMap *placement.Map, unreachable []protocol.NodeID) (blockedCount int) {
	if len(unreachable) <= protocol.MaxUnavailableSlots {
		return 0
	}
	unreachable = slices.Sorted(slices.Values(unreachable))
	for index := range clusterMap.Partitions {
		slotCount := 0
		for _, id := range clusterMap.Partitions[index].Nodes {
			if _, found := slices.BinarySearch(unreachable, id); found {
				slotCount++
			}
		}
		if slotCount > protocol.MaxUnavailableSlots {
			blockedCount++
		}
	}
	return blockedCount
}
