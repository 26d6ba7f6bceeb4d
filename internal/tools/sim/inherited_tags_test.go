package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// beginInheritingPut begins a PUT that replaces v1 and keeps its tags, as a self-copy in a versioned bucket does.
func (s *script) beginInheritingPut(probeDelay time.Duration) *clientRequest {
	r := s.newRequest(requestPut, s.key)
	r.condition, r.losesFIN, r.probeDelay = &condition{data: s.v1.id, inheritsTags: true}, true, probeDelay
	return s.sendRequest(0, r)
}

//mutation:requires a version inherits its tags in a guarded ballot
//mutation:requires a proposal with outdated tags is withdrawn
func TestVersionInheritsTheTagsThatFollowItsFirstProposal(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(s.via(0, acceptsTo(allSlots)))
		put := s.beginInheritingPut(0)
		update := s.change(1, requestUpdateTags)
		accepts.release()
		s.requireVersion(s.requireOutcome(put, outcomeSuccess), update)
	})
}

//mutation:requires a version waits for the reserved tags of its base
//mutation:requires an update succeeds if the next version has inherited it
func TestUpdateThatAVersionHasInheritedSucceeds(t *testing.T) {
	for _, isOverwritten := range []bool{false, true} {
		runScript(t, func(s *script) {
			commits := s.hold(s.via(1, commitsTo(allSlots)))
			update := s.begin(1, requestUpdateTags)
			put := s.beginInheritingPut(0)
			resolution := s.hold(s.via(1, readsTo(allSlots)))
			commits.release()
			s.requireOutcome(put, outcomeSuccess)
			latest := update
			if isOverwritten {
				latest = s.change(0, requestUpdateTags)
			}
			resolution.release()
			s.requireOutcome(update, outcomeSuccess)
			s.requireVersion(put, latest)
		})
	}
}

//mutation:requires an update fails if the next version has older tags
func TestUpdateThatOutlastsTheWaitOfAVersionFails(t *testing.T) {
	runScript(t, func(s *script) {
		commits := s.hold(s.via(1, commitsTo(allSlots)))
		update := s.begin(1, requestUpdateTags)
		put := s.requireOutcome(s.beginInheritingPut(0), outcomeSuccess)
		commits.release()
		s.requireOutcome(update, outcomeRefused)
		s.requireVersion(put, s.v1)
	})
}

func TestFailedUpdateBlocksNoInheritanceWithFourServersDown(t *testing.T) {
	runScript(t, func(s *script) {
		s.interrupt(requestUpdateTags, allSlots, span(0, 3))
		s.stop(span(0, 3))
		s.requireVersion(s.requireOutcome(s.beginInheritingPut(0), outcomeSuccess), s.v1)
	})
}

func TestVersionOfADistantClientInheritsTagsThatKeepChanging(t *testing.T) {
	runScript(t, func(s *script) {
		var updates []*clientRequest
		updateTags := func(count int) {
			for range count {
				update := s.newRequest(requestUpdateTags, s.key)
				s.proxies[1].startRequest(update)
				updates = append(updates, s.requireOutcome(update, outcomeSuccess))
			}
		}
		put := s.beginInheritingPut(200 * time.Millisecond)
		for put.outcome == outcomePending {
			updateTags(1)
		}
		s.requireOutcome(put, outcomeSuccess)
		require.Equal(s.t, 1, put.probeCount)
		s.requireVersion(put, updates[len(updates)-1])
	})
}
