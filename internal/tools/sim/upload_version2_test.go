package sim

import (
	"math"
	"testing"

	"ecstore/internal/protocol"
)

// runVersion2UploadScript is runUploadScript in a cluster that stays at version 2, where no request resolves a claim.
func runVersion2UploadScript(t *testing.T, body func(s *script, u *upload)) {
	runUploadScript(t, func(s *script, u *upload) {
		u.upgradedAt = math.MaxInt64
		body(s, u)
	})
}

func TestInterruptedCompletionExcludesAbortAtVersion2(t *testing.T) {
	runVersion2UploadScript(t, func(s *script, u *upload) {
		s.decideWithoutCommit()
		s.requireConvergence()
		s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrOtherCompletion)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireConvergence()
		s.requireData(u.write)
	})
}

//mutation:requires a conditional completion takes effect once
func TestRepeatedConditionalCompletionUndoesNoDeleteAtVersion2(t *testing.T) {
	for _, isReclaimed := range []bool{false, true} {
		runVersion2UploadScript(t, func(s *script, _ *upload) {
			s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
			if s.change(0, requestDelete); isReclaimed {
				s.requireConvergence()
			}
			s.requireFailure(s.beginCreatingCompletion(), protocol.ErrSuperseded)
			s.requireNotFound()
		})
	}
}
