package transfer

import (
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// Streams identifies the streams that one read may have opened.
type Streams struct {
	Nodes [protocol.MaxSourceCount]*coordinator.Node
	Route quorum.Route
	// ControlLane carries opens and closes in the order of the read's requests, and DataLane bytes.
	ControlLane, DataLane rpc.Lane
	// Contacted holds the slots that the read asked, and Spare those that may be asked once more.
	Contacted, Spare protocol.SlotSet
	cluster          *coordinator.Cluster
}

// HasStreams reports whether a server opened a stream for the read.
func (s *Sink) HasStreams() bool { return s.hasStreams }

// CloseStreams releases what a read opened, when it does not lead to a Download.
func (s *Sink) CloseStreams(streams *Streams) { streams.CloseStream(s.stream, streams.Contacted) }

// CallOpen implements fetch.Transport.
func (s *Streams) CallOpen(source protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	return s.callSlot(source, s.ControlLane, message, receiver, token)
}

// CallWindow implements fetch.Transport.
func (s *Streams) CallWindow(source protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	return s.callSlot(source, s.DataLane, message, receiver, token)
}

func (s *Streams) callSlot(slot protocol.Slot, lane rpc.Lane, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	return s.Nodes[slot] != nil && s.Nodes[slot].Peer.Call(lane, &message, receiver, token) == nil
}

// CloseStream implements fetch.Transport.
func (s *Streams) CloseStream(stream protocol.StreamID, sources protocol.SlotSet) {
	message := rpc.Bytes(wire.AppendStreamClose(nil, stream))
	for slot := range sources.All() {
		// A server that misses the message closes the stream after its idle timeout.
		_ = s.Nodes[slot].Peer.Notify(s.ControlLane, &message)
	}
}

// buildHeader gives a range of up to one stripe, such as a tile in a GeoTIFF file, the priority of a tile.
func (s *Streams) buildHeader(rangeLength int64) []byte {
	scheduling := wire.Scheduling{Timeout: s.cluster.GetTiming().Deadline}
	if rangeLength > erasure.MaxStripeLength {
		scheduling.Priority = admission.PriorityBulk
	}
	return wire.AppendScheduling(nil, scheduling)
}

// GetHedgeDelay implements fetch.LatencyModel.
func (s *Streams) GetHedgeDelay() time.Duration { return s.cluster.GetWindowHedgeDelay() }

// ClaimHedge implements fetch.LatencyModel.
func (s *Streams) ClaimHedge(late protocol.SlotSet, age time.Duration) bool {
	return s.cluster.ClaimWindowHedge(&s.Nodes, late, age)
}

// ObserveLatency implements fetch.LatencyModel.
func (s *Streams) ObserveLatency(source protocol.Slot, latency time.Duration) {
	if node := s.Nodes[source]; node != nil {
		node.ObserveWindowLatency(latency)
	}
}
