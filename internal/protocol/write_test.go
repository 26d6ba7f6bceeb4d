package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type sentLand struct {
	slot Slot
	tag  Tag
}

// landQueue is a Sender that keeps the outstanding lands.
type landQueue []sentLand

func (q *landQueue) Send(slot Slot, tag Tag, _ *Request) bool {
	*q = append(*q, sentLand{slot, tag})
	return true
}

func (q *landQueue) WakeAfter(time.Duration)      {}
func (q *landQueue) BindSource(Slot, NodeID) bool { return false }

func (q *landQueue) Reroute(*Assignment, SlotSet) SlotSet { return 0 }

// Wrong hints and early hedges send handoff fragments that prove unnecessary. They must not use up
// the hosts that the fragments of failed slots need.
func TestWriteLandsOnAnyTenServersDespiteFalseSuspicions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSlots := func(count int) (slots SlotSet) {
		for slots.Count() < count {
			slots.Add(Slot(random.IntN(SlotCount)))
		}
		return slots
	}
	for iteration := range 20000 {
		var queue landQueue
		var write Write
		failing := drawSlots(4)
		write.Init(Route{Sender: &queue, Slow: drawSlots(random.IntN(7))}, WriteOptions{Version: VersionID{byte(iteration)}, LandOnly: true})
		for write.Start(); !write.IsDone(); {
			if random.IntN(6) == 0 {
				write.HandleTimer(TimerHedge)
			}
			index := random.IntN(len(queue))
			land := queue[index]
			queue = slices.Delete(queue, index, index+1)
			if failing.Contains(land.slot) {
				write.HandleError(land.slot, land.tag)
			} else {
				write.HandleReply(land.slot, land.tag, &Reply{Clock: Instant{Boot: 1}, WallNanos: 1})
			}
		}
		require.NoError(t, write.Err(), "iteration=%d failing=%014b sent=%v", iteration, failing, write.sent)
		require.True(t, write.landed.SurvivesFourLosses(), "iteration=%d landed=%v", iteration, write.landed)
	}
}

func TestWriteOfPartAwaitsTheLastSlotUntilReplyTimeout(t *testing.T) {
	const lastSlot = SlotCount - 1
	for name, endWait := range map[string]func(*Write){
		"reply": func(w *Write) {
			w.HandleReply(lastSlot, tagLand+lastSlot, &Reply{Clock: Instant{Boot: 1}, WallNanos: 1})
		},
		"errors": func(w *Write) {
			w.HandleError(lastSlot, tagLand+lastSlot)
			w.HandleError(lastSlot, tagLand+lastSlot)
		},
		"timeout": func(w *Write) { w.HandleTimer(TimerReplyTimeout) },
	} {
		var queue landQueue
		var write Write
		write.Init(Route{Sender: &queue}, WriteOptions{Version: VersionID{1}, Marker: &Marker{}, AwaitsAllSlots: true})
		write.Start()
		for slot := range Slot(lastSlot) {
			write.HandleReply(slot, tagLand+Tag(slot), &Reply{Clock: Instant{Boot: 1}, WallNanos: 1})
		}
		write.HandleTimer(TimerHedge)
		for _, handoff := range queue[SlotCount:] {
			write.HandleReply(handoff.slot, handoff.tag, &Reply{Clock: Instant{Boot: 1}, WallNanos: 1})
		}
		require.False(t, write.committing, name)
		endWait(&write)
		require.True(t, write.committing, name)
	}
}

func TestLargeWriteRecountsFragmentsWhenServerIsReplacedDuringCommit(t *testing.T) {
	for nodes, expected := range map[[SlotCount]NodeID]error{{15, 16, 17}: ErrUncommitted, {15, 16}: nil} {
		var placements Placements
		for slot := range AllSlots.All() {
			placements[slot].Add(slot)
		}
		var queue landQueue
		var write Write
		write.Init(Route{Sender: &queue}, WriteOptions{Version: VersionID{1}, Marker: &Marker{}, Placements: &placements})
		landCount := 0
		for write.Start(); !write.IsDone(); queue = queue[1:] {
			call, reply := queue[0], Reply{Clock: Instant{Boot: 1}, WallNanos: 1}
			if call.tag == tagCommit {
				reply.State, reply.Assignment = write.state, &Assignment{Epoch: 1, Nodes: nodes}
			} else if call.tag != tagReserve {
				landCount++
			}
			write.HandleReply(call.slot, call.tag, &reply)
		}
		require.Equal(t, expected, write.Err(), "nodes=%v", nodes)
		require.EqualValues(t, SlotCount, landCount)
	}
}

// A server has only its own fragments of the parts, so a handoff of a link would fail and be logged.
func TestWriteThatNeedsAllSlotsHandsNothingOff(t *testing.T) {
	var queue landQueue
	var write Write
	const slow = SlotSet(0b111)
	write.Init(Route{Sender: &queue, Slow: slow}, WriteOptions{Version: VersionID{1}, Marker: &Marker{}, NeedsAllSlots: true})
	write.Start()
	for slot := Slot(1); slot < SlotCount; slot++ {
		write.HandleReply(slot, tagLand+Tag(slot), &Reply{Clock: Instant{Boot: 1}, WallNanos: 1})
	}
	write.HandleTimer(TimerHedge)
	require.False(t, write.IsDone())
	write.HandleTimer(TimerReplyTimeout)
	require.ErrorIs(t, write.Err(), ErrNotLanded)
	require.Len(t, queue, SlotCount)
}

func TestClusterThatIsSlowAsAWholeGetsNoHandoffs(t *testing.T) {
	var queue landQueue
	var write Write
	write.Init(Route{Sender: &queue}, WriteOptions{Version: VersionID{1}, LandOnly: true})
	write.Start()
	write.HandleTimer(TimerHedge)
	for slot := range Slot(CommitQuorum) {
		write.HandleReply(slot, tagLand+Tag(slot), &Reply{Clock: Instant{Boot: 1}, WallNanos: 1})
	}
	require.Len(t, queue, SlotCount)
	write.HandleTimer(TimerHedge)
	require.Len(t, queue, SlotCount+MaxUnavailableSlots*(ParityFragmentCount+1))
}
