package repair

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

const (
	// maxPieceLength gives the fragment of the largest object fewer than engine.MaxPieceCount pieces.
	maxPieceLength = engine.MaxPieceBytes
	// maxRebuildsPerStep bounds the unfinished fragments and their open streams.
	maxRebuildsPerStep = 32
	// maxFetchedStripes is the number of stripes that a rebuild has in flight.
	maxFetchedStripes = 4
	// requestCost is what each request is charged to the rate limit beyond its bytes, because the cost of
	// a small fragment is mostly its request.
	requestCost = 2 << 10
)

// RebuildFragments implements recovery.Host. The scheduler is shared by all partitions, so the server
// as a whole rebuilds the least redundant versions first.
func (w *worker) RebuildFragments(assignment *protocol.Assignment, rebuilds []recovery.Rebuild) {
	s := w.service
	var pending errgroup.Group
	pending.SetLimit(maxRebuildsPerStep)
	for i := range rebuilds {
		r := &rebuilder{worker: w, Rebuild: &rebuilds[i], assignment: assignment}
		pending.Go(func() error {
			if r.Err = r.run(); r.Err != nil {
				s.metrics.failedRebuildCount.Add(1)
				r.Err = fmt.Errorf("rebuild fragment %d of key %q: %w", r.Index, r.Key, r.Err)
			}
			return nil
		})
	}
	_ = pending.Wait()
}

// rebuilder executes one recovery.Rebuild, piece by piece. The store publishes the fragment only
// with its last piece, and every chunk is verified against the version's own checksum seed.
type rebuilder struct {
	*recovery.Rebuild
	worker     *worker
	assignment *protocol.Assignment
}

// getPriority returns the number of surviving indexes. A planned move has only one source, and
// goes last.
func (r *rebuilder) getPriority() int {
	indexes := protocol.FindIndexes(r.Sources)
	if indexes.Count() < protocol.DataFragmentCount {
		return protocol.SlotCount
	}
	return indexes.Count()
}

func (r *rebuilder) run() error {
	s := r.worker.service
	local, err := r.worker.GetKey(r.Key)
	if err != nil || local.Confirmed.Version.Compare(r.State.ID.Version) > 0 {
		return err // An overwrite has made the fragment, or its verification, pointless.
	}
	if err := s.diskBreaker.check(s.Timing.GetRecoveryInterval()); err != nil {
		return err
	}
	layout := erasure.NewLayout(r.State.Marker)
	pieceLength := min(layout.GetFragmentSize(), maxPieceLength)
	memory := pieceLength + protocol.SlotCount*min(pieceLength, maxFetchedStripes*erasure.MaxChunkLength)
	grant, err := s.scheduler.Acquire(s.ctx, background.Task{Class: background.ClassTransfer, Priority: r.getPriority(), MemoryBytes: int(memory)})
	if err != nil {
		return err
	}
	defer grant.Release()
	s.refreshSlowdown()
	sources := r.openSources(&layout)
	defer sources.close()
	piece := protocol.Upload{Data: make([]byte, 0, pieceLength), More: true}
	for stripe := range layout.Stripes() {
		if len(piece.Data)+stripe.GetStoredLength() > maxPieceLength {
			if err := r.landPiece(&piece); err != nil {
				return err
			}
			if err := grant.Renew(s.ctx); err != nil {
				return err
			}
			piece.Offset, piece.Data = stripe.FragmentOffset, piece.Data[:0]
		}
		fetched, err := sources.fetchNextStripe()
		if err == nil && !r.VerifyOnly {
			piece.Data, err = fetched.AppendChunk(piece.Data, r.Index)
		}
		if err != nil {
			return r.classifyFailure(err)
		}
	}
	if piece.More = false; r.VerifyOnly {
		return nil
	}
	if err := r.landPiece(&piece); err != nil {
		return err
	}
	s.metrics.rebuiltFragmentCount.Add(1)
	return nil
}

// landPiece is admitted in the current epoch, because an additional fragment is harmless in any.
func (r *rebuilder) landPiece(piece *protocol.Upload) error {
	w, s, waiter := r.worker, r.worker.service, engine.NewWaiter()
	land := protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: r.State.ID.Version.ID, Index: r.Index, Landed: w.Now()}}
	err := waiter.Wait(s.Server.SubmitInEpoch(w.id, w.GetPartition().Assignment.Epoch, func() error {
		return s.store.Submit(r.Key, w.id, &land, piece, waiter)
	}))
	if s.diskBreaker.record(err); err == nil {
		s.metrics.rebuiltBytes.Add(int64(len(piece.Data)))
	}
	return err
}

// classifyFailure keeps a planned move from skipping a fragment whose holder is only unavailable, as it
// would after protocol.ErrFewFragments.
func (r *rebuilder) classifyFailure(err error) error {
	if _, isHolder := r.assignment.FindSlot(r.worker.service.Node); !isHolder && errors.Is(err, fetch.ErrSourceUnavailable) {
		return fetch.ErrSourceUnavailable
	}
	return err
}
