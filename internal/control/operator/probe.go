package operator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/base/security"
	"ecstore/internal/base/timeout"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/control/succession"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// ReportTimeout bounds the work of a storage server on one health.Report.
	ReportTimeout = timeout.HealthReport
	// reportReplyTimeout is the time after which a server that has not sent its report counts as down.
	reportReplyTimeout = timeout.HealthReply
)

// Prober keeps one connection to each storage server. It is safe for concurrent use.
type Prober struct {
	Name        string
	Credentials *security.Credentials
	// client is created with the first map, which has the cluster ID.
	once   sync.Once
	client *rpc.Client

	MapHistory mapHistory
}

func NewOperatorProber(credentials *security.Credentials) *Prober {
	return &Prober{Name: "operator", Credentials: credentials}
}

func (p *Prober) GetClient(clusterID string) *rpc.Client {
	p.once.Do(func() {
		p.client = rpc.NewClient(rpc.ClientConfig{ClusterID: clusterID, Name: p.Name, Credentials: p.Credentials})
	})
	return p.client
}

func (p *Prober) Close() { p.GetClient("").Close() }

// probeServers asks all servers that are in use for their reports, at once.
func (p *Prober) probeServers(ctx context.Context, m *placement.Map) []health.Probe {
	return p.ProbeInTurn(ctx, m, 0)
}

// ProbeInTurn is probeServers with the requests spread evenly over period. A hedge can avoid one server that is
// busy with its report, but not all at once.
func (p *Prober) ProbeInTurn(ctx context.Context, m *placement.Map, period time.Duration) []health.Probe {
	client, start := p.GetClient(m.ClusterID), time.Now()
	p.MapHistory.RecordVersion(m.Version, start)
	// A server that was dead during an upgrade can return with a release that its peers refuse.
	client.RaiseMinVersion(m.ClusterVersion)
	probes := make([]health.Probe, len(m.Nodes))
	var pending sync.WaitGroup
	for index, node := range health.ListNodes(m) {
		if node.Condition != health.ConditionUnused {
			interruptible.Sleep(ctx, period*time.Duration(index)/time.Duration(len(m.Nodes))-time.Since(start))
			pending.Go(func() { probes[index].Report, probes[index].Err = fetchReport(ctx, client, m, &m.Nodes[index]) })
		}
	}
	pending.Wait()
	return probes
}

// NewProposer returns a proposer that sends nothing to the servers that cluster, which may be older than m, shows as down.
func (p *Prober) NewProposer(ctx context.Context, m *placement.Map, cluster *health.Cluster) succession.Proposer {
	return succession.Proposer{IsWorking: cluster.MayBeWorking, Exchange: func(node protocol.NodeID, message []byte) ([]byte, error) {
		if !cluster.MayBeWorking(node) {
			return nil, fmt.Errorf("node %d has failed its latest probe", node)
		}
		ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
		defer cancel()
		return p.GetClient(m.ClusterID).GetPeer(uint32(node), m.GetNode(node).Address).Exchange(ctx, rpc.LaneRepair, rpc.Bytes(message))
	}}
}

func fetchReport(ctx context.Context, client *rpc.Client, m *placement.Map, node *placement.Node) (*health.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, reportReplyTimeout)
	defer cancel()
	peer := client.GetPeer(uint32(node.ID), node.Address)
	payload, err := peer.Exchange(ctx, rpc.LaneRepair, rpc.Bytes{byte(wire.MessageHealth)})
	if err != nil {
		return nil, err
	}
	return health.DecodeReport(payload)
}
