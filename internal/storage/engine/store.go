package engine

import (
	"errors"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"ecstore/internal/protocol"
)

// Store is an open data directory.
//
// Lock order: maintenanceMutex, FragmentReader.mutex, applyMutex, diskMutex, stateIndex.publishMutex, mutex, a cache shard, and then the mutex of one table. Only applyMutex is
// held during completions, and only maintenanceMutex and diskMutex during I/O. Reading a cached key or a single-record fragment
// takes neither applyMutex nor mutex.
type Store struct {
	options  Options
	fs       vfs.FS
	root     directory
	lock     io.Closer
	opened   time.Time
	recovery Recovery
	format   atomic.Uint32
	// earlierBoots has the last checkpointed sequence of each. It is immutable after Open.
	earlierBoots []Position
	// isReplaying and isRebuilding are true only during Open.
	isReplaying, isRebuilding bool
	// salvagedPosition is not nil if a rebuild has recovered every key state and named record as of that position.
	salvagedPosition *appliedPosition
	// salvagedLogs is the result of directory.listSalvagedLogs at Open, and rebuildProgress the progress of the last.
	salvagedLogs    []salvagedLog
	rebuildProgress int64
	// salvagesOnlyFragments says that a rebuild is reading records of which it lacks nothing but the fragments.
	salvagesOnlyFragments bool
	salvaged              map[blobID]*salvagedBlob
	targetReader          groupReader
	// puncher is nil unless the disk has lacked the space for a checkpoint at Open.
	puncher *holePuncher
	// checkpointMemoryBytes of dirty state start a checkpoint early, on average.
	checkpointMemoryBytes int64

	cache    *keyCache
	index    *index
	states   *stateIndex
	segments segmentTable
	retired  retiredTable
	uploads  uploadTable
	queue    operationQueue
	monitor  *callMonitor

	// Owned by the committer, except for commitPacer.observeRead and isCongested.
	log, fragmentLog logWriter
	pacer            commitPacer
	lazyTimer        *time.Timer
	flushers         []Flusher
	// completedState is the copy that the current completion receives.
	completedState protocol.KeyState

	// maintenanceMutex is held for a round of maintenance, and guards compacted. The checkpointer owns stateBatch.
	maintenanceMutex sync.Mutex
	compacted        logWriter
	stateBatch       stateBatch

	activity activityMeter

	// applyMutex is held while a group is applied, so that a checkpoint begins between two groups.
	applyMutex sync.Mutex

	// mutex serializes all changes of the in-memory state, and guards the fields of this block.
	mutex      sync.Mutex
	sequence   Sequence
	applied    appliedPosition
	partitions map[protocol.PartitionID]*partitionState
	keyCounts  [countedFilterCount]int64
	// copyBytes is Stats.CopyBytes.
	copyBytes int64
	named     map[string][]byte
	blobs     map[blobID]*blob
	releases  map[blobID]release
	space     spaceAccount
	dirty     dirtySet
	// unfinished is the checkpoint that has begun and is not yet durable. Only the checkpointer sets it.
	unfinished    *checkpoint
	retiredBuffer []protocol.Fragment

	// diskMutex orders the updates of disk.
	diskMutex sync.Mutex
	disk      atomic.Pointer[diskSpace]
	// spareBytes is the free space beyond the reserve, less what has been written since the update of disk.
	spareBytes atomic.Int64
	// checkpointBytes bounds what the unfinished and the next checkpoint write, and victimBytes what the running compaction does.
	checkpointBytes, victimBytes atomic.Int64
	// fruitlessRoundCount counts the rounds of maintenance after which no space was about to be freed.
	fruitlessRoundCount atomic.Int64

	durableGeneration                                  atomic.Uint64
	lastSegmentCounter                                 atomic.Uint32
	lastBlobID                                         atomic.Uint64
	isClosed                                           atomic.Bool
	isBacklogged, isCommitFailing, isCheckpointFailing atomic.Bool
	failure                                            atomic.Pointer[error]
	counters                                           counters

	checkpointScheduled, checkpointDue signal
	checkpointFinished                 signal
	maintenanceWakeup, listingDue      signal
	closing, committerStopped          chan struct{}
	background                         sync.WaitGroup
	damageOnce                         sync.Once
	failures                           chan error
	failureLog                         rate.Sometimes
}

func newStore(options Options, root directory) *Store {
	indexCacheBytes, entryBytes := options.CacheBytes/8, options.CacheBytes/2
	s := &Store{
		options: options, fs: options.FS, root: root, opened: time.Now(),
		checkpointMemoryBytes: entryBytes * 5 / 8,

		cache: newKeyCache(entryBytes), states: newStateIndex(&options, root),
		compacted: logWriter{previous: noPredecessor}, fragmentLog: logWriter{previous: noPredecessor},
		segments: segmentTable{
			fs: options.FS, directory: root.getPath(segmentDirectoryName),
			byID: make(map[uint64]*segment), ids: make(map[uint32]uint64), open: make(map[*segment]struct{}),
		},
		retired: retiredTable{seed: maphash.MakeSeed()},
		uploads: uploadTable{open: make(map[uploadKey]openUpload)},
		pacer:   commitPacer{minInterval: options.SharedCommitInterval, maxInterval: options.MaxCommitInterval},
		queue:   operationQueue{wakeup: newSignal(), queuedBatch: queuedBatch{number: 1}},

		applied:    appliedPosition{isSealed: true},
		partitions: make(map[protocol.PartitionID]*partitionState),
		named:      make(map[string][]byte),
		blobs:      make(map[blobID]*blob),
		releases:   make(map[blobID]release),
		space:      spaceAccount{empty: make(map[*segment]struct{}), missing: make(map[*segment]bool)},
		salvaged:   make(map[blobID]*salvagedBlob),

		checkpointScheduled: newSignal(), checkpointDue: newSignal(), maintenanceWakeup: newSignal(), listingDue: newSignal(),
		checkpointFinished: newSignal(), closing: make(chan struct{}), committerStopped: make(chan struct{}),
		failures: make(chan error, 1), failureLog: rate.Sometimes{Interval: 5 * time.Second},
	}
	s.index = &index{
		fs: options.FS, directory: root.getPath(indexDirectoryName),
		cacheBytes: indexCacheBytes / heapFactor, logger: options.Logger,
		onDamage: s.handleIndexDamage, checkDirectory: s.checkDirectory,
	}
	s.dirty, s.monitor = s.newDirtySet(1), s.states.log.monitor
	s.disk.Store(new(diskSpace))
	s.spareBytes.Store(unlimitedBytes)
	s.lastBlobID.Store(rand.Uint64())
	return s
}

func (s *Store) start() {
	s.startWriters()
	s.background.Go(s.runMaintenance)
}

// startWriters starts the goroutines that make changes durable.
func (s *Store) startWriters() {
	s.measureIndex()
	s.checkFreeSpace()
	s.lazyTimer = time.NewTimer(lazyCommitDelay)
	s.lazyTimer.Stop()
	s.background.Go(func() {
		s.runCommitter()
		close(s.committerStopped)
	})
	s.background.Go(s.runCheckpointer)
	s.background.Go(s.runSnapshotWriter)
	s.background.Go(s.watchFiles)
	if s.options.OnFailure != nil {
		go s.forwardFailure()
	}
}

// Close completes the submitted changes, writes a checkpoint and unlocks the directory. It waits for
// open key iterators. Acknowledged changes are durable even if it returns an error.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return ErrClosed
	}
	close(s.closing)
	s.queue.close()
	s.background.Wait()
	err := s.writeCheckpoint()
	s.closeFiles()
	return errors.Join(err, s.lock.Close())
}

func (s *Store) closeFiles() {
	s.states.close()
	s.index.close()
	s.segments.close()
}

// getUptime returns the monotonic time on which every expiry is based.
func (s *Store) getUptime() time.Duration { return time.Since(s.opened) }

// logFailure is rate limited, because a failing disk fails every retry.
func (s *Store) logFailure(message string, err error) {
	s.failureLog.Do(func() { s.options.Logger.Error(message, "directory", s.options.Directory, "error", err.Error()) })
}
