package main

import (
	"context"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/base/heap"
	"ecstore/internal/storage/engine"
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
			heap.Configure(int64(cacheSize) + storageOverhead)
		}
		options := engine.Options{Directory: filepath.Join(p.directory, "store"), CacheBytes: int64(cacheSize), SegmentBytes: int64(segmentSize)}
		options.MinCommitInterval = commitInterval
		return (&storageServer{process: p, options: options}).serveBoots(ctx)
	})
	command.Flags().Var(&cacheSize, "cache-size", "memory for cached key records and index blocks")
	command.Flags().Var(&segmentSize, "segment-size", "size of a log segment file")
	command.Flags().DurationVar(&commitInterval, "commit-interval", 0, "shortest time between log syncs, for servers that share a disk")
	return command
}
