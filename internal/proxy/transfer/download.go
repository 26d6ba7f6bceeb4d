package transfer

import (
	"fmt"
	"io"

	"github.com/minio/crc64nvme"

	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// Download reads ranges of one version from open streams. It fetches only the runs that a
// range covers, and decodes from other slots when one fails or stalls. It implements object.Body.
type Download struct {
	// Fetcher may be configured further, and Cache set, before the first WriteRange.
	Fetcher *fetch.Fetcher
	Cache   *StripeCache
	// Reopen, if not nil, returns the body of a new read of the key, or nil.
	Reopen func(key string) object.Body
	// successor is the download from the holders of a later epoch, once this one has failed.
	successor *Download
	account   Account
	marker    *protocol.Marker
	layout    erasure.Layout
	streams   Streams
}

// OpenDownload takes over the streams of a finished read that returned the streamed version state.
func (s *Sink) OpenDownload(cluster *coordinator.Cluster, account Account, streams *Streams, state *protocol.State) *Download {
	a, route := s.getAssembly(state), &streams.Route
	d := &Download{account: account, marker: state.Marker, layout: erasure.NewLayout(state.Marker), streams: *streams}
	d.streams.Route.Sender, d.streams.cluster = nil, cluster
	config := fetch.Config{
		Transport: &d.streams, Latency: &d.streams, Partition: route.Partition, Epoch: route.Assignment.Epoch, Key: route.Key,
		Version: a.version, Stream: s.stream, Slots: protocol.AllSlots | streams.Contacted, Contacted: streams.Contacted,
		DecodingDelay: cluster.GetDecodingDelay(),
	}
	for index := range a.present.All() {
		config.Sources[a.sources[index]].Open.Add(index)
	}
	for slot := range streams.Spare.All() {
		config.Sources[slot].RemainingOpens = protocol.MaxRequestsPerSlot
		if streams.Contacted.Contains(slot) {
			config.Sources[slot].RemainingOpens = 1
		}
	}
	config.Slow = findSlowSources(streams, state.Marker.Size > maxShortStripes*erasure.MaxStripeLength && d.layout.HasLongBlocks())
	if d.layout.HasLongBlocks() {
		expectHomeFragments(&config, streams, a.present)
	}
	d.Fetcher = fetch.NewFetcher(&config)
	return d
}

// findSlowSources returns the sources to avoid, which costs ten windows for one if the download fetchesRuns.
func findSlowSources(streams *Streams, fetchesRuns bool) (slow protocol.SlotSet) {
	for source, node := range streams.Nodes {
		if node != nil && node.HasSlowDisk() && (!fetchesRuns || node.MayAvoidRun()) {
			slow.Add(protocol.Slot(source))
		}
	}
	// More slow disks than parity fragments show a general load, to which asking every source would add.
	if slow.Count() > protocol.MaxUnavailableSlots {
		return 0
	}
	return slow
}

// expectHomeFragments adds the healthy data slots whose fragments the read has not seen, since it ends with any ten. The decoding of
// their runs would cost ten windows each.
func expectHomeFragments(config *fetch.Config, streams *Streams, present protocol.SlotSet) {
	for slot := range protocol.Slot(protocol.DataFragmentCount) {
		source, node := &config.Sources[slot], streams.Nodes[slot]
		switch {
		case present.Contains(slot) || node == nil || node.MayAvoidRun() || source.RemainingOpens == 0:
		case streams.Contacted.Contains(slot):
			source.Open.Add(slot)
		default:
			source.Listed.Add(slot)
		}
	}
}

// SetAccount replaces the account of OpenDownload, before the first WriteRange.
func (d *Download) SetAccount(account Account) { d.account = account }

// Close implements object.Body.
func (d *Download) Close() {
	d.Fetcher.Close()
	if d.successor != nil {
		d.successor.Close()
	}
}

// WriteRange implements object.Body.
func (d *Download) WriteRange(destination io.Writer, offset, length int64) error {
	if err := checkRange(offset, length, d.marker.Size); err != nil {
		return err
	}
	if err := d.account.reserveRelay(length); err != nil {
		return err
	}
	defer d.account.releaseRelay(length)
	return d.writeAcrossEpochs(newVerifyingConsumer(destination, d.marker, length), offset, offset+length)
}

func checkRange(offset, length, size int64) error {
	if offset < 0 || length < 0 || offset+length > size {
		return fmt.Errorf("range offset=%d length=%d is outside an object of %d bytes", offset, length, size)
	}
	return nil
}

// newVerifyingConsumer returns a function that writes the pieces of a range of length bytes. It checks a whole
// object against its checksum before the last piece.
func newVerifyingConsumer(destination io.Writer, marker *protocol.Marker, length int64) func(data []byte, isLast bool) error {
	var checksum uint64
	return func(data []byte, isLast bool) error {
		if length == marker.Size {
			checksum = crc64nvme.Update(checksum, data)
			if isLast {
				if err := verifyChecksum(checksum, marker); err != nil {
					return err
				}
			}
		}
		_, err := destination.Write(data)
		return err
	}
}
