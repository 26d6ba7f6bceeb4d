package coordinator

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
)

func TestPieceInTransitPostponesAllButTheFirstReplyTimeoutAfterADeadlineWasSent(t *testing.T) {
	for kind, expectedTimers := range map[protocol.RequestKind][]quorum.Timer{
		protocol.RequestRead:   nil,
		protocol.RequestCommit: {quorum.TimerReplyTimeout},
	} {
		f := newFixture(t, 0)
		f.startOperation(protocol.RequestRead, 1, 1, 1)
		f.run.mutex.Lock()
		f.run.beginEvent()
		f.run.permit = &PiecePermit{cluster: f.cluster, callCount: 1}
		f.run.Send(1, 0, &protocol.Request{Kind: kind, Key: "key"})
		f.run.endEvent()
		f.run.mutex.Unlock()
		for range 2 {
			f.run.mutex.Lock()
			f.run.schedule.hedge, f.run.schedule.replyTimeout = getUptime(), getUptime()
			f.run.mutex.Unlock()
			f.run.handleTimer()
		}
		f.run.mutex.Lock()
		timers := f.operation.timers
		f.run.mutex.Unlock()
		require.Equal(t, expectedTimers, timers, "kind=%v", kind)
	}
}

func TestLateLandingIsNotRepeatedAfterAnAcceptOrACommit(t *testing.T) {
	ballot := protocol.Ballot{Nonce: 1}
	for name, request := range map[string]*protocol.Request{
		"prepare": {Kind: protocol.RequestBallot, Consensus: &protocol.Consensus{Promise: ballot}},
		"accept":  {Kind: protocol.RequestBallot, Consensus: &protocol.Consensus{Promise: ballot, Accepted: ballot}},
		"commit":  {Kind: protocol.RequestCommit},
	} {
		f := newFixture(t, 0)
		f.startOperation(protocol.RequestRead, 1, 1, 1)
		run := &f.run
		run.mutex.Lock()
		run.beginEvent()
		run.permit, run.schedule.landingEnd = &PiecePermit{cluster: f.cluster, acknowledged: protocol.AllSlots}, run.schedule.deadline
		f.cluster.pieces.slowEnd = run.schedule.deadline
		run.Send(1, 0, request)
		run.endEvent()
		run.now = run.schedule.deadline
		isExpired, canLandAgain := run.checkDeadline(), run.CanLandAgain()
		run.mutex.Unlock()
		require.True(t, isExpired, name)
		require.Equal(t, name == "prepare", canLandAgain, name)
	}
}

// The race detector fails this test if a timer that is left over from an earlier use reads what Prepare writes.
func TestLeftoverTimerDoesNotRaceWithPrepare(t *testing.T) {
	f := newFixture(t, 0)
	var run Run
	var timer sync.WaitGroup
	timer.Go(run.handleTimer)
	run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeWrite)
	timer.Wait()
	require.Nil(t, run.operation)
}
