package engine

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/logrecord"
)

// PutRecord sets a named record, in order with mutations, like Submit. An empty value deletes it.
// All named records are kept in memory.
func (s *Store) PutRecord(name string, value []byte, completion Completion) error {
	if len(name) > diskformat.MaxKeyLength || len(value) > MaxRecordBytes {
		return fmt.Errorf("%w: name_length=%d (limit %d), value_length=%d (limit %d)",
			ErrInvalid, len(name), diskformat.MaxKeyLength, len(value), MaxRecordBytes)
	}
	o := newOperation(len(name) + len(value))
	o.Kind, o.Key, o.Data, o.completion = logrecord.KindNamed, name, value, completion
	return s.enqueue(o, controlQueueBytes)
}

// GetRecord returns the durable value of a named record, or nil. The caller must not modify it.
func (s *Store) GetRecord(name string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.named[name]
}

// ListRecords yields the named records whose name has prefix, in byte order.
func (s *Store) ListRecords(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		matching := make(map[string][]byte)
		s.mutex.Lock()
		for name, value := range s.named {
			if strings.HasPrefix(name, prefix) {
				matching[name] = value
			}
		}
		s.mutex.Unlock()
		for _, name := range slices.Sorted(maps.Keys(matching)) {
			if !yield(name, matching[name]) {
				return
			}
		}
	}
}

// setNamedRecord requires Store.mutex.
func (s *Store) setNamedRecord(name string, value []byte) {
	name = strings.Clone(name)
	s.named[name] = bytes.Clone(value)
	if len(value) == 0 {
		delete(s.named, name)
	}
	s.checkpointer.dirty.named[name] = struct{}{}
	s.checkpointer.scheduleCheckpoint()
}
