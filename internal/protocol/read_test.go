package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// healthyRead answers a Read with one confirmed state. It is the Sender and the FragmentSink.
type healthyRead struct {
	read      Read
	asked     SlotSet
	reply     Reply
	fragments [1]FragmentData
}

func newHealthyRead() *healthyRead {
	id := StateID{Version: Version{Timestamp: NewDataTimestamp(1), ID: VersionID{1}}}
	h := &healthyRead{reply: Reply{State: State{ID: id, Marker: &Marker{}}, Confirmed: id, FragmentVersion: id.Version.ID}}
	h.reply.Fragments = h.fragments[:]
	return h
}

func (h *healthyRead) Send(slot Slot, _ Tag, _ *Request) bool {
	h.asked.Add(slot)
	return true
}

func (h *healthyRead) WakeAfter(time.Duration)                         {}
func (h *healthyRead) BindSource(Slot, NodeID) bool                    { return false }
func (h *healthyRead) Reroute(*Assignment, SlotSet) SlotSet            { return 0 }
func (h *healthyRead) NeedsBytes(State) bool                           { return true }
func (h *healthyRead) AcceptFragment(Slot, *State, *FragmentData) bool { return true }

func (h *healthyRead) runRead() {
	h.asked = 0
	h.read.Init(Route{Sender: h}, ReadOptions{Sink: h})
	h.read.Start()
	for slot := range h.asked.All() {
		h.reply.Held, h.fragments[0].Index = 1<<slot, slot
		h.read.HandleReply(slot, tagFirst, &h.reply)
	}
}

func TestHealthyReadTakesTenRequestsAndNoAllocation(t *testing.T) {
	h := newHealthyRead()
	require.Zero(t, testing.AllocsPerRun(10, h.runRead))
	require.Equal(t, h.reply.State, *h.read.Result())
	require.Equal(t, DataFragmentCount, h.read.GetRequestCount())
}

func BenchmarkHealthyRead(b *testing.B) {
	h := newHealthyRead()
	for b.Loop() {
		h.runRead()
	}
}
