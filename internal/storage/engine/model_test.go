package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

const (
	modelKeyCount       = 60
	modelPartitionCount = 3
)

// model is the specification of the store: a map of key states, changed by KeyState.Apply.
type model struct {
	states map[string]*protocol.KeyState
	named  map[string]string
}

func newModel() *model {
	return &model{make(map[string]*protocol.KeyState), make(map[string]string)}
}

func (m *model) clone() *model {
	clone := &model{make(map[string]*protocol.KeyState), maps.Clone(m.named)}
	for key, state := range m.states {
		clone.states[key] = new(protocol.KeyState)
		statelog.CopyKeyState(clone.states[key], state)
	}
	return clone
}

// step is one random change: a mutation, or without one a named record.
type step struct {
	key        string
	mutation   *protocol.Mutation
	pieceBytes int64
	value      string
}

func formatModelKey(number int) string {
	if number%10 == 0 {
		return fmt.Sprintf("%s%02d", object.PartNamespace, number)
	}
	return fmt.Sprintf("bucket/%02d", number)
}

func getModelPartition(key string) protocol.PartitionID {
	return protocol.PartitionID(key[len(key)-1] % modelPartitionCount)
}

// generateStep mostly advances the write protocol of a key, so that fragments become garbage.
func (m *model) generateStep(random *rand.Rand, clock *uint64) step {
	*clock++
	key := formatModelKey(min(random.IntN(modelKeyCount), random.IntN(modelKeyCount)))
	state := m.states[key]
	if state == nil {
		state = new(protocol.KeyState)
	}
	var newest protocol.Fragment
	if len(state.Fragments) != 0 {
		newest = state.Fragments[len(state.Fragments)-1]
	}
	switch choice := random.IntN(100); {
	case choice < 5:
		return step{key: fmt.Sprint("record/", random.IntN(4)), value: []string{"", fmt.Sprint(*clock)}[min(1, random.IntN(4))]}
	case choice < 12:
		return step{key: key, mutation: newDelete(*clock)}
	case choice < 18:
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationForget, State: protocol.State{ID: state.State.ID}}}
	case choice < 22:
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: newest, KeepsLaterLanding: *clock%2 == 0}}
	case choice < 25:
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: protocol.ReplicaState(random.IntN(3) / 2)}}
	case choice < 30 && state.State.IsLive():
		update := state.State
		update.ID.Metadata[protocol.RegisterTags], update.Values[protocol.RegisterTags] = protocol.NewMetadataTimestamp(*clock, 1), fmt.Sprint("tag=", *clock)
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationCommit, State: update}}
	case choice >= 96:
		reserved := protocol.Reservation{Write: newCommit(*clock).State.ID, Update: state.State.ID}
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationMergeConsensus, Consensus: &protocol.Consensus{Reserved: reserved}}}
	case choice < 34:
		ballot := protocol.Ballot{Round: protocol.NewDataTimestamp(*clock), Nonce: 1}
		consensus := &protocol.Consensus{Promise: ballot, Guarded: state.State.ID.Version}
		if random.IntN(2) == 0 {
			consensus.Decisions, consensus.WriteWatermark = "decisions", ballot.Round
			consensus.Accepted, consensus.Proposal = ballot, &protocol.Proposal{State: newCommit(*clock).State, Base: state.State.ID}
		}
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationBallot, Consensus: consensus}}
	case choice < 37 && state.Consensus != nil:
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationDropConsensus, Consensus: state.Consensus}}
	case choice < 39 && state.Complete:
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationReopen, Home: protocol.Slot(random.IntN(2))}}
	case choice < 80 && len(state.Fragments) != 0 && newest.Timestamp.IsZero():
		commit := newCommit(uint64(newest.Landed.Uptime))
		if rank := uint64(newest.Landed.Uptime); rank%3 == 0 {
			commit.State.ID.Version.Rank, commit.State.Marker.Ancestors = rank, []uint64{rank, 0}
		}
		return step{key: key, mutation: commit}
	case choice < 80 && state.State.Marker != nil && state.Confirmed != state.State.ID:
		return step{key: key, mutation: &protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: state.State.ID, Complete: random.IntN(4) != 0}}
	}
	land := newLand(*clock, protocol.Slot(random.IntN(8)/7))
	land.Fragment.Size = random.Int64N(12 << 10)
	land.Fragment.Reserved = protocol.NewDataTimestamp(*clock % 2 * *clock)
	return step{key: key, mutation: land, pieceBytes: []int64{3 << 10, MaxPieceBytes}[min(1, random.IntN(4))]}
}

func (m *model) apply(next step) {
	if next.mutation == nil {
		m.named[next.key] = next.value
		if next.value == "" {
			delete(m.named, next.key)
		}
		return
	}
	if m.states[next.key] == nil {
		m.states[next.key] = new(protocol.KeyState)
	}
	m.states[next.key].Apply(next.mutation, nil)
	if m.states[next.key].IsEmpty() {
		delete(m.states, next.key)
	}
}

// submit does not wait for the step. It adds one waiter to batch for each submitted piece.
func (next step) submit(s *Store, batch *operationBatch) {
	add := func(submit func(Completion) error) {
		waiter := NewWaiter()
		if err := submit(waiter); err != nil {
			batch.err = err
		} else {
			batch.waiters = append(batch.waiters, waiter)
		}
	}
	if next.mutation == nil {
		add(func(c Completion) error { return s.PutRecord(next.key, []byte(next.value), c) })
		return
	}
	fragment := next.mutation.Fragment
	var data []byte
	if next.mutation.Kind == protocol.MutationLand {
		data = generateBytes(fragment.Version, fragment.Index, fragment.Size)
	}
	for upload := (protocol.Upload{More: true}); upload.More; upload.Offset += next.pieceBytes {
		end := min(upload.Offset+next.pieceBytes, int64(len(data)))
		upload.Data, upload.More = data[upload.Offset:end], end < int64(len(data))
		add(func(c Completion) error {
			return s.Submit(next.key, getModelPartition(next.key), next.mutation, &upload, c)
		})
	}
}

func (next step) isConfirm() bool {
	return next.mutation != nil && next.mutation.Kind == protocol.MutationConfirm
}

// normalizeState removes what only the store knows.
func normalizeState(state protocol.KeyState) *protocol.KeyState {
	state.Fragments = append([]protocol.Fragment{}, state.Fragments...)
	for index := range state.Fragments {
		state.Fragments[index].Location = protocol.Location{}
	}
	return &state
}

func (m *model) normalize() *model {
	normalized := m.clone()
	for key, state := range normalized.states {
		normalized.states[key] = normalizeState(*state)
	}
	return normalized
}

// readModel returns the contents of s, and verifies the bytes of every fragment.
func readModel(t testing.TB, s *Store) *model {
	t.Helper()
	actual := newModel()
	for number := range modelKeyCount {
		key := formatModelKey(number)
		state := getState(t, s, key)
		if state.IsEmpty() {
			continue
		}
		actual.states[key] = normalizeState(state)
		for _, fragment := range state.Fragments {
			data, err := readCurrentFragment(s, key, fragment)
			require.NoError(t, err, "key=%q", key)
			require.Equal(t, string(generateBytes(fragment.Version, fragment.Index, fragment.Size)), string(data), "key=%q", key)
		}
	}
	for name, value := range s.ListRecords("record/") {
		actual.named[name] = string(value)
	}
	return actual
}

func (m *model) selectKeys(isSelected func(key string, summary statelog.Summary) bool) (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(m.states)) {
		if isSelected(key, statelog.SummarizeState(m.states[key], 0, 0)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// requireScans compares every scan and counter of s with m.
func (m *model) requireScans(t testing.TB, s *Store) {
	t.Helper()
	iterator, err := s.NewKeyIterator("")
	require.Equal(t, m.selectKeys(func(string, statelog.Summary) bool { return true }), collectKeys(t, iterator, err))
	iterator, err = s.NewListingIterator("bucket/1")
	require.Equal(t, m.selectKeys(func(key string, summary statelog.Summary) bool { return summary.IsListable && key >= "bucket/1" }),
		collectKeys(t, iterator, err))
	for partition := range protocol.PartitionID(modelPartitionCount) {
		m.requireUsage(t, s, partition)
		requireSettledKeys(t, s, partition)
		stats := s.GetPartitionStats(partition)
		counts := []int64{stats.KeyCount, stats.NeedsRepairCount, stats.ReclaimableCount}
		for filter := range statelog.FilterCount {
			expected := m.selectKeys(func(key string, summary statelog.Summary) bool {
				return getModelPartition(key) == partition && summary.Matches[filter]
			})
			actual, _ := scanKeys(t, s, partition, filter, Position{}, 4)
			require.ElementsMatch(t, expected, actual, "partition=%d filter=%d", partition, filter)
			if filter != FilterConsensus {
				require.EqualValues(t, len(expected), counts[filter])
				require.Equal(t, len(expected) != 0, slices.Contains(s.ListPartitions(filter), partition))
			}
		}
	}
}

// requireSettledKeys compares the answers from the key tables with the records of partition.
func requireSettledKeys(t testing.TB, s *Store, partition protocol.PartitionID) {
	t.Helper()
	scanRecords := func(omitted protocol.SlotSet) (records []protocol.Record) {
		for page := (Page{HasMore: true}); page.HasMore; records = append(records, page.Records...) {
			var err error
			page, err = s.ScanUnsettled(partition, FilterAll, omitted, page.Next, 16)
			require.NoError(t, err)
		}
		return records
	}
	omitted := protocol.SlotSet(0b01010101010101) << (partition % 2)
	unsettled := scanRecords(omitted)
	for _, record := range scanRecords(0) {
		index, isComplete, isMatch := s.MatchSettled(record.Key, &record.State.ID)
		require.Equal(t, record.IsSettled() && record.Consensus == nil, isMatch, "key=%s", record.Key)
		require.True(t, !isMatch || index == record.Fragments[0].Index && isComplete == record.Complete, "key=%s", record.Key)
		isListed := slices.ContainsFunc(unsettled, func(other protocol.Record) bool { return other.Key == record.Key })
		require.Equal(t, !isMatch || !omitted.Contains(index), isListed, "key=%s", record.Key)
		record.State.ID.Version.ID[0]++
		_, _, isMatch = s.MatchSettled(record.Key, &record.State.ID)
		require.False(t, isMatch, "key=%s", record.Key)
	}
}

func (m *model) requireUsage(t testing.TB, s *Store, partition protocol.PartitionID) {
	t.Helper()
	expected, actual := map[string][2]int64{}, map[string][2]int64{}
	for key, state := range m.states {
		if prefix := strings.TrimSuffix(strings.TrimRight(key, "0123456789"), object.PartNamespace); state.State.IsLive() && getModelPartition(key) == partition {
			expected[prefix] = [2]int64{expected[prefix][0] + 1, expected[prefix][1] + state.State.Marker.Size}
		}
	}
	s.VisitUsage(partition, func(prefix string, objectCount, byteCount int64) { actual[prefix] = [2]int64{objectCount, byteCount} })
	require.Equal(t, expected, actual, "partition=%d", partition)
}

// requireNoLeak drops every key, and requires all disk space and all memory to be released.
func requireNoLeak(t testing.TB, s *Store) {
	t.Helper()
	waitForBarrier(t, s)
	var batch operationBatch
	iterator, err := s.NewKeyIterator("")
	for _, key := range collectKeys(t, iterator, err) {
		o := newOperation(len(key))
		o.Kind, o.Key = logrecord.KindPurge, key
		batch.submit(s, o)
	}
	require.NoError(t, batch.wait())
	require.Zero(t, s.GetStats().KeyCount)
	waitUntil(t, "release of all segments and blobs", func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.primary.liveBytes == 0 && s.primary.fileBytes <= s.options.SegmentBytes && len(s.primary.free) == 0 &&
			len(s.blobs) == 0 && len(s.releases) == 0 && len(s.checkpointer.dirty.unindexed.keys) == 0 && !s.checkpointer.dirty.isScheduled && s.checkpointer.unfinished == nil
	})
	tableKeyCount, _ := s.states.MeasureTables()
	require.Zero(t, tableKeyCount)
	require.Zero(t, s.states.GetCommitted().LiveBytes)
	for _, table := range []byte{indexdb.TableBlob, indexdb.TableListable, indexdb.TableUnlisted, indexdb.TableRelease, indexdb.TableSegment} {
		require.NoError(t, s.index.VisitTable(table, func(key, _ []byte) error { return fmt.Errorf("table=%c still has key=%q", table, key) }))
	}
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runModel(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runModel(t *testing.T, random *rand.Rand) {
	fileSystem := vfs.NewCrashableMem()
	newOptions := func() Options {
		options := newTestOptions(fileSystem)
		options.minSeparatedCount = random.IntN(4)
		return options
	}
	s, expected := openStore(t, newOptions()), newModel()
	var clock uint64
	// follower is kept current through the change feed alone, across restarts.
	follower, positions := make(map[string]*protocol.KeyState), make([]Position, modelPartitionCount)
	for range 60 {
		var batch operationBatch
		for range random.IntN(60) {
			next := expected.generateStep(random, &clock)
			if next.isConfirm() {
				// A confirm overtakes the queue, which the sequential model does not describe.
				require.NoError(t, batch.wait())
			}
			expected.apply(next)
			next.submit(s, &batch)
			if next.isConfirm() {
				waitForBarrier(t, s)
			}
		}
		require.NoError(t, batch.wait())
		waitForBarrier(t, s)
		switch random.IntN(8) {
		case 0:
			require.NoError(t, s.Close())
			s = openStore(t, newOptions())
			require.Zero(t, s.GetRecovery().ReplayedRecordCount)
		case 1:
			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			require.NoError(t, s.Close())
			s = openStore(t, newOptions())
		}
		require.NoError(t, s.GetRecovery().Damage)
		expected.requireScans(t, s)
		require.Equal(t, expected.normalize(), readModel(t, s))
		followChanges(t, s, follower, positions)
		for key, state := range expected.states {
			require.Equal(t, normalizeState(*state), follower[key], "key=%q", key)
		}
	}
	requireNoLeak(t, s)
}

func followChanges(t testing.TB, s *Store, follower map[string]*protocol.KeyState, positions []Position) {
	t.Helper()
	for partition := range positions {
		for hasMore := true; hasMore; {
			page, err := s.ScanPartition(protocol.PartitionID(partition), FilterAll, positions[partition], 5)
			require.NoError(t, err)
			for _, record := range page.Records {
				follower[record.Key] = normalizeState(record.KeyState)
			}
			positions[partition], hasMore = page.Next, page.HasMore
		}
	}
}
