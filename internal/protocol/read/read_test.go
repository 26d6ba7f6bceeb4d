package read

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// healthyRead answers a Read with one confirmed state. It is the Sender and the FragmentSink.
type healthyRead struct {
	read      Read
	asked     protocol.SlotSet
	reply     protocol.Reply
	fragments [1]protocol.FragmentData
}

func newHealthyRead() *healthyRead {
	id := protocol.StateID{Version: protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}}
	h := &healthyRead{reply: protocol.Reply{State: protocol.State{ID: id, Marker: &protocol.Marker{}}, Confirmed: id, FragmentVersion: id.Version.ID}}
	h.reply.Fragments = h.fragments[:]
	return h
}

func (h *healthyRead) Send(slot protocol.Slot, _ quorum.Tag, _ *protocol.Request) bool {
	h.asked.Add(slot)
	return true
}

func (h *healthyRead) WakeAfter(time.Duration)                                         {}
func (h *healthyRead) BindSource(protocol.Slot, protocol.NodeID) bool                  { return false }
func (h *healthyRead) Reroute(*protocol.Assignment, protocol.SlotSet) protocol.SlotSet { return 0 }
func (h *healthyRead) NeedsBytes(protocol.State) bool                                  { return true }
func (h *healthyRead) AcceptFragment(protocol.Slot, *protocol.State, *protocol.FragmentData) bool {
	return true
}

func (h *healthyRead) runRead() {
	h.asked = 0
	h.read.Init(quorum.Route{Sender: h}, Options{Sink: h})
	h.read.Start()
	for slot := range h.asked.All() {
		h.reply.Held, h.fragments[0].Index = 1<<slot, slot
		h.read.HandleReply(slot, quorum.TagFirst, &h.reply)
	}
}

func TestHealthyReadTakesTenRequestsAndNoAllocation(t *testing.T) {
	h := newHealthyRead()
	require.Zero(t, testing.AllocsPerRun(10, h.runRead))
	require.Equal(t, h.reply.State, *h.read.Result())
	require.Equal(t, protocol.DataFragmentCount, h.read.GetRequestCount())
}

func BenchmarkHealthyRead(b *testing.B) {
	h := newHealthyRead()
	for b.Loop() {
		h.runRead()
	}
}
