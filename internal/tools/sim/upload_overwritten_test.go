package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// interruptVersionedCompletion leaves the claim of a completion whose base is v1, and returns its Completion.Version.
func (s *script) interruptVersionedCompletion() protocol.VersionID {
	defer s.hold(ofKey(s.key, preparesTo(allSlots))).discard()
	write := s.newRequest(requestPut, s.key)
	write.condition = &condition{data: s.v1.id}
	version := s.drawVersionID(write.id)
	s.sendRequest(0, s.upload.newConditionalCompletion(write, version))
	s.crashProxy(0)
	return version
}

func (s *script) beginOverwrite(dropsAnyBase bool) *clientRequest {
	r := s.newRequest(requestPut, s.key)
	r.condition = &condition{data: s.v1.id, dropsAnyBase: dropsAnyBase}
	return s.sendRequest(0, r)
}

// yieldToOverwrite returns the error of the first step of a retry, which must find the key overwritten.
func (s *script) yieldToOverwrite(version protocol.VersionID) error {
	r, isOverwritten := s.newRequest(requestPut, s.key), false
	r.procedure = func(e *executor) {
		completion := change.Completion{UploadRecord: s.upload.newRecord(e), Version: version}
		var err error
		isOverwritten, err = completion.YieldToOverwrite(func(*protocol.State) bool { return true })
		e.endProcedure(err)
	}
	s.sendRequest(1, r)
	s.waitUntil("the step ends", func() bool { return r.outcome != outcomePending })
	require.True(s.t, isOverwritten)
	return r.err
}

func TestRetryPrecedesAWriteThatWouldHaveDroppedIt(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.v1 = s.put()
		version := s.interruptVersionedCompletion()
		later := s.requireOutcome(s.beginOverwrite(true), outcomeSuccess)
		require.ErrorIs(s.t, s.yieldToOverwrite(version), change.ErrReplaced)
		s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrOtherCompletion)
		s.requireData(later)
	})
}

//mutation:requires a completion precedes only a write that would have dropped it
func TestRetryPrecedesNoWriteThatDependsOnItsBase(t *testing.T) {
	runUploadScript(t, func(s *script, _ *upload) {
		s.v1 = s.put()
		version := s.interruptVersionedCompletion()
		s.requireOutcome(s.beginOverwrite(false), outcomeSuccess)
		require.NoError(s.t, s.yieldToOverwrite(version))
	})
}

//mutation:requires a completion precedes only a write that follows its claim
func TestRetryPrecedesNoWriteThatHadFailedBeforeIt(t *testing.T) {
	runUploadScript(t, func(s *script, _ *upload) {
		s.v1 = s.put()
		commits := s.hold(commitsOf(s.key))
		failed := s.beginOverwrite(true)
		s.crashProxy(0)
		commits.discard()
		version := s.interruptVersionedCompletion()
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeMismatch)
		s.requireData(failed)
		require.NoError(s.t, s.yieldToOverwrite(version))
	})
}
