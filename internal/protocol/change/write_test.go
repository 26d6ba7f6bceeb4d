package change

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

type sentLand struct {
	slot protocol.Slot
	tag  quorum.Tag
}

// landQueue is a Sender that keeps the outstanding lands.
type landQueue []sentLand

func (q *landQueue) Send(slot protocol.Slot, tag quorum.Tag, _ *protocol.Request) bool {
	*q = append(*q, sentLand{slot, tag})
	return true
}

func (q *landQueue) WakeAfter(time.Duration)                        {}
func (q *landQueue) BindSource(protocol.Slot, protocol.NodeID) bool { return false }

func (q *landQueue) Reroute(*protocol.Assignment, protocol.SlotSet) protocol.SlotSet { return 0 }

// Wrong hints and early hedges send handoff fragments that prove unnecessary. They must not use up
// the hosts that the fragments of failed slots need.
func TestWriteLandsOnAnyTenServersDespiteFalseSuspicions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSlots := func(count int) (slots protocol.SlotSet) {
		for slots.Count() < count {
			slots.Add(protocol.Slot(random.IntN(protocol.SlotCount)))
		}
		return slots
	}
	for iteration := range 20000 {
		var queue landQueue
		var write Write
		failing := drawSlots(4)
		write.Init(quorum.Route{Sender: &queue, Slow: drawSlots(random.IntN(7))}, WriteOptions{Version: protocol.VersionID{byte(iteration)}, LandOnly: true})
		for write.Start(); !write.IsDone(); {
			if random.IntN(6) == 0 {
				write.HandleTimer(quorum.TimerHedge)
			}
			index := random.IntN(len(queue))
			land := queue[index]
			queue = slices.Delete(queue, index, index+1)
			if failing.Contains(land.slot) {
				write.HandleError(land.slot, land.tag)
			} else {
				write.HandleReply(land.slot, land.tag, &protocol.Reply{Clock: protocol.Instant{Boot: 1}, WallNanos: 1})
			}
		}
		require.NoError(t, write.Err(), "iteration=%d failing=%014b sent=%v", iteration, failing, write.sent)
		require.True(t, write.landed.SurvivesFourLosses(), "iteration=%d landed=%v", iteration, write.landed)
	}
}

func TestLargeWriteRecountsFragmentsWhenServerIsReplacedDuringCommit(t *testing.T) {
	for nodes, expected := range map[[protocol.SlotCount]protocol.NodeID]error{{15, 16, 17}: protocol.ErrUncommitted, {15, 16}: nil} {
		var placements quorum.Placements
		for slot := range protocol.AllSlots.All() {
			placements[slot].Add(slot)
		}
		var queue landQueue
		var write Write
		write.Init(quorum.Route{Sender: &queue}, WriteOptions{Version: protocol.VersionID{1}, Marker: &protocol.Marker{}, Placements: &placements})
		landCount := 0
		for write.Start(); !write.IsDone(); queue = queue[1:] {
			call, reply := queue[0], protocol.Reply{Clock: protocol.Instant{Boot: 1}, WallNanos: 1}
			if call.tag == quorum.TagCommit {
				reply.State, reply.Assignment = write.state, &protocol.Assignment{Epoch: 1, Nodes: nodes}
			} else if call.tag != tagReserve {
				landCount++
			}
			write.HandleReply(call.slot, call.tag, &reply)
		}
		require.Equal(t, expected, write.Err(), "nodes=%v", nodes)
		require.EqualValues(t, protocol.SlotCount, landCount)
	}
}

// A server has only its own fragments of the parts, so a handoff of a link would fail and be logged.
func TestWriteThatNeedsAllSlotsHandsNothingOff(t *testing.T) {
	var queue landQueue
	var write Write
	const slow = protocol.SlotSet(0b111)
	write.Init(quorum.Route{Sender: &queue, Slow: slow}, WriteOptions{Version: protocol.VersionID{1}, Marker: &protocol.Marker{}, NeedsAllSlots: true})
	write.Start()
	for slot := protocol.Slot(1); slot < protocol.SlotCount; slot++ {
		write.HandleReply(slot, quorum.TagLand+quorum.Tag(slot), &protocol.Reply{Clock: protocol.Instant{Boot: 1}, WallNanos: 1})
	}
	write.HandleTimer(quorum.TimerHedge)
	require.False(t, write.IsDone())
	write.HandleTimer(quorum.TimerReplyTimeout)
	require.ErrorIs(t, write.Err(), protocol.ErrNotLanded)
	require.Len(t, queue, protocol.SlotCount)
}

func TestClusterThatIsSlowAsAWholeGetsNoHandoffs(t *testing.T) {
	var queue landQueue
	var write Write
	write.Init(quorum.Route{Sender: &queue}, WriteOptions{Version: protocol.VersionID{1}, LandOnly: true})
	write.Start()
	write.HandleTimer(quorum.TimerHedge)
	for slot := range protocol.Slot(protocol.CommitQuorum) {
		write.HandleReply(slot, quorum.TagLand+quorum.Tag(slot), &protocol.Reply{Clock: protocol.Instant{Boot: 1}, WallNanos: 1})
	}
	require.Len(t, queue, protocol.SlotCount)
	write.HandleTimer(quorum.TimerHedge)
	require.Len(t, queue, protocol.SlotCount+protocol.MaxUnavailableSlots*(protocol.ParityFragmentCount+1))
}
