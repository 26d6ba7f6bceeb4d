package transfer

import (
	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// Streams identifies the streams that one read may have opened.
type Streams struct {
	Nodes [protocol.MaxSourceCount]*coordinator.Node
	Route protocol.Route
	// ControlLane carries opens and closes in the order of the read's requests, and DataLane bytes.
	ControlLane, DataLane rpc.Lane
	// Contacted holds the slots that the read asked, and Spare those that may be asked once more.
	Contacted, Spare protocol.SlotSet
}

// HasStreams reports whether a server opened a stream for the read.
func (s *Sink) HasStreams() bool { return s.hasStreams }

// CloseStreams releases what a read opened, when it does not lead to a Download.
func (s *Sink) CloseStreams(streams *Streams) { streams.closeStream(s.stream) }

// streamTransport is a *Streams, except in tests.
type streamTransport interface {
	callSlot(slot protocol.Slot, lane rpc.Lane, message rpc.Bytes, receiver rpc.Receiver, token uint32) (isSent bool)
	closeStream(stream protocol.StreamID)
}

func (s *Streams) callSlot(slot protocol.Slot, lane rpc.Lane, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	return s.Nodes[slot] != nil && s.Nodes[slot].Peer.Call(lane, &message, receiver, token) == nil
}

func (s *Streams) closeStream(stream protocol.StreamID) {
	message := rpc.Bytes(wire.AppendStreamClose(nil, stream))
	for slot := range s.Contacted.All() {
		// A server that misses the message closes the stream after its idle timeout.
		_ = s.Nodes[slot].Peer.Notify(s.ControlLane, &message)
	}
}
