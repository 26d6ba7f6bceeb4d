package sim

import (
	"testing"

	"ecstore/internal/protocol"
)

// runReplicaScript begins with content 2 of the source, which has had 2 updates of its tags.
func runReplicaScript(t *testing.T, body func(s *script)) {
	runConfiguredScript(t, func(c *config) { c.isReplica = true }, func(s *script) {
		s.v1 = s.writeStamped(sourceState{2, 2}, outcomeSuccess)
		body(s)
	})
}

func (s *script) writeStamped(state sourceState, expected outcome) *clientRequest {
	s.t.Helper()
	return s.requireOutcome(s.runRequest(s.proxies[0], s.newStampedWrite(s.key, state)), expected)
}

func (s *script) mergeTags(state sourceState) *clientRequest {
	return s.runRequest(s.proxies[0], s.newTagMerge(s.key, state))
}

// The delayed write has passed its first check before the newer one begins.
//
//mutation:requires a stamped write replaces no newer content
func TestDelayedStampedWriteDoesNotUndoADeletion(t *testing.T) {
	runReplicaScript(t, func(s *script) {
		delayed, ballots := s.newStampedWrite(s.key, sourceState{3, 0}), s.hold(s.via(1, requestsTo(protocol.RequestBallot, allSlots)))
		s.proxies[1].startRequest(delayed)
		s.settle()
		deletion := s.writeStamped(sourceState{4, 0}, outcomeSuccess)
		ballots.release()
		s.requireOutcome(delayed, outcomeMismatch)
		s.requireVersion(deletion, deletion)
	})
}

//mutation:requires a repeated stamped write keeps the merged tags
func TestRepeatedStampedWriteKeepsNewerTags(t *testing.T) {
	runReplicaScript(t, func(s *script) {
		merge := s.mergeTags(sourceState{2, 3})
		s.writeStamped(sourceState{2, 2}, outcomeMismatch)
		s.requireVersion(s.v1, merge)
	})
}

//mutation:requires stamped tags are merged only into their content
func TestDelayedTagsDoNotReachTheNextContent(t *testing.T) {
	runReplicaScript(t, func(s *script) {
		s.mergeTags(sourceState{1, 5})
		s.requireVersion(s.v1, s.v1)
	})
}

//mutation:requires stamped tags do not replace the newer ones of the write
func TestDelayedTagsDoNotReplaceThoseOfAStampedWrite(t *testing.T) {
	runReplicaScript(t, func(s *script) {
		s.mergeTags(sourceState{2, 1})
		s.requireVersion(s.v1, s.v1)
	})
}
