package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecisionsWithoutKindsStayReadable(t *testing.T) {
	const padding = "\x00\x00\x00\x00\x00\x00\x00"
	id := strings.Repeat("v", 16)
	list := decodeDecisions(&Consensus{Decisions: padding + "\x01" + padding + "\x02" + id})
	require.Equal(t, &decisionList{1, 1, 1, []decision{{Round: 2, ID: VersionID([]byte(id))}}}, list)
	list.addDecision(decision{Round: 3, kind: decisionCompletion, recordSuffix: "suffix"})
	for index := range uint64(maxDecisionCount) {
		require.True(t, list.coversClaimsAfter(1))
		list.addDecision(decision{Round: 4 + index, kind: decisionChange})
	}
	require.False(t, list.coversClaimsAfter(1), "the evicted entry of round 2 may have been a completion")
	require.True(t, list.coversCompletionsAfter(2))
	require.Equal(t, list, decodeDecisions(&Consensus{Decisions: list.encode()}))
}
