package engine

import (
	"errors"
	"strings"
	"sync"

	"github.com/google/btree"

	"ecstore/internal/base/codec"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/statelog"
)

// unindexedKeys holds the keys of one generation that the index lacks, or has in the other table. They
// are sorted only when an iterator needs them.
type unindexedKeys struct {
	// keys has each key after its length, so that the garbage collector has nothing to scan. A key can occur more than
	// once. It is only appended to, under Store.mutex.
	keys []byte

	// mutex guards sorted, which holds the keys in the first sortedBytes.
	mutex       sync.Mutex
	sorted      *btree.BTreeG[string]
	sortedBytes int
}

func (u *unindexedKeys) addKey(key string) { u.keys = codec.AppendString(u.keys, key) }

// sortKeys takes a value of u.keys, and returns a tree with at least those keys.
func (u *unindexedKeys) sortKeys(keys []byte) *btree.BTreeG[string] {
	const degree = 16
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.sorted == nil {
		u.sorted = btree.NewOrderedG[string](degree)
	}
	// The keys are copied, because an alias would keep each outgrown array of u.keys.
	for reader := codec.NewReader(keys[min(u.sortedBytes, len(keys)):]); reader.Len() != 0; {
		u.sorted.ReplaceOrInsert(reader.ReadString(diskformat.MaxKeyLength))
	}
	u.sortedBytes = max(u.sortedBytes, len(keys))
	return u.sorted.Clone()
}

// KeyIterator visits keys in byte order. It sees every change applied before it was created, and
// possibly later ones. It is for one goroutine, and must be closed before the store is.
type KeyIterator struct {
	store         *Store
	isListingOnly bool
	// tables has one iterator per state table, all of the same snapshot.
	tables []*indexdb.Iterator
	// unindexed holds the keys that the snapshot may lack or have in another table.
	unindexed []*btree.BTreeG[string]
	// lowerBound is the least key that Next may return.
	lowerBound string
	seekKey    []byte
	err        error
	// view and slice serve PeekKey and ViewKey, which pause so that a scan leaves its processor to requests.
	view  ViewBuffer
	slice timeSlice
}

// NewKeyIterator returns an iterator whose first key is the least one at or after start.
func (s *Store) NewKeyIterator(start string) (*KeyIterator, error) {
	return s.newKeyIterator(start, indexdb.TableListable, indexdb.TableUnlisted)
}

// NewListingIterator is NewKeyIterator for the keys with KeyState.IsListed. It does not pay for
// skipping the others.
func (s *Store) NewListingIterator(start string) (*KeyIterator, error) {
	return s.newKeyIterator(start, indexdb.TableListable)
}

func (s *Store) newKeyIterator(start string, tables ...byte) (*KeyIterator, error) {
	i := &KeyIterator{store: s, isListingOnly: len(tables) == 1, slice: s.beginTimeSlice()}
	s.mutex.Lock()
	unindexed := map[*unindexedKeys][]byte{s.checkpointer.dirty.unindexed: s.checkpointer.dirty.unindexed.keys}
	if c := s.checkpointer.unfinished; c != nil {
		unindexed[c.unindexed] = c.unindexed.keys
	}
	for _, table := range tables {
		var iterator *indexdb.Iterator
		iterator, i.err = s.index.NewIterator([]byte{table}, []byte{table + 1})
		if i.err != nil {
			break
		}
		iterator.Table = table
		i.tables = append(i.tables, iterator)
	}
	s.mutex.Unlock()
	if i.err != nil {
		return nil, i.Close()
	}
	for set, keys := range unindexed {
		if len(keys) != 0 {
			i.unindexed = append(i.unindexed, set.sortKeys(keys))
		}
	}
	i.Seek(start)
	return i, nil
}

// Seek makes the next key the least one at or after start.
func (i *KeyIterator) Seek(start string) {
	indexKey := indexdb.AppendKey(i.seekKey[:0], 0, start)
	// An iterator is at its least key at or after lowerBound, so a short forward seek may not move it.
	isForward := i.lowerBound != "" && start >= i.lowerBound
	i.lowerBound, i.seekKey = start, indexKey
	for _, iterator := range i.tables {
		i.err = errors.Join(i.err, iterator.GetError())
		if i.err == nil {
			indexKey[0] = iterator.Table
			if !isForward || iterator.Valid() && string(iterator.Key()) < string(indexKey) {
				iterator.SeekGE(indexKey)
			}
		}
	}
}

// Next returns the next key, or false at the end or after an error, which Close returns.
func (i *KeyIterator) Next() (Item, bool) {
	for key, isFound := i.NextKey(); isFound; key, isFound = i.NextKey() {
		if item, isVisible := i.ReadItem(key); isVisible {
			return item, true
		}
	}
	return Item{}, false
}

// NextKey is Next without the read of the state, so it can also return a key that Next skips.
func (i *KeyIterator) NextKey() (string, bool) {
	key, isFound := i.findLeastKey()
	if !isFound || i.err != nil {
		return "", false
	}
	i.lowerBound = key + "\x00"
	for _, iterator := range i.tables {
		if iterator.Valid() && string(iterator.Key()[1:]) == key {
			iterator.Next()
		}
	}
	return key, true
}

// ReadItem takes any key. It returns false for a key that Next skips, and after an error.
func (i *KeyIterator) ReadItem(key string) (Item, bool) {
	if i.err != nil {
		return Item{}, false
	}
	item, summary, err := i.store.readItem(strings.Clone(key))
	i.err = err
	return item, err == nil && i.isVisible(summary)
}

func (i *KeyIterator) isVisible(summary statelog.Summary) bool {
	return summary.Exists() && (summary.IsListable || !i.isListingOnly)
}

func (i *KeyIterator) findLeastKey() (key string, isFound bool) {
	for _, tree := range i.unindexed {
		tree.AscendGreaterOrEqual(i.lowerBound, func(first string) bool {
			if !isFound || first < key {
				key, isFound = first, true
			}
			return false
		})
	}
	for _, iterator := range i.tables {
		if !iterator.Valid() {
			i.err = errors.Join(i.err, iterator.GetError())
		} else if !isFound || string(iterator.Key()[1:]) < key {
			key, isFound = string(iterator.Key()[1:]), true
		}
	}
	return key, isFound
}

// Close releases the iterator, and returns the error that ended the iteration, if any.
func (i *KeyIterator) Close() error {
	for _, iterator := range i.tables {
		if err := iterator.Close(); i.err == nil {
			i.err = err
		}
	}
	i.tables = nil
	return i.err
}
