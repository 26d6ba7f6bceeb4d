package engine

import (
	"errors"
	"fmt"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/statelog"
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
		return errors.Join(fmt.Errorf("convert the index: %w", err), s.fs.RemoveAll(s.states.Log.Path))
	}
	if err := writeFormat(s.root, s.GetFormat()); err != nil {
		return err
	}
	batch := indexdb.Batch{ClearedTables: []byte{formerTableBootCode, formerTableFeed, formerTableListable, formerTableUnlisted}}
	putUsage(&batch, s.checkpointer.dirty.usage)
	header.states = &s.states.Committed
	batch.Put([]byte{indexdb.TableCheckpoint}, header.encode())
	return s.index.Write(&batch)
}

func (op *opener) copyFormerStates() error {
	s := op.store
	x := s.states
	if err := errors.Join(s.fs.RemoveAll(x.Log.Path), diskio.CreateDirectory(s.fs, x.Log.Path), s.index.MakeWritable()); err != nil {
		return err
	}
	err := s.index.VisitNumericTable(formerTableBootCode, func(code uint64, value *diskformat.Reader) {
		if uint64(x.Log.Boots.AssignCode(protocol.BootID(value.ReadUint64()))) != code {
			value.Fail("boot_code=%d is out of sequence", code)
		}
	})
	if err != nil {
		return err
	}
	loader := s.newStateLoader()
	loader.ClearedTables = []byte{indexdb.TableListable, indexdb.TableUnlisted}
	var view ViewBuffer
	for _, table := range []byte{formerTableListable, formerTableUnlisted} {
		err := s.index.VisitTable(table, func(key, value []byte) error {
			summary, err := view.Decode(value, x.Log.Boots)
			if err != nil {
				return err
			}
			return loader.addState(buffer.AliasString(key), &view.State, summary)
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
	store          *Store
	states         statelog.Batch
	unwrittenBytes int64
}

func (s *Store) newStateLoader() *stateLoader {
	l := &stateLoader{store: s}
	l.states.Reset(s.states)
	return l
}

func (l *stateLoader) addState(key string, state *protocol.KeyState, summary statelog.Summary) error {
	s, resolved := l.store, l.store.ResolveKey(key)
	s.mutex.Lock()
	s.addUsage(s.getPartition(summary.Partition), key, getObjectUsage(state.State.Marker))
	stored, _ := s.states.PutState(&resolved, state, &summary, s.states.ComputeDigest(key, state), new(statelog.StoredState), true)
	s.mutex.Unlock()
	l.moveKey(key, new(statelog.Summary), &summary)
	l.unwrittenBytes += int64(stored.LiveBytes)
	if l.unwrittenBytes < s.options.SegmentBytes {
		return nil
	}
	return l.flush()
}

func (l *stateLoader) flush() error {
	l.store.mutex.Lock()
	l.states.Seal()
	l.store.mutex.Unlock()
	if err := l.states.Write(); err != nil {
		return err
	}
	if err := l.store.index.Write(&l.Batch); err != nil {
		return err
	}
	err := l.states.Commit()
	l.Batch, l.unwrittenBytes = indexdb.Batch{}, 0
	l.states.Reset(l.store.states)
	return err
}
