package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// A read asks all 14 slots for their votes while four of them move and two others are empty. It then has requests for only nine fragments.
func TestKnownIssueSpareVotesDuringAMoveExhaustTheBudget(t *testing.T) {
	_, violation := RunSeed(960000960335, nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Nil(t, violation) })
	require.ErrorContains(t, violation, "GET#13 a via p0 was refused (too few fragments of the current version are reachable)")
}
