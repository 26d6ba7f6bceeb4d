package client

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/protocol"
)

// The leader can reach a server that a proxy cannot. Proxies have no address in the map, so they are asked through etcd.
// reachabilityWatchDuration ends a watch that waits for a revision from before a restore.
const reachabilityWatchDuration = time.Minute

// ReportReachability answers the requests of the leader and of WatchIsolation with the results of findUnreachable and checkReady, until Close.
func (c *Client) ReportReachability(name string, findUnreachable func(context.Context) []protocol.NodeID, checkReady func() error) {
	key, answeredRevision := control.ReachabilityAnswerPrefix+c.InstanceID, int64(-1)
	answerRequest := func() {
		_, revision, err := c.ReadValue(c.Lifetime, control.ReachabilityRequestKey, nil)
		if err != nil || revision == answeredRevision {
			return
		}
		answer := control.ReachabilityAnswer{RequestRevision: revision, ProxyReport: health.ProxyReport{Name: name}}
		if revision != 0 {
			answer.Unreachable = findUnreachable(c.Lifetime)
			answer.IsServing = c.GetMap().ClusterVersion >= format.Version4 && checkReady() == nil
		}
		if _, err := c.Commit(c.Lifetime, nil, clientv3.OpPut(key, control.EncodeJSON(answer))); err == nil {
			answeredRevision = revision
		}
	}
	c.goroutines.Go(func() {
		for delay := time.Duration(0); interruptible.Sleep(c.Lifetime, delay); delay = MinRetryDelay {
			ctx, cancel := context.WithTimeout(c.Lifetime, reachabilityWatchDuration)
			for range c.Etcd.Watch(ctx, control.ReachabilityRequestKey, clientv3.WithCreatedNotify()) {
				answerRequest()
			}
			cancel()
		}
		c.deregister(key)
	})
}
