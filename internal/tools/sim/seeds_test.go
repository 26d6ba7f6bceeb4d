package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// expectSeedViolation requires that seed fails with expectedDetail in its message. Any change of the simulated
// messages or random draws changes the schedule of seed, so a passing seed does not prove a fix.
func expectSeedViolation(t *testing.T, seed uint64, expectedDetail string) {
	t.Helper()
	_, violation := RunSeed(seed, nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Nil(t, violation) })
	require.Contains(t, violation.Detail, expectedDetail)
}

func TestKnownIssueOldReservedUpdateRefusesConditionOnTags(t *testing.T) {
	expectSeedViolation(t, 970999619, "#12 a if data=5 tags=8 via p2 was refused (concurrent requests outbid every ballot)")
}

// In this seed a completion is still running when overwriteUnreadableKeys reaches the record of its upload.
func TestFinalOverwriteOfUploadRecordWaitsForCompletions(t *testing.T) {
	_, violation := RunSeed(970346888, nil)
	require.Nil(t, violation)
}
