package engine

import (
	"errors"
	"fmt"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
)

// The tables of an index that holds the key states itself, as the previous release wrote it.
const (
	formerTableBootCode = 'd'
	formerTableFeed     = 'f'
	formerTableListable = 'k'
	formerTableUnlisted = 'u'
)

// convertIndex moves the key states from the index to a new state log. Until it rewrites the format
// file it only adds what the previous release ignores, and until its last batch it starts over.
func (op *opener) convertIndex(header *checkpointRecord) error {
	s := op.store
	s.options.Logger.Info("converting the index", "directory", s.options.Directory, "key_count", s.keyCounts[FilterAll])
	if err := op.copyFormerStates(); err != nil {
		return errors.Join(fmt.Errorf("convert the index: %w", err), s.fs.RemoveAll(s.states.log.path))
	}
	if err := s.root.writeFormat(s.GetFormat()); err != nil {
		return err
	}
	batch := indexBatch{clearedTables: []byte{formerTableBootCode, formerTableFeed, formerTableListable, formerTableUnlisted}}
	batch.putUsage(s.checkpointer.dirty.usage)
	header.states = &s.states.committed
	batch.put([]byte{tableCheckpoint}, header.encode())
	return s.index.write(&batch)
}

func (op *opener) copyFormerStates() error {
	s := op.store
	x := s.states
	if err := errors.Join(s.fs.RemoveAll(x.log.path), createDirectory(s.fs, x.log.path), s.index.makeWritable()); err != nil {
		return err
	}
	err := s.index.visitNumericTable(formerTableBootCode, func(code uint64, value *diskformat.Reader) {
		if uint64(x.log.boots.assignCode(protocol.BootID(value.ReadUint64()))) != code {
			value.Fail("boot_code=%d is out of sequence", code)
		}
	})
	if err != nil {
		return err
	}
	loader := s.newStateLoader()
	loader.clearedTables = []byte{tableListable, tableUnlisted}
	var view ViewBuffer
	for _, table := range []byte{formerTableListable, formerTableUnlisted} {
		err := s.index.visitTable(table, func(key, value []byte) error {
			summary, err := view.decode(value, x.log.boots)
			if err != nil {
				return err
			}
			return loader.addState(buffer.AliasString(key), &view.state, summary)
		})
		if err != nil {
			return err
		}
	}
	return loader.flush()
}

// stateLoader adds new keys without the cache, while no checkpoint runs. The next checkpoint record commits them.
type stateLoader struct {
	keyBatch
	store *Store
}

func (s *Store) newStateLoader() *stateLoader {
	l := &stateLoader{keyBatch{states: new(stateBatch)}, s}
	l.states.reset(s.states)
	return l
}

func (l *stateLoader) addState(key string, state *protocol.KeyState, summary keySummary) error {
	l.store.replaceUsage(summary.partition, key, nil, state.State.Marker)
	l.putEntry(&entry{key: key, hash: l.store.states.hashKey(key), state: *state, summary: summary})
	if int64(len(l.states.data)) < l.store.options.SegmentBytes {
		return nil
	}
	return l.flush()
}

func (l *stateLoader) flush() error {
	if err := l.states.write(); err != nil {
		return err
	}
	if err := l.store.index.write(&l.indexBatch); err != nil {
		return err
	}
	err := l.states.publish(func(int) {})
	l.indexBatch = indexBatch{}
	l.states.reset(l.store.states)
	return err
}
