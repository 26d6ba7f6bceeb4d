package main

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/audit"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/client"
	"ecstore/internal/control/nodeid"
	"ecstore/internal/control/succession"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage"
	"ecstore/internal/storage/engine"
	"ecstore/internal/storage/repair"
)

// storageServer is what the boots of one storage server share.
type storageServer struct {
	*process
	identity storage.Identity
	options  engine.Options
	// host is nil in a process with one disk.
	host *rpc.Host
	// usesLoopbackTLS is rpc.ServerConfig.RequireTLS.
	hasAuditLog     bool
	usesLoopbackTLS bool
	// newestIncarnation is the highest one of this server that the process has used or been told of.
	newestIncarnation atomic.Uint64
}

// serveBoots begins a new boot whenever the store has to be reopened or the server has to catch up.
func (s *storageServer) serveBoots(ctx context.Context) error {
	if err := s.waitForIdentity(ctx); err != nil {
		return err
	}
	for {
		err := s.serveBoot(ctx)
		s.setAdminHandlers(func() error { return cmp.Or(err, ctx.Err()) }, func() any { return struct{}{} })
		switch mismatch, isMismatch := errors.AsType[*storage.IdentityError](err); {
		case isMismatch:
			if s.identity, err = mismatch.Stored.Resolve(s.control.GetMap(), s.name); err != nil {
				return err
			}
		case errors.Is(err, engine.ErrIndexDamaged):
			s.logger.Error("reopening the store to rebuild its index")
		case errors.Is(err, rpc.ErrSuperseded):
			s.logger.Error("a newer boot of this server has run elsewhere; waiting for a connection before catching up")
			if err := s.waitForConnection(ctx); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

func (s *storageServer) waitForIdentity(ctx context.Context) error {
	stored, err := storage.ReadIdentity(s.options.Directory)
	if err != nil {
		return err
	}
	for range s.watchControl(ctx) {
		identity := cmp.Or(stored, storage.GuessIdentity(s.options.Directory, s.control.GetMap(), s.name))
		s.identity, err = identity.Resolve(s.control.GetMap(), s.name)
		if !errors.Is(err, storage.ErrNotAdded) {
			return err
		}
		s.logger.Warn("waiting for `ecstore node add`", "error", err)
	}
	return ctx.Err()
}

// waitForConnection returns once the server's address leads to this process. Two copies that both began
// a new boot at once would supersede each other indefinitely.
func (s *storageServer) waitForConnection(ctx context.Context) error {
	listener, err := s.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	connection, err := listener.Accept()
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return connection.Close()
}

// serveBoot opens the store and serves until ctx or the boot ends.
func (s *storageServer) serveBoot(parent context.Context) error {
	ctx, endBoot := context.WithCancelCause(parent)
	defer endBoot(nil)
	node, clusterMap, options := s.identity.Node, s.control.GetMap(), s.options
	// A clock that is behind costs at most one more boot, when a client reports a higher incarnation.
	incarnation := max(uint64(s.faults.Now().UnixNano()), s.newestIncarnation.Load()+1, s.control.GetIncarnations()[node]+1)
	s.newestIncarnation.Store(incarnation)
	observeIncarnation := func(observed uint64) {
		if observed > incarnation {
			s.newestIncarnation.Store(observed)
			endBoot(rpc.ErrSuperseded)
		}
	}
	options.OnFailure, options.InitialFormat = endBoot, s.control.GetRequiredVersion()
	// Repair may need the fragments of a removed server. Any other exits, so that its next start can find the disk writable.
	options.AllowsReadOnly = clusterMap.GetNode(node) != nil && clusterMap.GetNode(node).State == placement.StateRemoved
	server, err := storage.Open(storage.Config{Identity: s.identity, PartitionCount: len(clusterMap.Partitions), Store: options, Faults: s.faults})
	if err != nil {
		return err
	}
	defer func() {
		if closeErr := server.Close(); closeErr != nil {
			s.logger.Error("closing the store failed; the next start replays its log", "error", closeErr)
		}
	}()
	if err := storage.WriteIdentity(options.Directory, s.identity); err != nil {
		s.logger.Warn("only the index has the identity of the directory", "error", err)
	}
	s.metrics.MustRegister(server)
	defer s.metrics.Unregister(server)
	rpcClient, releaseClient, err := s.openPeerClient(ctx)
	if err != nil {
		return err
	}
	defer releaseClient()
	service, err := repair.Start(ctx, repair.Config{Node: node, Server: server, Client: rpcClient, Control: s.control, Timing: protocol.DefaultTiming})
	if err != nil {
		return err
	}
	defer service.Close()
	s.metrics.MustRegister(service)
	defer s.metrics.Unregister(service)
	server.RegisterHandler(wire.MessageMap, rpc.HandlerFunc(s.control.HandleMapRequest))
	server.RegisterHandler(wire.MessageMapStatus, rpc.HandlerFunc(s.control.HandleMapStatusRequest))
	store := server.GetStore()
	putRecord := func(name string, value []byte) error {
		waiter := engine.NewWaiter()
		return waiter.Wait(store.PutRecord(name, value, waiter))
	}
	server.RegisterHandler(wire.MessageVote, &succession.Acceptor{GetMap: s.control.GetMap, GetRecord: store.GetRecord, PutRecord: putRecord})
	server.RegisterHandler(wire.MessageReserveNodeIDs, &nodeid.Registry{GetMap: s.control.GetMap, GetRecord: store.GetRecord, PutRecord: putRecord})
	getLog := sync.OnceValue(func() *mirror.Log { return openCatalogLog(rpcClient, s.control.GetMap, s.credentials) })
	expiry := service.NewExpiry(client.RuleSource{Client: s.control, GetLog: getLog})
	expiry.AuditLogger = audit.NewLogger(s.logger, s.hasAuditLog)
	s.metrics.MustRegister(expiry)
	defer s.metrics.Unregister(expiry)

	// The port opens last, so that clients get a quick refusal while the store recovers.
	listener, err := s.listen()
	if err != nil {
		return err
	}
	transport := rpc.NewServer(rpc.ServerConfig{
		Host: s.host, ClusterID: s.identity.ClusterID, NodeID: uint32(node), Name: s.name, Incarnation: incarnation, OnSuperseded: observeIncarnation,
		MinVersion: max(store.GetFormat(), s.control.GetRequiredVersion()), Credentials: s.credentials, Faults: s.faults,
		RequireTLS: s.usesLoopbackTLS, IsDeferrable: wire.IsChange, Loops: options.Loops,
	}, server)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer transport.Close()
	tasks.Go(func() { endBoot(transport.Serve(listener)) })
	tasks.Go(func() { s.control.PublishIncarnation(ctx, node, incarnation) })
	tasks.Go(func() { s.control.RegisterServer(ctx, node, store.GetFormat, transport.TakeOldClient) })
	tasks.Go(func() { s.followRequiredVersion(ctx, transport, store) })
	tasks.Go(func() { expiry.Run(ctx) })
	tasks.Go(func() {
		for range s.watchControl(ctx) {
			observeIncarnation(s.control.GetIncarnations()[node])
			if _, err := s.identity.Resolve(s.control.GetMap(), s.name); err != nil {
				endBoot(err)
			}
		}
	})
	checkReady := func() error {
		// A server with the wrong secret starts from its cache like one whose control plane is down.
		if s.control.HasReachedControlPlane() {
			return nil
		}
		return service.CheckSecret(ctx)
	}
	s.setAdminHandlers(checkReady, func() any { return service.GetStatus() })
	<-ctx.Done()
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// followRequiredVersion refuses older clients, and then makes that durable as the store's format.
func (s *storageServer) followRequiredVersion(ctx context.Context, transport *rpc.Server, store *engine.Store) {
	for range s.watchControl(ctx) {
		version := s.control.GetRequiredVersion()
		transport.RaiseMinVersion(version)
		for err := store.RaiseFormat(version); err != nil && ctx.Err() == nil; err = store.RaiseFormat(version) {
			s.logger.Error("cannot upgrade the store", "error", err)
			time.Sleep(time.Second)
		}
	}
}
