package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/base/cpuload"
	"ecstore/internal/base/eventloop"
	"ecstore/internal/base/heap"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/engine"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/tools/harddisk"
)

// storageOverhead is the Go heap that a storage server may use beyond its cache. With the default cache, 512 MiB
// then also hold the program, and the tenth by which a burst of allocations can exceed the limit.
const storageOverhead = 160 << 20

const defaultStorageCache = 256 << 20

// minFlashQuota leaves the backlog of the hard disk room for a few pieces of the largest size.
const minFlashQuota = 64 << 20

// minTunedCache keeps the default collector and small pages in the many small processes of a large
// dev cluster, whose resident memory matters more than their speed.
const minTunedCache = 64 << 20

// syncsPerProcessor is about the rate of log syncs per second and processor that the disks of one process
// share. A sync takes 100 to 250 CPU-µs. journal/storage-host.md has the measurements.
const syncsPerProcessor = 250

// computeLoopCount gives each disk an event loop, but leaves half of the processors to the sync threads, the checkpoints and
// the long messages. A large machine with few disks gets further loops, so that one processor does not limit its reads.
func computeLoopCount(diskCount, processorCount int) int {
	// The requests of one disk share a mutex, which more loops would only wait for.
	const maxLoopsPerDisk = 4
	return max(min(diskCount, processorCount/2), min(maxLoopsPerDisk, processorCount/4), 1)
}

// storageFlags apply to each disk.
type storageFlags struct {
	cacheSize, segmentSize byteSize
	flashQuota             byteSize
	commitInterval         time.Duration
	maxKeyCount            int64
	usesLoopbackTLS        bool
	emulatesHardDisk       bool
	hasAuditLog            bool
	// loops is shared by the disks.
	loops eventloop.Pool
}

func newStorageCommand() *cobra.Command {
	var flags storageFlags
	var flashDirectory string
	command := newDataPathCommand("storage", "Run a storage server on one disk", false, func(ctx context.Context, p *process) error {
		flags.configureHeap(1)
		configureStorageRuntime(ctx)
		return flags.serveStorage(ctx, p, flashDirectory, nil, 1)
	})
	flags.addFlags(command)
	command.Flags().StringVar(&flashDirectory, "flash-dir", "", "existing directory on an SSD for the log, the index and the small objects, if --dir is on a hard disk")
	command.MarkFlagsRequiredTogether("flash-dir", "flash-quota")
	return command
}

func (f *storageFlags) addFlags(command *cobra.Command) {
	f.cacheSize, f.segmentSize = defaultStorageCache, 32<<20
	command.Flags().Var(&f.cacheSize, "cache-size", "memory for cached key records and index blocks")
	command.Flags().Var(&f.segmentSize, "segment-size", "size of a log segment file")
	command.Flags().Var(&f.flashQuota, "flash-quota", "space that a server may use in its flash directory")
	command.Flag("flash-quota").DefValue = ""
	command.Flags().DurationVar(&f.commitInterval, "commit-interval", 0, "shortest time between log syncs, for servers that share a disk")
	command.Flags().BoolVar(&f.usesLoopbackTLS, "loopback-tls", false, "use TLS on a loopback address too, to measure its cost on one machine")
	command.Flags().BoolVar(&f.emulatesHardDisk, harddisk.Flag, false, "give the data directory the timing of a hard disk without a page cache, for benchmarks")
	command.Flags().BoolVar(&f.hasAuditLog, "audit-log", false, "log every object that a lifecycle rule deletes")
	command.Flags().Int64Var(&f.maxKeyCount, "max-keys", 0, "keys at which a server refuses new objects (default: as many as fit in its share of the memory)")
}

func checkFlashQuota(quota byteSize) error {
	if quota < minFlashQuota {
		return fmt.Errorf("--flash-quota is %s: a flash directory needs at least %s", &quota, formatBytes(minFlashQuota))
	}
	return nil
}

// getCacheMemory includes the runtime's reserve, which storageOverhead covers only for defaultStorageCache.
func (f *storageFlags) getCacheMemory() int64 {
	return int64(f.cacheSize) + heap.ComputeRuntimeReserve(max(int64(f.cacheSize)-defaultStorageCache, 0))
}

// getMaxKeyCount divides memoryBytes among the disks. The key tables get what the cache leaves, and at least a quarter.
func (f *storageFlags) getMaxKeyCount(memoryBytes int64, diskCount int) int64 {
	shareBytes := memoryBytes / int64(diskCount)
	return cmp.Or(f.maxKeyCount, max(shareBytes-f.getCacheMemory(), shareBytes/4)/int64(engine.TableBytesPerKey))
}

func (f *storageFlags) getHeapLimit(diskCount int) int64 {
	return int64(diskCount) * (f.getCacheMemory() + storageOverhead)
}

func (f *storageFlags) configureHeap(diskCount int) (isLimited bool) {
	isLimited = f.cacheSize >= minTunedCache
	if isLimited {
		heap.Configure(f.getHeapLimit(diskCount))
	}
	return isLimited
}

func configureStorageRuntime(ctx context.Context) {
	cpuload.SlowRuntimeMonitor()
	cpuload.Start(ctx)
}

func (f *storageFlags) serveStorage(ctx context.Context, p *process, flashDirectory string, host *rpc.Host, diskCount int) error {
	if err := f.loops.Grow(computeLoopCount(diskCount, cpuload.GetProcessorCount())); err != nil {
		return err
	}
	options := engine.Options{
		Directory: filepath.Join(p.directory, "store"), CacheBytes: int64(f.cacheSize), SegmentBytes: int64(f.segmentSize),
		MinCommitInterval: f.commitInterval, MaxKeyCount: f.getMaxKeyCount(heap.GetMemoryBytes(), diskCount), Logger: p.logger,
		SharedCommitInterval: time.Duration(diskCount-1) * time.Second / time.Duration(syncsPerProcessor*cpuload.GetProcessorCount()),
		Loops:                &f.loops,
	}
	if flashDirectory != "" {
		if err := checkFlashQuota(f.flashQuota); err != nil {
			return err
		}
		options.FlashDirectory, options.FlashQuotaBytes = flashDirectory, int64(f.flashQuota)
	}
	if f.emulatesHardDisk {
		disk := new(harddisk.Disk)
		options.FS = disk.Wrap(diskio.DefaultFS, options.Directory)
		p.metrics.MustRegister(disk)
	}
	return (&storageServer{process: p, options: options, host: host, usesLoopbackTLS: f.usesLoopbackTLS, hasAuditLog: f.hasAuditLog}).serveBoots(ctx)
}
