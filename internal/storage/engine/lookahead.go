package engine

import (
	"ecstore/internal/base/buffer"
	"ecstore/internal/storage/engine/diskformat"
)

// lookahead prefetches for a compaction, which looks up the key of each record of one kind. Records of the log
// and of the state log begin alike.
type lookahead struct {
	index *stateIndex
	// prefetchCache receives the hash of each key. It is nil if the compaction uses only the tables.
	prefetchCache func(hash uint64)
	kind          byte
	alignment     int
	// remainingCount records have been prefetched and not yet reached.
	remainingCount int
}

// advance takes the unverified bytes from the current record on, once for each record.
func (l *lookahead) advance(data []byte) {
	if l.remainingCount--; l.remainingCount > 0 {
		return
	}
	l.remainingCount = 0
	for keyCount := 0; keyCount < MaxPrefetchCount && len(data) > recordHeaderBytes; l.remainingCount++ {
		length := int(getRecordLength(data))
		if length <= recordHeaderBytes || length > len(data) {
			return
		}
		if data[recordHeaderBytes] == l.kind {
			reader := diskformat.NewReader(data[recordHeaderBytes+1 : length])
			key := buffer.AliasString(reader.ReadBytes(diskformat.MaxKeyLength))
			hash := l.index.hashKey(key)
			l.index.findTable(key).prefetchEntry(getFingerprint(hash))
			if l.prefetchCache != nil {
				l.prefetchCache(hash)
			}
			keyCount++
		}
		data = data[min(len(data), (length+l.alignment-1)&^(l.alignment-1)):]
	}
}
