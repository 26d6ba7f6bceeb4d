package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/health"
	"ecstore/internal/protocol"
)

// The leader can reach a server that a proxy cannot. Proxies have no address in the map, so they are asked through etcd.
// reachabilityWatchDuration ends a watch that waits for a revision from before a restore.
const reachabilityWatchDuration = time.Minute

type reachabilityAnswer struct {
	// RequestRevision is the revision of reachabilityRequestKey before the pings.
	RequestRevision int64 `json:"request_revision"`
	health.ProxyReport
}

// ReportReachability answers the leader's requests with the result of findUnreachable, until Close.
func (c *Client) ReportReachability(name string, findUnreachable func(context.Context) []protocol.NodeID) {
	key, answeredRevision := reachabilityAnswerPrefix+c.instanceID, int64(-1)
	answerRequest := func() {
		_, revision, err := c.readValue(c.lifetime, reachabilityRequestKey, nil)
		if err != nil || revision == answeredRevision {
			return
		}
		answer := reachabilityAnswer{revision, health.ProxyReport{Name: name}}
		if revision != 0 {
			answer.Unreachable = findUnreachable(c.lifetime)
		}
		if _, err := c.commit(c.lifetime, nil, clientv3.OpPut(key, encodeJSON(answer))); err == nil {
			answeredRevision = revision
		}
	}
	c.goroutines.Go(func() {
		for delay := time.Duration(0); sleep(c.lifetime, delay); delay = minRetryDelay {
			ctx, cancel := context.WithTimeout(c.lifetime, reachabilityWatchDuration)
			for range c.etcd.Watch(ctx, reachabilityRequestKey, clientv3.WithCreatedNotify()) {
				answerRequest()
			}
			cancel()
		}
		c.deregister(key)
	})
}

// queryProxies returns the reports of pings that began after the call. A proxy that does not answer
// in time is not awaited again until it has answered.
func (d database) queryProxies(ctx context.Context) (reports []health.ProxyReport, _ error) {
	request, err := d.commit(ctx, nil, clientv3.OpPut(reachabilityRequestKey, ""))
	if err != nil {
		return nil, err
	}
	latest := map[string]health.ProxyReport{}
	err = d.waitForProxies(ctx, reachabilityAnswerPrefix, "a request to ping the storage servers", func(entry *mvccpb.KeyValue) bool {
		answer, err := decodeJSON[reachabilityAnswer](entry.Key, entry.Value)
		if err != nil || answer.RequestRevision < request.Header.Revision {
			return false
		}
		latest[string(entry.Key)] = answer.ProxyReport
		return true
	})
	return slices.Collect(maps.Values(latest)), err
}
