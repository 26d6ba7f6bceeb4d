package engine

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

const (
	maxLoadConcurrency = 16
	// loadsPerGoroutine keeps a few reads on one goroutine. On a congested disk each concurrent
	// read delays those of clients, so only a long backlog gets more than one.
	loadsPerGoroutine, congestedLoadsPerGoroutine = 4, 32
)

// prepareOperations pins everything that applying operations needs. An operation for which that
// fails gets an error and no record, so the log holds only changes that memory has too.
func (s *Store) prepareOperations(operations []*operation) {
	var misses []*operation
	for _, o := range operations {
		if o.entry == nil && o.HasKeyState() {
			o.entry = s.tryPinEntry(new(s.ResolveKey(o.Key)))
		}
		if (o.entry == nil && o.HasKeyState()) || o.BelongsToBlob() {
			misses = append(misses, o)
		}
	}
	if len(misses) != 0 {
		s.loadMisses(misses)
	}
}

func (s *Store) loadMisses(misses []*operation) {
	s.committer.task.RunBlocking(func() {
		s.runLoads(len(misses), func(index int) { misses[index].err = s.loadDependencies(misses[index]) })
	})
}

func (s *Store) loadDependencies(o *operation) (err error) {
	if o.entry == nil && o.HasKeyState() {
		if o.entry, err = s.pinEntry(o.Key); err != nil {
			return err
		}
	}
	switch {
	case s.isRebuilding():
	case o.BelongsToBlob() && (o.PieceOffset != 0 || o.IsMove()):
		// A blob that does not exist yet may be begun by an earlier piece of the same group.
		_, err = s.pinBlobFor(o, o.BlobID)
		if errors.Is(err, ErrNotFound) {
			return nil
		}
	case o.Kind == logrecord.KindComposition:
		if o.sources != nil {
			if err = s.resolveSources(o); err != nil {
				return err
			}
		}
		for _, child := range o.Children {
			if _, err = s.pinBlobFor(o, child.GetBlobID()); err != nil {
				return err
			}
		}
	}
	return err
}

func (s *Store) pinBlobFor(o *operation, id logrecord.BlobID) (*blob, error) {
	b, err := s.pinBlob(id)
	if err == nil {
		o.blobs = append(o.blobs, b)
	}
	return b, err
}

// resolveSources encodes the composition o with the blobs of its sources, so that a replay does not
// depend on the source keys.
func (s *Store) resolveSources(o *operation) error {
	fragments, errs := make([]protocol.Fragment, len(o.sources)), make([]error, len(o.sources))
	s.runLoads(len(o.sources), func(index int) {
		fragments[index], errs[index] = s.findSource(o.sources[index], o.Mutation.Fragment.Index)
	})
	for index := range fragments {
		err := errs[index]
		if err == nil {
			o.Children, err = s.appendChildren(o.Children, &fragments[index])
		}
		if err != nil {
			return err
		}
	}
	// o.Key aliases o.encoded, so the new encoding needs another buffer.
	o.encoded = o.Encode(make([]byte, 0, cap(o.encoded)))
	return nil
}

func (s *Store) findSource(source protocol.Source, index protocol.Slot) (protocol.Fragment, error) {
	state, err := s.GetState(source.Key)
	if err != nil {
		return protocol.Fragment{}, err
	}
	fragments := s.AppendFragments(nil, source.Key, &state, source.Version)
	position := slices.IndexFunc(fragments, func(f protocol.Fragment) bool { return f.Index == index })
	if position < 0 {
		return protocol.Fragment{}, fmt.Errorf("%w: source_key=%q version=%x index=%d", ErrNotFound, source.Key, source.Version, index)
	}
	if fragments[position].IsDamaged {
		return protocol.Fragment{}, fmt.Errorf("%w: source_key=%q index=%d is marked as damaged", ErrCorrupt, source.Key, index)
	}
	return fragments[position], nil
}

// runLoads calls run concurrently for each index below count, and returns when all calls have.
func (s *Store) runLoads(count int, run func(index int)) {
	goroutineCount := count / loadsPerGoroutine
	if s.committer.pacer.isCongested.Load() {
		goroutineCount = count / congestedLoadsPerGoroutine
	}
	var next atomic.Int64
	runRemaining := func() {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			run(index)
		}
	}
	var group sync.WaitGroup
	for range min(goroutineCount, maxLoadConcurrency) - 1 {
		group.Go(runRemaining)
	}
	runRemaining()
	group.Wait()
}
