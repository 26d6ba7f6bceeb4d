package transfer

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/minio/crc64nvme"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/wire"
)

const (
	// spareOpenDelay is when a Download opens the spare slots, before an overwrite can make them drop the
	// version. Shorter downloads do not need them.
	spareOpenDelay    = time.Second
	keepAliveInterval = wire.StreamIdleTimeout / 4
)

// Streams identifies the streams that one read may have opened.
type Streams struct {
	Nodes [protocol.SlotCount]*coordinator.Node
	Route protocol.Route
	// ControlLane carries opens and closes in the order of the read's requests, and DataLane bytes.
	ControlLane, DataLane rpc.Lane
	// Contacted holds the slots that the read asked, and Spare those that may be asked once more.
	Contacted, Spare protocol.SlotSet
}

// HasStreams reports whether a server opened a stream for the read.
func (s *Sink) HasStreams() bool { return s.hasStreams }

// CloseStreams releases what a read opened, when it does not lead to a Download.
func (s *Sink) CloseStreams(streams *Streams) { streams.close(s.stream) }

func (s *Streams) close(stream protocol.StreamID) {
	message := rpc.Bytes(wire.AppendStreamClose(nil, stream))
	for slot := range s.Contacted.All() {
		// A server that misses the message closes the stream after its idle timeout.
		_ = s.Nodes[slot].Peer.Notify(s.ControlLane, &message)
	}
}

// Download reads ranges of one version from open streams. It fetches only the data chunks that a
// range covers, and decodes from other slots when one fails or stalls. It implements object.Body.
type Download struct {
	cluster *coordinator.Cluster
	budget  *Budget
	stream  protocol.StreamID
	version protocol.VersionID
	marker  *protocol.Marker
	layout  erasure.Layout
	// wake tells the reading goroutine that a reply arrived.
	wake chan struct{}

	// mutex guards the fields below and every stripeFetch.
	mutex   sync.Mutex
	streams Streams
	// open holds the indexes that sources can deliver, and slow those to avoid.
	open, slow protocol.SlotSet
	sources    [protocol.SlotCount]protocol.Slot
	// opening holds the slots whose reply to an open is outstanding.
	opening protocol.SlotSet
	// reopenable holds the slots that have a request left once their stream is open.
	reopenable protocol.SlotSet
	keepAlive  *time.Timer
	closed     bool
}

// OpenDownload takes over the streams of a finished read that returned the streamed version state.
func (s *Sink) OpenDownload(cluster *coordinator.Cluster, budget *Budget, streams *Streams, state *protocol.State) (*Download, error) {
	if err := budget.reserveRelay(); err != nil {
		return nil, err
	}
	a := s.getAssembly(state)
	d := &Download{
		cluster: cluster, budget: budget, stream: s.stream, version: a.version, marker: state.Marker,
		layout: erasure.NewLayout(state.Marker), wake: make(chan struct{}, 1),
		streams: *streams, open: a.present, sources: a.sources,
	}
	d.streams.Route.Sender = nil
	for index := range d.open.All() {
		d.streams.Spare.Remove(d.sources[index])
	}
	d.reopenable = streams.Spare &^ (streams.Contacted & d.streams.Spare)
	// A slot that the read asked twice may have opened its stream after the tenth reply.
	for slot := range (streams.Contacted &^ streams.Spare &^ d.open).All() {
		d.sources[slot] = slot
		d.open.Add(slot)
		d.slow.Add(slot)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keepAlive = time.AfterFunc(spareOpenDelay, d.keepStreamsOpen)
	return d, nil
}

// Close implements object.Body.
func (d *Download) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.closed {
		d.closed = true
		d.keepAlive.Stop()
		d.streams.close(d.stream)
		d.budget.releaseRelay()
	}
}

// WriteRange implements object.Body. A whole object is checked against its checksum before its
// last byte is written.
func (d *Download) WriteRange(destination io.Writer, offset, length int64) error {
	if offset < 0 || length < 0 || offset+length > d.marker.Size {
		return fmt.Errorf("range offset=%d length=%d is outside an object of %d bytes", offset, length, d.marker.Size)
	}
	isWhole := length == d.marker.Size
	var checksum uint64
	consume := func(data []byte, isLast bool) error {
		if isWhole {
			if checksum = crc64nvme.Update(checksum, data); isLast {
				if err := verifyChecksum(checksum, d.marker); err != nil {
					return err
				}
			}
		}
		_, err := destination.Write(data)
		return err
	}
	return (&rangeWriter{download: d, consume: consume, start: offset, end: offset + length}).writeRange()
}

// keepStreamsOpen runs while the Download is open, however slowly the client reads.
func (d *Download) keepStreamsOpen() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.closed {
		return
	}
	d.openSpareSlots()
	for index := range d.open.All() {
		// A stream that is lost shows in the next window that asks for bytes.
		_ = d.callWindow(d.sources[index], index, 0, 0, rpc.ReceiverFunc(func(uint32, []byte, error) {}))
	}
	d.keepAlive.Reset(keepAliveInterval)
}

// callWindow passes the token source*SlotCount + index to receiver.
func (d *Download) callWindow(source, index protocol.Slot, offset int64, length int, receiver rpc.Receiver) error {
	window := wire.StreamWindow{Stream: d.stream, Version: d.version, Index: index, Offset: offset, Length: length}
	message := rpc.Bytes(wire.AppendStreamWindow(nil, window))
	return d.streams.Nodes[source].Peer.Call(d.streams.DataLane, &message, receiver, uint32(source)*protocol.SlotCount+uint32(index))
}

// openSpareSlots sends a request to each slot that is not a source and has one left.
func (d *Download) openSpareSlots() {
	d.openSlots(d.streams.Spare)
	d.streams.Spare = 0
}

// reopenSource spends the last request of the source of index, which has lost the stream in a restart.
// Its indexes are unavailable until it replies.
func (d *Download) reopenSource(index protocol.Slot) {
	slot := d.sources[index]
	if d.closed || !d.reopenable.Contains(slot) {
		return
	}
	d.reopenable.Remove(slot)
	for other := range d.open.All() {
		if d.sources[other] == slot {
			d.open.Remove(other)
		}
	}
	d.openSlots(protocol.SlotSet(1) << slot)
}

func (d *Download) openSlots(slots protocol.SlotSet) {
	if slots == 0 {
		return
	}
	route := &d.streams.Route
	message := rpc.Bytes(wire.AppendRequest(nil, &protocol.Request{
		Kind: protocol.RequestRead, Partition: route.Partition, Epoch: route.Assignment.Epoch, Key: route.Key,
		Fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: d.version, Stream: d.stream},
	}))
	for slot := range slots.All() {
		node := d.streams.Nodes[slot]
		if node != nil && node.Peer.Call(d.streams.ControlLane, &message, rpc.ReceiverFunc(d.receiveOpen), uint32(slot)) == nil {
			d.opening.Add(slot)
			d.streams.Contacted.Add(slot)
		}
	}
}

func (d *Download) receiveOpen(token uint32, payload []byte, err error) {
	var reply protocol.Reply
	isValid := err == nil && wire.DecodeReply(payload, &reply) == nil && reply.FragmentVersion == d.version
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.opening.Remove(protocol.Slot(token))
	for _, fragment := range reply.Fragments {
		if isValid && !(d.open &^ d.slow).Contains(fragment.Index) {
			d.sources[fragment.Index] = protocol.Slot(token)
			d.open.Add(fragment.Index)
			d.slow.Remove(fragment.Index)
		}
	}
	signal(d.wake)
}
