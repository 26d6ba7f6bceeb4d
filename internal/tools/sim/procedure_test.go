package sim

import "testing"

//mutation:requires self-copy changes only the version that it read
func TestPutBetweenTheTwoUpdatesOfSelfCopy(t *testing.T) {
	runScript(t, func(s *script) {
		selfCopy := s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(true, true)
		secondUpdate := s.hold(s.via(1, func(m *message) bool { return m.call != nil && m.call.driver != selfCopy.driver }))
		s.sendRequest(1, selfCopy)
		put := s.put()
		secondUpdate.release()
		s.requireOutcome(selfCopy, outcomeSuccess)
		s.requireData(put)
	})
}
