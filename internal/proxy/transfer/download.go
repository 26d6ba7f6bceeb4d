package transfer

import (
	"context"
	"fmt"
	"io"

	"github.com/minio/crc64nvme"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// Download reads ranges of one version from open streams. It fetches only the data chunks that a
// range covers, and decodes from other slots when one fails or stalls. It implements object.Body.
type Download struct {
	// Fetcher may be configured further before the first WriteRange.
	Fetcher *fetch.Fetcher
	account Account
	marker  *protocol.Marker
	layout  erasure.Layout
	streams Streams
}

// OpenDownload takes over the streams of a finished read that returned the streamed version state.
func (s *Sink) OpenDownload(cluster *coordinator.Cluster, account Account, streams *Streams, state *protocol.State) *Download {
	a, route := s.getAssembly(state), &streams.Route
	d := &Download{account: account, marker: state.Marker, layout: erasure.NewLayout(state.Marker), streams: *streams}
	d.streams.Route.Sender, d.streams.cluster = nil, cluster
	config := fetch.Config{
		Transport: &d.streams, Latency: &d.streams, Partition: route.Partition, Epoch: route.Assignment.Epoch, Key: route.Key,
		Version: a.version, Stream: s.stream, Slots: protocol.AllSlots | streams.Contacted, Contacted: streams.Contacted,
	}
	for index := range a.present.All() {
		config.Sources[a.sources[index]].Open.Add(index)
	}
	for slot := range streams.Spare.All() {
		if config.Sources[slot].RemainingOpens = protocol.MaxRequestsPerSlot; streams.Contacted.Contains(slot) {
			config.Sources[slot].RemainingOpens = 1
		}
	}
	d.Fetcher = fetch.NewFetcher(&config)
	return d
}

// Close implements object.Body.
func (d *Download) Close() { d.Fetcher.Close() }

// rangeFetch is the fetch of the bytes from start to end of one stripe.
type rangeFetch struct {
	*fetch.StripeFetch
	start, end int
}

func (d *Download) startFetch(stripe erasure.Stripe, start, end int) rangeFetch {
	var needed protocol.SlotSet
	for index := start / stripe.ChunkLength; index <= (end-1)/stripe.ChunkLength; index++ {
		needed.Add(protocol.Slot(index))
	}
	return rangeFetch{d.Fetcher.StartStripe(stripe, needed), start, end}
}

// awaitBytes returns bytes that are valid until Release.
func (f rangeFetch) awaitBytes() ([]byte, error) {
	if err := f.Wait(context.Background(), true); err != nil {
		return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	data, err := f.GetData()
	if err != nil {
		return nil, err
	}
	return data[f.start:f.end], nil
}

// WriteRange implements object.Body. A whole object is checked against its checksum before its
// last byte is written.
func (d *Download) WriteRange(destination io.Writer, offset, length int64) error {
	if offset < 0 || length < 0 || offset+length > d.marker.Size {
		return fmt.Errorf("range offset=%d length=%d is outside an object of %d bytes", offset, length, d.marker.Size)
	}
	if err := d.account.reserveRelay(length); err != nil {
		return err
	}
	defer d.account.releaseRelay(length)
	d.Fetcher.SetHeader(d.streams.buildHeader(length))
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
