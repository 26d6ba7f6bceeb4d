package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/history"
)

func TestFindUnsettled(t *testing.T) {
	isUnsettled := func(others ...*history.Operation) bool {
		refusal := &history.Operation{Kind: history.PutIfMatch, Outcome: history.Refused, Start: time.Minute, End: time.Minute + time.Second}
		return findUnsettled(slices.Values(append(others, refusal)))[refusal]
	}
	failed := &history.Operation{Kind: history.Delete, Outcome: history.ConnectionLost, End: time.Second}
	overwrite := &history.Operation{Kind: history.Put, Start: 10 * time.Second, End: 20 * time.Second}
	require.True(t, isUnsettled(failed))
	require.True(t, isUnsettled(&history.Operation{Kind: history.Put, Start: time.Minute, End: time.Minute + maxWriterWait}))
	require.False(t, isUnsettled(failed, overwrite))
	for _, other := range []*history.Operation{
		overwrite,
		{Kind: history.Put, Start: time.Minute, End: time.Minute + time.Second},
		{Kind: history.Put, Outcome: history.Refused, Key: 1},
		{Kind: history.Put, Outcome: history.Refused, Start: time.Hour, End: time.Hour},
		{Kind: history.Put, Outcome: history.Unreachable},
		{Kind: history.UpdateTags, Outcome: history.Refused},
		{Kind: history.PutIfMatch, Outcome: history.Timeout},
	} {
		require.False(t, isUnsettled(other), other)
	}
}
