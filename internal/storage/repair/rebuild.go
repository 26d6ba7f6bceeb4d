package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

const (
	// maxPieceLength gives the fragment of the largest object fewer than engine.MaxPieceCount pieces.
	maxPieceLength = min(engine.MaxPieceBytes, wire.MaxSpanBytes)
	// maxSpanLength is one run of a block, which each source reads with one seek.
	maxSpanLength = erasure.MaxBlockStripes * wire.MaxInlineFragment
	// maxFetchedStripes is the number of stripes that a fetcher has in flight.
	maxFetchedStripes = 4
	// maxBatchBytes bounds the small fragments that share their requests.
	maxBatchBytes = maxFetchedStripes * wire.MaxInlineFragment
	// maxBatchesPerStep bounds the unfinished fragments and their open streams.
	maxBatchesPerStep = 32
	// requestCost is what each fragment read is charged to the rate limit beyond its bytes, because that
	// is most of the cost of a small fragment.
	requestCost = 2 << 10
)

// runRebuilds is recovery.Host.RebuildFragments until ctx ends. The scheduler is shared by all partitions, so the server
// as a whole rebuilds the least redundant versions first.
func (w *worker) runRebuilds(ctx context.Context, assignment *protocol.Assignment, rebuilds []recovery.Rebuild) {
	var rebuilders []*rebuilder
	for i := range rebuilds {
		r := &rebuilder{ctx: ctx, worker: w, Rebuild: &rebuilds[i], assignment: assignment, layout: erasure.NewLayout(rebuilds[i].State.Marker)}
		rebuilders = append(rebuilders, r)
	}
	storeEmptyFragments(rebuilders)
	for pending := slices.DeleteFunc(slices.Clone(rebuilders), (*rebuilder).hasEnded); len(pending) > 0; {
		w.runBatches(groupBatches(pending), true)
		pending = slices.DeleteFunc(pending, func(r *rebuilder) bool { return !r.advanceCopySource() })
	}
	for _, r := range rebuilders {
		if r.AssumesSources && !r.hasEnded() {
			r.Err = protocol.ErrFewFragments
		}
	}
	w.runBatches(slices.Collect(slices.Chunk(slices.DeleteFunc(rebuilders, (*rebuilder).hasEnded), 1)), false)
	for i := range rebuilds {
		if r := &rebuilds[i]; r.Err != nil && !(r.AssumesSources && errors.Is(r.Err, protocol.ErrFewFragments)) {
			w.service.metrics.failedRebuildCount.Add(1)
			r.Err = fmt.Errorf("rebuild fragment %d of key %q: %w", r.Index, r.Key, r.Err)
		}
	}
}

// groupBatches joins small fragments, so that they share requests and a group commit. It omits
// verifications, which must read the very fragments that their sources list.
func groupBatches(rebuilders []*rebuilder) (batches [][]*rebuilder) {
	var batchBytes int64
	for _, r := range rebuilders {
		if r.VerifyOnly {
			continue
		}
		size := r.layout.GetFragmentSize()
		batchBytes += size
		if len(batches) == 0 || batchBytes > maxBatchBytes {
			batches, batchBytes = append(batches, nil), size
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], r)
	}
	return batches
}

// runBatches advances each rebuilder until it has ended or, with usesSpans, until a peer fails to supply a span.
func (w *worker) runBatches(batches [][]*rebuilder, usesSpans bool) {
	var pending errgroup.Group
	pending.SetLimit(maxBatchesPerStep)
	for _, batch := range batches {
		pending.Go(func() error {
			for len(batch) > 0 {
				batch = w.transferPieces(batch, usesSpans)
			}
			return nil
		})
	}
	_ = pending.Wait()
}

// transferPieces fetches and stores the next piece of each of batch, and returns those that can continue.
func (w *worker) transferPieces(batch []*rebuilder, usesSpans bool) (unfinished []*rebuilder) {
	s := w.service
	task := background.Task{Class: background.ClassTransfer, Priority: batch[0].getPriority()}
	for _, r := range batch {
		length := int(min(r.layout.GetFragmentSize()-r.offset, maxPieceLength))
		task.MemoryBytes += 2 * length
		if !usesSpans {
			task.MemoryBytes += protocol.SlotCount * min(length, maxFetchedStripes*wire.MaxInlineFragment)
		}
	}
	grant, err := s.scheduler.Acquire(batch[0].ctx, task)
	if err == nil {
		defer grant.Release()
	}
	s.refreshSlowdown()
	var calls []spanCall
	for _, r := range batch {
		r.Err = err
		if err == nil && !r.hasStarted {
			r.Err = r.startRebuild()
		}
		start := len(calls)
		calls = r.appendPieceCalls(calls)
		r.spanCount = len(calls) - start
	}
	exchange := spanExchange{service: s}
	defer exchange.releaseBuffers()
	if usesSpans {
		exchange.fetchSpans(s.ctx, calls, s.Timing.Deadline)
	}
	var landings []landing
	for _, r := range batch {
		spans := calls[:r.spanCount]
		calls = calls[r.spanCount:]
		if r.hasEnded() {
			continue
		}
		end := spans[len(spans)-1].Offset + int64(spans[len(spans)-1].Length)
		piece := protocol.Upload{Offset: r.offset, Data: exchange.allocateBuffer(int(end - r.offset)), More: end < r.layout.GetFragmentSize()}
		if usesSpans {
			piece.Data, r.Err = r.appendSpans(piece.Data, spans, grant)
		} else {
			piece.Data, r.Err = r.appendStripes(piece.Data, end, grant)
		}
		if r.VerifyOnly {
			r.offset, r.isDone = end, !piece.More
		} else if r.Err == nil && piece.Data != nil {
			landings = append(landings, r.submitPiece(&piece))
		}
	}
	for _, l := range landings {
		l.waitForStore()
		if !l.hasEnded() {
			unfinished = append(unfinished, l.rebuilder)
		}
	}
	for _, r := range batch {
		if r.hasEnded() && r.sources != nil {
			r.sources.fetcher.Close()
		}
	}
	return unfinished
}

// rebuilder executes one recovery.Rebuild, piece by piece. The store publishes the fragment only
// with its last piece, and every chunk is verified against the version's own checksum seed.
type rebuilder struct {
	*recovery.Rebuild
	ctx        context.Context
	worker     *worker
	assignment *protocol.Assignment
	layout     erasure.Layout
	// sources is opened for the first piece that no span has supplied.
	sources *rebuildSources
	// offset is the start of the next piece, and spanCount the number of its spans.
	offset             int64
	spanCount          int
	hasStarted, isDone bool
	// copySourceIndex is the index in listCopySources of the next supplier.
	copySourceIndex int
}

func (r *rebuilder) hasEnded() bool { return r.isDone || r.Err != nil }

// startRebuild ends a rebuild or a verification that an overwrite has made pointless. With AssumesSources the
// fragment is small, and its record has just been read.
func (r *rebuilder) startRebuild() error {
	s := r.worker.service
	r.hasStarted = true
	if !r.AssumesSources {
		local, err := r.worker.GetKey(r.Key)
		r.isDone = local.Confirmed.Version.Compare(r.State.ID.Version) > 0
		if err != nil || r.isDone {
			return err
		}
	}
	return s.diskBreaker.check(s.Timing.GetRecoveryInterval())
}

// appendPieceCalls divides the next piece, if there is one, into spans.
func (r *rebuilder) appendPieceCalls(calls []spanCall) []spanCall {
	if r.hasEnded() {
		return calls
	}
	marker := &protocol.Marker{Size: r.State.Marker.Size, Seed: r.State.Marker.Seed, Parts: r.State.Marker.Parts}
	for stripe, exists := r.layout.FindStripeInFragment(r.offset); exists; stripe, exists = r.layout.GetNextStripe(stripe) {
		length := stripe.GetStoredLength()
		// A piece ends with a block, so that each run is contiguous on the disk.
		if block := r.layout.GetBlocks(stripe, 1); stripe.StartsBlock() && block.FragmentOffset+int64(block.GetStoredLength()) > r.offset+maxPieceLength {
			break
		}
		if stripe.FragmentOffset == r.offset || calls[len(calls)-1].Length+length > maxSpanLength {
			call := spanCall{Span: wire.Span{Key: r.Key, Version: r.State.ID.Version.ID, Marker: marker, Index: r.Index, Offset: stripe.FragmentOffset}}
			call.node, call.Sources = r.selectSupplier()
			calls = append(calls, call)
		}
		calls[len(calls)-1].Length += length
	}
	return calls
}

// selectSupplier prefers a peer that has the fragment, then one that may have a whole copy, and otherwise
// spreads the decoding. It returns node 0 if no peer is a source.
func (r *rebuilder) selectSupplier() (supplier protocol.NodeID, others []quorum.FragmentSource) {
	others = make([]quorum.FragmentSource, 0, len(r.Sources))
	for _, source := range r.Sources {
		switch {
		case source.Node == r.worker.service.Node:
		case source.Indexes.Contains(r.Index):
			return source.Node, nil
		case len(others) < protocol.MaxSourceCount:
			others = append(others, source)
		}
	}
	if copySources := r.listCopySources(); len(copySources) > 0 {
		return copySources[r.copySourceIndex], others
	}
	if len(others) == 0 {
		return 0, nil
	}
	return others[rand.IntN(len(others))].Node, others
}

// listCopySources returns the servers that may have a whole copy. While decoding is possible, that is only the holder of the copy
// slot. A move leaves the copy behind, so otherwise it is every server with that index.
func (r *rebuilder) listCopySources() (nodes []protocol.NodeID) {
	if !r.State.Marker.AllowsCopy() {
		return nil
	}
	slot, canDecode := protocol.GetCopySlot(r.Key), quorum.FindIndexes(r.Sources).Count() >= protocol.DataFragmentCount
	for _, source := range r.Sources {
		isCopyHolder := source.Node == r.assignment.Nodes[slot] && source.Node != r.worker.service.Node
		if source.Indexes.Contains(slot) && (isCopyHolder || !canDecode) {
			nodes = append(nodes, source.Node)
		}
	}
	return nodes
}

// advanceCopySource reports whether the rebuild is unfinished and has another server to ask for a whole copy.
func (r *rebuilder) advanceCopySource() bool {
	if r.hasEnded() || r.VerifyOnly || r.copySourceIndex+1 >= len(r.listCopySources()) {
		return false
	}
	r.copySourceIndex++
	return true
}

// appendSpans returns nil unless all spans are intact. The rate limit is charged for what their suppliers have read.
func (r *rebuilder) appendSpans(piece []byte, spans []spanCall, grant *background.Grant) ([]byte, error) {
	cost := 0
	for i := range spans {
		span, readCount := &spans[i], 1
		if !isIntact(&span.Span, span.data) {
			return nil, nil
		}
		if len(span.Sources) > 0 {
			readCount = protocol.DataFragmentCount
		}
		piece, cost = append(piece, span.data...), cost+readCount*(span.Length+requestCost)
	}
	return piece, grant.ChargeBytes(r.ctx, cost)
}

// getPriority returns the number of surviving indexes. A planned move has only one source, and
// goes last.
func (r *rebuilder) getPriority() int {
	indexes := quorum.FindIndexes(r.Sources)
	if indexes.Count() < protocol.DataFragmentCount {
		return protocol.SlotCount
	}
	return indexes.Count()
}

// landing is a piece that the store has been given.
type landing struct {
	*rebuilder
	length int
	// isDelayed makes the next piece wait for the backlog of the hard disk.
	isDelayed bool
	waiter    engine.Waiter
	submitErr error
}

// submitPiece is admitted in the current epoch, because an additional fragment is harmless in any.
func (r *rebuilder) submitPiece(piece *protocol.Upload) landing {
	w, s, waiter := r.worker, r.worker.service, engine.NewWaiter()
	land := protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: r.State.ID.Version.ID, Index: r.Index, Landed: w.Now()}}
	return landing{r, len(piece.Data), s.store.MustDelayAcknowledgement(piece), waiter, s.Server.SubmitInEpoch(w.id, w.GetPartition().Assignment.Epoch, func() error {
		return s.store.Submit(r.Key, w.id, &land, piece, waiter)
	})}
}

// waitForStore waits until the piece is durable.
func (l *landing) waitForStore() {
	s := l.worker.service
	l.Err = l.waiter.Wait(l.submitErr)
	s.diskBreaker.record(l.Err)
	if l.Err != nil {
		return
	}
	if l.isDelayed {
		s.store.WaitForBacklog()
	}
	s.metrics.rebuiltBytes.Add(int64(l.length))
	l.offset += int64(l.length)
	l.isDone = l.offset == l.layout.GetFragmentSize()
	if l.isDone {
		s.metrics.rebuiltFragmentCount.Add(1)
	}
}

// classifyFailure keeps a planned move from skipping a fragment whose holder is only unavailable, as it
// would after protocol.ErrFewFragments.
func (r *rebuilder) classifyFailure(err error) error {
	if _, isHolder := r.assignment.FindSlot(r.worker.service.Node); !isHolder && errors.Is(err, fetch.ErrSourceUnavailable) {
		return fetch.ErrSourceUnavailable
	}
	return err
}
