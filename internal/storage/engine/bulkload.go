package engine

import (
	"errors"
	"fmt"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

// bulkGroupLength is the number of objects in one log group of BulkLoad.
const bulkGroupLength = 20_000

// BulkObject is one complete object as one server holds it.
type BulkObject struct {
	Partition protocol.PartitionID
	State     protocol.State
	// Data is the fragment of the server's slot, Home. It need only be valid until the next object.
	Home protocol.Slot
	Data []byte
}

// BulkSource generates the objects with the indexes from 0 to Count-1, in ascending order of key.
type BulkSource struct {
	Count     int
	GetKey    func(index int) string
	GetObject func(index int, key string) BulkObject
}

// BulkLoad creates a store with the files that complete writes of the objects of
// source would leave, for measurements at scale. It bypasses the committer and writes the index in
// key order, which is many times faster. After a failure the directory must be deleted.
func BulkLoad(options Options, source BulkSource) (err error) {
	s, err := openStopped(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if !s.recovery.IsNew {
		return fmt.Errorf("%w: directory=%q already holds a store", ErrInvalid, options.Directory)
	}
	loader := s.newStateLoader()
	for first := 0; first < source.Count; first += bulkGroupLength {
		if err := s.loadGroup(&source, first, loader); err != nil {
			return err
		}
	}
	return loader.flush()
}

// loadGroup writes the fragments and key states from index first.
func (s *Store) loadGroup(source *BulkSource, first int, loader *stateLoader) error {
	var operations []*operation
	for index := first; index < min(first+bulkGroupLength, source.Count); index++ {
		key := source.GetKey(index)
		object, o := source.GetObject(index, key), newOperation(0)
		fragment := protocol.Fragment{Version: object.State.ID.Version.ID, Index: object.Home, Size: int64(len(object.Data))}
		o.Record = logrecord.Record{Kind: logrecord.KindFragment, Key: key, Partition: object.Partition, Data: object.Data}
		o.Mutation = protocol.Mutation{Kind: protocol.MutationLand, Fragment: fragment, State: object.State}
		o.encoded, operations = o.Encode(o.encoded), append(operations, o)
	}
	if err := s.committer.appendGroup(nil, operations); err != nil {
		return err
	}
	for _, o := range operations {
		s.sequence++
		s.space.addLiveRecord(o.location)
		land := &o.Mutation
		land.Fragment.Location = o.location
		var state protocol.KeyState
		state.Apply(land, nil)
		state.Apply(&protocol.Mutation{Kind: protocol.MutationCommit, State: land.State}, nil)
		state.Apply(&protocol.Mutation{Kind: protocol.MutationConfirm, Confirmed: land.State.ID, Complete: true, Home: land.Fragment.Index}, nil)
		summary, p := statelog.SummarizeState(&state, o.Partition, s.sequence), s.getPartition(o.Partition)
		s.countKey(p, &summary, 1)
		p.lastSequence = s.sequence
		if err := loader.addState(o.Key, &state, summary); err != nil {
			return err
		}
		s.releaseOperation(o)
	}
	s.advancePosition(logrecord.Position{Segment: s.committer.log.active.id, Offset: s.committer.log.offset})
	if int64(s.committer.log.offset) >= s.options.SegmentBytes {
		s.sealSegment(&s.committer.log)
	}
	return nil
}
