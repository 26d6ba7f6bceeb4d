package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// Beside the reservation of a failed update, an expiry needs 14 promises, but it does not wait for the last one.
func TestKnownIssueOldReservedUpdateRefusesConditionOnTags(t *testing.T) {
	runScript(t, func(s *script) {
		s.interrupt(requestUpdateTags, allSlots, 0)
		s.wait(time.Minute)
		s.observeReservation(1)
		s.setLag(only(13), 150*time.Millisecond)
		expiry := s.beginExpiry(1)
		s.waitUntil("the expiry ends", func() bool { return expiry.outcome != outcomePending })
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Equal(t, outcomeSuccess, expiry.outcome) })
	})
}

// In this seed a completion is still running when overwriteUnreadableKeys reaches the record of its upload.
func TestFinalOverwriteOfUploadRecordWaitsForCompletions(t *testing.T) {
	_, violation := RunSeed(970346888, nil)
	require.Nil(t, violation)
}
