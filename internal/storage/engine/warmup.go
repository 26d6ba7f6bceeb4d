package engine

import (
	"runtime"

	"ecstore/internal/base/buffer"
)

// minWarmupKeyCount keys take long enough to load one request at a time that reading ahead pays.
const minWarmupKeyCount = 10_000

// warmCache reads the index into the encoded cache after Open, if it fits. A key costs far less in
// this sequential read than in the lookup of its first request.
func (s *Store) warmCache() {
	keyCount := s.GetStats().KeyCount
	if keyCount < minWarmupKeyCount || keyCount > int64(len(s.cache.memory)/typicalEncodedBytes) {
		return
	}
	for start := []byte{tableListable}; start != nil && !s.isClosed.Load(); {
		var err error
		if start, err = s.warmPage(start); err != nil {
			s.logFailure("cannot warm the cache", err)
			return
		}
		runtime.Gosched()
	}
}

// warmPage returns the index key at which to continue, or nil.
func (s *Store) warmPage(start []byte) (next []byte, _ error) {
	const pageLength = 1024
	durable := s.getDurableGeneration()
	iterator, err := s.index.newIterator(start, []byte{tableListable + 1})
	if err != nil {
		return nil, err
	}
	iterator.First()
	for count := 0; count < pageLength && iterator.Valid(); count++ {
		key := buffer.AliasString(iterator.Key()[1:])
		shard, hash := s.cache.findShard(key)
		shard.mutex.Lock()
		// The value is current by the argument of loadEntry.
		isCurrent := durable == s.getDurableGeneration()
		if isCurrent && shard.table.find(hash, key) == nil {
			s.cache.putEncoded(shard, hash, key, iterator.Value())
		}
		shard.mutex.Unlock()
		if !isCurrent {
			break
		}
		iterator.Next()
	}
	if iterator.Valid() {
		next = append(next, iterator.Key()...)
	}
	return next, iterator.close()
}
