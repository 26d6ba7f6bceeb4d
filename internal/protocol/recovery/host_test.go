package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChangeHistoryNeverOverstatesAnAge(t *testing.T) {
	var history ChangeHistory
	const maxAge = 10 * time.Second
	for second := range 100 {
		history.Record(uint64(second/2+1), time.Duration(second)*time.Second, maxAge)
	}
	require.EqualValues(t, 50, history.FindSequence(98*time.Second))
	require.EqualValues(t, 49, history.FindSequence(98*time.Second-1))
	require.EqualValues(t, 45, history.FindSequence(99*time.Second-maxAge))
	require.Zero(t, history.FindSequence(time.Second))
	require.Len(t, history.samples, 6)
}
