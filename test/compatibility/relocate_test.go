package compatibility

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control/client"
	"ecstore/internal/control/member"
	"ecstore/internal/placement"
	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster"
)

// The etcd keys that hold the map. They are part of the stored format.
const (
	mapKey        = "/v1/map"
	mapVersionKey = "/v1/watched/cluster/map-version"
)

// versionHeader tells a control member the latest cluster version that its client supports.
const versionHeader = "ecstore-version"

// relocateNodes changes the addresses in every stored map of a stopped cluster, because the ports
// that were free when an archive was written need not be free when it is read.
func relocateNodes(t *testing.T, directory string, getAddresses func(index int) (address, adminAddress string)) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, versionHeader, strconv.Itoa(int(format.Latest)))
	etcd, stop := startControl(t, directory)
	defer stop()
	response, err := etcd.Get(ctx, mapKey)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	m, err := placement.Decode(response.Kvs[0].Value)
	require.NoError(t, err)
	m.Version++
	for index := range m.Nodes {
		m.Nodes[index].Address, m.Nodes[index].AdminAddress = getAddresses(index)
	}
	identity := encodeJSON(t, map[string]any{"cluster_id": m.ClusterID, "version": m.Version})
	_, err = etcd.Txn(ctx).Then(clientv3.OpPut(mapKey, string(m.Encode())), clientv3.OpPut(mapVersionKey, string(identity))).Commit()
	require.NoError(t, err)

	cachePaths, err := filepath.Glob(filepath.Join(directory, "*", client.CacheFileName))
	require.NoError(t, err)
	for _, path := range cachePaths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, regexp.MustCompile(`,"checksum":"\w+"`).ReplaceAll(content, nil), 0o600))
		setJSONField(t, path, "map", m.Encode())
	}
}

// startControl runs the only control member of a stopped cluster, on other ports than its own.
func startControl(t *testing.T, directory string) (_ *clientv3.Client, stop func()) {
	credentials := loadCredentials(t, directory)
	port := testport.Reserve(t, 2)
	address := formatLoopbackAddress(port)
	server, err := member.StartServer(t.Context(), member.Options{
		Name: "control-0", Directory: filepath.Join(directory, "control-0"),
		Address: address, PeerAddress: formatLoopbackAddress(port + 1), Credentials: credentials,
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- server.Run(ctx) }()
	etcd, err := clientv3.New(clientv3.Config{
		Endpoints: []string{address}, TLS: credentials.NewClientTLSConfig(), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithNoProxy(), grpc.WithAuthority(security.ServerName)},
	})
	require.NoError(t, err)
	return etcd, func() {
		etcd.Close()
		cancel()
		require.NoError(t, <-stopped)
	}
}

func loadCredentials(t *testing.T, directory string) *security.Credentials {
	credentials, err := security.LoadCredentials((&devcluster.Config{Directory: directory}).GetSecretFile())
	require.NoError(t, err)
	return credentials
}

func formatLoopbackAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
