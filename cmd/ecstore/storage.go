package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/base/heap"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/storage"
	"ecstore/internal/storage/engine"
	"ecstore/internal/storage/repair"
)

// storageOverhead is the Go heap that a storage server may use beyond its cache.
const storageOverhead = 192 << 20

// minTunedCache keeps the default collector and small pages in the many small processes of a large
// dev cluster, whose resident memory matters more than their speed.
const minTunedCache = 64 << 20

func newStorageCommand() *cobra.Command {
	cacheSize, segmentSize := byteSize(256<<20), byteSize(32<<20)
	var commitInterval time.Duration
	command := newDataPathCommand("storage", "Run a storage server on one disk", false, func(ctx context.Context, p *process) error {
		if cacheSize >= minTunedCache {
			heap.Configure(int64(cacheSize) - engine.GetOffHeapBytes(int64(cacheSize)) + storageOverhead)
		}
		node, err := p.waitForOwnNode(ctx)
		if err != nil {
			return err
		}
		options := engine.Options{Directory: filepath.Join(p.directory, "store"), CacheBytes: int64(cacheSize), SegmentBytes: int64(segmentSize)}
		options.MinCommitInterval = commitInterval
		for {
			if err := serveStorageBoot(ctx, p, node, options); !errors.Is(err, engine.ErrIndexDamaged) {
				return err
			}
			slog.Error("reopening the store to rebuild its index")
			p.setAdminHandlers(func() error { return engine.ErrIndexDamaged }, func() any { return nil })
		}
	})
	command.Flags().Var(&cacheSize, "cache-size", "memory for cached key records and index blocks")
	command.Flags().Var(&segmentSize, "segment-size", "size of a log segment file")
	command.Flags().DurationVar(&commitInterval, "commit-interval", 0, "shortest time between log syncs, for servers that share a disk")
	return command
}

// serveStorageBoot opens the store and serves until ctx ends or the store has to be reopened.
func serveStorageBoot(parent context.Context, p *process, node placement.Node, options engine.Options) error {
	ctx, endBoot := context.WithCancelCause(parent)
	defer endBoot(nil)
	options.OnFailure = endBoot
	clusterMap := p.control.GetMap()
	options.InitialFormat = clusterMap.ClusterVersion
	server, err := storage.Open(storage.Config{
		Identity:       storage.Identity{ClusterID: clusterMap.ClusterID, Node: node.ID},
		PartitionCount: len(clusterMap.Partitions),
		Store:          options,
		Faults:         p.faults,
	})
	if err != nil {
		return err
	}
	defer func() {
		if closeErr := server.Close(); closeErr != nil {
			slog.Error("closing the store failed; the next start replays its log", "error", closeErr)
		}
	}()
	p.metrics.MustRegister(server)
	defer p.metrics.Unregister(server)
	client := rpc.NewClient(rpc.ClientConfig{Name: p.name, Credentials: p.credentials, Faults: p.faults})
	defer client.Close()
	service, err := repair.Start(ctx, repair.Config{Node: node.ID, Server: server, Client: client, Control: p.control, Timing: protocol.DefaultTiming})
	if err != nil {
		return err
	}
	defer service.Close()
	p.metrics.MustRegister(service)
	defer p.metrics.Unregister(service)

	// The port opens last, so that clients get a quick refusal while the store recovers.
	listener, err := net.Listen("tcp", p.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	transport := rpc.NewServer(rpc.ServerConfig{NodeID: uint32(node.ID), Name: p.name, MinVersion: server.GetStore().GetFormat(), Credentials: p.credentials, Faults: p.faults}, server)
	defer transport.Close()
	go func() { endBoot(transport.Serve(listener)) }()
	p.setAdminHandlers(func() error { return nil }, func() any { return service.GetStatus() })
	<-ctx.Done()
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}
