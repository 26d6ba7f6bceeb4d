package change

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// requestQueue is a Sender that executes requests on in-memory servers when the test says so.
type requestQueue struct {
	servers   *[protocol.SlotCount]protocol.KeyState
	operation quorum.Operation
	pending   []func()
	// wallNanos is the time of the servers' clocks during the operation.
	wallNanos uint64
}

func (q *requestQueue) Send(slot protocol.Slot, tag quorum.Tag, request *protocol.Request) bool {
	sent := *request
	q.pending = append(q.pending, func() {
		mutation, reply := sent.GetMutation(&protocol.Partition{Assignment: protocol.Assignment{Epoch: sent.Epoch}, Slot: slot}, protocol.Instant{Boot: 1}), protocol.Reply{Clock: protocol.Instant{Boot: 1}}
		q.servers[slot].Apply(&mutation, nil)
		q.servers[slot].Report(&sent, &reply)
		reply.WallNanos = q.wallNanos
		if sent.Kind != protocol.RequestConfirm && !q.operation.IsFinished() {
			q.operation.HandleReply(slot, tag, &reply)
		}
	})
	return true
}

// runRound executes the requests that have been sent so far.
func (q *requestQueue) runRound() {
	round := q.pending
	q.pending = nil
	for _, execute := range round {
		execute()
	}
}

func (q *requestQueue) runToEnd() {
	for len(q.pending) > 0 {
		q.runRound()
	}
}

// startWrite starts a write at wallTime, which sets modification when it commits.
func startWrite(servers *[protocol.SlotCount]protocol.KeyState, id byte, wallTime time.Duration, modification *protocol.Modification) *requestQueue {
	write := new(Write)
	queue := &requestQueue{servers: servers, operation: write, wallNanos: uint64(wallTime)}
	write.Init(quorum.Route{Sender: queue}, WriteOptions{
		Version: protocol.VersionID{id}, Marker: &protocol.Marker{}, Origin: Origin{WallNanos: uint64(wallTime)},
		DateHeaders: func(headers string, chosen protocol.Modification) string {
			*modification = chosen
			return headers
		},
	})
	write.Start()
	return queue
}

func runHeaderUpdate(servers *[protocol.SlotCount]protocol.KeyState, options UpdateOptions) *Update {
	update := new(Update)
	queue := &requestQueue{servers: servers, operation: update, wallNanos: options.Origin.WallNanos}
	update.Init(quorum.Route{Sender: queue}, options)
	update.Start()
	queue.runToEnd()
	return update
}

func TestOverlappingWritesDoNotShareAnUnambiguousSecond(t *testing.T) {
	for _, secondWallTime := range []time.Duration{100_100 * time.Millisecond, 100_900 * time.Millisecond} {
		var servers [protocol.SlotCount]protocol.KeyState
		var first, second protocol.Modification
		firstWrite, secondWrite := startWrite(&servers, 1, 100_500*time.Millisecond, &first), startWrite(&servers, 2, secondWallTime, &second)
		firstWrite.runRound()
		secondWrite.runToEnd()
		firstWrite.runToEnd()
		require.Equal(t, protocol.Modification{Time: time.UnixMilli(100_500)}, first)
		require.Equal(t, protocol.Modification{Time: time.Unix(-1, int64(secondWallTime)), AmbiguousSeconds: 2}, second)

		var later protocol.Modification
		startWrite(&servers, 3, 101*time.Second, &later).runToEnd()
		require.Equal(t, protocol.Modification{Time: time.Unix(101, 0)}, later)
	}
}

func TestHeaderUpdateReportsNoTimeWhileAWriteIsUnfinished(t *testing.T) {
	var servers [protocol.SlotCount]protocol.KeyState
	startWrite(&servers, 1, time.Second, new(protocol.Modification)).runToEnd()
	date, isReportable := runHeaderUpdate(&servers, UpdateOptions{Origin: Origin{WallNanos: 5e9}}).GetReportableTime()
	require.True(t, isReportable)
	require.Equal(t, time.Unix(5, 0), date)

	startWrite(&servers, 2, 6*time.Second, new(protocol.Modification)).runRound()
	update := runHeaderUpdate(&servers, UpdateOptions{Origin: Origin{WallNanos: 7e9}})
	require.NoError(t, update.Err())
	_, isReportable = update.GetReportableTime()
	require.False(t, isReportable)
}

// queueExecutor is an Executor on in-memory servers.
type queueExecutor struct {
	Executor
	servers *[protocol.SlotCount]protocol.KeyState
}

func (e queueExecutor) Execute(_ string, build func(quorum.Route) quorum.Operation) error {
	queue := &requestQueue{servers: e.servers, wallNanos: e.GetOrigin().WallNanos}
	queue.operation = build(quorum.Route{Sender: queue})
	queue.operation.Start()
	queue.runToEnd()
	return queue.operation.Err()
}

func (queueExecutor) GetOrigin() Origin     { return Origin{WallNanos: 5e9} }
func (queueExecutor) GenerateNonce() uint64 { return 7 }

func TestDateOfSelfCopyUndoesNoOtherUpdate(t *testing.T) {
	for _, expected := range []string{"first", "second"} {
		var servers [protocol.SlotCount]protocol.KeyState
		startWrite(&servers, 1, time.Second, new(protocol.Modification)).runToEnd()
		_, err := (&SelfCopy{
			ComputeHeaders: func(*protocol.State) (string, error) { return "first", nil },
			AdvanceDate: func(string, time.Time) string {
				if expected == "second" {
					runHeaderUpdate(&servers, UpdateOptions{Value: expected, Origin: Origin{WallNanos: 6e9}})
				}
				return "amended"
			},
		}).Run(queueExecutor{servers: &servers})
		require.NoError(t, err)
		require.Equal(t, expected, servers[0].State.SplitValues()[protocol.RegisterHeaders])
		require.True(t, servers[0].State.ID.HasDate())
	}
}

func (q *requestQueue) WakeAfter(time.Duration)                        {}
func (q *requestQueue) BindSource(protocol.Slot, protocol.NodeID) bool { return false }

func (q *requestQueue) Reroute(*protocol.Assignment, protocol.SlotSet) protocol.SlotSet { return 0 }

// The delete chooses its timestamp before the header update, and commits after it.
func TestWriteFollowsTheTimeOfAHeaderUpdateThatADeleteOvertook(t *testing.T) {
	for _, wallTime := range []time.Duration{3 * time.Second, 5_900 * time.Millisecond} {
		var servers [protocol.SlotCount]protocol.KeyState
		startWrite(&servers, 1, time.Second, new(protocol.Modification)).runToEnd()
		var deletes []*requestQueue
		for id := range byte(2) {
			operation := new(Delete)
			queue := &requestQueue{servers: &servers, operation: operation, wallNanos: 2e9}
			operation.Init(quorum.Route{Sender: queue}, protocol.VersionID{2 + id}, Origin{WallNanos: 2e9})
			operation.Start()
			queue.runRound()
			deletes = append(deletes, queue)
		}
		date, isReportable := runHeaderUpdate(&servers, UpdateOptions{Origin: Origin{WallNanos: 5.5e9}}).GetReportableTime()
		require.True(t, isReportable)
		for _, queue := range deletes {
			queue.runToEnd()
			require.NoError(t, queue.operation.(*Delete).Err())
		}
		var modification protocol.Modification
		startWrite(&servers, 4, wallTime, &modification).runToEnd()
		require.Greater(t, modification.Time.Unix()+int64(modification.AmbiguousSeconds), date.Unix())
	}
}

// The base is read again after the promises, which gives a later time. A later write only knows the ballot.
func TestConditionalDateDoesNotExceedItsBallot(t *testing.T) {
	round := protocol.NewDataTimestamp(uint64(52*time.Second - time.Millisecond))
	change := ConditionalChange{wallNanos: uint64(52 * time.Second), ballot: protocol.Ballot{Round: round}, promises: new(ballotRound)}
	conditional := change.getModification(protocol.Version{}, protocol.DataTimestamp{})
	const laterTime = uint64(52*time.Second + 300*time.Millisecond)
	require.True(t, buildModification(laterTime, laterTime, round.Nanos()).MayBeModifiedSince(conditional.Time))
}

//mutation:requires an expired fragment dates no version
func TestPromiseReportsOnlyWritesInProgress(t *testing.T) {
	record := protocol.KeyState{Consensus: new(protocol.Consensus), Fragments: []protocol.Fragment{
		{Version: protocol.VersionID{1}, Landed: protocol.Instant{Boot: 1, Uptime: time.Second}}, {Version: protocol.VersionID{2}, Landed: protocol.Instant{Boot: 1, Uptime: time.Minute}},
	}}
	for uptime, expected := range map[time.Duration]time.Duration{time.Minute + time.Second: time.Second, time.Hour: 0} {
		reply := protocol.Reply{Clock: protocol.Instant{Boot: 1, Uptime: uptime}}
		record.Report(&protocol.Request{Kind: protocol.RequestBallot}, &reply)
		require.Equal(t, expected, reply.UnfinishedAge)
	}
}

//mutation:requires a successor is not dated before its base
func TestConditionalDateBesideAnUnfinishedWrite(t *testing.T) {
	const ballotSecond = 100
	for baseSecond, expectedSecond := range map[int64]int64{10: 85, 98: 98, 200: ballotSecond} {
		now := uint64(ballotSecond * time.Second)
		change := ConditionalChange{wallNanos: now, ballot: protocol.Ballot{Round: protocol.NewDataTimestamp(now)}, promises: &ballotRound{unfinishedAge: time.Minute}}
		change.base.Marker, change.check.GetDate = new(protocol.Marker), func(*protocol.State) time.Time { return time.Unix(baseSecond, 0) }
		modification := change.getModification(protocol.Version{}, protocol.NewDataTimestamp(uint64(baseSecond)*uint64(time.Second)))
		require.Equal(t, expectedSecond, modification.Time.Unix())
		require.True(t, modification.MayBeModifiedSince(modification.Time))
	}
}

//mutation:requires a completion that lands long after its date is ambiguous
//mutation:requires a successor is dated before the claim of an unfinished completion
func TestDateOfConditionalWriteValidatesNoCompletionThatHasLanded(t *testing.T) {
	const claimNanos, landingAge = uint64(100*time.Second + 990*time.Millisecond), 30 * time.Millisecond
	for _, landingDelay := range []time.Duration{20 * time.Millisecond, 8 * time.Second, 8*time.Second + 20*time.Millisecond, time.Minute} {
		landingNanos, position := claimNanos+uint64(landingDelay), VersionPosition{protocol.NewDataTimestamp(claimNanos), claimNanos}
		var completion Write
		completion.options.Position, completion.origin.WallNanos = &position, landingNanos
		for slot := range protocol.AllSlots.All() {
			completion.recordClock(slot, &protocol.Reply{WallNanos: landingNanos})
		}
		completed, _ := completion.getModification(position)

		ballotNanos := landingNanos + uint64(landingAge)
		replaced := ConditionalChange{wallNanos: ballotNanos, ballot: protocol.Ballot{Round: protocol.NewDataTimestamp(ballotNanos)}, promises: &ballotRound{unfinishedAge: landingAge}}
		require.True(t, completed.MayBeModifiedSince(replaced.getModification(protocol.Version{}, protocol.DataTimestamp{}).Time), "landingDelay=%v", landingDelay)
		require.Equal(t, landingDelay > 8*time.Second, completed.MayBeModifiedSince(completed.Time), "landingDelay=%v", landingDelay)
	}
}
