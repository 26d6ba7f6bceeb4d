package indexdb

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/storage/engine/diskio"
)

// Options configures an index. Every field is required.
type Options struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	Logger     *slog.Logger
	// OnDamage receives each error that shows the index to be corrupt.
	OnDamage func(error)
	// CheckDirectory precedes each write, because Pebble would create a missing directory again.
	CheckDirectory func() error
}

// New returns an index that is not yet open.
func New(options Options) *Index { return &Index{Options: options} }

// Index is the Pebble database that holds the last checkpoint, except for the key states. After a
// failed write the instance keeps serving reads, and the next write replaces it with a newly opened one.
type Index struct {
	Options

	// mutex guards current, which is nil after close. Only the checkpointer replaces it.
	mutex   sync.RWMutex
	Current *instance
	// replaced waits for the instances that are being closed.
	replaced sync.WaitGroup
	obsolete obsoleteTables
}

func (x *Index) acquire() (*instance, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.Current == nil {
		return nil, diskio.ErrClosed
	}
	x.Current.users.Add(1)
	return x.Current, nil
}

// replace makes next, which may be nil, the current instance.
func (x *Index) replace(next *instance) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if previous := x.Current; previous != nil {
		x.replaced.Go(func() {
			previous.close()
			x.obsolete.removeInstance(x.FS)
		})
	}
	x.Current = next
}

func (x *Index) Open(isReadOnly bool) error {
	instance, err := openInstance(x, isReadOnly)
	if err != nil {
		return fmt.Errorf("open the index: %w", err)
	}
	x.replace(instance)
	return nil
}

// IsReadOnly reports whether the index was opened read-only and has not been made writable since.
func (x *Index) IsReadOnly() bool { return x.Current.isReadOnly }

// MakeWritable replaces a read-only or fenced instance.
func (x *Index) MakeWritable() error {
	if err := x.CheckDirectory(); err != nil {
		return err
	}
	if x.Current.isReadOnly {
		x.Current.Fence(pebble.ErrReadOnly)
	}
	if x.Current.getFailure() == nil {
		return nil
	}
	return x.Open(false)
}

// Close waits for open iterators.
func (x *Index) Close() {
	x.replace(nil)
	x.replaced.Wait()
}

// Write applies batch atomically and durably. After an error it may or may
// not be on disk, so the caller must write the same batch again before any other.
func (x *Index) Write(batch *Batch) error {
	if err := x.MakeWritable(); err != nil {
		return err
	}
	return x.Current.write(batch)
}

// SetBusy is instance.setBusy.
func (x *Index) SetBusy(isBusy bool) {
	if instance, err := x.acquire(); err == nil {
		defer instance.users.Done()
		instance.setBusy(isBusy)
	}
}

// Get calls decode with the value of key, if it has one.
func (x *Index) Get(key []byte, decode func(value []byte) error) (isFound bool, err error) {
	instance, err := x.acquire()
	if err != nil {
		return false, err
	}
	defer instance.users.Done()
	value, closer, err := instance.DB.Get(key)
	if err == pebble.ErrNotFound {
		return false, nil
	}
	if err == nil {
		err = errors.Join(decode(value), closer.Close())
	}
	return err == nil, instance.classifyError(err)
}

// VisitTable calls visit with each key of table, less its first byte, and its value.
func (x *Index) VisitTable(table byte, visit func(key, value []byte) error) error {
	iterator, err := x.NewIterator([]byte{table}, []byte{table + 1})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Key()[1:], iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func (x *Index) GetDiskBytes() int64 {
	instance, err := x.acquire()
	if err != nil {
		return 0
	}
	defer instance.users.Done()
	return int64(instance.DB.Metrics().DiskSpaceUsage())
}

// Iterator is a snapshot of a key range. Creating it does no I/O.
type Iterator struct {
	*pebble.Iterator
	instance *instance
	Table    byte
}

func (x *Index) NewIterator(lowerBound, upperBound []byte) (*Iterator, error) {
	instance, err := x.acquire()
	if err != nil {
		return nil, err
	}
	iterator, err := instance.DB.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		instance.users.Done()
		return nil, err
	}
	return &Iterator{Iterator: iterator, instance: instance}, nil
}

func (i *Iterator) GetError() error { return i.instance.classifyError(i.Error()) }

// Close returns the error that ended the iteration, if any.
func (i *Iterator) Close() error {
	defer i.instance.users.Done()
	return i.instance.classifyError(i.Iterator.Close())
}
