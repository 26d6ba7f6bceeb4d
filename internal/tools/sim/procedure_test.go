package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires self-copy dates only the version that it read
func TestPutBetweenTheTwoUpdatesOfSelfCopy(t *testing.T) {
	runScript(t, func(s *script) {
		selfCopy := s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(true, true)
		secondUpdate := s.hold(s.via(1, func(m *message) bool { return m.call != nil && m.call.driver != selfCopy.driver }))
		s.sendRequest(1, selfCopy)
		put := s.put()
		secondUpdate.release()
		s.requireOutcome(selfCopy, outcomeSuccess)
		s.requireData(put)
		require.Zero(s.t, s.key.returned.Metadata[protocol.RegisterDate])
	})
}

// The other self-copy has read the headers before the date was published, and commits them afterwards.
func TestSelfCopyKeepsTheDateOfAConcurrentOne(t *testing.T) {
	for _, replacesHeaders := range []bool{false, true} {
		runScript(t, func(s *script) {
			first := s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(true, false)
			secondUpdate := s.hold(s.via(1, func(m *message) bool { return m.call != nil && m.call.driver != first.driver }))
			s.sendRequest(1, first)
			other := s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(replacesHeaders, false)
			commits := s.hold(s.via(0, commitsTo(allSlots)))
			s.sendRequest(0, other)
			secondUpdate.release()
			s.requireOutcome(first, outcomeSuccess)
			s.hold(s.via(0, func(m *message) bool { return m.call != nil && m.call.driver != other.driver }))
			commits.release()
			s.change(1, requestHead)
			values := s.proxies[1].cache[0].state.SplitValues()
			_, date := protocol.SplitDate(values[protocol.RegisterDate])
			require.InDelta(s.t, wallEpoch+first.started, date.UnixNano(), float64(10*time.Millisecond))
		})
	}
}

func TestSelfCopyKeepsTheChecksumRegisterOfAConcurrentOne(t *testing.T) {
	runScript(t, func(s *script) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		headers := s.sendRequest(0, s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(true, false))
		checksumRegister := s.requireOutcome(s.sendRequest(1, s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(false, false)), outcomeSuccess)
		commits.release()
		s.requireOutcome(headers, outcomeSuccess)
		for proxyIndex := range s.proxies {
			head := s.requireOutcome(s.begin(proxyIndex, requestHead), outcomeSuccess)
			require.Equal(s.t, [...]int{headers.id, s.v1.id, checksumRegister.id}, head.observedValues)
		}
	})
}

func TestFailedSelfCopyUndoesNoLaterChecksumRegister(t *testing.T) {
	for _, replacesHeaders := range []bool{false, true} {
		runScript(t, func(s *script) {
			commits := s.hold(commitsTo(span(4, 13)))
			s.sendRequest(0, s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(replacesHeaders, false))
			s.crashProxy(0)
			commits.discard()
			s.stop(span(0, 3))
			s.wait(3 * time.Second)
			checksumRegister := s.requireOutcome(s.sendRequest(1, s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(false, false)), outcomeSuccess)
			s.restart(span(0, 3))
			s.requireConvergence()
			require.Equal(s.t, checksumRegister.id, s.change(1, requestHead).observedValues[protocol.RegisterChecksum])
		})
	}
}
