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
)

// Download reads ranges of one version from open streams. It fetches only the data chunks that a
// range covers, and decodes from other slots when one fails or stalls. It implements object.Body.
type Download struct {
	cluster   *coordinator.Cluster
	budget    *Budget
	transport streamTransport
	stream    protocol.StreamID
	version   protocol.VersionID
	marker    *protocol.Marker
	layout    erasure.Layout
	// wake tells the reading goroutine that a reply arrived.
	wake chan struct{}

	// mutex guards the fields below and every stripeFetch.
	mutex   sync.Mutex
	streams Streams
	sources [protocol.SlotCount]source
	// slow holds the slots to avoid, and opening those whose reply to an open is outstanding.
	slow, opening           protocol.SlotSet
	keepAlive               *time.Timer
	hasOpenedSpares, closed bool
}

// OpenDownload takes over the streams of a finished read that returned the streamed version state.
func (s *Sink) OpenDownload(cluster *coordinator.Cluster, budget *Budget, streams *Streams, state *protocol.State) (*Download, error) {
	if err := budget.reserveRelay(); err != nil {
		return nil, err
	}
	a := s.getAssembly(state)
	d := &Download{
		cluster: cluster, budget: budget, stream: s.stream, version: a.version, marker: state.Marker,
		layout: erasure.NewLayout(state.Marker), wake: make(chan struct{}, 1), streams: *streams,
	}
	d.transport, d.streams.Route.Sender = &d.streams, nil
	for index := range a.present.All() {
		d.sources[a.sources[index]].open.Add(index)
	}
	for slot := range streams.Spare.All() {
		if d.sources[slot].remainingRequests = protocol.MaxRequestsPerSlot; streams.Contacted.Contains(slot) {
			d.sources[slot].remainingRequests = 1
		}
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
		d.transport.closeStream(d.stream)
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
