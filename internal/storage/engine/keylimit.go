package engine

import (
	"fmt"

	"ecstore/internal/protocol"
)

const (
	// TableBytesPerKey bounds the memory of a growing key table.
	TableBytesPerKey = tableEntryBytes * 100 / resizedLoadPercent
	// Changes other than lands may exceed Options.MaxKeyCount by 1/keySlackDivisor of it. A store at its
	// limit therefore still accepts tombstones, and the markers that it needs to catch up.
	keySlackDivisor = 32
)

// refuseExcessKeys fails the prepared operations that would add a key beyond Options.MaxKeyCount. They
// get no record, so a replay needs no limit.
func (s *Store) refuseExcessKeys(operations []*operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keyCount, maxKeyCount := s.keyCounts[FilterAll], s.options.MaxKeyCount
	if keyCount+int64(len(operations)) <= maxKeyCount {
		return
	}
	added := make(map[*entry]bool)
	for _, o := range operations {
		if o.err != nil || o.entry == nil || o.entry.summary.exists() || added[o.entry] {
			continue
		}
		limit := maxKeyCount
		switch o.mutation.Kind {
		case protocol.MutationLand:
		case protocol.MutationConfirm, protocol.MutationDropFragment, protocol.MutationForget, protocol.MutationMarkDamaged:
			continue
		default:
			limit += maxKeyCount / keySlackDivisor
		}
		if keyCount+int64(len(added)) < limit {
			added[o.entry] = true
		} else {
			o.err = fmt.Errorf("%w: key_count=%d has reached max_key_count=%d, which bounds the memory of the key tables", ErrNoSpace, keyCount+int64(len(added)), maxKeyCount)
		}
	}
}
