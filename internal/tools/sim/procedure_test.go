package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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

func TestSelfCopyKeepsTheAnnexOfAConcurrentOne(t *testing.T) {
	runScript(t, func(s *script) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		headers := s.sendRequest(0, s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(true, false))
		annex := s.requireOutcome(s.sendRequest(1, s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(false, false)), outcomeSuccess)
		commits.release()
		s.requireOutcome(headers, outcomeSuccess)
		for proxyIndex := range s.proxies {
			head := s.requireOutcome(s.begin(proxyIndex, requestHead), outcomeSuccess)
			require.Equal(s.t, [...]int{headers.id, s.v1.id, annex.id}, head.observedValues)
		}
	})
}
