package faults

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/history"
)

func TestFindUndecided(t *testing.T) {
	isUndecided := func(others ...*history.Operation) bool {
		refusal := &history.Operation{Kind: history.PutIfMatch, Outcome: history.Refused, Start: 10, End: 20}
		return findUndecided(slices.Values(append(others, refusal)))[refusal]
	}
	rival, put := &history.Operation{Kind: history.DeleteIfMatch, Start: 0, End: 10}, &history.Operation{Kind: history.Put, Start: 20, End: 30}
	require.True(t, isUndecided(rival, put))
	require.True(t, isUndecided(slices.Repeat([]*history.Operation{rival}, maxAncestorCount+1)...))
	require.False(t, isUndecided(slices.Repeat([]*history.Operation{rival}, maxAncestorCount)...))
	require.False(t, isUndecided(put))
	for _, other := range []*history.Operation{
		{Kind: history.Put, Start: 21, End: 30}, {Kind: history.Put, Start: 0, End: 9}, {Kind: history.Put, Key: 1, End: 30}, {Kind: history.UpdateTags, End: 30},
	} {
		require.False(t, isUndecided(rival, other), other)
	}
}
