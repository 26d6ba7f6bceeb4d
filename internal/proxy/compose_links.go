package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/admission"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// A server can link a fragment only if it has that fragment of every part. The links of a completion cover all 14 indexes: each on
// its home slot or, if that is unreachable, on as many others as a handoff. Only the parts that lack such a fragment are encoded again.

const (
	// maxInventoryReads bounds the concurrent requests for the fragments of the parts to one server.
	maxInventoryReads = 16
	// maxConcurrentFills bounds the parts that one completion encodes again at a time.
	maxConcurrentFills = 4
)

// sourceList is the coordinator.Attacher of a Write that links existing fragments.
type sourceList []protocol.Source

// Attach implements coordinator.Attacher.
func (s sourceList) Attach(request *protocol.Request) {
	if request.Kind == protocol.RequestLand {
		request.Fragment.Sources = s
	}
}

// fitsMessage reports whether a request can name all sources. A failure to send it would mark its server as down.
func (s sourceList) fitsMessage() bool {
	// headerSize exceeds the rest of the request, and overhead the version and the key length of one source.
	const headerSize, overhead = 64 << 10, 20
	size := headerSize
	for _, source := range s {
		size += len(source.Key) + overhead
	}
	return size <= rpc.MaxMessageSize
}

// LinkParts implements change.PartJoiner. Its first call finds the placements of the links.
func (j *partJoiner) LinkParts(options change.WriteOptions) error {
	if !j.isLinkable || !j.sources.fitsMessage() {
		return protocol.ErrNotLanded
	}
	if !j.hasPlacedLinks || options.LandOnly {
		if err := j.placeLinks(options.Version); err != nil || options.LandOnly {
			return err
		}
	}
	return j.writeLinks(options)
}

// placeLinks sets j.handoffPlacements, and lands the links of version without a commit.
func (j *partJoiner) placeLinks(version protocol.VersionID) error {
	landing := change.WriteOptions{Version: version, NeedsAllSlots: true, LandOnly: true}
	j.handoffPlacements, j.hasPlacedLinks = nil, false
	err := j.writeLinks(landing)
	if errors.Is(err, protocol.ErrNotLanded) {
		err = j.supplyFragments()
		if err == nil {
			err = j.writeLinks(landing)
		}
	}
	j.hasPlacedLinks = err == nil
	return err
}

func (j *partJoiner) writeLinks(options change.WriteOptions) error {
	p, request := j.proxy, j.request
	options.Marker, options.DateHeaders, options.Origin = new(*j.marker), request.DateHeaders, p.getOrigin(request.Client)
	options.Values[protocol.RegisterHeaders], options.Values[protocol.RegisterTags] = request.Headers, request.Tags
	if j.handoffPlacements != nil {
		options.Placements, options.NeedsAllSlots = new(*j.handoffPlacements), false
	}
	run := &coordinator.Run{Attacher: j.sources}
	return run.Execute(change.NewWrite(run.Prepare(p.cluster, request.Key, rpc.LaneBulk, coordinator.PurposeWrite), options))
}

// supplyFragments chooses the placements of the links, and lands the fragments that the parts lack there. It fails with
// protocol.ErrNotLanded, after which the completion copies the parts.
func (j *partJoiner) supplyFragments() error {
	held, reachable := j.readInventories()
	if reachable.Count() < protocol.CommitQuorum {
		return protocol.ErrNotLanded
	}
	placements := chooseLinkPlacements(held, reachable)
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentFills)
	for partIndex := 0; partIndex < len(held) && ctx.Err() == nil; partIndex++ {
		missing := placements
		for slot := range missing {
			missing[slot] &^= held[partIndex][slot]
		}
		if missing.FindServers() != 0 {
			group.Go(func() error { return j.landPartFragments(partIndex, &missing) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w: %v", protocol.ErrNotLanded, err)
	}
	if reachable != protocol.AllSlots {
		j.handoffPlacements = &placements
	}
	return nil
}

// readInventories returns the fragments of each part, and the slots that have answered for all parts.
func (j *partJoiner) readInventories() (held []quorum.Placements, reachable protocol.SlotSet) {
	var run coordinator.Run
	route := run.Prepare(j.proxy.cluster, j.request.Key, rpc.LaneBulk, coordinator.PurposeWrite)
	held = make([]quorum.Placements, len(j.sources))
	var errs [protocol.SlotCount]error
	var slots sync.WaitGroup
	// A slot that is known to be slow would delay both rounds of links.
	candidates := protocol.AllSlots &^ route.Slow &^ route.Assignment.Joining
	for slot := range candidates.All() {
		slots.Go(func() {
			group, ctx := errgroup.WithContext(context.Background())
			group.SetLimit(maxInventoryReads)
			for partIndex := 0; partIndex < len(held) && ctx.Err() == nil; partIndex++ {
				group.Go(func() (err error) {
					held[partIndex][slot], err = j.readStoredIndexes(ctx, run.Nodes[slot], &route, j.sources[partIndex])
					return err
				})
			}
			errs[slot] = group.Wait()
		})
	}
	slots.Wait()
	for slot := range candidates.All() {
		if errs[slot] == nil {
			reachable.Add(slot)
		}
	}
	return held, reachable
}

func (j *partJoiner) readStoredIndexes(ctx context.Context, node *coordinator.Node, route *quorum.Route, part protocol.Source) (protocol.SlotSet, error) {
	if node == nil {
		return 0, protocol.ErrNotLanded
	}
	ctx, cancel := context.WithTimeout(ctx, j.proxy.cluster.GetTiming().GetReplyTimeout())
	defer cancel()
	request := protocol.Request{Kind: protocol.RequestRead, Partition: route.Partition, Epoch: route.Assignment.Epoch, Key: part.Key, Describe: true}
	payload, err := node.Peer.Exchange(ctx, rpc.LaneListing, rpc.Bytes(wire.AppendRequest(nil, &request)))
	var reply protocol.Reply
	if err == nil {
		err = wire.DecodeReply(payload, &reply)
	}
	if err == nil && reply.Status != protocol.StatusOK {
		err = fmt.Errorf("the read of a part has status=%v", reply.Status)
	}
	entry := protocol.ScanEntry{State: reply.State, Held: reply.Held, Inventory: reply.Inventory}
	return entry.FindStored(part.Version), err
}

// chooseLinkPlacements gives the index of each slot that is not reachable to five others, so that no four losses remove it. It prefers
// those that have it for the most parts, and then those with the fewest links.
func chooseLinkPlacements(held []quorum.Placements, reachable protocol.SlotSet) (placements quorum.Placements) {
	for slot := range reachable.All() {
		placements[slot].Add(slot)
	}
	for index := range (protocol.AllSlots &^ reachable).All() {
		var partCounts [protocol.SlotCount]int
		for partIndex := range held {
			for slot := range held[partIndex].FindHolders(1 << index).All() {
				partCounts[slot]++
			}
		}
		hosts := slices.SortedStableFunc(reachable.All(), func(a, b protocol.Slot) int {
			return cmp.Or(partCounts[b]-partCounts[a], placements[a].Count()-placements[b].Count())
		})
		for _, host := range hosts[:protocol.ParityFragmentCount+1] {
			placements[host].Add(index)
		}
	}
	return placements
}

// landPartFragments reads and verifies one part, and lands those of its fragments that placements has.
func (j *partJoiner) landPartFragments(partIndex int, placements *quorum.Placements) error {
	p, source := j.proxy, j.sources[partIndex]
	reader := j.openSources(j.request.Sources[partIndex : partIndex+1])
	defer reader.Close()
	var encoder transfer.Encoder
	encoder.Open(p.streamBudget.GetAccount(j.request.Key, admission.PriorityWrite), erasure.NewLayout(j.partMarkers[partIndex]), reader)
	defer encoder.Close()
	return encoder.LandFragments(p.cluster, source.Key, source.Version, placements, j.request.Client)
}

// openSources returns the concatenation of sources.
func (j *partJoiner) openSources(sources []object.Source) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		var err error
		for i := 0; i < len(sources) && err == nil; i++ {
			err = j.writeSource(writer, sources[i])
		}
		writer.CloseWithError(err)
	}()
	return reader
}
