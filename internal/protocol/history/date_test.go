package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestOnlyAClockJumpMarksAnID(t *testing.T) {
	const start = uint64(24 * time.Hour)
	for _, remainder := range []uint64{postdatedRemainder, successorRemainder} {
		id := protocol.HistoryID{Nanos: chooseIDNanos(protocol.HistoryID{Nanos: start}, start+remainder)}
		require.False(t, mayFollowPostdatedID(id), "remainder=%d", remainder)
	}
	id := protocol.HistoryID{Nanos: 2 * start}
	for _, wallNanos := range []uint64{start, start, 2 * start, 2 * start, 3 * start} {
		next := protocol.HistoryID{Nanos: chooseIDNanos(id, wallNanos)}
		require.Greater(t, next.Nanos, id.Nanos)
		require.True(t, mayFollowPostdatedID(next))
		require.Equal(t, wallNanos == start, isPostdated(next), "wall_nanos=%d", wallNanos)
		id = next
	}
}
