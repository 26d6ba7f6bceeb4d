package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	testPolicy = Policy{Target: 5 * time.Millisecond, Interval: 200 * time.Millisecond}
	testStart  = time.Unix(1000, 0)
)

// server serves ten items per millisecond of virtual time.
type server struct {
	queue           *Queue[entry[struct{}]]
	now             time.Time
	served, refused map[flowID]int
	maxDelay        map[flowID]time.Duration
}

func newServer(policy Policy) *server {
	s := &server{now: testStart}
	s.queue = NewQueue(policy, func(e entry[struct{}], _ error) { s.refused[e.request.getFlowID()]++ })
	return s
}

// offerLoad resets the counts, and offers rates, per millisecond, for duration.
func (s *server) offerLoad(duration time.Duration, rates map[flowID]int) {
	s.served, s.refused, s.maxDelay = map[flowID]int{}, map[flowID]int{}, map[flowID]time.Duration{}
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		for id, rate := range rates {
			for range rate {
				request := Request{Tenant: id.tenant, Priority: id.priority}
				if s.queue.Push(request, entry[struct{}]{request: request, arrival: s.now}, s.now) != nil {
					s.refused[id]++
				}
			}
		}
		for range 10 {
			if e, found := s.queue.Pop(s.now); found {
				id := e.request.getFlowID()
				s.served[id]++
				s.maxDelay[id] = max(s.maxDelay[id], s.now.Sub(e.arrival))
			}
		}
	}
}

func TestOnlyAStandingQueueIsShed(t *testing.T) {
	s, id := newServer(testPolicy), flowID{}
	for range 2 {
		s.offerLoad(20*time.Millisecond, map[flowID]int{id: 40})
		require.Empty(t, s.refused)
		s.offerLoad(time.Second, map[flowID]int{id: 5})
		require.Empty(t, s.refused)
		require.Greater(t, s.maxDelay[id], 10*testPolicy.Target)

		s.offerLoad(2*testPolicy.Interval, map[flowID]int{id: 20})
		s.offerLoad(time.Second, map[flowID]int{id: 20})
		require.Equal(t, 10000, s.served[id])
		require.LessOrEqual(t, s.maxDelay[id], dropFactor*testPolicy.Target)
		s.offerLoad(2*testPolicy.Interval, map[flowID]int{id: 5})
	}
}

func TestFloodDoesNotDelayOrRefuseAnotherTenant(t *testing.T) {
	for _, maxLength := range []int{0, 50} {
		policy := testPolicy
		policy.MaxLength = maxLength
		s, flood, other := newServer(policy), flowID{tenant: 1}, flowID{tenant: 2}
		s.offerLoad(time.Second, map[flowID]int{flood: 100, other: 4})
		require.Equal(t, map[flowID]int{flood: 6000, other: 4000}, s.served)
		require.Zero(t, s.maxDelay[other])
	}
}

func TestPrioritiesShareByWeightWhateverTheirTenantCount(t *testing.T) {
	s, rates := newServer(Policy{Target: time.Hour}), map[flowID]int{{}: 20}
	for tenant := range Tenant(10) {
		rates[flowID{tenant: tenant, priority: PriorityBulk}] = 2
	}
	s.offerLoad(900*time.Millisecond, rates)
	require.InDelta(t, 8000, s.served[flowID{}], 2)
	require.InDelta(t, 100, s.served[flowID{tenant: 3, priority: PriorityBulk}], 2)
}

func TestEveryItemLeavesOnceAndNoneStartsAfterItsDeadline(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), testStart
	pending, reasons := map[int]Request{}, map[error]int{}
	removeItem := func(item int, reason error) {
		_, found := pending[item]
		require.True(t, found)
		delete(pending, item)
		reasons[reason]++
	}
	queue := NewQueue(Policy{Target: 5 * time.Millisecond, Interval: 20 * time.Millisecond, MaxLength: 30}, removeItem)
	for item := range 20000 {
		now = now.Add(time.Duration(random.IntN(400)) * time.Microsecond)
		switch choice := random.IntN(20); {
		case choice < 13:
			request := Request{
				Deadline: now.Add(time.Duration(random.IntN(100)) * time.Millisecond),
				Tenant:   Tenant(random.IntN(3)), Priority: Priority(random.IntN(PriorityCount)), Cost: random.Int64N(9),
			}
			if queue.Push(request, item, now) == nil {
				pending[item] = request
			}
		case choice < 19:
			if next, found := queue.Pop(now); found {
				require.True(t, now.Before(pending[next].Deadline))
				removeItem(next, nil)
			} else {
				require.Empty(t, pending)
			}
		default:
			queue.DropOverdue(now)
			for _, request := range pending {
				require.True(t, now.Before(request.Deadline))
			}
		}
		require.Equal(t, len(pending), queue.GetLength())
		require.LessOrEqual(t, len(pending), 30)
	}
	require.Len(t, reasons, 4)
}

func TestStartedWorkAndShortStalledQueuesAreNotShed(t *testing.T) {
	for minLength, request := range map[int]Request{0: {HasStarted: true}, 100: {}} {
		policy := testPolicy
		policy.MinLength = minLength
		queue := NewQueue(policy, func(int, error) {})
		for index := range 100 {
			require.NoError(t, queue.Push(request, index, testStart.Add(time.Duration(index)*time.Second)))
		}
		require.Equal(t, 100, queue.GetLength())
	}
}

func TestShortQueueIsShedOnlyWhileItGrows(t *testing.T) {
	policy, id := testPolicy, flowID{}
	policy.MinLength = 10_000
	s := newServer(policy)
	s.offerLoad(time.Millisecond, map[flowID]int{id: 3000})
	s.offerLoad(2*time.Second, map[flowID]int{id: 10})
	require.Empty(t, s.refused)
	require.Greater(t, s.maxDelay[id], policy.Interval)

	s.offerLoad(2*policy.Interval, map[flowID]int{id: 20})
	require.NotEmpty(t, s.refused)
	require.LessOrEqual(t, s.queue.GetLength(), 10*dropFactor*int(policy.Target.Milliseconds()))

	s.offerLoad(drainIntervalCount*policy.Interval, map[flowID]int{id: 10})
	s.offerLoad(time.Millisecond, map[flowID]int{id: 3000})
	s.offerLoad(time.Second, map[flowID]int{id: 10})
	require.Empty(t, s.refused)
}

func TestSheddingOfAConstantQueueLeavesTheMinLength(t *testing.T) {
	policy := testPolicy
	policy.MinLength = 300
	s := newServer(policy)
	s.offerLoad(time.Millisecond, map[flowID]int{{}: 3000})
	s.offerLoad(time.Second, map[flowID]int{{}: 10})
	require.NotEmpty(t, s.refused)
	require.InDelta(t, policy.MinLength, s.queue.GetLength(), 20)
}

func TestShortQueueIsNotShedBecauseAnotherIsLong(t *testing.T) {
	policy, flood, other := testPolicy, flowID{tenant: 1}, flowID{tenant: 2}
	policy.MinLength = 1000
	s := newServer(policy)
	s.offerLoad(time.Second, map[flowID]int{flood: 100})
	s.offerLoad(time.Millisecond, map[flowID]int{flood: 100, other: 200})
	s.offerLoad(time.Second, map[flowID]int{flood: 100, other: 5})
	require.Greater(t, s.maxDelay[other], dropFactor*policy.Target)
	require.Zero(t, s.refused[other])
	require.Positive(t, s.refused[flood])
}

func TestBacklogThatReturnsWithinTheMemoryIsShedWithoutAnotherInterval(t *testing.T) {
	policy, shedFlow := testPolicy, flowID{priority: PriorityWrite}
	policy.Memory = 5 * policy.Interval
	for _, test := range []struct {
		id           flowID
		idleDuration time.Duration
		expectsShed  bool
	}{
		{shedFlow, 3 * policy.Interval, true},
		{flowID{priority: PriorityBackground}, 3 * policy.Interval, true},
		{flowID{priority: PriorityInteractive}, 3 * policy.Interval, false},
		{flowID{tenant: 1, priority: PriorityWrite}, 3 * policy.Interval, false},
		{shedFlow, policy.Memory + policy.Interval, false},
	} {
		s := newServer(policy)
		s.offerLoad(2*policy.Interval, map[flowID]int{shedFlow: 20})
		require.NotEmpty(t, s.refused)
		s.offerLoad(test.idleDuration, nil)
		s.offerLoad(policy.Interval/2, map[flowID]int{test.id: 20})
		require.Equal(t, test.expectsShed, s.refused[test.id] > 0, "flow=%+v idle_duration=%s", test.id, test.idleDuration)
	}
}

func TestQueueAtTheMinLengthRefusesArrivalsInsteadOfDropping(t *testing.T) {
	policy, now, dropCount, refusalCount := testPolicy, testStart, 0, 0
	policy.MinLength = 100
	queue := NewQueue(policy, func(int, error) { dropCount++ })
	for index := range policy.MinLength {
		require.NoError(t, queue.Push(Request{}, index, now))
	}
	for index := range 1000 {
		now = now.Add(policy.Interval)
		if queue.Push(Request{}, index, now) != nil {
			refusalCount++
		}
	}
	require.Equal(t, policy.MinLength, queue.GetLength())
	// The first arrival precedes the standing queue.
	require.Equal(t, 1, dropCount)
	require.Equal(t, 999, refusalCount)
}
