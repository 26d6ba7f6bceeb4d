package transfer

import (
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// spareOpenDelay is when a Download opens the spare slots, before an overwrite can make them drop the
	// version. Shorter downloads do not need them.
	spareOpenDelay    = time.Second
	keepAliveInterval = wire.StreamIdleTimeout / 4
)

// source is what a Download knows about the stream on one slot.
type source struct {
	// open holds the indexes that the stream is known to have. It can have others, because a read
	// passes on one copy of each index, and no reply after the tenth index.
	open protocol.SlotSet
	// remainingRequests is the slot's share of protocol.MaxReadRequests that is left for opens.
	remainingRequests uint8
	// generation counts the opens that have ended. Each one outdates the failures of earlier windows.
	generation uint8
}

// windowCall identifies a window in its RPC token.
type windowCall struct {
	slot, index protocol.Slot
	generation  uint8
}

func unpackWindowCall(token uint32) windowCall {
	return windowCall{protocol.Slot(token), protocol.Slot(token >> 8), uint8(token >> 16)}
}

func (d *Download) callWindow(slot, index protocol.Slot, offset int64, length int, receiver rpc.Receiver) (isSent bool) {
	window := wire.StreamWindow{Stream: d.stream, Version: d.version, Index: index, Offset: offset, Length: length}
	token := uint32(slot) | uint32(index)<<8 | uint32(d.sources[slot].generation)<<16
	return d.transport.callSlot(slot, d.streams.DataLane, wire.AppendStreamWindow(nil, window), receiver, token)
}

// decodeWindowReply turns an error into protocol.StatusFailed.
func decodeWindowReply(payload []byte, err error) (reply wire.StreamData) {
	if err == nil {
		reply, err = wire.DecodeStreamData(payload)
	}
	if err != nil {
		reply.Status = protocol.StatusFailed
	}
	return reply
}

// recordWindowStatus updates the source of call. A server that answers but has no stream, as after a
// restart, is asked to open one.
func (d *Download) recordWindowStatus(call windowCall, status protocol.Status) {
	source := &d.sources[call.slot]
	switch {
	case status == protocol.StatusOK:
		source.open.Add(call.index)
	case status != protocol.StatusExpired || call.generation != source.generation:
	case source.open == 0 || source.open.Contains(call.index):
		source.open = 0
		d.openSlot(call.slot)
	}
}

// keepStreamsOpen runs while the Download is open, however slowly the client reads.
func (d *Download) keepStreamsOpen() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.closed {
		d.sendKeepAlives(protocol.AllSlots &^ d.openSpareSlots())
		d.keepAlive.Reset(keepAliveInterval)
	}
}

// sendKeepAlives sends an empty window to each of slots.
func (d *Download) sendKeepAlives(slots protocol.SlotSet) {
	for slot := range slots.All() {
		index := slot
		if open := d.sources[slot].open; open != 0 {
			index = open.GetLowest()
		}
		d.callWindow(slot, index, 0, 0, rpc.ReceiverFunc(d.receiveKeepAlive))
	}
}

func (d *Download) receiveKeepAlive(token uint32, payload []byte, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recordWindowStatus(unpackWindowCall(token), decodeWindowReply(payload, err).Status)
	signal(d.wake)
}

// openSpareSlots asks the slots without a known stream for one, once per Download, and returns them. A slot
// without a request left gets a keep-alive, which shows whether the read has opened its stream.
func (d *Download) openSpareSlots() (slots protocol.SlotSet) {
	if d.hasOpenedSpares {
		return 0
	}
	d.hasOpenedSpares = true
	for slot := range protocol.AllSlots.All() {
		if d.sources[slot].open == 0 {
			slots.Add(slot)
			d.openSlot(slot)
		}
	}
	d.sendKeepAlives(slots &^ d.opening)
	return slots
}

// openSlot is the only sender of requests that count toward protocol.MaxReadRequests.
func (d *Download) openSlot(slot protocol.Slot) {
	if d.closed || d.opening.Contains(slot) || d.sources[slot].remainingRequests == 0 {
		return
	}
	route := &d.streams.Route
	message := wire.AppendRequest(nil, &protocol.Request{
		Kind: protocol.RequestRead, Partition: route.Partition, Epoch: route.Assignment.Epoch, Key: route.Key,
		Fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: d.version, Stream: d.stream},
	})
	if d.transport.callSlot(slot, d.streams.ControlLane, message, rpc.ReceiverFunc(d.receiveOpen), uint32(slot)) {
		d.sources[slot].remainingRequests--
		d.opening.Add(slot)
		d.streams.Contacted.Add(slot)
	}
}

func (d *Download) receiveOpen(token uint32, payload []byte, err error) {
	var reply protocol.Reply
	isValid := err == nil && wire.DecodeReply(payload, &reply) == nil && reply.FragmentVersion == d.version
	d.mutex.Lock()
	defer d.mutex.Unlock()
	slot := protocol.Slot(token)
	d.opening.Remove(slot)
	d.sources[slot].generation++
	if isValid {
		for _, fragment := range reply.Fragments {
			d.sources[slot].open.Add(fragment.Index)
			d.slow.Remove(slot)
		}
	}
	signal(d.wake)
}
