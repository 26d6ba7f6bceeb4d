package engine

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/base/format"
	"ecstore/internal/base/timeout"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

// Limits on arguments.
const (
	// MaxPieceBytes bounds Upload.Data.
	MaxPieceBytes = 2 << 20
	// MaxPieceCount bounds the pieces of one fragment.
	MaxPieceCount = logrecord.MaxExtentCount
	// MaxSourceCount bounds Upload.Sources.
	MaxSourceCount = 10_000
	// MaxRecordBytes bounds the value of a named record.
	MaxRecordBytes = 1 << 20
	// MaxSegmentBytes bounds Options.SegmentBytes.
	MaxSegmentBytes = logrecord.MaxSegmentBytes

	minCacheBytes      = 16 << 10
	minFlashQuotaBytes = 1 << 20
)

// FileOperation is a kind of file system call that Options.InjectFault can fail.
type FileOperation = diskio.FileOperation

// The values of FileOperation.
const (
	FileWrite = diskio.FileWrite
	FileSync  = diskio.FileSync
)

// Options configures a Store. Only Directory is required.
type Options struct {
	// Directory is created if it does not exist, and locked while the store is open.
	Directory string
	// FlashDirectory, if set, gets the log, the index and the small records, and Directory only the large ones. It must
	// exist. An empty one is paired with Directory, which from then on cannot be opened without it.
	FlashDirectory string
	// FlashQuotaBytes bounds the files in FlashDirectory, and is required with it.
	FlashQuotaBytes int64
	// FS defaults to the file system of the operating system.
	FS vfs.FS
	// Boot identifies this start in a Position, and must differ at every Open. Default: random.
	Boot protocol.BootID
	// InitialFormat is the format of a store that Open creates. Default: format.Latest.
	InitialFormat format.Version
	// PartitionCount is that of the cluster. With any other value, ScanPartition also reads the keys of
	// other partitions. Default: 1.
	PartitionCount int
	// CacheBytes bounds the memory of cached key states, checkpoints and index blocks. The key tables
	// take about 36 bytes per key in addition. Default: 256 MiB.
	CacheBytes int64
	// MaxKeyCount bounds the memory of the key tables: a change that adds a further key gets ErrNoSpace. Default: no limit.
	MaxKeyCount int64
	// SegmentBytes is the size at which a segment is sealed. Segments grow on demand. Open limits it
	// to 1/256 of the file system or of FlashQuotaBytes. Default: 32 MiB.
	SegmentBytes int64
	// GracePeriod is how long a retired fragment stays readable. Default: that of protocol.DefaultTiming.
	GracePeriod time.Duration
	// UploadTimeout is how long the pieces of an unfinished upload are kept after the latest one.
	// Default: 15 minutes.
	UploadTimeout time.Duration
	// CheckpointInterval is the time from a change to the start of its checkpoint, unless the store
	// is busy. Default: 5 s.
	CheckpointInterval time.Duration
	// MaxCommitInterval is the longest time between group commits, reached on saturated processors or a
	// slow disk. An idle store syncs at once. Default: 12 ms.
	MaxCommitInterval time.Duration
	// MinCommitInterval is the shortest time between group commits at any load. It bounds the sync
	// rate of stores that share a disk, and adds up to that much latency, so the default is 0.
	// journal/scale.md has the gain.
	MinCommitInterval time.Duration
	// SharedCommitInterval is the shortest time between the group commits of concurrent writers, up to
	// MaxCommitInterval. It bounds the CPU time of the syncs of stores that share processors, and shrinks while those are nearly idle.
	SharedCommitInterval time.Duration
	// Loops, unless it is nil, runs the group commits, and so the completions.
	Loops *eventloop.Pool
	// AllowsReadOnly lets Open succeed on a disk that fails writes, with a store that refuses every change.
	// The last changes that such a store reports may not be durable.
	AllowsReadOnly bool
	// InjectFault, if set, is called for every write and sync. An error fails that call. With Loops, it must not block.
	InjectFault func(FileOperation) error
	// GetSyncDelay, if set, returns the time that is added to a sync. It requires InjectFault.
	GetSyncDelay func() time.Duration
	// OnFailure, if set, is called once, on a new goroutine, when the store must be closed. After
	// ErrIndexDamaged the affected keys return ErrCorrupt until the next Open. After ErrDirectoryMissing
	// and ErrUnknownFormat every change fails.
	OnFailure func(error)
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// usesDefaultFS says that FS adds nothing to a write or a sync, except InjectFault.
	usesDefaultFS bool
	// staysOnLoop keeps even the changes of a sequential writer on the event loop, so that a test can reach that path.
	staysOnLoop bool
	// bulkSegmentBytes is SegmentBytes for the bulk tier.
	bulkSegmentBytes int64
	// snapshotLogBytes of the state log make a snapshot of the tables due.
	snapshotLogBytes int64
	// minSeparatedCount fragments in a group are written to the fragment log.
	minSeparatedCount int
}

func (o *Options) setDefaults() {
	if o.FS == nil {
		o.FS = diskio.DefaultFS
	}
	o.usesDefaultFS = o.FS == diskio.DefaultFS
	o.Boot = cmp.Or(o.Boot, protocol.BootID(rand.Uint64()|1))
	o.InitialFormat = cmp.Or(o.InitialFormat, format.Latest)
	o.PartitionCount = max(o.PartitionCount, 1)
	o.snapshotLogBytes = cmp.Or(o.snapshotLogBytes, 512<<20)
	o.minSeparatedCount = cmp.Or(o.minSeparatedCount, defaultMinSeparatedCount)
	o.CacheBytes = cmp.Or(o.CacheBytes, 256<<20)
	o.MaxKeyCount = cmp.Or(o.MaxKeyCount, 1<<statelog.SequenceBits)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, 32<<20)
	o.GracePeriod = cmp.Or(o.GracePeriod, protocol.DefaultTiming.GetGracePeriod())
	o.UploadTimeout = cmp.Or(o.UploadTimeout, timeout.UnfinishedFragment)
	o.CheckpointInterval = cmp.Or(o.CheckpointInterval, 5*time.Second)
	o.MaxCommitInterval = cmp.Or(o.MaxCommitInterval, 12*time.Millisecond)
	o.Logger = cmp.Or(o.Logger, slog.Default())
}

// getSyncDelay returns the injected delay of operation.
func (o *Options) getSyncDelay(operation FileOperation) time.Duration {
	if operation != FileSync || o.GetSyncDelay == nil {
		return 0
	}
	return o.GetSyncDelay()
}

func (o *Options) validate() error {
	switch {
	case o.Directory == "":
		return fmt.Errorf("%w: the directory is empty", ErrInvalid)
	case o.FlashDirectory == o.Directory:
		return fmt.Errorf("%w: flash_directory=%q is the data directory", ErrInvalid, o.FlashDirectory)
	case o.FlashDirectory == "" && o.FlashQuotaBytes != 0, o.FlashDirectory != "" && o.FlashQuotaBytes < minFlashQuotaBytes:
		return fmt.Errorf("%w: flash_directory=%q with flash_quota_bytes=%d: expected neither, or a directory and at least %d bytes",
			ErrInvalid, o.FlashDirectory, o.FlashQuotaBytes, minFlashQuotaBytes)
	case o.SegmentBytes < diskio.BlockBytes || o.SegmentBytes > MaxSegmentBytes:
		return fmt.Errorf("%w: segment_bytes=%d is outside [%d, %d]", ErrInvalid, o.SegmentBytes, diskio.BlockBytes, MaxSegmentBytes)
	case o.CacheBytes < minCacheBytes:
		return fmt.Errorf("%w: cache_bytes=%d is below minimum=%d", ErrInvalid, o.CacheBytes, minCacheBytes)
	case o.MaxKeyCount < 0 || o.MaxKeyCount > 1<<statelog.SequenceBits:
		return fmt.Errorf("%w: max_key_count=%d is outside [0, %d]", ErrInvalid, o.MaxKeyCount, int64(1<<statelog.SequenceBits))
	case min(o.GracePeriod, o.UploadTimeout, o.CheckpointInterval, o.MinCommitInterval, o.MaxCommitInterval) < 0:
		return fmt.Errorf("%w: a duration is negative: grace_period=%v upload_timeout=%v checkpoint_interval=%v min_commit_interval=%v max_commit_interval=%v",
			ErrInvalid, o.GracePeriod, o.UploadTimeout, o.CheckpointInterval, o.MinCommitInterval, o.MaxCommitInterval)
	}
	return nil
}
