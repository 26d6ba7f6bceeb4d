package control

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control/usage"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// usageReplyTimeout bounds the delay that a silent server adds. Servers answer from memory.
const usageReplyTimeout = 2 * time.Second

// collectUsage asks the storage servers of m for the usage of all buckets.
func (d catalogDatabase) collectUsage(ctx context.Context, prober *prober, m *placement.Map) (*usage.Report, error) {
	if err := m.ClusterVersion.Require(format.Version2, "the usage of buckets"); err != nil {
		return nil, err
	}
	s, err := d.readState(ctx, clientv3.OpGet(bucketPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	report := usage.Collect(m, s.catalog.ListBuckets(), func(requests map[protocol.NodeID]*usage.Request) map[protocol.NodeID]*usage.Reply {
		return prober.exchangeUsage(ctx, m, requests)
	})
	return report, ctx.Err()
}

func (p *prober) exchangeUsage(ctx context.Context, m *placement.Map, requests map[protocol.NodeID]*usage.Request) map[protocol.NodeID]*usage.Reply {
	ctx, cancel := context.WithTimeout(ctx, usageReplyTimeout)
	defer cancel()
	replies := make(map[protocol.NodeID]*usage.Reply)
	var mutex sync.Mutex
	var pending sync.WaitGroup
	for id, request := range requests {
		pending.Go(func() {
			payload, err := p.getClient(m.ClusterID).GetPeer(uint32(id), m.GetNode(id).Address).Exchange(ctx, rpc.LaneRepair, request)
			if err != nil {
				return
			}
			if reply, err := usage.DecodeReply(payload); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[id] = reply
			}
		})
	}
	pending.Wait()
	return replies
}

// usageInterval is how often the leader refreshes the usage in its metrics.
const usageInterval = 30 * time.Second

// refreshUsage keeps m.usage current until ctx ends. A failure clears it, so that no metric is older than one round.
func (m *monitor) refreshUsage(ctx context.Context) {
	for sleep(ctx, usageInterval) {
		var report *usage.Report
		if latest := m.latest.Load(); latest != nil {
			report, _ = m.collectUsage(ctx, m.prober, latest.cluster.Map)
		}
		m.usage.Store(report)
	}
}
