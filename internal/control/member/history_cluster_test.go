package member

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/nodeid"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/testport"
)

// restorableCluster is a cluster whose servers and proxies are real Clients with directories, so that they
// can stop, return with an old cache, and upload their copies. The catalog's log is in memory.
type restorableCluster struct {
	*controltest.MemoryLog
	t         *testing.T
	clusterID string
	// initialized is closed once clusterID is set.
	initialized chan struct{}
	control     *controlPlane
	servers     []*restartableServer
	nextPort    int
}

// controlPlane is one member and an operator's connection to it.
type controlPlane struct {
	*operator.Operator
	t      *testing.T
	member *testMember
	access control.Access
	// host is shared by the servers with usesHost, and outlasts the member's restarts.
	host *client.Host
}

// restartableServer is the part of a storage server that the control plane uses.
type restartableServer struct {
	node      placement.Node
	directory string
	// usesHost is set for every second server, as for the disks of a storage host.
	usesHost bool
	// records outlasts a restart.
	records sync.Map
	// client is nil while the server is stopped.
	client *client.Client
	stop   func()
}

func startRestorableCluster(t *testing.T) *restorableCluster {
	c := &restorableCluster{t: t, MemoryLog: controltest.NewMemoryLog(), nextPort: testport.Reserve(t, 50), initialized: make(chan struct{})}
	c.control = c.startControlPlane()
	var nodes []placement.Node
	// One server more than a partition needs allows a removal.
	for range protocol.SlotCount + 1 {
		server := c.createServer()
		c.servers = append(c.servers, server)
		nodes = append(nodes, server.node)
	}
	m, err := c.control.Initialize(t.Context(), nodes, 4, operator.GenerateAccessKey("initial"))
	require.NoError(t, err)
	c.clusterID = m.ClusterID
	close(c.initialized)
	t.Cleanup(func() { c.stopServers(c.servers) })
	c.startServers(c.servers)
	return c
}

func (c *restorableCluster) allocateAddress() string {
	c.nextPort++
	return fmt.Sprintf("127.0.0.1:%d", c.nextPort-1)
}

// startControlPlane returns an empty control plane.
func (c *restorableCluster) startControlPlane() *controlPlane {
	options := Options{Name: "control", Directory: c.t.TempDir(), Credentials: controltest.Credentials, Address: c.allocateAddress(), PeerAddress: c.allocateAddress()}
	options.OpenLog = func(getMap func() *placement.Map) (*mirror.Log, func()) {
		return c.getLog(getMap().ClusterID), func() {}
	}
	access := control.Access{Endpoints: []string{options.Address}, TLS: controltest.Credentials.NewClientTLSConfig(), Credentials: controltest.Credentials}
	p := &controlPlane{t: c.t, member: &testMember{options: options}, access: access}
	p.start()
	var err error
	p.host, err = client.ConnectHost(access)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { p.host.Close() })
	return p
}

func (p *controlPlane) start() {
	p.member.start(p.t)
	waitUntil(p.t, "the member's quorum", func() bool { return p.member.server.GetStatus().HasQuorum })
	operator, err := operator.New(p.access)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { operator.Close() })
	p.Operator = operator
}

// restartIn replaces the member's state by that in directory, which may be empty.
func (p *controlPlane) restartIn(directory string) {
	p.member.stop()
	p.Close()
	p.member.options.Directory = directory
	p.start()
}

// copyState restarts the member, and returns a copy of its directory.
func (p *controlPlane) copyState() string {
	p.member.stop()
	copied := copyDirectory(p.t, p.member.options.Directory)
	p.restartIn(p.member.options.Directory)
	return copied
}

func (p *controlPlane) isSuperseded() bool {
	return p.member.server.filter.fence.superseded.Err() != nil
}

func copyDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

// connect fails if the directory belongs to another cluster, or if neither it nor the control plane has a map.
func (p *controlPlane) connect(options client.Options) (*client.Client, error) {
	_, err := control.ReadSnapshot(options.Directory + "/" + client.CacheFileName)
	if err != nil {
		_, err = p.ReadMap(p.t.Context())
	}
	if err != nil {
		return nil, err
	}
	options.Access = p.access
	return client.Connect(p.t.Context(), options)
}

func (c *restorableCluster) createServer() *restartableServer {
	address := c.allocateAddress()
	name := fmt.Sprint("storage-", c.nextPort)
	return &restartableServer{node: placement.Node{Name: name, Address: address, AdminAddress: name + ".invalid:1", Rack: name}, directory: c.t.TempDir(), usesHost: c.nextPort%2 == 0}
}

// startServers leaves a server stopped if its map does not have it, as a real one waits for `node add`.
func (c *restorableCluster) startServers(servers []*restartableServer) {
	var starts sync.WaitGroup
	for _, server := range servers {
		if server.client == nil {
			starts.Go(func() { server.start(c.control) })
		}
	}
	starts.Wait()
	c.updateLogAvailability()
}

func (c *restorableCluster) stopServers(servers []*restartableServer) {
	for _, server := range servers {
		if server.client != nil {
			server.stop()
			server.client = nil
		}
	}
	c.updateLogAvailability()
}

func (c *restorableCluster) updateLogAvailability() {
	stoppedCount := 0
	for _, server := range c.servers {
		if server.client == nil {
			stoppedCount++
		}
	}
	c.IsUnavailable.Store(stoppedCount > protocol.MaxUnavailableSlots)
}

// getLog returns the catalog's log as a process with clusterID sees it. The servers refuse one of another cluster.
func (c *restorableCluster) getLog(clusterID string) *mirror.Log {
	<-c.initialized
	if clusterID == c.clusterID {
		return c.Log
	}
	unreachable := controltest.NewMemoryLog()
	unreachable.IsUnavailable.Store(true)
	return unreachable.Log
}

func (s *restartableServer) start(control *controlPlane) {
	options := client.Options{Directory: s.directory, Name: s.node.Name}
	if s.usesHost {
		options.Host = control.host
	}
	client, err := control.connect(options)
	if err != nil {
		return
	}
	m := client.GetMap()
	node := m.FindNode(s.node.Name)
	if node == nil {
		client.Close()
		return
	}
	listener, err := net.Listen("tcp", s.node.Address)
	require.NoError(control.t, err)
	transport := rpc.NewServer(rpc.ServerConfig{ClusterID: m.ClusterID, NodeID: uint32(node.ID), Credentials: controltest.Credentials}, s.newHandler(client))
	go transport.Serve(listener)
	ctx, cancel := context.WithCancel(control.t.Context())
	go (&fakeServer{node: s.node}).sendReports(ctx, client)
	s.client = client
	s.stop = func() {
		cancel()
		transport.Close()
		listener.Close()
		client.Close()
	}
}

func (s *restartableServer) newHandler(client *client.Client) rpc.HandlerFunc {
	acceptor := newMemoryAcceptor(nil)
	acceptor.GetMap = client.GetMap
	acceptor.GetRecord = func(name string) []byte {
		value, _ := s.records.LoadOrStore(name, []byte(nil))
		return value.([]byte)
	}
	acceptor.PutRecord = func(name string, value []byte) error {
		s.records.Store(name, value)
		return nil
	}
	registry := &nodeid.Registry{GetMap: client.GetMap, GetRecord: acceptor.GetRecord, PutRecord: acceptor.PutRecord}
	return func(call rpc.Call, payload []byte) {
		switch wire.GetMessageType(payload) {
		case wire.MessageVote:
			acceptor.Handle(call, payload)
		case wire.MessageReserveNodeIDs:
			registry.Handle(call, payload)
		case wire.MessageMap:
			client.HandleMapRequest(call, payload)
		case wire.MessageMapStatus:
			client.HandleMapStatusRequest(call, payload)
		default:
			call.Reply(&health.Report{Status: new(admin.StorageStatus), MapVersion: client.GetMap().Version})
		}
	}
}

// runningProxy is a Client with a catalog.
type runningProxy struct {
	*client.Client
	stop func()
}

// startProxy returns nil if the proxy cannot start.
func (c *restorableCluster) startProxy(control *controlPlane, directory string) *runningProxy {
	client, err := control.connect(client.Options{Directory: directory, Name: "proxy", WithCatalog: true})
	if err != nil {
		return nil
	}
	clusterID := client.GetMap().ClusterID
	servers := rpc.NewClient(rpc.ClientConfig{ClusterID: clusterID, Name: "proxy", Credentials: controltest.Credentials})
	client.FollowServers(servers)
	client.FollowCatalogLog(c.t.Context(), c.getLog(clusterID))
	stop := sync.OnceFunc(func() {
		client.Close()
		servers.Close()
	})
	c.t.Cleanup(stop)
	return &runningProxy{client, stop}
}
