package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/crc64nvme"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/rpc"
	"ecstore/internal/storage"
	"ecstore/internal/storage/engine"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/testnet"
	"ecstore/internal/testutil/testport"
	"ecstore/internal/testutil/virtualtime"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 25 * time.Millisecond
	storePath    = "/store"
)

var testTiming = protocol.Timing{Deadline: time.Second, ReclaimAge: time.Hour}

func TestMain(m *testing.M) {
	if os.Getenv("ECSTORE_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// fakeControl is a control plane whose controller acts on every change at once.
type fakeControl struct {
	// withdrawals may change only while no server starts.
	withdrawals   map[protocol.NodeID][]control.Withdrawal
	isUnreachable atomic.Bool

	mutex      sync.Mutex
	clusterMap *placement.Map
	settings   control.Settings
	// unstarted holds the initial servers that have never run.
	unstarted   map[protocol.NodeID]bool
	subscribers map[chan struct{}]bool
	// down holds the servers that the planner takes as not responding.
	down map[protocol.NodeID]bool
}

func (c *fakeControl) GetMap() *placement.Map {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterMap
}

func (c *fakeControl) GetSettings() control.Settings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.settings
}

func (c *fakeControl) Subscribe() (<-chan struct{}, func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changes := make(chan struct{}, 1)
	c.subscribers[changes] = true
	return changes, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.subscribers, changes)
	}
}

func (c *fakeControl) RequestRefresh() {}

func (c *fakeControl) ReadWithdrawals(_ context.Context, node protocol.NodeID) ([]control.Withdrawal, error) {
	if c.isUnreachable.Load() {
		return nil, context.DeadlineExceeded
	}
	return c.withdrawals[node], nil
}

func (c *fakeControl) ClaimFirstStart(_ context.Context, node protocol.NodeID) (bool, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFirst := c.unstarted[node]
	delete(c.unstarted, node)
	return isFirst, nil
}

func (c *fakeControl) ReportJoined(_ context.Context, node protocol.NodeID, partitions []control.PartitionEpoch) error {
	c.change(func(m *placement.Map, _ *control.Settings) {
		for _, report := range partitions {
			m.MarkJoined(node, report.Partition, report.Epoch)
		}
	})
	return nil
}

func (c *fakeControl) ReportCopied(_ context.Context, node protocol.NodeID, partitions []control.PartitionEpoch) error {
	c.change(func(m *placement.Map, _ *control.Settings) {
		for _, report := range partitions {
			m.MarkCopied(node, report.Partition, report.Epoch)
		}
	})
	return nil
}

func (c *fakeControl) ReportClean(_ context.Context, node protocol.NodeID, partitions []control.PartitionEpoch) error {
	c.change(func(m *placement.Map, _ *control.Settings) {
		for _, report := range partitions {
			m.MarkClean(node, report.Partition, report.Epoch)
		}
	})
	return nil
}

func (c *fakeControl) change(update func(*placement.Map, *control.Settings)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := c.clusterMap.Clone()
	update(next, &c.settings)
	next.Advance(c.down, nil)
	next.Version++
	c.clusterMap = next
	for changes := range c.subscribers {
		signal(changes)
	}
}

// testServer is one storage server with its disk in memory.
type testServer struct {
	node   placement.Node
	disk   vfs.FS
	faults *fault.Injector
	// intercept, if set, sees every message first, and returns false to withhold it from the server.
	intercept func(call rpc.Call, payload []byte) bool
	mutex     sync.Mutex

	// The fields below are nil while the server is stopped.
	server    *storage.Server
	service   *Service
	client    *rpc.Client
	transport *rpc.Server
}

func (s *testServer) setIntercept(intercept func(call rpc.Call, payload []byte) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intercept = intercept
}

// testCluster runs real servers and a proxy in this process. They use a network in memory in a body of
// virtualtime.Test, and TCP otherwise.
type testCluster struct {
	t           *testing.T
	timing      protocol.Timing
	credentials *security.Credentials
	control     *fakeControl
	network     *testnet.Network
	firstPort   int
	servers     []*testServer
	coordinator *coordinator.Cluster
	proxy       *proxy.Proxy
	random      *rand.ChaCha8
	// objects holds the acknowledged content of each key.
	objects map[string][]byte
	// storeOverrides change the options of each store before it opens.
	storeOverrides []func(*engine.Options)
}

func startCluster(t *testing.T, partitionCount int, timing protocol.Timing, storeOverrides ...func(*engine.Options)) *testCluster {
	return startClusterOfSize(t, protocol.SlotCount, partitionCount, timing, storeOverrides...)
}

// startClusterOfSize fills 14 racks round-robin.
func startClusterOfSize(t *testing.T, serverCount, partitionCount int, timing protocol.Timing, storeOverrides ...func(*engine.Options)) *testCluster {
	c := &testCluster{
		t: t, timing: timing, credentials: security.GenerateCredentials(), network: virtualtime.GetNetwork(t), firstPort: 1,
		random: rand.NewChaCha8([32]byte{}), objects: make(map[string][]byte), storeOverrides: storeOverrides,
	}
	if c.network == nil {
		t.Parallel()
		c.firstPort = testport.Reserve(t, serverCount+2)
	}
	var nodes []placement.Node
	for index := range serverCount {
		nodes = append(nodes, c.describeNode(index))
	}
	clusterMap, err := placement.BuildMap(nodes, partitionCount)
	require.NoError(t, err)
	c.control = &fakeControl{clusterMap: clusterMap, unstarted: map[protocol.NodeID]bool{}, subscribers: map[chan struct{}]bool{}}
	t.Cleanup(func() { c.stop(c.servers...) })
	for _, node := range clusterMap.Nodes {
		c.control.unstarted[node.ID] = true
		c.servers = append(c.servers, &testServer{node: node, disk: storagetest.NewMemoryFS(), faults: fault.NewInjector(fault.Settings{})})
	}
	c.start(c.servers...)
	client := rpc.NewClient(rpc.ClientConfig{Name: "proxy", Credentials: c.credentials, Dial: c.network.GetDialFunc()})
	t.Cleanup(client.Close)
	c.coordinator = coordinator.NewCluster(coordinator.Config{Client: client, GetMap: c.control.GetMap, Timing: timing})
	c.proxy = proxy.New(proxy.Config{Cluster: c.coordinator, Now: time.Now, Logger: slog.Default(), Registerer: prometheus.NewRegistry()})
	return c
}

func (c *testCluster) describeNode(index int) placement.Node {
	return placement.Node{
		Name: fmt.Sprintf("storage-%d", index), Address: fmt.Sprintf("127.0.0.1:%d", c.firstPort+index), Rack: fmt.Sprint(index % protocol.SlotCount),
	}
}

// addServer starts a new server with the given faults, and then makes change to the map.
func (c *testCluster) addServer(faults fault.Settings, change func(*placement.Map)) *testServer {
	added := &testServer{node: c.describeNode(len(c.servers)), disk: storagetest.NewMemoryFS(), faults: fault.NewInjector(fault.Settings{})}
	added.node.ID = protocol.NodeID(len(c.servers) + 1)
	c.servers = append(c.servers, added)
	c.start(added)
	added.faults.SetSettings(faults)
	c.control.change(func(m *placement.Map, _ *control.Settings) {
		require.NoError(c.t, m.AddNodes([]placement.Node{added.node}))
		change(m)
	})
	return added
}

func (c *testCluster) start(servers ...*testServer) {
	for _, s := range servers {
		options := engine.Options{
			Directory: storePath, FS: s.disk, InitialFormat: c.control.GetMap().ClusterVersion, CacheBytes: 4 << 20, SegmentBytes: 4 << 20,
			GracePeriod: c.timing.GetGracePeriod(), UploadTimeout: 15 * c.timing.Deadline,
		}
		for _, override := range c.storeOverrides {
			override(&options)
		}
		server, err := storage.Open(storage.Config{
			Identity: storage.Identity{ClusterID: "test", Node: s.node.ID}, PartitionCount: len(c.control.GetMap().Partitions), Faults: s.faults,
			Store: options,
		})
		require.NoError(c.t, err)
		s.server, s.client = server, rpc.NewClient(rpc.ClientConfig{Name: s.node.Name, Credentials: c.credentials, Faults: s.faults, Dial: c.network.GetDialFunc()})
		s.service, err = Start(c.t.Context(), Config{Node: s.node.ID, Server: server, Client: s.client, Control: c.control, Timing: c.timing})
		require.NoError(c.t, err)
		listener, err := c.network.Listen(s.node.Address)
		require.NoError(c.t, err)
		config := rpc.ServerConfig{NodeID: uint32(s.node.ID), Name: s.node.Name, Credentials: c.credentials, Faults: s.faults}
		s.transport = rpc.NewServer(config, rpc.HandlerFunc(func(call rpc.Call, payload []byte) {
			s.mutex.Lock()
			intercept := s.intercept
			s.mutex.Unlock()
			if intercept == nil || intercept(call, payload) {
				server.Handle(call, payload)
			}
		}))
		go s.transport.Serve(listener)
	}
}

func (c *testCluster) stop(servers ...*testServer) {
	for _, s := range servers {
		if s.transport != nil {
			s.transport.Close()
			s.client.Close()
			s.service.Close()
			require.NoError(c.t, s.server.Close())
			s.server, s.service, s.client, s.transport = nil, nil, nil, nil
		}
	}
}

// wipe restarts servers with empty disks.
func (c *testCluster) wipe(servers ...*testServer) {
	c.stop(servers...)
	for _, s := range servers {
		s.disk = storagetest.NewMemoryFS()
	}
	c.start(servers...)
}

// copyDisks stops servers, and returns the function that stops them again and restores these disks.
func (c *testCluster) copyDisks(servers ...*testServer) (restore func()) {
	c.stop(servers...)
	copies := make([]vfs.FS, len(servers))
	for i, s := range servers {
		copies[i] = storagetest.NewMemoryFS()
		_, err := vfs.Clone(s.disk, copies[i], storePath, storePath)
		require.NoError(c.t, err)
	}
	return func() {
		c.stop(servers...)
		for i, s := range servers {
			s.disk = copies[i]
		}
	}
}

// getHolders returns the servers of the key's partition, by slot.
func (c *testCluster) getHolders(key string) (holders []*testServer) {
	clusterMap := c.control.GetMap()
	for _, node := range clusterMap.Partitions[clusterMap.GetPartition(key)].Nodes {
		holders = append(holders, c.servers[node-1])
	}
	return holders
}

// waitUntil repeats check until it passes.
func (c *testCluster) waitUntil(check func(t require.TestingT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) { check(t) }, waitTimeout, pollInterval)
}

// retry repeats an operation that a busy machine may make miss its short deadline.
func (c *testCluster) retry(operation func() error) {
	c.t.Helper()
	err := operation()
	for start := time.Now(); errors.Is(err, object.ErrUnavailable) && time.Since(start) < waitTimeout; err = operation() {
		time.Sleep(pollInterval)
	}
	require.NoError(c.t, err)
}

func (c *testCluster) waitForVoters(servers ...*testServer) {
	c.t.Helper()
	c.waitUntil(func(t require.TestingT) {
		for _, s := range servers {
			status := s.service.GetStatus()
			require.Equal(t, status.Partitions, status.VoterPartitions, "%s: %+v", s.node.Name, status)
		}
	})
}

// waitForRepair returns once membership is stable and every running server has settled every key.
func (c *testCluster) waitForRepair() {
	c.t.Helper()
	c.waitUntil(func(t require.TestingT) {
		clusterMap := c.control.GetMap()
		require.Zero(t, len(clusterMap.Moves)+clusterMap.CountJoiningSlots()+clusterMap.CountFormerHolders())
		for _, s := range c.servers {
			if s.service != nil {
				status := s.service.GetStatus()
				require.Equal(t, clusterMap.CountSlots()[s.node.ID], status.VoterPartitions, "%s: %+v", s.node.Name, status)
				require.Zero(t, status.IncompleteKeys+status.UnsettledKeys, "%s: %+v", s.node.Name, status)
			}
		}
	})
}

func (c *testCluster) generateBytes(size int) []byte {
	data := make([]byte, size)
	c.random.Read(data)
	return data
}

func (c *testCluster) tryPut(key string, data []byte, part object.PartIdentity) (object.Info, error) {
	return c.proxy.Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(data), Size: int64(len(data)), Part: part, Finish: func(uint64) (string, error) { return "", nil },
	})
}

func (c *testCluster) putObject(key string, size int) {
	c.t.Helper()
	data := c.generateBytes(size)
	c.retry(func() error {
		_, err := c.tryPut(key, data, object.PartIdentity{})
		return err
	})
	c.objects[key] = data
}

func (c *testCluster) putObjects(prefix string, count int) {
	c.t.Helper()
	for index := range count {
		c.putObject(fmt.Sprintf("b/%s-%d", prefix, index), index*37%5000)
	}
}

func (c *testCluster) deleteObject(key string) {
	c.t.Helper()
	c.retry(func() error { return c.proxy.Delete(key, nil) })
	delete(c.objects, key)
}

func (c *testCluster) getObject(key string) (data []byte, tags string, err error) {
	result, err := c.proxy.Get(object.GetRequest{Key: key})
	if err != nil || result.Body == nil {
		return result.Bytes.GetBytes(), result.Tags, err
	}
	defer result.Body.Close()
	var body bytes.Buffer
	err = result.Body.WriteRange(&body, 0, result.Size)
	return body.Bytes(), result.Tags, err
}

// checkObjects reads every acknowledged object through the proxy. A whole copy can serve that read, so it also checks the fragments.
func (c *testCluster) checkObjects() {
	c.t.Helper()
	for key, expected := range c.objects {
		c.retry(func() error {
			actual, _, err := c.getObject(key)
			require.True(c.t, err != nil || bytes.Equal(expected, actual), "key %q has other bytes", key)
			return err
		})
		if len(expected) > 0 && len(expected) <= protocol.MaxCopySize {
			c.requireDecodable(key, expected)
		}
	}
}

// requireDecodable requires that the running servers have intact fragments of content with 10 indexes.
func (c *testCluster) requireDecodable(key string, content []byte) {
	c.t.Helper()
	var marker *protocol.Marker
	var version protocol.VersionID
	states, checksum := map[*testServer]protocol.KeyState{}, crc64nvme.Checksum(content)
	for _, s := range c.servers {
		if s.server != nil {
			states[s] = getState(c.t, s, key)
			if state := states[s].State; state.IsLive() && state.Marker.Checksum == checksum {
				marker, version = state.Marker, state.ID.Version.ID
			}
		}
	}
	require.NotNil(c.t, marker, "no server has the marker of key=%q", key)
	var indexes protocol.SlotSet
	layout := erasure.NewLayout(marker)
	for s, state := range states {
		for _, fragment := range state.Fragments {
			if fragment.Version != version {
				continue
			}
			if data, err := readFragment(s, key, &fragment); err == nil && layout.VerifyFragment(fragment.Index, data) {
				indexes.Add(fragment.Index)
			}
		}
	}
	require.GreaterOrEqual(c.t, indexes.Count(), protocol.DataFragmentCount, "key=%q depends on its whole copy", key)
}

func getState(t require.TestingT, s *testServer, key string) protocol.KeyState {
	state, err := s.server.GetStore().GetState(key)
	require.NoError(t, err)
	return state
}

// readOnlyFragment returns the bytes of the one fragment that a server holds of key.
func readOnlyFragment(t require.TestingT, s *testServer, key string) []byte {
	state := getState(t, s, key)
	require.Len(t, state.Fragments, 1)
	data, err := readFragment(s, key, &state.Fragments[0])
	require.NoError(t, err)
	return data
}

// readFragment omits the other nine fragments of a whole copy.
func readFragment(s *testServer, key string, fragment *protocol.Fragment) ([]byte, error) {
	reader, err := s.server.GetStore().OpenFragment(key, fragment)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data, err := io.ReadAll(io.NewSectionReader(reader, 0, reader.Size()))
	if err == nil && fragment.HasCopy {
		return protocol.ExtractFragment(data, fragment.Index), nil
	}
	return data, err
}

// applyMutation changes a server's store behind the protocol's back.
func (c *testCluster) applyMutation(s *testServer, key string, mutation protocol.Mutation) {
	require.NoError(c.t, s.server.GetStore().Apply(key, c.control.GetMap().GetPartition(key), &mutation, nil))
}

func (c *testCluster) dropFragment(s *testServer, key string) {
	c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: getState(c.t, s, key).Fragments[0]})
}
