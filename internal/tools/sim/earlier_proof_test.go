package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runEarlierProofScript runs body for each kind of change that proposes a timestamp. No hedge interrupts a held request.
func runEarlierProofScript(t *testing.T, body func(s *script, kind requestKind)) {
	for _, kind := range []requestKind{requestPut, requestDelete, requestUpdateTags} {
		runProposalScript(t, func(s *script) {
			s.raiseTagCeilings(time.Minute)
			s.config.hedgeDelay = time.Second
			body(s, kind)
		})
	}
}

// prepareOnReusedConnection returns a change for proxy 0, whose client has just received a response from it. A probe takes a second.
func (s *script) prepareOnReusedConnection(kind requestKind) *clientRequest {
	p := s.proxies[0]
	s.wait(10 * time.Millisecond)
	for _, peer := range s.servers {
		p.clockHistories[peer.index].RecordReading(peer.getInstant(), p.getUptime())
	}
	s.wait(time.Millisecond)
	r := s.newRequest(kind, s.key)
	r.losesFIN, r.probeDelay, r.connectedUptime = true, time.Second, p.getUptime()
	return r
}

// prepareAbandoned is prepareOnReusedConnection for a client that leaves while its request is still in the network.
func (s *script) prepareAbandoned(kind requestKind) *clientRequest {
	r := s.prepareOnReusedConnection(kind)
	r.disconnectsAt = s.now + 1
	s.wait(time.Millisecond)
	return r
}

// getLaterKind returns a change that one of kind must not replace, and that leaves an object.
func getLaterKind(kind requestKind) requestKind {
	if kind == requestDelete {
		return requestPut
	}
	return kind
}

//mutation:requires an uncontended change needs no probe
func TestUncontendedChangeOnAReusedConnectionNeedsNoProbe(t *testing.T) {
	runEarlierProofScript(t, func(s *script, kind requestKind) {
		change := s.requireOutcome(s.sendRequest(0, s.prepareOnReusedConnection(kind)), outcomeSuccess)
		require.Zero(s.t, change.probeCount)
	})
}

// The proxy's clock stops from the previous response until the request, so no duration shows the age of the proof.
//
//mutation:requires a local bound needs a later reading
func TestDelayedRequestReplacesNoLaterChange(t *testing.T) {
	runEarlierProofScript(t, func(s *script, kind requestKind) {
		abandoned := s.prepareAbandoned(kind)
		s.suspend(&s.proxies[0].process, 500*time.Millisecond, func() { s.change(1, getLaterKind(kind)) })
		s.requireFailure(s.sendRequest(0, abandoned), protocol.ErrAbandoned)
	})
}

// The later change has its five votes from slots 0 to 4. The other nine slots see the abandoned change first.
//
//mutation:requires an earlier proof needs 10 uncontended slots
func TestDelayedRequestNeedsTenUncontendedSlots(t *testing.T) {
	runEarlierProofScript(t, func(s *script, kind requestKind) {
		if kind == requestUpdateTags {
			return // It asks only 11 slots.
		}
		abandoned := s.prepareAbandoned(kind)
		proposals := s.hold(s.via(1, proposalsTo(span(5, 13))))
		later := s.begin(1, requestPut)
		s.sendRequest(0, abandoned)
		proposals.release()
		s.requireOutcome(later, outcomeSuccess)
		s.requireFailure(abandoned, protocol.ErrAbandoned)
		s.requireData(later)
	})
}

// The read of a conditional PUT overtakes the unsynced reservations. That PUT then takes the position directly after the first version.
//
//mutation:requires a request during the fsync of a reservation counts as an arrival
func TestReadDuringTheFsyncOfAReservationEndsTheEarlierProof(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.config.hedgeDelay = time.Second
		abandoned := s.prepareAbandoned(requestPut)
		s.forEachHolder(allSlots, func(holder *server) { holder.stalledUntil = s.now + 200*time.Millisecond })
		s.sendRequest(0, abandoned)
		s.beginIf(1, requestPut, s.v1)
		s.requireFailure(abandoned, protocol.ErrAbandoned)
	})
}

// The later change has its five votes from servers that then lose their slots. Their successors have seen no request for the key.
//
//mutation:requires the start of an epoch counts as an arrival
func TestNewHoldersAreNotUncontended(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.spareCount = 5 }, func(s *script) {
		s.proposalMode, s.config.hedgeDelay = proposeServerTime, time.Second
		s.v1 = s.put()
		abandoned := s.prepareAbandoned(requestPut)
		s.hold(s.via(1, proposalsTo(span(5, 13))))
		s.begin(1, requestDelete)
		for slot := range span(0, 4).All() {
			s.moveSlots(only(slot))
			s.requireConvergence()
		}
		s.proxies[0].assignment = s.assignment
		s.requireFailure(s.sendRequest(0, abandoned), protocol.ErrAbandoned)
	})
}

// The proposal is below the reservation of a failed change, so the change reserves a higher timestamp in a round of its own. A later
// change begins in between, and sorts below that.
//
//mutation:requires an earlier proof holds only for a kept proposal
func TestChangeWithARoundForItsReservationProbes(t *testing.T) {
	runEarlierProofScript(t, func(s *script, kind requestKind) {
		s.failProposal(kind, 0)
		s.proxies[0].restart()
		change := s.requireOutcome(s.sendRequest(0, s.prepareOnReusedConnection(kind)), outcomeSuccess)
		require.False(s.t, change.isProposalKept)
		require.Equal(s.t, 1, change.probeCount)
	})
}
