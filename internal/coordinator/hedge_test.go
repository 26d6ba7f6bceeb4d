package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

func (f *fixture) setLoad(isExhausted, isCongested bool) {
	if isExhausted {
		f.cluster.hedges.usedTokens.Store(2 * maxHedgeTokens)
	}
	if isCongested {
		f.cluster.latencies[classWindow].congestionEnd.Store(int64(getUptime() + time.Hour))
	}
}

// fireHedgeTimer makes the hedge due at the given age of the operation, and returns the timers that it has got.
func (f *fixture) fireHedgeTimer(age time.Duration) []quorum.Timer {
	f.run.mutex.Lock()
	defer f.run.mutex.Unlock()
	f.run.beginEvent()
	defer f.run.endEvent()
	f.run.now = f.run.schedule.deadline - time.Hour + age
	f.run.handleHedgeTimer()
	return f.operation.timers
}

func TestBudgetPostponesAHedgeButNeverDeniesIt(t *testing.T) {
	for _, c := range []struct{ isExhausted, isCongested, hasOtherReply, isPostponed bool }{
		{isCongested: true},
		{isExhausted: true, hasOtherReply: true},
		{isExhausted: true, isPostponed: true},
		{isExhausted: true, isCongested: true, hasOtherReply: true, isPostponed: true},
	} {
		f := newFixture(t, 0)
		f.setLoad(c.isExhausted, c.isCongested)
		f.startOperation(protocol.RequestRead, 2, 0, 2)
		if c.hasOtherReply {
			f.deliverReplies(0, 1)
		}
		require.Equal(t, c.isPostponed, len(f.fireHedgeTimer(time.Minute)) == 0, "%+v", c)
		require.Equal(t, c.isPostponed && !c.hasOtherReply, len(f.fireHedgeTimer(protocol.HedgePostponement*time.Minute)) == 0, "%+v", c)
		require.Contains(t, f.fireHedgeTimer(f.cluster.GetTiming().GetReplyTimeout()/2), quorum.TimerHedge, "%+v", c)
	}
}

func TestShedFetchEndsTheReadOnlyWithoutBudgetAndRoom(t *testing.T) {
	for _, isExhausted := range []bool{false, true} {
		for _, isCongested := range []bool{false, true} {
			f := newFixture(t, 0)
			f.setLoad(isExhausted, isCongested)
			f.operation = recordingOperation{sender: &f.run, kind: protocol.RequestRead, slotCount: 1, doneAt: 1, finishedAt: 1}
			started := make(chan struct{})
			go func() {
				<-started
				f.run.Receive(packCallToken(0, 0, classFetch, 0), wire.AppendReply(nil, &protocol.Reply{Status: protocol.StatusOverloaded}), nil)
			}()
			if err := f.run.Execute(postponingOperation{&f.operation, &f.run, started}); isExhausted && isCongested {
				require.ErrorIs(t, err, object.ErrOverloaded)
				require.EqualValues(t, f.run.now+shedBackoff, f.cluster.hedges.backoffEnd.Load())
			} else {
				require.NoError(t, err)
				require.NoError(t, f.cluster.CheckBackoff())
			}
		}
	}
}

func TestCongestedWindowsHedgeOnlyTheirShare(t *testing.T) {
	f, hedgeCount := newFixture(t, 0), 0
	f.setLoad(false, true)
	f.cluster.hedges.usedTokens.Store(maxHedgeTokens)
	const sampleCount = 1000
	for range sampleCount {
		f.cluster.observeSample(classRead, 0, getUptime(), latencySampling)
		if f.cluster.ClaimWindowHedge(&f.run.Nodes, 1, f.cluster.GetWindowHedgeDelay()) {
			hedgeCount++
		}
	}
	require.InDelta(t, 0.02, float64(hedgeCount*protocol.MaxUnavailableSlots*diskCost)/(sampleCount*latencySampling*voteCost), 0.005)
	require.True(t, f.cluster.ClaimWindowHedge(&f.run.Nodes, 1, protocol.HedgePostponement*f.cluster.GetWindowHedgeDelay()))
}

func TestCongestionIsARiseOfTheMedianOrAStandingQueue(t *testing.T) {
	cluster, now := newFixture(t, 0).cluster, time.Second
	isCongestedAfter := func(duration, latency time.Duration) bool {
		for end := now + duration; now < end; now += 5 * time.Millisecond {
			cluster.observeSample(classFetch, latency, now, latencySampling)
		}
		return cluster.isCongested(now)
	}
	require.False(t, isCongestedAfter(time.Minute, 8*time.Millisecond))
	require.False(t, cluster.areDisksUnderPressure(now))
	require.Greater(t, cluster.getHedgeDelay(classFetch), 10*cluster.getHedgeDelay(classRead))
	require.True(t, isCongestedAfter(time.Second, 30*time.Millisecond))
	require.True(t, isCongestedAfter(10*time.Minute, 100*time.Millisecond))
	require.False(t, isCongestedAfter(2*congestionDuration, 8*time.Millisecond))
	require.True(t, cluster.areDisksUnderPressure(now))
	require.False(t, cluster.areDisksUnderPressure(now+pressureDuration))
}

func TestPromptPingLeavesTheMarkOfASlowDisk(t *testing.T) {
	f := newFixture(t, 0)
	node := f.run.Nodes[12]
	getSlowSlots := func() protocol.SlotSet { return f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeRead).Slow }
	for range slowDiskScore / lateReadScore {
		require.Zero(t, getSlowSlots())
		node.ObserveWindowLatency(time.Second)
	}
	node.setConditions(conditionSlowReads, true)
	node.pings.lastEvent = getUptime() + time.Hour
	(*pingReceiver)(node).Receive(0, wire.AppendPingReply(nil, wire.PingReply{IsVoter: true}), nil)
	for range slowDiskScore + 1 {
		require.EqualValues(t, 1<<12, getSlowSlots())
		node.ObserveWindowLatency(time.Millisecond)
	}
	require.Zero(t, getSlowSlots())
}

func TestOnlySlowServersGetALatencySeries(t *testing.T) {
	f := newFixture(t, 0)
	for id := protocol.NodeID(2); id <= protocol.SlotCount; id++ {
		f.cluster.GetNode(id).latencies[classFetch].observeLatency(time.Duration(10+id)*time.Millisecond, getUptime())
	}
	f.cluster.GetNode(1).latencies[classFetch].observeLatency(time.Second, getUptime())
	require.Equal(t, []outlier{{f.cluster.GetMap().Nodes[0].Name, time.Second}}, f.cluster.findOutliers(classFetch))
}

func TestLateReadsAreCongestionOnlyIfTheyAreSpreadOverTheDisks(t *testing.T) {
	for _, lateDiskCount := range []int{protocol.MaxUnavailableSlots, protocol.SlotCount} {
		f := newFixture(t, 0)
		for index := range 100 * protocol.SlotCount {
			latency, slot := time.Millisecond, index%protocol.SlotCount
			if isLate := lateDiskCount < protocol.SlotCount || index%11 == 0; isLate && slot < lateDiskCount {
				latency = time.Second
			}
			f.run.Nodes[slot].ObserveWindowLatency(latency)
		}
		require.Equal(t, lateDiskCount == protocol.SlotCount, f.cluster.isCongested(getUptime()), "late_disk_count=%d", lateDiskCount)
	}
}

func TestNewMarkAvoidsAWholeCopyUnlessDisksAreUnderPressure(t *testing.T) {
	for _, mark := range []condition{conditionSlowReads, conditionSlowDisk} {
		f, copySlot := newFixture(t, 0), protocol.GetCopySlot("key")
		node, now := f.run.Nodes[copySlot], getUptime()
		node.pings.isRunning.Store(true)
		node.diskProbes.isRunning.Store(true)
		node.setConditions(mark, true)
		isAvoidedAtAge := func(age time.Duration) bool {
			node.slowSince.Store(int64(now - age))
			node.slowDiskSince.Store(int64(now - age))
			return f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeRead).Slow.Contains(copySlot)
		}
		f.setLoad(true, false)
		require.True(t, isAvoidedAtAge(-time.Hour))
		f.cluster.latencies[classFetch].pressureEnd.Store(int64(now + time.Hour))
		for age, isLasting := range map[time.Duration]bool{-time.Hour: false, time.Second: true} {
			require.Equal(t, isLasting, isAvoidedAtAge(age), "mark=%d", mark)
			isAllowed, _ := f.cluster.decideHedge(&f.run.Nodes, 1<<copySlot, false, now)
			require.Equal(t, isLasting, isAllowed, "mark=%d", mark)
		}
	}
}

func TestHedgeIsNotFreeWhileMostServersAreSlow(t *testing.T) {
	f := newFixture(t, 0)
	f.setLoad(true, false)
	for slot, node := range f.run.Nodes[:protocol.SlotCount] {
		node.setConditions(conditionSlowReads, true)
		isAllowed, _ := f.cluster.decideHedge(&f.run.Nodes, 1, false, getUptime()+time.Second)
		require.Equal(t, slot < protocol.SlotCount/2, isAllowed, "slow_count=%d", slot+1)
	}
}
