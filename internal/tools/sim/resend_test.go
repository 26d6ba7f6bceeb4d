package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts show that an operation sends a request again, or elsewhere, before it refuses a client.

func forEachKind(t *testing.T, body func(s *script, kind requestKind)) {
	for kind := range requestKindCount {
		t.Run(kind.String(), func(t *testing.T) { runScript(t, func(s *script) { body(s, kind) }) })
	}
}

// reset ends the rule, and fails its calls as a lost connection does.
func (r *rule) reset() {
	r.discard()
	for _, m := range r.held {
		m.call.refuse()
	}
	r.script.settle()
}

//mutation:requires fragment is resent after a lost connection
//mutation:requires request is resent after a lost connection
func TestRequestsOutliveConnectionsThatTimedOut(t *testing.T) {
	forEachKind(t, func(s *script, kind requestKind) {
		for _, lostKind := range []protocol.RequestKind{protocol.RequestRead, protocol.RequestLand, protocol.RequestCommit} {
			s.put()
			lost := s.hold(s.via(1, requestsTo(lostKind, allSlots)))
			r := s.begin(1, kind)
			s.wait(time.Second)
			lost.reset()
			s.requireOutcome(r, outcomeSuccess)
		}
	})
}

// replaceHolder gives slot to a spare server, and returns when that is a voter with its fragment.
func (s *script) replaceHolder(slot protocol.Slot, spare *server) {
	require.True(s.t, s.tryChangeHolder(slot, spare))
	s.requireConvergence()
}

//mutation:requires operation asks the new holder
func TestRequestsFollowEpochsThatProxyHasMissed(t *testing.T) {
	forEachKind(t, func(s *script, kind requestKind) {
		outdated := s.assignment
		s.replaceHolder(0, s.servers[14])
		s.replaceHolder(1, s.servers[15])
		s.stop(span(10, 13))
		s.proxies[1].assignment = outdated
		s.change(1, kind)
	})
}

func TestCommitFollowsNewEpoch(t *testing.T) {
	runScript(t, func(s *script) {
		s.enableRepair()
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		v2 := s.begin(0, requestPut)
		require.True(s.t, s.tryChangeHolder(0, s.servers[14]))
		s.waitUntil("the new holder counts", func() bool {
			p := s.servers[14].disk.partition
			return p != nil && p.ReplicaState == protocol.ReplicaEmpty
		})
		s.hold(s.via(0, commitsTo(span(10, 13))))
		commits.release()
		s.requireOutcome(v2, outcomeSuccess)
		require.Equal(s.t, span(0, 9), s.findMarkers(v2))
	})
}

// beginPutOnAllSlots returns a PUT that has landed its home fragments, and the rule that holds its commits.
func (s *script) beginPutOnAllSlots() (put *clientRequest, commits *rule) {
	commits = s.hold(s.via(0, commitsTo(allSlots)))
	put = s.begin(0, requestPut)
	require.Equal(s.t, allSlots, s.findFragments(put))
	return put, commits
}

//mutation:requires success counts no fragment of a replaced server
func TestPutReplacesFragmentsOfServersReplacedDuringCommit(t *testing.T) {
	runScript(t, func(s *script) {
		v2, commits := s.beginPutOnAllSlots()
		require.True(s.t, s.tryChangeHolder(0, s.servers[14]))
		require.True(s.t, s.tryChangeHolder(1, s.servers[15]))
		s.settle()
		commits.release()
		s.requireOutcome(v2, outcomeSuccess)
		s.wipeDisks(span(2, 3))
		s.loseFragments(span(4, 5))
		s.requireData(v2)
	})
}

//mutation:requires success counts no fragment of a wiped disk
func TestPutReplacesFragmentsOfDisksWipedDuringCommit(t *testing.T) {
	runScript(t, func(s *script) {
		v2, commits := s.beginPutOnAllSlots()
		s.wipeDisks(span(0, 1))
		late := s.hold(commitsTo(span(10, 13))) // The quorum needs the replies of slots 0 and 1.
		commits.release()
		s.requireOutcome(v2, outcomeSuccess)
		late.release()
		s.wipeDisks(span(2, 3))
		s.loseFragments(span(4, 5))
		s.requireData(v2)
	})
}

//mutation:requires success waits for resent fragments
func TestPutIsRefusedIfLostFragmentCannotBeReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		s.stop(span(12, 13))
		commits := s.hold(commitsTo(allSlots))
		v2 := s.begin(0, requestPut)
		require.True(s.t, s.tryChangeHolder(0, s.servers[14]))
		s.settle()
		lands := s.hold(landsTo(allSlots))
		commits.release()
		require.Equal(s.t, span(1, 11), s.findMarkers(v2)&^only(0))
		s.forEachHolder(allSlots, func(holder *server) { holder.isDiskFull = true })
		lands.release()
		s.requireOutcome(v2, outcomeRefused)
		require.ErrorIs(s.t, v2.err, protocol.ErrUncommitted)
	})
}

//mutation:requires a refused write-back is repeated
func TestWriteBackIsRepeatedInNewEpoch(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, allSlots, span(0, 6))
		s.stop(span(11, 13))
		writeBacks := s.hold(s.via(1, commitsTo(allSlots)))
		get := s.begin(1, requestGet)
		require.NotEmpty(s.t, writeBacks.held)
		require.True(s.t, s.tryChangeHolder(13, s.servers[14]))
		s.settle()
		writeBacks.release()
		s.requireState(get, v2, v2)
	})
}

func TestReadKeepsFragmentsWhenTheirOnlyReporterIsReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseFragments(span(1, 5))
		s.hold(s.via(0, commitsTo(span(1, 11)|only(13))))
		commit := s.hold(s.via(0, commitsTo(only(12))))
		v2 := s.begin(0, requestPut)
		late := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(12, 13))), s.via(1, commitsTo(span(9, 11))))
		get := s.begin(1, requestGet)
		s.waitUntil("the read writes V2 back", func() bool { return s.findMarkers(v2) == span(0, 8) })
		commit.release()
		s.config.exceedsTolerance = true // V1 is lost already.
		require.True(s.t, s.tryChangeHolder(0, s.servers[14]))
		s.settle()
		late.release()
		s.requireState(get, v2, v2)
	})
}

//mutation:requires a read does not rely on stalled sources
func TestReadChangesTargetWhenFollowUpsStall(t *testing.T) {
	runScript(t, func(s *script) {
		// V1 is committed and has ten fragments, one of them on a server that falls silent.
		s.loseFragments(span(0, 3))
		v2 := s.interrupt(requestPut, allSlots, span(0, 8))
		s.hold(s.via(1, func(m *message) bool {
			return requestsTo(protocol.RequestRead, only(8))(m) && m.call.request.Fetch.Mode == protocol.FetchTarget && m.call.tag != 0
		}))
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}

func TestPartSurvivesFourLossesAtItsAcknowledgement(t *testing.T) {
	runScript(t, func(s *script) {
		s.setLag(span(12, 13), 500*time.Millisecond)
		part := s.newRequest(requestPut, s.key)
		part.isPart = true
		s.runRequest(s.proxies[0], part)
		s.wipeDisks(span(0, 3))
		s.requireData(part)
	})
}

//mutation:requires follow-ups leave the requests of resends
func TestConnectionsFailOneByOneAfterReplyTimeout(t *testing.T) {
	forEachRead(t, func(s *script, kind requestKind) {
		// V2 is acknowledged but unconfirmed, and the slots that lack it are among the first to answer.
		v2 := s.interrupt(requestPut, allSlots, span(4, 13))
		var connections []*rule
		for slot := range allSlots.All() {
			connections = append(connections, s.hold(s.via(1, requestsTo(protocol.RequestRead, only(slot)))))
		}
		r := s.begin(1, kind)
		s.wait(timing.GetReplyTimeout())
		for _, connection := range connections {
			connection.reset()
		}
		s.requireOutcome(r, outcomeSuccess)
		require.True(s.t, kind.isUpdate() || r.observedData == v2.id)
	})
}

func TestSufficientWriteBackUsesRequestsOfResends(t *testing.T) {
	runScript(t, func(s *script) {
		// Eleven resends leave three requests, and slots 11-13 stay silent.
		s.hold(s.via(1, repliesFrom(span(11, 13))))
		lost := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(0, 10))))
		s.interrupt(requestDelete, 0, span(0, 6))
		head := s.begin(1, requestHead)
		s.wait(timing.GetReplyTimeout())
		lost.reset()
		s.requireOutcome(head, outcomeNotFound)
	})
}
