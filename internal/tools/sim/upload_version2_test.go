package sim

import (
	"testing"

	"ecstore/internal/protocol"
)

func TestRetryCompletesAnUploadWithAClaimOfFormat2(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.decideWithoutCommit()
		s.storeClaimInFormat2()
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireConvergence()
		s.requireData(u.write)
	})
}

// The completion is in no list of decisions, because version 2 had none.
func TestRepeatedConditionalCompletionOfVersion2UndoesNoDelete(t *testing.T) {
	for _, isReclaimed := range []bool{false, true} {
		runUploadScript(t, func(s *script, _ *upload) {
			s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
			s.storeClaimInFormat2()
			s.eraseDecisions()
			s.change(0, requestDelete)
			if isReclaimed {
				s.requireConvergence()
			}
			s.requireFailure(s.beginCreatingCompletion(), protocol.ErrSuperseded)
			s.requireNotFound()
		})
	}
}
