package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
)

func TestKnownIssueTwoFailedConditionsEndUploadAtVersion2(t *testing.T) {
	runVersion2UploadScript(t, func(s *script, _ *upload) {
		prepares := s.hold(s.via(0, ofKey(s.key, preparesTo(allSlots))))
		first, second := s.beginCreatingCompletion(), s.beginCreatingCompletion()
		winner := s.change(1, requestPut)
		prepares.release()
		s.requireFailure(first, protocol.ErrPreconditionFailed)
		s.requireFailure(second, protocol.ErrPreconditionFailed)
		attempt, _ := s.beginCompletionIf(1, winner)
		s.waitUntil("the completion ends", func() bool { return attempt.outcome != outcomePending })
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.NoError(t, attempt.err) })
	})
}
