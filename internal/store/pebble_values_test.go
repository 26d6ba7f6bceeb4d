//go:build unix

package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// pebbleValueStore is the alternative to the segment log: Pebble's WAL is the log, and fragments are
// Pebble values with value separation. It has the same group commit, cache of key states and change
// feed. It omits eviction, pieces and fault handling, and its cache holds every key.
type pebbleValueStore struct {
	db     *pebble.DB
	opened time.Time
	queue  operationQueue

	// visible holds the synced states and the confirms.
	mutex   sync.Mutex
	visible map[string]*protocol.KeyState

	// Owned by the committer.
	logged   map[string]*loggedState
	sequence Sequence
	retired  []retiredValue

	commitCount, commitBytes atomic.Int64
}

type loggedState struct {
	state   protocol.KeyState
	summary keySummary
	// isChanged says that the current group has yet to write the state, which replaces indexed.
	isChanged bool
	indexed   keySummary
}

type retiredValue struct {
	key    []byte
	expiry time.Duration
}

func openPebbleValueStore(b *testing.B) *pebbleValueStore {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: 64 << 20,
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 10, RewriteMinimumAge: 10 * time.Second, TargetGarbageRatio: 0.2}
	}
	db, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	s := &pebbleValueStore{
		db: db, opened: time.Now(), queue: operationQueue{wakeup: newSignal()},
		visible: make(map[string]*protocol.KeyState), logged: make(map[string]*loggedState),
	}
	stopped := make(chan error)
	go func() { stopped <- s.runCommitter() }()
	b.Cleanup(func() {
		s.queue.close()
		require.NoError(b, errors.Join(<-stopped, db.Close()))
	})
	return s
}

func formatValueKey(buffer []byte, fragment *protocol.Fragment) []byte {
	return appendFragmentID(append(buffer, 'v'), fragment)
}

func (s *pebbleValueStore) Submit(key string, partition protocol.PartitionID, mutation *protocol.Mutation, upload *protocol.Upload, completion Completion) error {
	var data []byte
	if upload != nil {
		data = upload.Data
	}
	o := newOperation(len(data))
	o.key, o.partition, o.mutation, o.completion = key, partition, *mutation, completion
	o.encoded = append(o.encoded, data...)
	if o.isLazy = mutation.Kind == protocol.MutationConfirm; o.isLazy {
		s.applyVisible(o)
	}
	return s.queue.push(o, maxQueuedBytes)
}

func (s *pebbleValueStore) applyVisible(o *operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.visible[o.key]
	if state == nil {
		state = new(protocol.KeyState)
		s.visible[o.key] = state
	}
	o.state.Fragments, _ = state.Apply(&o.mutation, o.state.Fragments[:0])
	copyKeyState(&o.state, state)
}

func (s *pebbleValueStore) runCommitter() error {
	var pacer commitPacer
	var operations []*operation
	for {
		status := s.queue.getStatus()
		if status.isClosed {
			return nil
		}
		if !status.isUrgent {
			<-s.queue.wakeup
			continue
		}
		if status.byteCount < eagerQueueBytes {
			time.Sleep(pacer.getNextStart(2*time.Millisecond) - time.Since(s.opened))
		}
		operations = s.queue.take(operations)
		now, urgentCount := time.Since(s.opened), 0
		if err := s.writeGroup(operations, now); err != nil {
			return err
		}
		for _, o := range operations {
			if s.queue.discharge(o.queuedBytes); !o.isLazy {
				urgentCount++
				s.applyVisible(o)
				o.completion.Complete(&o.state, nil)
			}
			(*Store).releaseOperation(nil, o)
		}
		pacer.observe(now, urgentCount)
	}
}

// writeGroup writes each changed key once per group, with its feed entries.
func (s *pebbleValueStore) writeGroup(operations []*operation, now time.Duration) error {
	c := checkpoint{batch: s.db.NewBatch()}
	defer c.batch.Close()
	var retired []protocol.Fragment
	for _, o := range operations {
		logged := s.logged[o.key]
		if logged == nil {
			logged = new(loggedState)
			s.logged[o.key] = logged
		}
		if o.mutation.Kind == protocol.MutationLand {
			c.key = formatValueKey(c.key[:0], &o.mutation.Fragment)
			c.put(c.key, o.encoded)
		}
		var changed bool
		if retired, changed = logged.state.Apply(&o.mutation, retired); changed {
			s.sequence++
			logged.summary, logged.isChanged = summarizeState(&logged.state, o.partition, s.sequence), true
		}
	}
	for _, o := range operations {
		if logged := s.logged[o.key]; logged.isChanged {
			putLoggedState(&c, o.key, logged)
		}
	}
	for index := range retired {
		s.retired = append(s.retired, retiredValue{formatValueKey(nil, &retired[index]), now + protocol.DefaultTiming.GetGracePeriod()})
	}
	for ; len(s.retired) != 0 && s.retired[0].expiry <= now; s.retired = s.retired[1:] {
		c.put(s.retired[0].key, nil)
	}
	s.commitCount.Add(1)
	s.commitBytes.Add(int64(c.batch.Len()))
	return c.batch.Commit(pebble.Sync)
}

func putLoggedState(c *checkpoint, key string, logged *loggedState) {
	before, after := &logged.indexed, &logged.summary
	c.key, c.value = appendStateKey(c.key[:0], tableListable, key), appendKeyState(c.value[:0], &logged.state, after)
	c.put(c.key, c.value)
	// The keys that need repair could be tracked in memory, so only the change feed is written.
	if before.exists() {
		c.key = appendFeedKey(c.key[:0], FilterAll, before.partition, before.sequence)
		c.put(c.key, nil)
	}
	c.key, c.value = appendFeedKey(c.key[:0], FilterAll, after.partition, after.sequence), append(c.value[:0], key...)
	c.put(c.key, c.value)
	logged.indexed, logged.isChanged = logged.summary, false
}

func (s *pebbleValueStore) View(key string, visit func(*protocol.KeyState)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.visible[key]
	if state == nil {
		return fmt.Errorf("%w: key=%q", ErrNotFound, key)
	}
	visit(state)
	return nil
}

func (s *pebbleValueStore) ReadFragment(buffer []byte, _ string, fragment *protocol.Fragment) ([]byte, error) {
	value, closer, err := s.db.Get(formatValueKey(make([]byte, 0, 32), fragment))
	if err != nil {
		return buffer, err
	}
	return append(buffer, value...), closer.Close()
}

func (s *pebbleValueStore) GetStats() Stats {
	return Stats{DiskBytes: int64(s.db.Metrics().DiskSpaceUsage()), CommitCount: s.commitCount.Load(), CommitBytes: s.commitBytes.Load()}
}

// BenchmarkPeakLoadPebbleValues is BenchmarkPeakLoad for the alternative design.
func BenchmarkPeakLoadPebbleValues(b *testing.B) { runPeakLoad(b, openPebbleValueStore(b)) }
