package coordinator

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// outcome is one call of a Run into its Operation.
type outcome struct {
	kind string
	slot protocol.Slot
}

// recordingOperation sends one request to each of its slots, and ends after as many replies and errors.
type recordingOperation struct {
	sender              quorum.Sender
	kind                protocol.RequestKind
	slotCount           int
	outcomes            []outcome
	endedCount, doneAt  int
	finishedAt          int
	hasExceededDeadline bool
	timers              []quorum.Timer
	values              []string
}

func (o *recordingOperation) Start() {
	for slot := range protocol.Slot(o.slotCount) {
		if !o.sender.Send(slot, 0, &protocol.Request{Kind: o.kind, Key: "key", Consensus: new(protocol.Consensus)}) {
			o.HandleError(slot, 0)
		}
	}
}

func (o *recordingOperation) HandleReply(slot protocol.Slot, _ quorum.Tag, reply *protocol.Reply) {
	o.values = append(o.values, reply.State.Values[0])
	o.outcomes, o.endedCount = append(o.outcomes, outcome{"reply", slot}), o.endedCount+1
}

func (o *recordingOperation) HandleError(slot protocol.Slot, _ quorum.Tag) {
	o.outcomes, o.endedCount = append(o.outcomes, outcome{"error", slot}), o.endedCount+1
}

func (o *recordingOperation) HandleTimer(timer quorum.Timer) {
	o.outcomes, o.hasExceededDeadline = append(o.outcomes, outcome{kind: "timer"}), timer == quorum.TimerDeadline
	o.timers = append(o.timers, timer)
}

func (o *recordingOperation) IsDone() bool { return o.endedCount >= o.doneAt || o.hasExceededDeadline }
func (o *recordingOperation) Err() error   { return nil }

func (o *recordingOperation) IsFinished() bool {
	return o.endedCount >= o.finishedAt || o.hasExceededDeadline
}

// fixture has a Run whose servers never answer. A test delivers replies and timer events in their place.
type fixture struct {
	t            *testing.T
	cluster      *Cluster
	run          Run
	operation    recordingOperation
	executed     chan struct{}
	recycleCount atomic.Int32
}

func (f *fixture) Recycle() { f.recycleCount.Add(1) }

func newFixture(t *testing.T, maxOutstandingCalls int) *fixture {
	credentials := security.GenerateCredentials()
	nodes := make([]placement.Node, protocol.SlotCount)
	for index := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := rpc.NewServer(rpc.ServerConfig{NodeID: uint32(index + 1), Credentials: credentials}, rpc.HandlerFunc(func(rpc.Call, []byte) {}))
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
		address := listener.Addr().String()
		nodes[index] = placement.Node{Name: address, Address: address, AdminAddress: strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)}
	}
	clusterMap, err := placement.BuildMap(nodes, 1)
	require.NoError(t, err)
	client := rpc.NewClient(rpc.ClientConfig{Credentials: credentials, MaxOutstandingCalls: maxOutstandingCalls, StallTimeout: time.Hour, CallTimeout: time.Hour})
	timing := protocol.DefaultTiming
	timing.Deadline = time.Hour
	f := &fixture{t: t, cluster: NewCluster(Config{Client: client, GetMap: func() *placement.Map { return clusterMap }, Timing: timing})}
	t.Cleanup(func() {
		// The calls that the test has answered must not reach the Run again.
		f.run.mutex.Lock()
		f.run.operation, f.run.Recycler = nil, nil
		f.run.mutex.Unlock()
		client.Close()
	})
	f.run.Prepare(f.cluster, "key", rpc.LaneInteractive, PurposeRead)
	f.run.Recycler = f
	return f
}

// postponingOperation keeps the hedge timer from firing by itself.
type postponingOperation struct {
	*recordingOperation
	run     *Run
	started chan struct{}
}

func (o postponingOperation) Start() {
	o.recordingOperation.Start()
	o.run.postponeHedge(time.Hour)
	close(o.started)
}

// startOperation returns once the requests are sent. The result comes after doneAt outcomes.
func (f *fixture) startOperation(kind protocol.RequestKind, slotCount, doneAt, finishedAt int) {
	f.operation = recordingOperation{sender: &f.run, kind: kind, slotCount: slotCount, doneAt: doneAt, finishedAt: finishedAt}
	f.executed = make(chan struct{})
	started := make(chan struct{})
	go func() {
		defer close(f.executed)
		_ = f.run.Execute(postponingOperation{&f.operation, &f.run, started})
	}()
	<-started
}

func (f *fixture) deliverOutcome(slot protocol.Slot, reply *protocol.Reply, err error) {
	token := packCallToken(slot, 0, classifyRequest(rpc.LaneInteractive, &protocol.Request{Kind: f.operation.kind}), 0)
	f.run.Receive(token, wire.AppendReply(nil, reply), err)
}

// deliverReplies delivers a short reply from each slot in [first, end).
func (f *fixture) deliverReplies(first, end protocol.Slot) {
	for slot := first; slot < end; slot++ {
		f.deliverOutcome(slot, &protocol.Reply{}, nil)
	}
}

func (f *fixture) requireOutcomes(expected ...outcome) {
	f.t.Helper()
	f.run.mutex.Lock()
	defer f.run.mutex.Unlock()
	require.Equal(f.t, expected, f.operation.outcomes)
}

func listReplies(count protocol.Slot) (replies []outcome) {
	for slot := range count {
		replies = append(replies, outcome{"reply", slot})
	}
	return replies
}

func TestPausePostponesReplyTimeout(t *testing.T) {
	for lateness, expected := range map[time.Duration][]quorum.Timer{
		time.Second:      {quorum.TimerReplyTimeout, quorum.TimerHedge},
		30 * time.Minute: {quorum.TimerHedge},
	} {
		f := newFixture(t, 0)
		f.startOperation(protocol.RequestRead, 1, 1, 1)
		f.run.mutex.Lock()
		f.run.schedule.hedge, f.run.schedule.replyTimeout = f.run.now-lateness, f.run.now
		f.run.mutex.Unlock()
		// Each call handles one event, and the Run's own timer may take the second.
		f.run.handleTimer()
		f.run.handleTimer()
		f.deliverReplies(0, 1)
		<-f.executed
		require.Equal(t, expected, f.operation.timers, "lateness=%v", lateness)
	}
}

func TestReplyTimeoutFiresTwice(t *testing.T) {
	f := newFixture(t, 0)
	f.startOperation(protocol.RequestRead, 1, 1, 1)
	for range 2 {
		// Shifting the schedule stands in for the time until its next timeout.
		f.run.mutex.Lock()
		s, now := &f.run.schedule, getUptime()
		s.deadline -= s.replyTimeout - now
		s.hedge, s.replyTimeout = s.deadline, now
		f.run.mutex.Unlock()
		f.run.handleTimer()
	}
	f.deliverReplies(0, 1)
	<-f.executed
	require.Equal(t, f.run.schedule.deadline, f.run.schedule.replyTimeout)
	require.Equal(t, []quorum.Timer{quorum.TimerReplyTimeout, quorum.TimerReplyTimeout}, f.operation.timers)
}

func TestOperationSendsNoChangeAfterASuspension(t *testing.T) {
	f := newFixture(t, 0)
	sendConfirm := func() bool {
		f.run.mutex.Lock()
		defer f.run.mutex.Unlock()
		f.run.beginEvent()
		defer f.run.endEvent()
		return f.run.Send(1, 0, &protocol.Request{Kind: protocol.RequestConfirm})
	}
	deliverExpiry := func(uptime time.Duration) {
		f.deliverOutcome(0, &protocol.Reply{Status: protocol.StatusExpired, Clock: protocol.Instant{Boot: 1, Uptime: uptime}}, nil)
	}
	f.startOperation(protocol.RequestRead, 3, 3, 3)
	deliverExpiry(time.Hour)
	require.True(t, sendConfirm())
	deliverExpiry(2 * time.Hour)
	require.False(t, sendConfirm())
	deliverExpiry(2 * time.Hour)
	<-f.executed
	f.run.Release()

	f.startOperation(protocol.RequestRead, 1, 1, 1)
	require.True(t, sendConfirm())
	deliverExpiry(2 * time.Hour)
	<-f.executed
}

func TestShortSuspensionExtendsNoDeadline(t *testing.T) {
	const started, landed, suspension = time.Second, time.Minute, 900 * time.Millisecond
	node := newFixture(t, 0).run.Nodes[0]
	timing := protocol.DefaultTiming
	node.cluster.config.Timing = timing
	observeReply := func(uptime, now time.Duration) {
		node.observeClock(protocol.ClockReading{Remote: protocol.Instant{Boot: 1, Uptime: uptime}, Earliest: started, Latest: now}, now, true)
	}
	observeReply(landed, started)
	// The first reply after the suspension is 600 ms late, and so shows only a part of it.
	const elapsed = 700 * time.Millisecond
	for _, replyDelay := range []time.Duration{600 * time.Millisecond, 0} {
		observeReply(landed+suspension+elapsed-replyDelay, started+elapsed)
		translated, isValid := node.translateDeadline(started + timing.Deadline)
		require.True(t, isValid)
		require.Less(t, translated.Uptime, landed+timing.GetDeadlineWait(), "the server accepts a commit after its fragment has expired")
	}
	translated, _ := node.translateDeadline(started + elapsed + time.Millisecond + timing.Deadline)
	require.InDelta(t, landed+suspension+elapsed+timing.Deadline, translated.Uptime, float64(timing.Deadline/50), "a later operation has its whole deadline")
}

func TestDeadlinesFollowTheClockOfASuspendedServer(t *testing.T) {
	node := newFixture(t, 0).run.Nodes[0]
	for _, now := range []time.Duration{time.Second, time.Hour} {
		node.observeClock(protocol.ClockReading{Remote: protocol.Instant{Boot: 1, Uptime: time.Minute}, Earliest: now, Latest: now}, now, false)
		translated, _ := node.translateDeadline(now)
		require.Equal(t, time.Minute, translated.Uptime)
	}
}

func TestFullQueueFailsTheSendAndMarksTheServerSlow(t *testing.T) {
	f := newFixture(t, 1)
	ignoreReply := rpc.ReceiverFunc(func(uint32, []byte, error) {})
	require.NoError(t, f.run.Nodes[3].Peer.Call(rpc.LaneInteractive, &pingMessage, ignoreReply, 0))
	f.startOperation(protocol.RequestRead, protocol.VoteQuorum, 2, protocol.VoteQuorum)
	f.requireOutcomes(outcome{"error", 3})
	require.Equal(t, conditionSlowReads|conditionSlowWrites, condition(f.run.Nodes[3].conditions.Load()))

	f.deliverReplies(0, 1)
	f.requireOutcomes(outcome{"error", 3}, outcome{"reply", 0})
	<-f.executed
}

func TestRunIsRecycledOnceAfterItsLastReference(t *testing.T) {
	for name, isReleasedFirst := range map[string]bool{"a late reply is last": true, "the caller is last": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.startOperation(protocol.RequestRead, protocol.VoteQuorum+1, protocol.VoteQuorum, protocol.VoteQuorum)
			f.deliverReplies(0, protocol.VoteQuorum)
			<-f.executed
			first, last := func() { f.deliverReplies(protocol.VoteQuorum, protocol.VoteQuorum+1) }, f.run.Release
			if isReleasedFirst {
				first, last = last, first
			}
			first()
			require.Zero(t, f.recycleCount.Load())
			last()
			f.run.handleTimer() // A timer that fired before it was stopped.
			require.EqualValues(t, 1, f.recycleCount.Load())
			f.requireOutcomes(listReplies(protocol.VoteQuorum)...)
		})
	}
}

// releasingCompleter releases its Run at once, which would deadlock under the Run's lock.
type releasingCompleter struct {
	run       *Run
	callCount int
}

func (c *releasingCompleter) Complete(error) {
	c.callCount++
	c.run.Release()
}

func TestStartCompletesOnceOnTheGoroutineOfTheDecidingEvent(t *testing.T) {
	for doneAt := range protocol.Slot(2) {
		f := newFixture(t, 0)
		f.operation = recordingOperation{sender: &f.run, kind: protocol.RequestRead, slotCount: 2, doneAt: int(doneAt), finishedAt: 2}
		completer := &releasingCompleter{run: &f.run}
		f.run.Start(postponingOperation{&f.operation, &f.run, make(chan struct{})}, completer)
		f.deliverReplies(0, doneAt)
		require.Equal(t, 1, completer.callCount, "doneAt=%d", doneAt)
		require.Zero(t, f.recycleCount.Load())
		f.deliverReplies(doneAt, 2)
		require.Equal(t, 1, completer.callCount)
		require.EqualValues(t, 1, f.recycleCount.Load())
	}
}
