package engine

import (
	"fmt"
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// TableBytesPerKey bounds the memory of a growing key table.
const TableBytesPerKey = statelog.TableBytesPerKey

const (
	// Changes other than lands may exceed Options.MaxKeyCount by 1/keySlackDivisor of it, so that a store at its limit
	// still accepts tombstones and deletion records. The keys of multipart uploads, which may overwrite an object, get as much again.
	keySlackDivisor = 32
	// catalogKeyAllowance is the number of records of the catalog beyond that, so that a store at its limit still accepts a revocation.
	catalogKeyAllowance = 1 << 16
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
		if o.err != nil || o.entry == nil || o.entry.summary.Exists() || added[o.entry] {
			continue
		}
		limit := maxKeyCount
		switch o.Mutation.Kind {
		case protocol.MutationLand:
			if o.mayLandDeletionRecord() {
				limit += maxKeyCount / keySlackDivisor
			}
		case protocol.MutationConfirm, protocol.MutationDropFragment, protocol.MutationForget, protocol.MutationMarkDamaged:
			continue
		default:
			limit += maxKeyCount / keySlackDivisor
		}
		if belongsToUpload(o.Key) {
			limit = maxKeyCount + 2*maxKeyCount/keySlackDivisor
		} else if object.IsCatalogKey(o.Key) {
			limit = maxKeyCount + 2*maxKeyCount/keySlackDivisor + catalogKeyAllowance
		}
		if o.isRequired || keyCount+int64(len(added)) < limit {
			added[o.entry] = true
		} else {
			o.err = fmt.Errorf("%w: key_count=%d has reached max_key_count=%d, which bounds the memory of the key tables", ErrNoSpace, keyCount+int64(len(added)), maxKeyCount)
		}
	}
}

// belongsToUpload reports whether key is that of the record or of a part of a multipart upload.
func belongsToUpload(key string) bool {
	return strings.HasPrefix(key, object.UploadNamespace) || strings.HasPrefix(key, object.PartNamespace)
}
