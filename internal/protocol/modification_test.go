package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requestQueue is a Sender that executes requests on in-memory servers when the test says so.
type requestQueue struct {
	servers   *[SlotCount]KeyState
	operation Operation
	pending   []func()
	// wallNanos is the time of the servers' clocks during the operation.
	wallNanos uint64
}

func (q *requestQueue) Send(slot Slot, tag Tag, request *Request) bool {
	sent := *request
	q.pending = append(q.pending, func() {
		mutation, reply := sent.GetMutation(&Partition{Assignment: Assignment{Epoch: sent.Epoch}, Slot: slot}, Instant{Boot: 1}), Reply{Clock: Instant{Boot: 1}}
		q.servers[slot].Apply(&mutation, nil)
		q.servers[slot].Report(&sent, &reply)
		reply.WallNanos = q.wallNanos
		if sent.Kind != RequestConfirm && !q.operation.IsFinished() {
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
func startWrite(servers *[SlotCount]KeyState, id byte, wallTime time.Duration, modification *Modification) *requestQueue {
	write := new(Write)
	queue := &requestQueue{servers: servers, operation: write, wallNanos: uint64(wallTime)}
	write.Init(Route{Sender: queue}, WriteOptions{
		Version: VersionID{id}, Marker: &Marker{}, Origin: Origin{WallNanos: uint64(wallTime)},
		DateHeaders: func(headers string, chosen Modification) string {
			*modification = chosen
			return headers
		},
	})
	write.Start()
	return queue
}

func runHeaderUpdate(servers *[SlotCount]KeyState, options UpdateOptions) *Update {
	update := new(Update)
	queue := &requestQueue{servers: servers, operation: update, wallNanos: options.Origin.WallNanos}
	update.Init(Route{Sender: queue}, options)
	update.Start()
	queue.runToEnd()
	return update
}

func TestOverlappingWritesDoNotShareAnUnambiguousSecond(t *testing.T) {
	for _, secondWallTime := range []time.Duration{100_100 * time.Millisecond, 100_900 * time.Millisecond} {
		var servers [SlotCount]KeyState
		var first, second Modification
		firstWrite, secondWrite := startWrite(&servers, 1, 100_500*time.Millisecond, &first), startWrite(&servers, 2, secondWallTime, &second)
		firstWrite.runRound()
		secondWrite.runToEnd()
		firstWrite.runToEnd()
		require.Equal(t, Modification{Time: time.UnixMilli(100_500)}, first)
		require.Equal(t, Modification{Time: time.Unix(-1, int64(secondWallTime)), AmbiguousSeconds: 2}, second)

		var later Modification
		startWrite(&servers, 3, 101*time.Second, &later).runToEnd()
		require.Equal(t, Modification{Time: time.Unix(101, 0)}, later)
	}
}

func TestHeaderUpdateReportsNoTimeWhileAWriteIsUnfinished(t *testing.T) {
	var servers [SlotCount]KeyState
	startWrite(&servers, 1, time.Second, new(Modification)).runToEnd()
	date, isReportable := runHeaderUpdate(&servers, UpdateOptions{Origin: Origin{WallNanos: 5e9}}).GetReportableTime()
	require.True(t, isReportable)
	require.Equal(t, time.Unix(5, 0), date)

	startWrite(&servers, 2, 6*time.Second, new(Modification)).runRound()
	update := runHeaderUpdate(&servers, UpdateOptions{Origin: Origin{WallNanos: 7e9}})
	require.NoError(t, update.Err())
	_, isReportable = update.GetReportableTime()
	require.False(t, isReportable)
}

// queueExecutor is an Executor on in-memory servers.
type queueExecutor struct {
	Executor
	servers *[SlotCount]KeyState
}

func (e queueExecutor) Execute(_ string, build func(Route) Operation) error {
	queue := &requestQueue{servers: e.servers, wallNanos: e.GetOrigin().WallNanos}
	queue.operation = build(Route{Sender: queue})
	queue.operation.Start()
	queue.runToEnd()
	return queue.operation.Err()
}

func (queueExecutor) GetOrigin() Origin     { return Origin{WallNanos: 5e9} }
func (queueExecutor) GenerateNonce() uint64 { return 7 }

func TestDateOfSelfCopyUndoesNoOtherUpdate(t *testing.T) {
	for _, expected := range []string{"first", "second"} {
		var servers [SlotCount]KeyState
		startWrite(&servers, 1, time.Second, new(Modification)).runToEnd()
		_, err := (&SelfCopy{
			ComputeHeaders: func(*State) (string, error) { return "first", nil },
			AdvanceDate: func(string, time.Time) string {
				if expected == "second" {
					runHeaderUpdate(&servers, UpdateOptions{Value: expected, Origin: Origin{WallNanos: 6e9}})
				}
				return "amended"
			},
		}).Run(queueExecutor{servers: &servers})
		require.NoError(t, err)
		require.Equal(t, expected, servers[0].State.SplitValues()[RegisterHeaders])
		require.True(t, servers[0].State.ID.hasDate())
	}
}

func (q *requestQueue) WakeAfter(time.Duration)      {}
func (q *requestQueue) BindSource(Slot, NodeID) bool { return false }

func (q *requestQueue) Reroute(*Assignment, SlotSet) SlotSet { return 0 }

// The delete chooses its timestamp before the header update, and commits after it.
func TestWriteFollowsTheTimeOfAHeaderUpdateThatADeleteOvertook(t *testing.T) {
	for _, wallTime := range []time.Duration{3 * time.Second, 5_900 * time.Millisecond} {
		var servers [SlotCount]KeyState
		startWrite(&servers, 1, time.Second, new(Modification)).runToEnd()
		var deletes []*requestQueue
		for id := range byte(2) {
			operation := new(Delete)
			queue := &requestQueue{servers: &servers, operation: operation, wallNanos: 2e9}
			operation.Init(Route{Sender: queue}, VersionID{2 + id}, Origin{WallNanos: 2e9})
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
		var modification Modification
		startWrite(&servers, 4, wallTime, &modification).runToEnd()
		require.Greater(t, modification.Time.Unix()+int64(modification.AmbiguousSeconds), date.Unix())
	}
}

// The base is read again after the promises, which gives a later time. A later write only knows the ballot.
func TestConditionalDateDoesNotExceedItsBallot(t *testing.T) {
	round := NewDataTimestamp(uint64(52*time.Second - time.Millisecond))
	change := ConditionalChange{wallNanos: uint64(52 * time.Second), ballot: Ballot{Round: round}, promises: new(ballotRound)}
	conditional := change.getModification(Version{}, DataTimestamp{})
	const laterTime = uint64(52*time.Second + 300*time.Millisecond)
	require.True(t, buildModification(laterTime, laterTime, round.Nanos()).MayBeModifiedSince(conditional.Time))
}

//mutation:requires an expired fragment dates no version
func TestPromiseReportsOnlyWritesInProgress(t *testing.T) {
	record := KeyState{Consensus: new(Consensus), Fragments: []Fragment{
		{Version: VersionID{1}, Landed: Instant{1, time.Second}}, {Version: VersionID{2}, Landed: Instant{1, time.Minute}},
	}}
	for uptime, expected := range map[time.Duration]time.Duration{time.Minute + time.Second: time.Second, time.Hour: 0} {
		reply := Reply{Clock: Instant{1, uptime}}
		record.Report(&Request{Kind: RequestBallot}, &reply)
		require.Equal(t, expected, reply.UnfinishedAge)
	}
}

//mutation:requires a successor is not dated before its base
func TestConditionalDateBesideAnUnfinishedWrite(t *testing.T) {
	const ballotSecond = 100
	for baseSecond, expectedSecond := range map[int64]int64{10: 85, 98: 98, 200: ballotSecond} {
		now := uint64(ballotSecond * time.Second)
		change := ConditionalChange{wallNanos: now, ballot: Ballot{Round: NewDataTimestamp(now)}, promises: &ballotRound{unfinishedAge: time.Minute}}
		change.base.Marker, change.check.GetDate = new(Marker), func(*State) time.Time { return time.Unix(baseSecond, 0) }
		modification := change.getModification(Version{}, NewDataTimestamp(uint64(baseSecond)*uint64(time.Second)))
		require.Equal(t, expectedSecond, modification.Time.Unix())
		require.True(t, modification.MayBeModifiedSince(modification.Time))
	}
}

//mutation:requires a completion that lands long after its date is ambiguous
//mutation:requires a successor is dated before the claim of an unfinished completion
func TestDateOfConditionalWriteValidatesNoCompletionThatHasLanded(t *testing.T) {
	const claimNanos, landingAge = uint64(100*time.Second + 990*time.Millisecond), 30 * time.Millisecond
	for _, landingDelay := range []time.Duration{20 * time.Millisecond, 8 * time.Second, 8*time.Second + 20*time.Millisecond, time.Minute} {
		landingNanos, position := claimNanos+uint64(landingDelay), VersionPosition{NewDataTimestamp(claimNanos), claimNanos}
		var completion Write
		completion.options.Position, completion.origin.WallNanos = &position, landingNanos
		for slot := range AllSlots.All() {
			completion.recordClock(slot, &Reply{WallNanos: landingNanos})
		}
		completed, _ := completion.getModification(position)

		ballotNanos := landingNanos + uint64(landingAge)
		replaced := ConditionalChange{wallNanos: ballotNanos, ballot: Ballot{Round: NewDataTimestamp(ballotNanos)}, promises: &ballotRound{unfinishedAge: landingAge}}
		require.True(t, completed.MayBeModifiedSince(replaced.getModification(Version{}, DataTimestamp{}).Time), "landingDelay=%v", landingDelay)
		require.Equal(t, landingDelay > 8*time.Second, completed.MayBeModifiedSince(completed.Time), "landingDelay=%v", landingDelay)
	}
}
