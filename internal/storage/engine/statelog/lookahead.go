package statelog

import (
	"ecstore/internal/base/buffer"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/logrecord"
)

// Lookahead prefetches for a compaction, which looks up the key of each record of one kind. Records of the log
// and of the state log begin alike.
type Lookahead struct {
	Index     *Index
	Kind      byte
	Alignment int
	// remainingCount records have been prefetched and not yet reached.
	remainingCount int
}

// Advance takes the unverified bytes from the current record on, once for each record.
func (l *Lookahead) Advance(data []byte) {
	l.remainingCount--
	if l.remainingCount > 0 {
		return
	}
	l.remainingCount = 0
	for keyCount := 0; keyCount < MaxPrefetchCount && len(data) > logrecord.HeaderBytes; l.remainingCount++ {
		length := int(logrecord.GetLength(data))
		if length <= logrecord.HeaderBytes || length > len(data) {
			return
		}
		if data[logrecord.HeaderBytes] == l.Kind {
			reader := diskformat.NewReader(data[logrecord.HeaderBytes+1 : length])
			key := l.Index.ResolveKey(buffer.AliasString(reader.ReadBytes(diskformat.MaxKeyLength)))
			key.PrefetchCandidates()
			keyCount++
		}
		data = data[min(len(data), (length+l.Alignment-1)&^(l.Alignment-1)):]
	}
}

// MaxPrefetchCount keys fit in the first-level cache together.
const MaxPrefetchCount = 32
