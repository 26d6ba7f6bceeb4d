package repair

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// maxPieceLength bounds the bytes that a rebuild holds of each fragment.
	maxPieceLength = 4 * (erasure.MaxChunkLength + erasure.ChecksumLength)
	// requestCost is what each request is charged to the pacer beyond its bytes, because the cost of
	// a small fragment is mostly its request.
	requestCost = 2 << 10
)

// errSourceUnavailable marks a failed fetch that says nothing about the fragment, so a retry may succeed.
var errSourceUnavailable = errors.New("the source is unavailable")

// RebuildFragments implements recovery.Host. The semaphore is shared by all partitions, so the server
// as a whole rebuilds the least redundant versions first.
func (w *worker) RebuildFragments(assignment *protocol.Assignment, rebuilds []recovery.Rebuild) {
	s := w.service
	var pending sync.WaitGroup
	for i := range rebuilds {
		r := &rebuilder{worker: w, Rebuild: &rebuilds[i], assignment: assignment, stream: protocol.StreamID(rand.Uint64() | 1)}
		if r.Err = s.rebuildSemaphore.acquire(s.ctx, r.getPriority()); r.Err == nil {
			pending.Go(func() {
				defer s.rebuildSemaphore.release()
				if r.Err = r.run(); r.Err != nil {
					s.metrics.failedRebuildCount.Add(1)
					r.Err = fmt.Errorf("rebuild fragment %d of key %q: %w", r.Index, r.Key, r.Err)
				}
			})
		}
	}
	pending.Wait()
}

// rebuilder executes one recovery.Rebuild, piece by piece. The store publishes the fragment only
// with its last piece, and every chunk is verified against the version's own checksum seed.
type rebuilder struct {
	*recovery.Rebuild
	worker     *worker
	assignment *protocol.Assignment
	stream     protocol.StreamID
	// sources holds the copies that have not failed, best first.
	sources []*source
}

// source is one copy of one fragment.
type source struct {
	node  protocol.NodeID
	index protocol.Slot
	// isStream says that the server has opened the fragment. Otherwise whole has it, once fetched.
	isStream bool
	whole    []byte
	// piece is the verified part of the fragment for the current piece, or nil.
	piece []byte
	err   error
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
	memory := protocol.SlotCount * min(layout.GetFragmentSize(), maxPieceLength)
	if err := s.rebuildMemory.Acquire(s.ctx, memory); err != nil {
		return err
	}
	defer s.rebuildMemory.Release(memory)
	r.listSources()
	defer r.closeStreams(slices.Clone(r.sources))
	var stripes []erasure.Stripe
	for stripe := range layout.Stripes() {
		if len(stripes) > 0 && stripe.FragmentOffset+int64(stripe.GetStoredLength())-stripes[0].FragmentOffset > maxPieceLength {
			if err := r.landPiece(stripes, true); err != nil {
				return err
			}
			stripes = stripes[:0]
		}
		stripes = append(stripes, stripe)
	}
	if err := r.landPiece(stripes, false); err != nil || r.VerifyOnly {
		return err
	}
	s.metrics.rebuiltFragmentCount.Add(1)
	return nil
}

// listSources puts copies of the fragment itself first, and spreads decoding over the other servers.
func (r *rebuilder) listSources() {
	for _, i := range rand.Perm(len(r.Sources)) {
		for index := range r.Sources[i].Indexes.All() {
			position := len(r.sources)
			if index == r.Index {
				position = 0
			}
			r.sources = slices.Insert(r.sources, position, &source{node: r.Sources[i].Node, index: index})
		}
	}
}

// selectSources returns one copy of the fragment, or else sources of DataFragmentCount distinct
// indexes, or else nil.
func (r *rebuilder) selectSources() (selected []*source) {
	var indexes protocol.SlotSet
	for _, candidate := range r.sources {
		if !indexes.Contains(candidate.index) {
			indexes.Add(candidate.index)
			selected = append(selected, candidate)
		}
		if candidate.index == r.Index && !r.VerifyOnly || len(selected) == protocol.DataFragmentCount {
			return selected
		}
	}
	return nil
}

// landPiece computes the chunks of consecutive stripes, and stores them.
func (r *rebuilder) landPiece(stripes []erasure.Stripe, more bool) error {
	selected, err := r.fetchPieces(stripes)
	if err != nil {
		return err
	}
	data := selected[0].piece
	if len(selected) > 1 && !r.VerifyOnly {
		if data, err = r.decodePiece(stripes, selected); err != nil {
			return err
		}
	}
	for _, used := range selected {
		used.piece = nil
	}
	if r.VerifyOnly {
		return nil
	}
	s, version := r.worker.service, r.State.ID.Version.ID
	land := protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: version, Index: r.Index, Landed: r.worker.Now()}}
	upload := protocol.Upload{Version: version, Index: r.Index, Offset: stripes[0].FragmentOffset, Data: data, More: more}
	err = s.store.Apply(r.Key, r.worker.id, &land, &upload)
	if s.diskBreaker.record(err); err != nil {
		return err
	}
	s.metrics.rebuiltBytes.Add(int64(len(data)))
	return nil
}

// fetchPieces returns enough sources with a verified piece. It replaces those that fail.
func (r *rebuilder) fetchPieces(stripes []erasure.Stripe) ([]*source, error) {
	s, last := r.worker.service, &stripes[len(stripes)-1]
	length := int(last.FragmentOffset-stripes[0].FragmentOffset) + last.GetStoredLength()
	var failures error
	for {
		selected := r.selectSources()
		if selected == nil {
			return nil, r.classifyFailures(failures)
		}
		missing := slices.DeleteFunc(slices.Clone(selected), func(candidate *source) bool { return candidate.piece != nil })
		if len(missing) == 0 {
			return selected, nil
		}
		if err := s.pacer.wait(s.ctx, len(missing)*(length+requestCost)); err != nil {
			return nil, err
		}
		var pending sync.WaitGroup
		for _, from := range missing {
			pending.Go(func() { from.piece, from.err = r.fetchPiece(from, stripes, length) })
		}
		pending.Wait()
		r.sources = slices.DeleteFunc(r.sources, func(candidate *source) bool {
			failures = errors.Join(failures, candidate.err)
			return candidate.err != nil
		})
	}
}

// classifyFailures returns the error of a rebuild that has run out of sources. A planned move skips a
// fragment on protocol.ErrFewFragments, and its holder later drops it, so the holder must have reported
// that it has no intact copy. The same goes for a handover, whose assignment names the previous holder.
func (r *rebuilder) classifyFailures(failures error) error {
	if _, isHolder := r.assignment.FindSlot(r.worker.service.Node); !isHolder && errors.Is(failures, errSourceUnavailable) {
		return failures
	}
	return errors.Join(protocol.ErrFewFragments, failures)
}

func (r *rebuilder) fetchPiece(from *source, stripes []erasure.Stripe, length int) ([]byte, error) {
	piece, err := r.readRange(from, stripes[0].FragmentOffset, length)
	if err != nil {
		return nil, fmt.Errorf("node %d: %w", from.node, err)
	}
	r.worker.service.metrics.fetchedBytes.Add(int64(len(piece)))
	for i := range stripes {
		if len(piece) != length || !stripes[i].VerifyChunk(from.index, getChunk(piece, stripes, i)) {
			return nil, fmt.Errorf("node %d: fragment %d is truncated or corrupt at offset=%d", from.node, from.index, stripes[i].FragmentOffset)
		}
	}
	return piece, nil
}

// getChunk returns the chunk of stripes[i], with its checksum, from the piece that covers stripes.
func getChunk(piece []byte, stripes []erasure.Stripe, i int) []byte {
	return piece[stripes[i].FragmentOffset-stripes[0].FragmentOffset:][:stripes[i].GetStoredLength()]
}

func (r *rebuilder) decodePiece(stripes []erasure.Stripe, selected []*source) ([]byte, error) {
	var output, chunks erasure.Chunks
	output[r.Index] = make([]byte, 0, len(selected[0].piece))
	for i := range stripes {
		var present protocol.SlotSet
		for _, from := range selected {
			chunks[from.index] = getChunk(from.piece, stripes, i)
			present.Add(from.index)
		}
		if err := stripes[i].Rebuild(&output, 1<<r.Index, &chunks, present); err != nil {
			return nil, err
		}
	}
	return output[r.Index], nil
}

// readRange returns up to length unverified bytes of a source.
func (r *rebuilder) readRange(from *source, offset int64, length int) ([]byte, error) {
	if !from.isStream && from.whole == nil {
		if err := r.openSource(from); err != nil {
			return nil, err
		}
	}
	if !from.isStream {
		rest := from.whole[min(offset, int64(len(from.whole))):]
		return rest[:min(length, len(rest))], nil
	}
	window := wire.StreamWindow{Stream: r.stream, Version: r.State.ID.Version.ID, Index: from.index, Offset: offset, Length: length}
	payload, err := r.callSource(from, wire.AppendStreamWindow(nil, window))
	if err != nil {
		return nil, err
	}
	reply, err := wire.DecodeStreamData(payload)
	if err == nil && reply.Status != protocol.StatusOK {
		err = fmt.Errorf("window at offset=%d: %w", offset, newStatusError(reply.Status))
	}
	return reply.Data, err
}

// openSource asks for the version by its ID, so an overwrite cannot change what arrives.
func (r *rebuilder) openSource(from *source) error {
	version := r.State.ID.Version.ID
	payload, err := r.callSource(from, wire.AppendRequest(nil, &protocol.Request{
		Kind: protocol.RequestRead, Partition: r.worker.id, Epoch: r.assignment.Epoch, Key: r.Key,
		Fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: version, Stream: r.stream},
	}))
	if err != nil {
		return err
	}
	var reply protocol.Reply
	if err := wire.DecodeReply(payload, &reply); err != nil {
		return err
	}
	if reply.Status != protocol.StatusOK {
		return newStatusError(reply.Status)
	}
	for _, fragment := range reply.Fragments {
		if fragment.Index == from.index && reply.FragmentVersion == version {
			from.whole, from.isStream = fragment.Data, len(fragment.Data) == 0
			return nil
		}
	}
	return fmt.Errorf("the reply lacks fragment %d", from.index)
}

// newStatusError counts a failure of the source's disk as permanent, so that such a disk can be drained.
// So is protocol.StatusNotHolder, which only a source without any record of the partition sends to a peer.
func newStatusError(status protocol.Status) error {
	if status == protocol.StatusFailed || status == protocol.StatusNotHolder {
		return fmt.Errorf("status=%s", status)
	}
	return fmt.Errorf("%w: status=%s", errSourceUnavailable, status)
}

func (r *rebuilder) callSource(from *source, message []byte) ([]byte, error) {
	s := r.worker.service
	payload, err := s.callPeer(from.node, rpc.Bytes(message), s.Timing.Deadline)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSourceUnavailable, err)
	}
	return payload, nil
}

func (r *rebuilder) closeStreams(sources []*source) {
	for _, from := range sources {
		if from.isStream {
			// A server that misses the message closes the stream after its idle timeout.
			_ = r.worker.service.cluster.GetNode(from.node).Peer.Notify(rpc.LaneRepair, rpc.Bytes(wire.AppendStreamClose(nil, r.stream)))
		}
	}
}
