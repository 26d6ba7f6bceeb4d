package operator

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/usage"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// usageReplyTimeout bounds the delay that a silent server adds. Servers answer from memory.
const usageReplyTimeout = 2 * time.Second

// CollectUsage asks the storage servers of m for the usage of all buckets.
func CollectUsage(ctx context.Context, d catalogdb.DB, prober *Prober, m *placement.Map) (*usage.Report, error) {
	if err := m.ClusterVersion.Require(format.Version2, "the usage of buckets"); err != nil {
		return nil, err
	}
	s, err := d.ReadState(ctx, clientv3.OpGet(control.BucketPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	return prober.collectUsage(ctx, m, s.Catalog.ListBuckets()), ctx.Err()
}

func (p *Prober) collectUsage(ctx context.Context, m *placement.Map, buckets []*catalog.Bucket) *usage.Report {
	return usage.Collect(m, buckets, func(requests map[protocol.NodeID]*usage.Request) map[protocol.NodeID]*usage.Reply {
		return p.exchangeUsage(ctx, m, requests)
	})
}

func (p *Prober) exchangeUsage(ctx context.Context, m *placement.Map, requests map[protocol.NodeID]*usage.Request) map[protocol.NodeID]*usage.Reply {
	ctx, cancel := context.WithTimeout(ctx, usageReplyTimeout)
	defer cancel()
	replies := make(map[protocol.NodeID]*usage.Reply)
	var mutex sync.Mutex
	var pending sync.WaitGroup
	for id, request := range requests {
		pending.Go(func() {
			payload, err := p.GetClient(m.ClusterID).GetPeer(uint32(id), m.GetNode(id).Address).Exchange(ctx, rpc.LaneRepair, request)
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
