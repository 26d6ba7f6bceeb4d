package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

func TestRepliesAreHeldUntilAQuorumHasArrived(t *testing.T) {
	for kind, quorum := range map[protocol.RequestKind]protocol.Slot{
		protocol.RequestRead: protocol.VoteQuorum, protocol.RequestReserve: protocol.CommitQuorum,
	} {
		f := newFixture(t, 0)
		f.startOperation(kind, protocol.SlotCount, int(quorum), protocol.SlotCount)
		f.deliverReplies(0, quorum-1)
		f.requireOutcomes()
		f.deliverReplies(quorum-1, quorum)
		f.requireOutcomes(listReplies(quorum)...)
		<-f.executed
		f.deliverReplies(quorum, quorum+1)
		f.requireOutcomes(listReplies(quorum + 1)...)
	}
}

func TestLandRepliesWaitForAllSlotsUnlessOneIsSlow(t *testing.T) {
	for hasSlowSlots, quorum := range map[bool]protocol.Slot{false: protocol.SlotCount, true: protocol.CommitQuorum} {
		f := newFixture(t, 0)
		f.run.hasSlowSlots = hasSlowSlots
		f.startOperation(protocol.RequestLand, protocol.SlotCount, int(quorum), protocol.SlotCount)
		f.deliverReplies(0, quorum-1)
		f.requireOutcomes()
		f.deliverReplies(quorum-1, quorum)
		f.requireOutcomes(listReplies(quorum)...)
		<-f.executed
	}
}

func TestWakeTimerLeavesCommitRepliesHeld(t *testing.T) {
	f := newFixture(t, 0)
	f.startOperation(protocol.RequestCommit, protocol.SlotCount, protocol.CommitQuorum, protocol.SlotCount)
	f.deliverReplies(0, 2)
	f.run.mutex.Lock()
	f.run.WakeAfter(0)
	f.run.mutex.Unlock()
	f.run.handleTimer()
	f.requireOutcomes(outcome{kind: "timer"})
	f.deliverReplies(2, protocol.SlotCount-1)
	<-f.executed
	f.requireOutcomes(append([]outcome{{kind: "timer"}}, listReplies(protocol.CommitQuorum)...)...)
}

func TestHeldRepliesOfDifferentLengthsArriveIntact(t *testing.T) {
	f := newFixture(t, 0)
	f.startOperation(protocol.RequestRead, protocol.VoteQuorum, protocol.VoteQuorum, protocol.VoteQuorum)
	var expected []string
	for slot, length := range []int{400, 1, 200, 300, 2} {
		f.requireOutcomes()
		expected = append(expected, strings.Repeat(string(rune('a'+slot)), length))
		f.deliverOutcome(protocol.Slot(slot), &protocol.Reply{State: protocol.State{Values: [protocol.RegisterCount]string{expected[slot]}}}, nil)
	}
	<-f.executed
	require.Equal(t, expected, f.operation.values)
}

func TestOtherEventsReleaseHeldRepliesFirst(t *testing.T) {
	for name, test := range map[string]struct {
		trigger  func(*fixture)
		expected outcome
	}{
		"error":   {func(f *fixture) { f.deliverOutcome(2, &protocol.Reply{}, rpc.ErrConnectionLost) }, outcome{"error", 2}},
		"refusal": {func(f *fixture) { f.deliverOutcome(2, &protocol.Reply{Status: protocol.StatusOverloaded}, nil) }, outcome{"reply", 2}},
		"hedge timer": {func(f *fixture) {
			f.run.mutex.Lock()
			f.run.schedule.hedge = 0
			f.run.mutex.Unlock()
			f.run.handleTimer()
		}, outcome{kind: "timer"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.startOperation(protocol.RequestRead, protocol.VoteQuorum, 2, protocol.VoteQuorum)
			f.deliverReplies(0, 2)
			f.run.handleTimer() // Nothing is due.
			f.requireOutcomes()
			test.trigger(f)
			f.requireOutcomes(append(listReplies(2), test.expected)...)
			<-f.executed
		})
	}
}

func TestLongReplyOvertakesHeldOnes(t *testing.T) {
	longReply := &protocol.Reply{State: protocol.State{Values: [protocol.RegisterCount]string{strings.Repeat("x", maxHeldSize)}}}
	f := newFixture(t, 0)
	f.startOperation(protocol.RequestRead, protocol.VoteQuorum, 2, 2)
	f.deliverReplies(0, 2)
	f.deliverOutcome(2, longReply, nil)
	f.requireOutcomes(outcome{"reply", 2})

	// The operation ends before its quorum, and the held replies must not keep the Run from being recycled.
	f.deliverOutcome(3, longReply, nil)
	<-f.executed
	f.run.Release()
	f.deliverReplies(4, 5)
	require.EqualValues(t, 1, f.recycleCount.Load())
}

func TestCommitRepliesAfterTheResultWaitForTheLastUnlessASlotIsSlow(t *testing.T) {
	for hasSlowSlots, expectedCount := range map[bool]protocol.Slot{false: protocol.CommitQuorum, true: protocol.SlotCount - 1} {
		f := newFixture(t, 0)
		f.run.hasSlowSlots = hasSlowSlots
		f.startOperation(protocol.RequestCommit, protocol.SlotCount, protocol.CommitQuorum, protocol.SlotCount)
		f.deliverReplies(0, protocol.SlotCount-1)
		<-f.executed
		f.requireOutcomes(listReplies(expectedCount)...)
		f.run.Release()
		f.deliverReplies(protocol.SlotCount-1, protocol.SlotCount)
		f.requireOutcomes(listReplies(protocol.SlotCount)...)
		require.EqualValues(t, 1, f.recycleCount.Load())
	}
}

func TestRepliesOfAnEarlierStepDoNotCountTowardTheCommitQuorum(t *testing.T) {
	const earlierCount = protocol.MaxUnavailableSlots
	f := newFixture(t, 0)
	f.startOperation(protocol.RequestCommit, protocol.SlotCount, protocol.CommitQuorum+earlierCount, protocol.SlotCount+earlierCount)
	f.run.mutex.Lock()
	f.run.references += earlierCount
	f.run.mutex.Unlock()
	for slot := range protocol.Slot(earlierCount) {
		f.run.Receive(packCallToken(slot, 1, classWrite, 0), wire.AppendReply(nil, &protocol.Reply{}), nil)
	}
	f.deliverReplies(0, protocol.CommitQuorum-1)
	f.requireOutcomes()
	f.deliverReplies(protocol.CommitQuorum-1, protocol.CommitQuorum)
	<-f.executed
	f.requireOutcomes(slices.Insert(listReplies(protocol.CommitQuorum), protocol.CommitQuorum-1, listReplies(earlierCount)...)...)
}
