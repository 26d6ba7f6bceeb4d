package engine

import (
	"errors"

	"github.com/google/btree"
)

// KeyIterator visits keys in byte order. It sees every change applied before it was created, and
// possibly later ones. It is for one goroutine, and must be closed before the store is.
type KeyIterator struct {
	store         *Store
	isListingOnly bool
	// tables has one iterator per state table, all of the same snapshot.
	tables []*indexIterator
	// unindexed holds the keys that the snapshot may lack or have in another table.
	unindexed *btree.BTreeG[string]
	// lowerBound is the least key that Next may return.
	lowerBound string
	err        error
}

// NewKeyIterator returns an iterator whose first key is the least one at or after start.
func (s *Store) NewKeyIterator(start string) (*KeyIterator, error) {
	return s.newKeyIterator(start, tableListable, tableUnlisted)
}

// NewListingIterator is NewKeyIterator for the keys with KeyState.IsListed. It does not pay for
// skipping the others.
func (s *Store) NewListingIterator(start string) (*KeyIterator, error) {
	return s.newKeyIterator(start, tableListable)
}

func (s *Store) newKeyIterator(start string, tables ...byte) (*KeyIterator, error) {
	i := &KeyIterator{store: s, isListingOnly: len(tables) == 1}
	s.mutex.Lock()
	i.unindexed = s.unindexed.Clone()
	for _, table := range tables {
		var iterator *indexIterator
		if iterator, i.err = s.index.newIterator([]byte{table}, []byte{table + 1}); i.err != nil {
			break
		}
		iterator.table = table
		i.tables = append(i.tables, iterator)
	}
	s.mutex.Unlock()
	if i.err != nil {
		return nil, i.Close()
	}
	i.Seek(start)
	return i, nil
}

// Seek makes the next key the least one at or after start.
func (i *KeyIterator) Seek(start string) {
	indexKey := appendStateKey(nil, 0, start)
	// An iterator is at its least key at or after lowerBound, so a short forward seek may not move it.
	isForward := i.lowerBound != "" && string(indexKey[1:]) >= i.lowerBound
	i.lowerBound = string(indexKey[1:])
	for _, iterator := range i.tables {
		if i.err = errors.Join(i.err, iterator.getError()); i.err == nil {
			if indexKey[0] = iterator.table; !isForward || iterator.Valid() && string(iterator.Key()) < string(indexKey) {
				iterator.SeekGE(indexKey)
			}
		}
	}
}

// Next returns the next key, or false at the end or after an error, which Close returns.
func (i *KeyIterator) Next() (Item, bool) {
	for i.err == nil {
		key, isFound := i.findLeastKey()
		if !isFound || i.err != nil {
			break
		}
		item, summary, err := i.store.readItem(key)
		i.lowerBound, i.err = key+"\x00", err
		for _, iterator := range i.tables {
			if iterator.Valid() && string(iterator.Key()[1:]) == key {
				iterator.Next()
			}
		}
		if err == nil && summary.exists() && (summary.isListable || !i.isListingOnly) {
			return item, true
		}
	}
	return Item{}, false
}

func (i *KeyIterator) findLeastKey() (key string, isFound bool) {
	i.unindexed.AscendGreaterOrEqual(i.lowerBound, func(first string) bool {
		key, isFound = first, true
		return false
	})
	for _, iterator := range i.tables {
		if !iterator.Valid() {
			i.err = errors.Join(i.err, iterator.getError())
		} else if !isFound || string(iterator.Key()[1:]) < key {
			key, isFound = string(iterator.Key()[1:]), true
		}
	}
	return key, isFound
}

// Close releases the iterator, and returns the error that ended the iteration, if any.
func (i *KeyIterator) Close() error {
	for _, iterator := range i.tables {
		if err := iterator.close(); i.err == nil {
			i.err = err
		}
	}
	i.tables = nil
	return i.err
}
