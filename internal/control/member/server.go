package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/operator"
)

// tlsDirectoryName has the files that each start of a member writes.
const tlsDirectoryName = "tls"

// Options configures one member of the control plane.
type Options struct {
	Name      string
	Directory string
	// Address is the IP:PORT for clients, and PeerAddress the one for other members.
	Address     string
	PeerAddress string
	// Members lists NAME=PEER_ADDRESS of all members. Empty means this member alone. Members and
	// Join matter only while Directory is empty.
	Members []string
	// Join adds this member to a running control plane, after Operator.AddMember.
	Join        bool
	Credentials *security.Credentials
	// OpenLog may be nil for a member that serves no proxy and performs no upgrade.
	OpenLog LogOpener
	// skipsLogComparisons lets a test decide when an outdated catalog is noticed.
	skipsLogComparisons bool
	// omitsVersionHeader lets a test run a member that looks like an older release.
	omitsVersionHeader bool
	// quotaBytes defaults to defaultQuotaBytes.
	quotaBytes int64
}

// Server is one etcd member, which also runs the controller while it leads.
type Server struct {
	etcd *embed.Etcd
	// local is a client inside the process.
	local                    control.Database
	gate                     *requestGate
	filter                   *clientFilter
	verifier                 *databaseVerifier
	etcdLogLevel             zap.AtomicLevel
	name, address, directory string
	credentials              *security.Credentials
	openLog                  LogOpener
	skipsLogComparisons      bool
	omitsVersionHeader       bool
	confirmation             logConfirmation
	// monitor is nil unless the member leads.
	monitor atomic.Pointer[monitor]
}

// StartServer binds the addresses and returns without waiting for a quorum. The caller must call Run.
// On an empty directory it first waits, until ctx ends, for a majority of the members to be started.
func StartServer(ctx context.Context, options Options) (*Server, error) {
	config, err := newEtcdConfig(options)
	// Without a ballot, one of several members keeps its WAL, which has the elected cluster ID.
	if err == nil && !options.Join && (len(options.Members) <= 1 || hasBallot(config.Dir)) {
		err = removeEmptyWAL(config.Dir)
	}
	if err == nil {
		err = chooseInitialCluster(ctx, config)
	}
	if err != nil {
		return nil, err
	}
	fence, err := openGenerationFence(config.Dir)
	if err != nil {
		return nil, err
	}
	logLevel := zap.NewAtomicLevelAt(zap.ErrorLevel)
	logCore := zapcore.NewCore(zapcore.NewJSONEncoder(zap.NewProductionEncoderConfig()), os.Stderr, logLevel)
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(logCore))
	verifier := newDatabaseVerifier(config.Dir)
	filter := &clientFilter{started: make(chan struct{}), fence: fence, verifier: verifier}
	s := &Server{
		gate: newRequestGate(), filter: filter, verifier: verifier, etcdLogLevel: logLevel, name: options.Name, address: options.Address, directory: options.Directory,
		credentials: options.Credentials, openLog: options.OpenLog, skipsLogComparisons: options.skipsLogComparisons, omitsVersionHeader: options.omitsVersionHeader,
	}
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(s.gate.admitRequest, s.recoverRemovedStatus, s.addVersionHeader, filter.filterRequest, s.confirmation.addHeader, verifier.filterResponse)}
	config.UserHandlers = map[string]http.Handler{operator.HealthPath: http.HandlerFunc(s.serveHealth)}
	config.GRPCAdditionalServerOptions = append(config.GRPCAdditionalServerOptions, grpc.ChainStreamInterceptor(verifier.filterStream))
	if err := verifier.loadChecksums(); err != nil {
		return nil, err
	}
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start control member %s: %w", options.Name, err)
	}
	etcd.Server.GoAttach(func() {
		select {
		case <-etcd.Server.ReadyNotify():
			_ = os.Remove(filepath.Join(config.Dir, ballotFileName)) // The other members can now join without it.
		case <-etcd.Server.StoppingNotify():
		}
	})
	filter.local = control.Database{Etcd: v3client.New(etcd.Server)}
	filter.startError = verifier.verifyDatabase(etcd.Server)
	s.etcd, s.local = etcd, filter.local
	close(filter.started)
	if filter.startError != nil {
		s.stop()
		return nil, filter.startError
	}
	etcd.Server.GoAttach(func() { verifier.runVerifications(etcd.Server) })
	return s, nil
}

func newEtcdConfig(options Options) (*embed.Config, error) {
	files, err := options.Credentials.WriteTLSFiles(filepath.Join(options.Directory, tlsDirectoryName, fmt.Sprint(format.Latest)))
	if err != nil {
		return nil, err
	}
	config := embed.NewConfig()
	config.Name = options.Name
	config.Dir = filepath.Join(options.Directory, "etcd")
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: options.Address}}
	config.ListenPeerUrls = []url.URL{{Scheme: "https", Host: options.PeerAddress}}
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	if config.InitialCluster, err = formatInitialCluster(options); err != nil {
		return nil, err
	}
	if options.Join {
		config.ClusterState = embed.ClusterStateFlagExisting
	}
	config.ClientTLSInfo = transport.TLSInfo{
		CertFile: files.CertFile, KeyFile: files.KeyFile, TrustedCAFile: files.TrustedCAFile,
		ClientCertAuth: true, ServerName: security.ServerName, SkipClientSANVerify: true,
	}
	config.PeerTLSInfo = config.ClientTLSInfo
	config.TlsMinVersion = "TLS1.3"
	config.EnableGRPCGateway = false
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	config.QuotaBackendBytes = cmp.Or(options.quotaBytes, defaultQuotaBytes)
	config.MaxRequestBytes = control.MaxValueSize
	config.MaxTxnOps = 2 * maxReportsPerStep
	// A log entry can hold a whole map, so etcd's defaults would keep gigabytes in memory.
	config.SnapshotCount, config.SnapshotCatchUpEntries = 500, 200
	config.LogLevel = "error"
	return config, nil
}

func formatInitialCluster(options Options) (string, error) {
	members := options.Members
	if len(members) == 0 {
		members = []string{options.Name + "=" + options.PeerAddress}
	}
	if count := len(members); !options.Join && count != 1 && count != 3 && count != 5 {
		return "", fmt.Errorf("the control plane has %d members: expected 1, 3 or 5", count)
	}
	entries := make([]string, len(members))
	for index, member := range members {
		name, address, _ := strings.Cut(member, "=")
		if _, _, err := net.SplitHostPort(address); err != nil {
			return "", fmt.Errorf("member %q is not NAME=HOST:PORT", member)
		}
		entries[index] = name + "=" + control.PeerScheme + address
	}
	return strings.Join(entries, ","), nil
}

// Run serves until ctx ends or etcd fails, and then stops the member.
func (s *Server) Run(ctx context.Context) error {
	defer s.stop()
	if err := s.awaitVerification(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { s.maintainSpace(ctx) })
	tasks.Go(func() { s.runUpgrade(ctx) })
	tasks.Go(func() { s.runComparisons(ctx) })
	tasks.Go(func() { logActions(ctx, s.local) })
	if s.openLog != nil && !s.skipsLogComparisons {
		tasks.Go(func() { s.runLogComparisons(ctx) })
	}
	for {
		leaderChanged := s.etcd.Server.LeaderChangedNotify()
		stopController := func() {}
		if s.etcd.Server.Leader() == s.etcd.Server.MemberID() {
			stopController = s.startController(ctx)
		}
		var err error
		select {
		case <-leaderChanged:
		case <-ctx.Done():
		case err = <-s.etcd.Err():
		case err = <-s.verifier.failures:
		case <-s.filter.fence.superseded.Done():
			err = context.Cause(s.filter.fence.superseded)
		case <-s.etcd.Server.StopNotify():
			err = errors.New("etcd stopped: this member may have been removed from the control plane")
		}
		stopController()
		if err != nil || ctx.Err() != nil {
			return err
		}
	}
}

func (s *Server) stop() {
	// etcd logs the closing of its own listeners as errors.
	s.etcdLogLevel.SetLevel(zap.PanicLevel)
	s.gate.close()
	// Close alone blocks while a member waits for its first quorum, or transfers the leadership to a
	// member that is stopping too. An election costs a second, off the data path.
	s.etcd.Server.HardStop()
	s.etcd.Close()
	s.local.Etcd.Close()
}

func (s *Server) startController(ctx context.Context) (stop func()) {
	slog.Info("leading the control plane")
	ctx, cancel := context.WithCancel(ctx)
	client := v3client.New(s.etcd.Server)
	m := &monitor{DB: catalogdb.DB{Database: control.Database{Etcd: client}}, prober: &operator.Prober{Name: s.name, Credentials: s.credentials}, observed: make(chan struct{}, 1)}
	s.monitor.Store(m)
	var tasks sync.WaitGroup
	tasks.Go(func() { m.run(ctx) })
	tasks.Go(func() { m.refreshUsage(ctx) })
	tasks.Go(func() { (&controller{Database: m.Database, monitor: m, fence: s.filter.fence}).run(ctx) })
	return func() {
		s.monitor.Store(nil)
		cancel()
		tasks.Wait()
		m.prober.Close()
		client.Close()
	}
}
