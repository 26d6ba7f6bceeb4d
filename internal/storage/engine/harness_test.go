package engine

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/testutil/testloop"
)

const (
	testDirectory = "/data/store"
	testPartition = protocol.PartitionID(7)
	testTimeout   = 30 * time.Second
)

// newTestOptions makes segments, the cache and all periods small, so that a short test exercises
// eviction, checkpoints, compaction and recycling.
func newTestOptions(fileSystem vfs.FS) Options {
	return Options{
		Directory: testDirectory, FS: fileSystem, Loops: testloop.Pool, Logger: slog.New(slog.DiscardHandler),
		CacheBytes: 40 << 10, SegmentBytes: 64 << 10, PartitionCount: 2, snapshotLogBytes: 2 * diskio.BlockBytes,
		GracePeriod: 10 * time.Millisecond, CheckpointInterval: 10 * time.Millisecond,
	}
}

// newManualOptions leaves all background work to the test.
func newManualOptions(fileSystem vfs.FS) Options {
	options := newTestOptions(fileSystem)
	options.CacheBytes, options.GracePeriod, options.CheckpointInterval = 64<<20, time.Hour, time.Hour
	return options
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	s, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// openStoppedStore lets a test do the work of a background goroutine, until it calls start.
func openStoppedStore(t testing.TB, options Options) *Store {
	t.Helper()
	s, err := openStopped(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	s.capacity.checkFreeSpace()
	return s
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond, description)
}

// requestCheckpoint returns once a checkpoint holds every applied change.
func requestCheckpoint(t testing.TB, s *Store) {
	t.Helper()
	s.mutex.Lock()
	expected := s.checkpointer.dirty.generation
	s.mutex.Unlock()
	waitUntil(t, "checkpoint", func() bool {
		if s.checkpointer.getDurableGeneration() >= expected {
			return true
		}
		s.checkpointer.scheduled.notify()
		s.checkpointer.due.notify()
		return false
	})
}

func waitForBarrier(t testing.TB, s *Store) {
	t.Helper()
	waiter := NewWaiter()
	require.NoError(t, waiter.Wait(s.Barrier(waiter)))
}

func putRecord(s *Store, name, value string) error {
	waiter := NewWaiter()
	return waiter.Wait(s.PutRecord(name, []byte(value), waiter))
}

func newVersionID(number uint64) (id protocol.VersionID) {
	binary.BigEndian.PutUint64(id[8:], number)
	return id
}

// generateBytes returns the content of a fragment, which depends on its version and index.
func generateBytes(version protocol.VersionID, index protocol.Slot, size int64) []byte {
	var seed [32]byte
	seed[copy(seed[:], version[:])] = byte(index)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func newStateID(number uint64) protocol.StateID {
	return protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(number), ID: newVersionID(number)}}
}

func newLand(number uint64, index protocol.Slot) *protocol.Mutation {
	return &protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{
		Version: newVersionID(number), Index: index, Landed: protocol.Instant{Boot: 1, Uptime: time.Duration(number)},
	}}
}

func newCommit(number uint64) *protocol.Mutation {
	return &protocol.Mutation{Kind: protocol.MutationCommit, State: protocol.State{
		ID: newStateID(number), Marker: &protocol.Marker{Size: int64(number), Attributes: "etag"},
	}}
}

func newDelete(number uint64) *protocol.Mutation {
	mutation := newCommit(number)
	mutation.State.Marker = &protocol.Marker{Deleted: true}
	return mutation
}

func newConfirm(number uint64) *protocol.Mutation {
	return &protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: newStateID(number), Complete: true}
}

// landInPieces lands fragment 0 of a version in pieces of pieceBytes.
func landInPieces(s *Store, key string, number uint64, size, pieceBytes int64) error {
	data := generateBytes(newVersionID(number), 0, size)
	for offset := int64(0); ; offset += pieceBytes {
		end := min(offset+pieceBytes, size)
		err := s.Apply(key, testPartition, newLand(number, 0), &protocol.Upload{Offset: offset, Data: data[offset:end], More: end < size})
		if err != nil || end == size {
			return err
		}
	}
}

func commitAndConfirm(t testing.TB, s *Store, key string, commit *protocol.Mutation) {
	t.Helper()
	require.NoError(t, s.Apply(key, testPartition, commit, nil))
	require.NoError(t, s.Apply(key, testPartition, newConfirm(commit.State.ID.Version.Timestamp.Nanos()), nil))
}

// writeVersion runs the three steps of a write for slot 0.
func writeVersion(t testing.TB, s *Store, key string, number uint64, size int64) {
	t.Helper()
	require.NoError(t, landInPieces(s, key, number, size, MaxPieceBytes))
	commitAndConfirm(t, s, key, newCommit(number))
}

func getState(t testing.TB, s *Store, key string) protocol.KeyState {
	t.Helper()
	state, err := s.GetState(key)
	require.NoError(t, err)
	return state
}

func findFragments(t testing.TB, s *Store, key string, number uint64) []protocol.Fragment {
	t.Helper()
	state := getState(t, s, key)
	return s.AppendFragments(nil, key, &state, newVersionID(number))
}

// readVersion reads the only fragment of a version. It looks the fragment up again if compaction has
// moved it and the short grace period of the tests has passed in between.
func readVersion(t testing.TB, s *Store, key string, number uint64) ([]byte, error) {
	t.Helper()
	fragments := findFragments(t, s, key, number)
	require.Len(t, fragments, 1, "key=%q version=%d", key, number)
	return readCurrentFragment(s, key, fragments[0])
}

func readCurrentFragment(s *Store, key string, fragment protocol.Fragment) ([]byte, error) {
	for {
		data, err := s.ReadFragment(nil, key, &fragment)
		if err == nil {
			return data, nil
		}
		state, _ := s.GetState(key)
		previous := fragment.Location
		for _, current := range state.Fragments {
			if current.Version == fragment.Version && current.Index == fragment.Index {
				fragment = current
			}
		}
		if fragment.Location == previous {
			return nil, err
		}
	}
}

func requireVersion(t testing.TB, s *Store, key string, number uint64, size int64) {
	t.Helper()
	data, err := readVersion(t, s, key, number)
	require.NoError(t, err)
	require.Equal(t, generateBytes(newVersionID(number), 0, size), data)
}

func collectKeys(t testing.TB, iterator *KeyIterator, err error) (keys []string) {
	t.Helper()
	require.NoError(t, err)
	for item, isFound := iterator.Next(); isFound; item, isFound = iterator.Next() {
		keys = append(keys, item.Key)
	}
	require.NoError(t, iterator.Close())
	return keys
}

func scanKeys(t testing.TB, s *Store, partition protocol.PartitionID, filter Filter, after Position, limit int) (keys []string, end Position) {
	t.Helper()
	for page := (Page{Next: after, HasMore: true}); page.HasMore; end = page.Next {
		var err error
		page, err = s.ScanPartition(partition, filter, page.Next, limit)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Records), limit)
		for _, record := range page.Records {
			keys = append(keys, record.Key)
		}
	}
	return keys, end
}
