package member

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/nodeid"
	"ecstore/internal/control/operator"
	"ecstore/internal/control/succession"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/testport"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond, description)
}

// testCluster is a control plane in this process, with fake storage servers.
type testCluster struct {
	*operator.Operator
	*controltest.MemoryLog
	t         *testing.T
	access    control.Access
	members   []*testMember
	servers   []*fakeServer
	accessKey catalog.AccessKey
	nextPort  int
	// lastMap is the map of the servers without a client, which outlasts the loss of the control plane.
	lastMap atomic.Pointer[placement.Map]
}

type testMember struct {
	options Options
	server  *Server
	stop    func()
}

// fakeServer answers probes and reports every copy and join as finished at once.
type fakeServer struct {
	node     placement.Node
	cluster  *testCluster
	client   atomic.Pointer[client.Client]
	acceptor *succession.Acceptor
	registry *nodeid.Registry
	stop     func()
	// slotReports is the part of its health report that a test can set.
	slotReports atomic.Pointer[[]health.SlotReport]
}

func (c *testCluster) allocateAddress() string {
	c.nextPort++
	return fmt.Sprintf("127.0.0.1:%d", c.nextPort-1)
}

// startTestCluster returns an initialized cluster.
func startTestCluster(t *testing.T, memberCount, nodeCount int) *testCluster {
	c := &testCluster{t: t, MemoryLog: controltest.NewMemoryLog(), nextPort: testport.Reserve(t, 50), accessKey: operator.GenerateAccessKey("test")}
	c.access.TLS, c.access.Credentials = controltest.Credentials.NewClientTLSConfig(), controltest.Credentials
	var members []string
	for index := range memberCount {
		options := Options{
			Name: fmt.Sprint("control-", index), Directory: t.TempDir(), Credentials: controltest.Credentials,
			Address: c.allocateAddress(), PeerAddress: c.allocateAddress(),
			OpenLog: func(func() *placement.Map) (*mirror.Log, func()) { return c.Log, func() {} }, skipsLogComparisons: true,
		}
		c.members = append(c.members, &testMember{options: options})
		c.access.Endpoints = append(c.access.Endpoints, options.Address)
		members = append(members, options.Name+"="+options.PeerAddress)
	}
	for _, member := range c.members {
		member.options.Members = members
	}
	c.startMembers()
	c.waitForQuorum()
	var err error
	c.Operator, err = operator.New(c.access)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	c.startServers(c.Initialize(t.Context(), c.createServers(nodeCount), 16, c.accessKey))
	return c
}

func (c *testCluster) startMembers() {
	var starts sync.WaitGroup
	for _, member := range c.members {
		starts.Go(func() { member.start(c.t) })
	}
	starts.Wait()
}

func (c *testCluster) waitForQuorum() {
	for _, member := range c.members {
		waitUntil(c.t, "quorum", func() bool { return member.server.GetStatus().HasQuorum })
	}
}

func (m *testMember) start(t *testing.T) {
	server, err := StartServer(t.Context(), m.options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	address := m.options.Address
	m.server, m.stop = server, sync.OnceFunc(func() {
		cancel()
		running.Wait()
		shutDownAcceptedSockets(t, address)
	})
	t.Cleanup(m.stop)
}

// createServers returns the nodes of count more servers.
func (c *testCluster) createServers(count int) (nodes []placement.Node) {
	for range count {
		name := fmt.Sprint("storage-", len(c.servers))
		server := &fakeServer{cluster: c, node: placement.Node{Name: name, Address: c.allocateAddress(), AdminAddress: c.allocateAddress(), Rack: name}}
		c.servers, nodes = append(c.servers, server), append(nodes, server.node)
	}
	return nodes
}

// newMemoryAcceptor returns the acceptor of a server that receives no map after m.
func newMemoryAcceptor(m *placement.Map) *succession.Acceptor {
	var records sync.Map
	return &succession.Acceptor{
		GetMap: func() *placement.Map { return m },
		GetRecord: func(name string) []byte {
			value, _ := records.LoadOrStore(name, []byte(nil))
			return value.([]byte)
		},
		PutRecord: func(name string, value []byte) error { records.Store(name, value); return nil },
	}
}

func (s *fakeServer) listen(t *testing.T, m *placement.Map) {
	if s.acceptor == nil {
		s.acceptor = newMemoryAcceptor(m)
		s.registry = &nodeid.Registry{GetMap: s.acceptor.GetMap, GetRecord: s.acceptor.GetRecord, PutRecord: s.acceptor.PutRecord}
	}
	listener, err := net.Listen("tcp", s.node.Address)
	require.NoError(t, err)
	transport := rpc.NewServer(rpc.ServerConfig{ClusterID: m.ClusterID, NodeID: uint32(m.FindNode(s.node.Name).ID), Credentials: controltest.Credentials}, s)
	go transport.Serve(listener)
	s.stop = func() {
		transport.Close()
		listener.Close()
	}
	t.Cleanup(s.stop)
}

// Handle implements rpc.Handler.
func (s *fakeServer) Handle(call rpc.Call, payload []byte) {
	switch wire.GetMessageType(payload) {
	case wire.MessageVote:
		s.acceptor.Handle(call, payload)
	case wire.MessageReserveNodeIDs:
		s.registry.Handle(call, payload)
	case wire.MessageMap:
		go func() { call.Reply(rpc.Bytes(wire.AppendMapReply(nil, s.getState().ClusterMap.Encode()))) }()
	case wire.MessageMapStatus:
		go func() {
			current := s.getState()
			call.Reply(rpc.Bytes(wire.AppendMapStatusReply(nil, wire.MapStatus{MapVersion: current.ClusterMap.Version, MembershipToken: current.MembershipToken})))
		}()
	default:
		go func() {
			report := &health.Report{Status: new(admin.StorageStatus), MapVersion: s.getState().ClusterMap.Version}
			if slots := s.slotReports.Load(); slots != nil {
				report.Slots = *slots
			}
			call.Reply(report)
		}()
	}
}

// getState returns the state of the server's client. A server without one adopts whatever the control plane has, and uploads nothing.
func (s *fakeServer) getState() *control.State {
	if client := s.client.Load(); client != nil {
		return client.State.Load()
	}
	return s.cluster.followControlPlane()
}

func (c *testCluster) followControlPlane() *control.State {
	ctx, cancel := context.WithTimeout(context.Background(), control.RequestTimeout/2)
	defer cancel()
	current, err := c.ReadState(ctx, clientv3.OpGet(control.MembershipTokenKey))
	if err != nil {
		current = control.NewState()
	}
	current.ClusterMap, err = c.ReadMap(ctx)
	if err != nil {
		current.ClusterMap = c.lastMap.Load()
	} else {
		c.lastMap.Store(current.ClusterMap)
	}
	return current
}

// startServers makes the servers listen that m has added.
func (c *testCluster) startServers(m *placement.Map, err error) {
	require.NoError(c.t, err)
	c.lastMap.Store(m)
	for _, server := range c.servers {
		if server.stop == nil {
			server.listen(c.t, m)
		}
	}
}

func (c *testCluster) connect(directory string, withCatalog bool) *client.Client {
	client, err := client.Connect(c.t.Context(), client.Options{Access: c.access, Directory: directory, WithCatalog: withCatalog})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	if withCatalog {
		client.FollowCatalogLog(c.t.Context(), c.Log)
	}
	return client
}

// startReporting connects the servers that have no client yet.
func (c *testCluster) startReporting() {
	for _, server := range c.servers {
		if server.client.Load() == nil {
			client := c.connect(c.t.TempDir(), false)
			server.client.Store(client)
			go server.sendReports(c.t.Context(), client)
		}
	}
}

func (s *fakeServer) sendReports(ctx context.Context, client *client.Client) {
	for interruptible.Sleep(ctx, 50*time.Millisecond) {
		m := client.GetMap()
		id := m.FindNode(s.node.Name).ID
		var joined, copied, clean []control.PartitionEpoch
		for partition, assignment := range m.Partitions {
			if slot, holds := assignment.FindSlot(id); holds && assignment.Joining.Contains(slot) {
				joined = append(joined, control.PartitionEpoch{Partition: protocol.PartitionID(partition), Epoch: assignment.Epoch})
			} else if holds && slot == 0 && assignment.History != nil {
				clean = append(clean, control.PartitionEpoch{Partition: protocol.PartitionID(partition), Epoch: assignment.Epoch})
			}
		}
		for _, move := range m.Moves {
			if move.Destination == id && !move.Copied {
				copied = append(copied, control.PartitionEpoch{Partition: move.Partition, Epoch: m.Partitions[move.Partition].Epoch})
			}
		}
		if len(joined) > 0 {
			client.ReportJoined(ctx, id, joined)
		}
		if len(clean) > 0 {
			client.ReportClean(ctx, id, clean)
		}
		if len(copied) > 0 {
			client.ReportCopied(ctx, id, copied)
		}
	}
}

// waitForMap returns the first map in etcd that has no pending change and satisfies condition.
func (c *testCluster) waitForMap(description string, condition func(*placement.Map) bool) (m *placement.Map) {
	c.t.Helper()
	waitUntil(c.t, description, func() bool {
		var err error
		m, err = c.ReadMap(c.t.Context())
		return err == nil && m.EstimateRemainingSlots(nil) == 0 && condition(m)
	})
	return m
}

func (c *testCluster) addServer() *placement.Map {
	c.startServers(c.ChangeNodes(c.t.Context(), operator.NodeChanges{Add: c.createServers(1)}))
	c.startReporting()
	return c.waitForMap("rebalancing", func(m *placement.Map) bool { return m.CountSlots()[len(c.servers)] > 0 })
}
