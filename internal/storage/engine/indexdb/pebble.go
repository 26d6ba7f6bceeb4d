package indexdb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/storage/engine/diskio"
)

const (
	// memtableBytes is small because Pebble sorts and flushes a large batch without a memtable.
	memtableBytes   = 256 << 10
	bloomBitsPerKey = 10
	// MaxSublevelCount bounds the tables of level 0 that a lookup probes.
	MaxSublevelCount = 28
	// A busy store compacts a random number of checkpoints in this range together. Each compaction
	// rewrites the whole base level, and should not coincide with those of other servers (journal/cold-keys.md).
	MinBusySublevelCount, maxBusySublevelCount = 8, 22
	// baseLevelBytes holds about 400,000 keys, which bounds what a compaction of checkpoints rewrites.
	baseLevelBytes = 4 << 20
	// backgroundRetryDelay slows Pebble, which retries a failed flush or compaction at once.
	backgroundRetryDelay = 20 * time.Millisecond
)

// instance is one opening of the Pebble database.
//
// Pebble expects the process to exit after a failed manifest write. Instead the instance is fenced:
// from its first failure on, its file system refuses every change. The directory then looks as after
// a crash at that moment, and a new instance recovers it.
type instance struct {
	owner      *Index
	DB         *pebble.DB
	users      sync.WaitGroup
	scheduler  compactionScheduler
	isBusy     atomic.Bool
	isReadOnly bool
	// dueSublevelCount is guarded by scheduler.mutex.
	dueSublevelCount int32
	// fenced is cancelled with the first failure.
	fenced context.Context
	Fence  context.CancelCauseFunc
}

func openInstance(owner *Index, isReadOnly bool) (_ *instance, err error) {
	instance := &instance{owner: owner, isReadOnly: isReadOnly}
	instance.fenced, instance.Fence = context.WithCancelCause(context.Background())
	instance.scheduler.fenced, instance.scheduler.shouldPostpone = instance.fenced, instance.shouldPostponeCompactions
	// A compaction that outlived a failed pebble.Open would use freed resources, so none starts before Done.
	instance.scheduler.isRunning.Store(true)
	owner.obsolete.addInstance()
	if instance.DB, err = pebble.Open(owner.Directory, instance.buildOptions()); err != nil {
		owner.obsolete.cancelInstance()
		// Pebble has no sentinel error for a database of a newer version.
		if strings.Contains(err.Error(), "format major version") {
			err = fmt.Errorf("%w: %w", diskio.ErrUnknownFormat, err)
		}
		return nil, errors.Join(err, instance.getFailure())
	}
	if err := instance.getFailure(); err != nil {
		instance.close()
		owner.obsolete.cancelInstance()
		return nil, err
	}
	if !isReadOnly {
		instance.scheduler.Done()
	}
	return instance, nil
}

func (i *instance) buildOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          NewFencedFS(i),
		Logger:                      i,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		ReadOnly:                    i.isReadOnly,
		DisableWAL:                  true,
		CacheSize:                   i.owner.CacheBytes,
		MemTableSize:                memtableBytes,
		MaxManifestFileSize:         1 << 20,
		MaxOpenFiles:                4096,
		L0CompactionThreshold:       4,
		LBaseMaxBytes:               baseLevelBytes,
		L0StopWritesThreshold:       math.MaxInt32,
		MemTableStopWritesThreshold: 1 << 16,
		EventListener: &pebble.EventListener{
			BackgroundError: i.handleBackgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { i.reportDamage(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.CompactionScheduler = &i.scheduler
	options.Experimental.SpanPolicyFunc = splitAtKeyTables
	return options
}

// splitAtKeyTables ends a file where a table of keys begins. The file of a checkpoint would otherwise span all
// keys below its new ones, and its compaction would rewrite them.
func splitAtKeyTables(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if startKey[0] < TableUnlisted {
		endKey = []byte{max(TableListable, startKey[0]+1)}
	}
	return pebble.SpanPolicy{}, endKey, nil
}

func (i *instance) getFailure() error { return context.Cause(i.fenced) }

func (i *instance) write(batch *Batch) error {
	if err := i.waitForCompactions(); err != nil {
		return err
	}
	if err := batch.buildPebbleBatch(i.DB).Commit(pebble.NoSync); err != nil {
		return err
	}
	flushed, err := i.DB.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-i.fenced.Done():
	}
	return i.getFailure()
}

// setBusy says whether checkpoints follow each other so quickly that compactions should wait for several.
func (i *instance) setBusy(isBusy bool) {
	if i.isBusy.Swap(isBusy) || isBusy {
		i.scheduler.reschedule(false)
	}
}

func (i *instance) shouldPostponeCompactions() bool {
	if !i.isBusy.Load() {
		return false
	}
	levels := i.DB.Metrics().Levels
	if levels[0].Sublevels < MinBusySublevelCount {
		i.dueSublevelCount = MinBusySublevelCount + rand.Int32N(maxBusySublevelCount-MinBusySublevelCount+1)
	}
	isOverfull := func(level pebble.LevelMetrics) bool { return level.Score > 0 && level.FillFactor > 1 }
	return levels[0].Sublevels < i.dueSublevelCount && !slices.ContainsFunc(levels[1:len(levels)-1], isOverfull)
}

// waitForCompactions replaces the write stalls of Pebble, which a fenced instance would never leave.
func (i *instance) waitForCompactions() error {
	for i.getFailure() == nil && i.DB.Metrics().Levels[0].Sublevels >= MaxSublevelCount {
		time.Sleep(backgroundRetryDelay)
	}
	return i.getFailure()
}

func (i *instance) close() {
	i.users.Wait()
	if err := i.DB.Close(); err != nil && i.getFailure() == nil {
		i.owner.Logger.Warn("cannot close the index", "error", err)
	}
	i.Fence(diskio.ErrClosed)
}

// classifyError makes a corruption match ErrCorrupt, and reports it.
func (i *instance) classifyError(err error) error {
	if err == nil || (!pebble.IsCorruptionError(err) && !errors.Is(err, diskio.ErrUnknownFormat)) {
		return err
	}
	if !i.reportDamage(err) {
		return fmt.Errorf("the index is unavailable: %v", err)
	}
	return fmt.Errorf("%w: %w", diskio.ErrCorrupt, err)
}

// reportDamage returns false for a read error, and for a file that the successor of a fenced instance
// may have deleted.
func (i *instance) reportDamage(err error) bool {
	if diskio.IsDiskFailure(err) || i.getFailure() != nil && errors.Is(err, fs.ErrNotExist) {
		return false
	}
	i.owner.OnDamage(err)
	return true
}

func (i *instance) handleBackgroundError(err error) {
	if !errors.Is(err, vfs.ErrUnsupported) {
		i.Fence(err)
		time.Sleep(backgroundRetryDelay)
	}
}

// Infof implements pebble.Logger.
func (i *instance) Infof(string, ...any) {}

// Errorf implements pebble.Logger.
func (i *instance) Errorf(format string, arguments ...any) {
	if i.getFailure() == nil {
		i.owner.Logger.Warn("index error", "error", fmt.Sprintf(format, arguments...))
	}
}

// Fatalf implements pebble.Logger. No I/O error reaches it, so it reports a bug.
func (i *instance) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
