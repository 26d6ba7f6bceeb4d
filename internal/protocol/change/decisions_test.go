package change

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
)

func TestDecisionsWithoutKindsStayReadable(t *testing.T) {
	const padding = "\x00\x00\x00\x00\x00\x00\x00"
	id := strings.Repeat("v", 16)
	list := decodeDecisions(&protocol.Consensus{Decisions: padding + "\x01" + padding + "\x02" + id})
	require.Equal(t, &decisionList{1, 1, 1, []decision{{Round: 2, ID: protocol.VersionID([]byte(id))}}}, list)
	list.addDecision(decision{Round: 3, kind: decisionCompletion, recordSuffix: "suffix"})
	for index := range uint64(maxDecisionCount) {
		require.True(t, list.coversClaimsAfter(1))
		list.addDecision(decision{Round: 4 + index, kind: decisionChange})
	}
	require.False(t, list.coversClaimsAfter(1), "the evicted entry of round 2 may have been a completion")
	require.True(t, list.coversCompletionsAfter(2))
	require.Equal(t, list, decodeDecisions(&protocol.Consensus{Decisions: list.encode()}))
}

func TestKnownIssueDecisionIsEvictedWithinItsDeadline(t *testing.T) {
	list := new(decisionList)
	for index := range uint64(1025) {
		require.True(t, list.coversRoundsAfter(0))
		list.addDecision(decision{Round: 1 + index, kind: decisionChange})
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.True(t, list.coversRoundsAfter(0), "the proposer of round 1 cannot learn its outcome")
	})
}
