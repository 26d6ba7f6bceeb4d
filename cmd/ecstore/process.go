package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/descriptor"
	"ecstore/internal/base/fault"
	"ecstore/internal/base/fsutil"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/client"
	"ecstore/internal/rpc"
)

// process holds the flags and services that the control, storage and proxy roles share. Each disk of a
// storage host has its own.
type process struct {
	name          string
	directory     string
	listenAddress string
	adminAddress  string
	secretFile    string
	logLevel      slog.Level
	logger        *slog.Logger
	credentials   *security.Credentials
	metrics       *prometheus.Registry

	// Only storage servers and proxies have the following.
	controlEndpoints []string
	faultFile        string
	// faults is nil without --fault-file.
	faults  *fault.Injector
	control *client.Client
	// controlHost, beforeListen and peerClients are nil except for a disk of a storage host.
	controlHost  *client.Host
	beforeListen func()
	peerClients  *peerClients

	handlers atomic.Pointer[adminHandlers]
}

// adminHandlers answer /readyz and /status.
type adminHandlers struct {
	checkReady func() error
	getStatus  func() any
}

// serveFunc runs a role until ctx ends, at SIGINT or SIGTERM. It calls process.setAdminHandlers
// once it accepts requests.
type serveFunc func(ctx context.Context, p *process) error

// newDataPathCommand returns the command of a storage server or proxy, to which the caller adds its
// own flags.
func newDataPathCommand(use, short string, withCatalog bool, serve serveFunc) *cobra.Command {
	p := new(process)
	command := p.newCommand(use, short, withDataPath(withCatalog, serve))
	p.addDataPathFlags(command)
	return command
}

// withDataPath starts serve once the process has a cluster map, and with withCatalog also a catalog.
func withDataPath(withCatalog bool, serve serveFunc) serveFunc {
	return func(ctx context.Context, p *process) (err error) {
		if p.faultFile != "" && !isLoopback(p.listenAddress) {
			return fmt.Errorf("--fault-file requires a loopback IP address in --listen, which is %q", p.listenAddress)
		}
		if p.faults, err = fault.OpenInjector(p.faultFile); err != nil {
			return err
		}
		defer p.faults.Close()
		options := client.Options{Access: p.getControlAccess(), Host: p.controlHost, Directory: p.directory, WithCatalog: withCatalog, Name: p.name}
		if p.control, err = client.Connect(ctx, options); err != nil {
			return err
		}
		defer p.control.Close()
		ctx, stop := context.WithCancel(ctx)
		mismatches := make(chan error, 1)
		go func() {
			mismatches <- p.control.WaitForMismatch(ctx)
			stop()
		}()
		err = p.serveWithAdmin(ctx, func() uint64 { return p.control.GetMap().Version }, serve)
		stop()
		if mismatch := <-mismatches; mismatch != ctx.Err() {
			return mismatch
		}
		return err
	}
}

func (p *process) getControlAccess() control.Access {
	return control.Access{Endpoints: p.controlEndpoints, TLS: p.credentials.NewClientTLSConfig()}
}

func (p *process) addDataPathFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&p.controlEndpoints, "control", nil, "HOST:PORT of each control member, comma-separated")
	command.Flags().StringVar(&p.faultFile, "fault-file", "", "file of faults to inject, reloaded on SIGUSR1 (tests on loopback only)")
	markFlagsRequired(command, "control")
}

// newCommand returns a command that sets up logging, the directory, credentials and metrics.
func (p *process) newCommand(use, short string, serve serveFunc) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := p.prepareProcess("process", p.name); err != nil {
			return err
		}
		if err := p.serveDirectory(command.Context(), serve); !errors.Is(err, context.Canceled) || command.Context().Err() == nil {
			return err
		}
		return nil
	}
	flags := command.Flags()
	flags.StringVar(&p.name, "name", "", "name of this process; for a storage server, its name in the cluster map")
	flags.StringVar(&p.directory, "dir", "", "data directory")
	flags.StringVar(&p.listenAddress, "listen", "", "HOST:PORT on which to serve requests")
	flags.StringVar(&p.adminAddress, "admin-address", "", "HOST:PORT for health checks and metrics (not authenticated), and profiles")
	markFlagsRequired(command, "name", "dir", "listen", "admin-address")
	p.addCommonFlags(command)
	return command
}

func (p *process) addCommonFlags(command *cobra.Command) {
	command.Flags().StringVar(&p.secretFile, "secret-file", "", "file that holds the cluster secret")
	command.Flags().TextVar(&p.logLevel, "log-level", slog.LevelInfo, "`level` of logging: debug, info, warn or error")
	markFlagsRequired(command, "secret-file")
}

// prepareProcess sets up the default logger and the descriptor table, and loads the credentials.
func (p *process) prepareProcess(logAttributes ...any) (err error) {
	p.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: p.logLevel})).With(logAttributes...)
	slog.SetDefault(p.logger)
	go descriptor.ReserveTable()
	p.credentials, err = security.LoadCredentials(p.secretFile)
	return err
}

// serveDirectory runs serve with the directory locked and the metrics set up.
func (p *process) serveDirectory(ctx context.Context, serve serveFunc) error {
	lock, err := fsutil.LockDirectory(p.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	p.metrics = prometheus.NewRegistry()
	p.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	usedSecret, acceptedSecrets := p.credentials.GetFingerprints()
	promauto.With(p.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "ecstore_secret_info", Help: "Always 1. The labels are the fingerprints of the cluster secrets that the process has loaded.",
		ConstLabels: prometheus.Labels{"uses": usedSecret, "accepts": strings.Join(acceptedSecrets, ",")},
	}).Set(1)
	return serve(ctx, p)
}

// serveWithAdmin runs the admin server for as long as serve runs.
func (p *process) serveWithAdmin(ctx context.Context, getMapVersion func() uint64, serve serveFunc) error {
	listener, err := net.Listen("tcp", p.adminAddress)
	if err != nil {
		return fmt.Errorf("--admin-address: %w", err)
	}
	p.setAdminHandlers(func() error { return errors.New("starting") }, func() any { return struct{}{} })
	p.metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "ecstore_map_version", Help: "Version of the cluster map in use."},
		func() float64 { return float64(getMapVersion()) }))
	server := admin.Start(listener, admin.Options{
		Name:          p.name,
		Metrics:       p.metrics,
		ProfileToken:  deriveProfileToken(p.credentials),
		GetMapVersion: getMapVersion,
		CheckReady:    func() error { return p.handlers.Load().checkReady() },
		GetStatus:     func() any { return p.handlers.Load().getStatus() },
	})
	defer server.Close()
	p.logger.Info("starting", "listen", p.listenAddress, "admin_address", p.adminAddress)
	return serve(ctx, p)
}

// setAdminHandlers supplies /readyz and /status. Before the call, the process is not ready.
func (p *process) setAdminHandlers(checkReady func() error, getStatus func() any) {
	p.handlers.Store(&adminHandlers{checkReady, getStatus})
}

func (p *process) listen() (net.Listener, error) {
	if p.beforeListen != nil {
		p.beforeListen()
	}
	listener, err := net.Listen("tcp", p.listenAddress)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	return listener, nil
}

// watchControl yields at once, and then after every change of the cluster state, until ctx ends.
func (p *process) watchControl(ctx context.Context) func(yield func() bool) {
	return func(yield func() bool) {
		changes, unsubscribe := p.control.Subscribe()
		defer unsubscribe()
		for yield() {
			select {
			case <-changes:
			case <-ctx.Done():
				return
			}
		}
	}
}

// newRPCClient adds the identity of the process to config. Until ctx ends, the client learns of the
// servers' boots from the control plane.
func (p *process) newRPCClient(ctx context.Context, config rpc.ClientConfig) *rpc.Client {
	config.ClusterID, config.Name, config.Credentials, config.Faults = p.control.GetMap().ClusterID, p.name, p.credentials, p.faults
	client := rpc.NewClient(config)
	go p.followBoots(ctx, client)
	return client
}

// followBoots passes the cluster version and the servers' boots to client until ctx ends.
func (p *process) followBoots(ctx context.Context, client *rpc.Client) {
	for range p.watchControl(ctx) {
		client.RaiseMinVersion(p.control.GetClusterVersion())
		for node, incarnation := range p.control.GetIncarnations() {
			client.ObserveIncarnation(uint32(node), incarnation)
		}
	}
}

func isLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && net.ParseIP(host).IsLoopback()
}
