package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

func TestBacklogHeadFollowsChangesAndCursors(t *testing.T) {
	virtualtime.Test(t, testBacklogHeadFollowsChangesAndCursors)
}

func testBacklogHeadFollowsChangesAndCursors(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	s := c.servers[0]
	c.stop(c.servers[1:]...) // No inventory query can then collect a fragment.
	w := s.service.getWorker(0)
	for index, key := range []string{"a", "b", "c", "a", "c", "b"} {
		c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{Promise: protocol.Ballot{Nonce: uint64(index + 1)}}})
		records, _, err := w.ListBacklog(0, backlogPageSize)
		require.NoError(t, err)
		require.Len(t, records, min(index+1, 3))
		for _, position := range []int{0, 0, len(records) - 1, len(records) / 2, len(records) - 1} {
			after := uint64(0)
			if position > 0 {
				after = records[position-1].Sequence
			}
			head, _, err := w.ListBacklog(after, 1)
			require.NoError(t, err)
			require.Equal(t, records[position:][:1], head)
		}
	}
}
