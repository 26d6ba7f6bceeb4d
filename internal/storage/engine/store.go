package engine

import (
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

// Store is an open data directory. It owns the in-memory state of the keys, and one component for each job that
// changes the files.
//
// The lock order is scrubMutex or the mutex of one compactor, FragmentReader.mutex, committer.applyMutex, capacityAccount.mutex,
// Store.mutex, and then the mutex of a key table or of the queue. Only applyMutex is held during completions, and only the mutexes
// of the compactor and of the capacityAccount are held during I/O. Every request takes Store.mutex, so no holder may take long.
type Store struct {
	// The fields of this block are immutable after Open.
	options Options
	fs      vfs.FS
	// root is the flash directory, if there is one.
	root     diskio.Directory
	locks    directoryLocks
	opened   time.Time
	recovery Recovery
	// earlierBoots has the last checkpointed sequence of each earlier boot.
	earlierBoots []Position
	// opener is nil once Open has recovered the store.
	opener *opener

	index    *indexdb.Index
	states   *statelog.Index
	monitor  *diskio.CallMonitor
	segments segmentTable
	retired  retiredTable
	uploads  uploadTable
	queue    operationQueue

	committer    committer
	checkpointer checkpointer
	compactor    compactor
	capacity     capacityAccount
	watchdog     watchdog

	// mutex serializes all changes of the in-memory state, and guards appliedState, cache, space and the tables and the tail of states.
	mutex sync.Mutex
	cache keyCache
	appliedState
	space   spaceAccount
	primary tier
	// bulk is nil without a flash directory.
	bulk *bulkTier

	format             atomic.Uint32
	lastSegmentCounter atomic.Uint64
	lastBlobID         atomic.Uint64
	counters           counters

	// scrubMutex is held for a whole scrub, because a segment has one recordTally.
	scrubMutex sync.Mutex

	isClosed   atomic.Bool
	closing    chan struct{}
	background sync.WaitGroup
	failureLog rate.Sometimes
}

// appliedState is the result of the applied changes, apart from the key states. A checkpoint stores it in the index.
type appliedState struct {
	sequence   Sequence
	applied    appliedPosition
	partitions map[protocol.PartitionID]*partitionState
	keyCounts  [statelog.CountedFilterCount]int64
	// copyBytes is Stats.CopyBytes.
	copyBytes int64
	named     map[string][]byte
	blobs     map[logrecord.BlobID]*blob
	releases  map[logrecord.BlobID]release
	// contentSequences is nil until a change feed reads the store. It is not stored.
	contentSequences *contentSequences
	// retiredBuffer is scratch space for changeState.
	retiredBuffer []protocol.Fragment
}

func newStore(options Options, root diskio.Directory) *Store {
	// The rest is for the uncommitted records beyond tailBytes, and for the garbage collector.
	indexCacheBytes, entryCacheBytes, tailBytes := options.CacheBytes/8, options.CacheBytes/16, options.CacheBytes/2
	s := &Store{
		options: options, fs: options.FS, root: root, opened: time.Now(),
		cache: newKeyCache(entryCacheBytes),
		segments: segmentTable{
			fs:   options.FS,
			byID: make(map[uint64]*segment), ids: make(map[uint32]uint64), open: make(map[*segment]struct{}),
		},
		retired: retiredTable{seed: maphash.MakeSeed()},
		uploads: uploadTable{open: make(map[uploadKey]openUpload)},
		queue:   operationQueue{queuedBatch: queuedBatch{number: 1}},
		appliedState: appliedState{
			applied:    appliedPosition{isSealed: true},
			partitions: make(map[protocol.PartitionID]*partitionState),
			named:      make(map[string][]byte),
			blobs:      make(map[logrecord.BlobID]*blob),
			releases:   make(map[logrecord.BlobID]release),
		},
		closing: make(chan struct{}), failureLog: rate.Sometimes{Interval: 5 * time.Second},
	}
	s.states = statelog.NewIndex(statelog.IndexOptions{
		Directory:      diskio.Directory{FS: root.FS, Path: root.GetPath(stateDirectoryName)},
		PartitionCount: options.PartitionCount, SegmentBytes: options.SegmentBytes, TailBytes: tailBytes, Mutex: &s.mutex,
	})
	s.opener = &opener{store: s, salvaged: make(map[logrecord.BlobID]*salvagedBlob)}
	s.space = spaceAccount{store: s, missing: make(map[*segment]bool)}
	s.watchdog = watchdog{store: s, failures: make(chan error, 1), listingDue: newSignal()}
	s.primary.segmentBytes, s.primary.groupBytes = options.SegmentBytes, compactionGroupBytes
	s.primary.initialize(s, root.Path, &s.capacity, s.states.Log.Monitor)
	s.compactor.initialize(&s.primary)
	if options.FlashDirectory != "" {
		s.bulk = newBulkTier(s)
	}
	s.committer.initialize(s)
	s.checkpointer.initialize(s, tailBytes*5/8)
	s.index = indexdb.New(indexdb.Options{
		FS: options.FS, Directory: root.GetPath(indexDirectoryName), CacheBytes: indexCacheBytes / heapFactor, Logger: options.Logger,
		OnDamage: s.watchdog.handleIndexDamage, CheckDirectory: s.watchdog.checkDirectory,
	})
	s.monitor = s.states.Log.Monitor
	s.lastBlobID.Store(rand.Uint64())
	return s
}

func (s *Store) start() {
	s.startWriters()
	s.startCompactors()
}

// startWriters starts the goroutines that make changes durable.
func (s *Store) startWriters() {
	s.measureIndex()
	s.measureTiers()
	s.background.Go(s.committer.run)
	s.background.Go(s.checkpointer.run)
	s.background.Go(s.runSnapshotWriter)
	s.background.Go(s.watchdog.run)
	if s.options.OnFailure != nil {
		go s.watchdog.forwardFailure()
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
	err := s.checkpointer.writeCheckpoint()
	s.closeFiles()
	return errors.Join(err, s.locks.release())
}

func (s *Store) closeFiles() {
	s.states.Close()
	s.index.Close()
	s.segments.close()
}

// getUptime returns the monotonic time on which every expiry is based.
func (s *Store) getUptime() time.Duration { return time.Since(s.opened) }

// logFailure is rate limited, because a failing disk fails every retry.
func (s *Store) logFailure(message string, err error) {
	s.failureLog.Do(func() { s.options.Logger.Error(message, "directory", s.options.Directory, "error", err.Error()) })
}
