package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runAgreementScript is runScript in which a HEAD first asks the slots 0 to 4.
func runAgreementScript(t *testing.T, body func(s *script)) {
	runConfiguredScript(t, func(c *config) { c.rotatesSlots = false }, func(s *script) {
		s.v1 = s.put()
		body(s)
	})
}

//mutation:requires the votes of an agreement have one state
func TestFifthVoteShowsTheUpdateThatFourSlotsMissed(t *testing.T) {
	runAgreementScript(t, func(s *script) {
		s.hold(commitsTo(span(0, 3)), confirmsTo(span(0, 3)))
		update := s.change(0, requestUpdateTags)
		s.setLag(only(4), roundTrip)
		s.requireState(s.begin(1, requestHead), s.v1, update)
	})
}

//mutation:requires an agreement needs a confirmed state
func TestFiveVotesForAnUnconfirmedUpdateDoNotSuffice(t *testing.T) {
	runAgreementScript(t, func(s *script) {
		commits := s.hold(commitsTo(span(5, 13)))
		s.begin(0, requestUpdateTags)
		s.waitUntil("the commits are held", func() bool { return len(commits.held) > 0 })
		s.settle()
		head := s.begin(1, requestHead)
		s.requireState(head, s.v1, s.v1)
		require.Greater(s.t, head.driver.countRequests(), 5)
	})
}

//mutation:requires only voters form an agreement
func TestRestoredDiskDoesNotCompleteAnAgreement(t *testing.T) {
	runAgreementScript(t, func(s *script) {
		s.settle()
		beforeUpdate := s.now
		s.hold(commitsTo(span(0, 3)), confirmsTo(span(0, 3)))
		update := s.change(0, requestUpdateTags)
		s.restoreDisks(only(4), beforeUpdate)
		s.requireState(s.begin(1, requestHead), s.v1, update)
	})
}
