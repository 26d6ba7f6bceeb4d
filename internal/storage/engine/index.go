package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// indexOptions configures an index. Every field is required.
type indexOptions struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	Logger     *slog.Logger
	// OnDamage receives each error that shows the index to be corrupt.
	OnDamage func(error)
	// CheckDirectory precedes each write, because Pebble would create a missing directory again.
	CheckDirectory func() error
}

// newIndex returns an index that is not yet open.
func newIndex(options indexOptions) *index { return &index{indexOptions: options} }

// index is the Pebble database that holds the last checkpoint, except for the key states. After a
// failed write the instance keeps serving reads, and the next write replaces it with a newly opened one.
type index struct {
	indexOptions

	// mutex guards current, which is nil after close. Only the checkpointer replaces it.
	mutex   sync.RWMutex
	current *indexInstance
	// replaced waits for the instances that are being closed.
	replaced sync.WaitGroup
	obsolete obsoleteTables
}

func (x *index) acquire() (*indexInstance, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.current == nil {
		return nil, ErrClosed
	}
	x.current.users.Add(1)
	return x.current, nil
}

// replace makes next, which may be nil, the current instance.
func (x *index) replace(next *indexInstance) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if previous := x.current; previous != nil {
		x.replaced.Go(func() {
			previous.close()
			x.obsolete.removeInstance(x.FS)
		})
	}
	x.current = next
}

func (x *index) open(isReadOnly bool) error {
	instance, err := openIndexInstance(x, isReadOnly)
	if err != nil {
		return fmt.Errorf("open the index: %w", err)
	}
	x.replace(instance)
	return nil
}

// isReadOnly reports whether the index was opened read-only and has not been made writable since.
func (x *index) isReadOnly() bool { return x.current.isReadOnly }

// makeWritable replaces a read-only or fenced instance.
func (x *index) makeWritable() error {
	if err := x.CheckDirectory(); err != nil {
		return err
	}
	if x.current.isReadOnly {
		x.current.fence(pebble.ErrReadOnly)
	}
	if x.current.getFailure() == nil {
		return nil
	}
	return x.open(false)
}

// close waits for open iterators.
func (x *index) close() {
	x.replace(nil)
	x.replaced.Wait()
}

// write applies batch atomically and durably. After an error it may or may
// not be on disk, so the caller must write the same batch again before any other.
func (x *index) write(batch *indexBatch) error {
	if err := x.makeWritable(); err != nil {
		return err
	}
	return x.current.write(batch)
}

// setBusy is indexInstance.setBusy.
func (x *index) setBusy(isBusy bool) {
	if instance, err := x.acquire(); err == nil {
		defer instance.users.Done()
		instance.setBusy(isBusy)
	}
}

// get calls decode with the value of key, if it has one.
func (x *index) get(key []byte, decode func(value []byte) error) (isFound bool, err error) {
	instance, err := x.acquire()
	if err != nil {
		return false, err
	}
	defer instance.users.Done()
	value, closer, err := instance.db.Get(key)
	if err == pebble.ErrNotFound {
		return false, nil
	}
	if err == nil {
		err = errors.Join(decode(value), closer.Close())
	}
	return err == nil, instance.classifyError(err)
}

// getBlob returns a blob without references if there is none.
func (x *index) getBlob(id blobID) (*blob, error) {
	b := &blob{id: id}
	_, err := x.get(formatNumericKey(tableBlob, uint64(id)), func(value []byte) error { return decodeBlob(value, b) })
	return b, err
}

// visitTable calls visit with each key of table, less its first byte, and its value.
func (x *index) visitTable(table byte, visit func(key, value []byte) error) error {
	iterator, err := x.newIterator([]byte{table}, []byte{table + 1})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Key()[1:], iterator.Value())
	}
	return errors.Join(err, iterator.close())
}

func (x *index) getDiskBytes() int64 {
	instance, err := x.acquire()
	if err != nil {
		return 0
	}
	defer instance.users.Done()
	return int64(instance.db.Metrics().DiskSpaceUsage())
}

// indexIterator is a snapshot of a key range. Creating it does no I/O.
type indexIterator struct {
	*pebble.Iterator
	instance *indexInstance
	table    byte
}

func (x *index) newIterator(lowerBound, upperBound []byte) (*indexIterator, error) {
	instance, err := x.acquire()
	if err != nil {
		return nil, err
	}
	iterator, err := instance.db.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		instance.users.Done()
		return nil, err
	}
	return &indexIterator{Iterator: iterator, instance: instance}, nil
}

func (i *indexIterator) getError() error { return i.instance.classifyError(i.Error()) }

// close returns the error that ended the iteration, if any.
func (i *indexIterator) close() error {
	defer i.instance.users.Done()
	return i.instance.classifyError(i.Close())
}
