package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// beginConditionalPut begins a PUT through proxy 0 whose probes take probeDelay, and whose client will lose its FIN.
func (s *script) beginConditionalPut(expected condition, probeDelay time.Duration, receivedVersion protocol.VersionID) *clientRequest {
	r := s.newRequest(requestPut, s.key)
	r.condition, r.losesFIN, r.probeDelay, r.receivedVersion = &expected, true, probeDelay, receivedVersion
	return s.sendRequest(0, r)
}

// The client answers a probe for the first base and leaves. The later write begins directly afterwards, outdates the
// first proposal, and satisfies the condition too.
//
//mutation:requires the proof of a client holds for one base
func TestConditionThatSurvivesALaterWriteNeedsAnotherProof(t *testing.T) {
	for _, laterKind := range []requestKind{requestPut, requestDelete} {
		runScript(t, func(s *script) {
			expected := condition{data: s.v1.id, matchesAny: true}
			if laterKind == requestDelete {
				s.change(1, requestDelete)
				expected = condition{}
			}
			accepts := s.hold(s.via(0, acceptsTo(allSlots)))
			abandoned := s.beginConditionalPut(expected, 0, protocol.VersionID{})
			s.waitUntil("the first proposal is sent", func() bool { return abandoned.isCommitSent })
			abandoned.disconnectsAt = s.now
			s.wait(time.Millisecond)
			s.requireOutcome(s.beginIf(1, requestPut, map[requestKind]*clientRequest{requestPut: s.v1}[laterKind]), outcomeSuccess)
			later := s.change(1, laterKind)
			accepts.release()
			s.wait(timing.Deadline)
			s.requireConvergence()
			require.Equal(s.t, later.version, s.key.committed)
			require.Equal(s.t, 2, abandoned.probeCount)
		})
	}
}

// A response on the connection directly precedes the request, and shows an older version than the base.
func TestChangeThatFollowsAResponseUndoesNoLaterWrite(t *testing.T) {
	for _, laterKind := range []requestKind{requestPut, requestDelete} {
		runScript(t, func(s *script) {
			expected := map[requestKind]condition{requestPut: {data: s.v1.id, matchesAny: true}}[laterKind]
			reads := s.hold(s.via(0, requestsTo(protocol.RequestRead, allSlots)))
			abandoned := s.beginConditionalPut(expected, 0, s.v1.version.ID)
			abandoned.disconnectsAt = s.now
			later := s.change(1, laterKind)
			reads.release()
			s.wait(timing.Deadline)
			require.Equal(s.t, later.version, s.key.committed)
		})
	}
}

//mutation:requires a client that has received the base needs no probe
func TestSwapOfAReceivedVersionNeedsNoProbe(t *testing.T) {
	runScript(t, func(s *script) {
		swap := s.requireOutcome(s.beginConditionalPut(condition{data: s.v1.id}, time.Second, s.v1.version.ID), outcomeSuccess)
		require.Zero(s.t, swap.probeCount)
	})
}

// A change whose client has left outbids the ballot that waits for the probe, and proposes nothing.
func TestOutbidChangeKeepsTheProofForItsBase(t *testing.T) {
	runScript(t, func(s *script) {
		swap := s.beginConditionalPut(condition{data: s.v1.id}, 500*time.Millisecond, protocol.VersionID{})
		s.waitUntil("the probe is sent", func() bool { return swap.probeCount == 1 })
		outbidding := s.newRequest(requestPut, s.key)
		outbidding.condition, outbidding.disconnectsAt, outbidding.losesFIN = &condition{data: s.v1.id}, s.now, true
		s.sendRequest(1, outbidding)
		s.requireOutcome(swap, outcomeSuccess)
		require.Equal(s.t, 1, swap.probeCount)
	})
}

// This is the limit that docs/user/guarantees.md states. The client leaves while its change waits for the servers, its
// FIN is lost, and a load balancer answers the probe. The proxy then receives exactly what a waiting client sends. The
// change takes effect after the later PUT, once and as a whole.
func TestChangeWhoseLoadBalancerMissesTheDisconnectionFollowsALaterPut(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		firstRequests := s.hold(s.via(0, landsTo(allSlots)), s.via(0, requestsTo(protocol.RequestRead, allSlots)))
		unseen := s.begin(0, kind)
		later := s.change(1, requestPut)
		firstRequests.release()
		s.requireOutcome(unseen, outcomeSuccess)
		s.requireConvergence()
		require.Equal(s.t, 1, unseen.probeCount)
		require.Equal(s.t, unseen.version, s.key.committed)
		require.Positive(s.t, unseen.version.Compare(later.version))
	})
}
