package operator

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// BenchmarkProbeCluster runs one round against 1,000 servers in this process, which send prepared reports.
func BenchmarkProbeCluster(b *testing.B) {
	nodes, listeners := make([]placement.Node, 1000), make([]net.Listener, 1000)
	for index := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		name := fmt.Sprint("storage-", index)
		nodes[index], listeners[index] = placement.Node{Name: name, Host: name, Address: listener.Addr().String()}, listener
	}
	m, err := placement.BuildMap(nodes, 8192)
	require.NoError(b, err)
	reports, byteCount := make([]health.Report, len(nodes)), 0
	for partition, assignment := range m.Partitions {
		for _, id := range assignment.Nodes {
			reports[id-1].Slots = append(reports[id-1].Slots, health.SlotReport{Partition: protocol.PartitionID(partition), KeyCount: 250_000})
		}
	}
	for index, listener := range listeners {
		reports[index].Status = new(admin.StorageStatus)
		reply := rpc.Bytes(reports[index].AppendTo(nil))
		server := rpc.NewServer(rpc.ServerConfig{NodeID: uint32(index + 1), Credentials: controltest.Credentials}, rpc.HandlerFunc(func(call rpc.Call, _ []byte) { call.Reply(reply) }))
		byteCount += len(reply)
		go server.Serve(listener)
		defer server.Close()
	}
	prober := NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	prober.probeServers(b.Context(), m) // Connects.
	for b.Loop() {
		cluster := health.Assess(m, prober.probeServers(b.Context(), m))
		require.Zero(b, cluster.Summarize().DegradedPartitions)
		require.NoError(b, cluster.CheckStop(map[protocol.NodeID]bool{1: true}, 2))
	}
	b.ReportMetric(float64(byteCount), "report-bytes")
}
