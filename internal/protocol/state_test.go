package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testTombstone = &Marker{Deleted: true}

var testMarkers = [...]*Marker{{Size: 0}, {Size: 1}, {Size: 2}, testTombstone}

// stateGenerator draws from so few timestamps that ties are common. As in a real history, the
// marker follows from the version, and each value from the version and its metadata timestamp.
var stateGenerator = rapid.Custom(func(t *rapid.T) State {
	index := rapid.IntRange(0, len(testMarkers)-1).Draw(t, "version")
	state := State{ID: StateID{Version: Version{Timestamp: NewDataTimestamp(uint64(1 + index/2)), ID: VersionID{byte(1 + index)}}}, Marker: testMarkers[index]}
	var values [TimestampCount]string
	for register := range TimestampCount {
		if state.IsLive() {
			state.ID.Metadata[register] = NewMetadataTimestamp(rapid.Uint64Range(0, 3).Draw(t, "nanos"), rapid.Uint64Range(0, 1).Draw(t, "writer"))
			values[register] = fmt.Sprint(index, register, state.ID.Metadata[register])
		}
	}
	values[RegisterDate] = FormatDate(state.ID.Metadata[RegisterDate])
	values[RegisterHeaders] += ChecksumSeparator // Headers may contain it.
	state.JoinValues(&values)
	return state
})

func TestStateMergeIgnoresOrderAndDuplicates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		states := rapid.SliceOfN(stateGenerator, 1, 8).Draw(t, "states")
		var expected, actual State
		for _, state := range states {
			expected.Merge(&state)
		}
		for _, state := range rapid.Permutation(append(states, states...)).Draw(t, "order") {
			before := actual
			require.Equal(t, !before.ID.Covers(&state.ID), actual.Merge(&state))
			require.True(t, actual.ID.Covers(&before.ID) && actual.ID.Covers(&state.ID))
		}
		require.Equal(t, expected, actual)
	})
}

func TestMetadataTimestampsNeverOrderVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		merged, other := stateGenerator.Draw(t, "first"), stateGenerator.Draw(t, "second")
		expected := merged
		switch order := other.ID.Version.Compare(merged.ID.Version); {
		case order == 0:
			t.Skip("same version")
		case order > 0:
			expected = other
		}
		merged.Merge(&other)
		require.Equal(t, expected, merged)
	})
}

func TestOmittedKnownPartsAreRestored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stored, known := stateGenerator.Draw(t, "stored"), stateGenerator.Draw(t, "known")
		var reply Reply
		(&KeyState{State: stored}).Report(&Request{Describe: true, Known: known.ID}, &reply)
		require.Equal(t, stored.ID.Version == known.ID.Version, reply.State.Marker == nil)
		reply.State.ReplaceKnown(&known.ID, &known)
		require.Equal(t, stored, reply.State)
	})
}

func TestKeyStateConvergesInAnyOrderOfCommits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var lands, commits []Mutation
		var newest State
		for _, state := range rapid.SliceOfN(stateGenerator, 1, 6).Draw(t, "states") {
			newest.Merge(&state)
			if state.IsLive() {
				lands = append(lands, Mutation{Kind: MutationLand, Fragment: Fragment{Version: state.ID.Version.ID}})
			}
			commits = append(commits, Mutation{Kind: MutationCommit, State: state, Confirmed: state.ID})
		}
		var k KeyState
		// Only the times that a tombstone inherits depend on the order.
		var inherited [TimestampCount]MetadataTimestamp
		for _, mutation := range append(lands, rapid.Permutation(append(commits, commits...)).Draw(t, "order")...) {
			replaced := k.State
			k.Apply(&mutation, nil)
			if k.State.Marker == testTombstone && replaced.IsLive() {
				for _, register := range []Register{RegisterHeaders, RegisterStoredTime} {
					if timestamp := replaced.ID.Metadata[register]; timestamp.metadataNanos > newest.ID.Version.Timestamp.dataNanos {
						inherited[register] = timestamp
					}
				}
			}
		}
		require.Equal(t, newest.ID, k.Confirmed)
		if !newest.IsLive() {
			newest.ID.Metadata = inherited
		}
		for _, commit := range commits {
			if date := &newest.ID.Metadata[RegisterDate]; commit.State.ID.Version == newest.ID.Version {
				date.writer = max(date.writer, commit.State.ID.Metadata[RegisterDate].writer)
			}
		}
		require.Equal(t, newest, k.State)
		if newest.IsLive() {
			require.Len(t, k.Fragments, 1)
			require.Equal(t, newest.ID.Version.ID, k.Fragments[0].Version)
		} else {
			require.Empty(t, k.Fragments)
		}
	})
}

func TestCoversComparesEachRegister(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id, other := stateGenerator.Draw(t, "first").ID, stateGenerator.Draw(t, "second").ID
		expected := true
		for register := range TimestampCount {
			expected = expected && id.CompareRegister(&other, register) >= 0
		}
		require.Equal(t, expected, id.Covers(&other))
	})
}
