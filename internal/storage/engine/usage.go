package engine

import (
	"encoding/binary"
	"strings"
	"unique"

	"ecstore/internal/base/codec"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
)

// usageCounter counts the visible objects among the keys in one partition that share their prefix, which
// ends with the first slash. It is guarded by Store.mutex.
type usageCounter struct {
	partition *partitionState
	// prefix is shared by the partitions, which keeps it in the CPU cache.
	prefix                 unique.Handle[string]
	objectCount, byteCount int64
	generation             generation
}

// objectUsage is a contribution to the usageCounter of a prefix, and to that of its promoted objects.
type objectUsage struct{ objectCount, byteCount, promotedObjectCount, promotedByteCount int64 }

// getObjectUsage takes a marker that may be nil.
func getObjectUsage(marker *protocol.Marker) objectUsage {
	if marker == nil || marker.Deleted || protocol.HasHiddenFlag(marker.Attributes) {
		return objectUsage{}
	}
	if protocol.HasPromotedFlag(marker.Attributes) {
		return objectUsage{1, marker.Size, 1, marker.Size}
	}
	return objectUsage{objectCount: 1, byteCount: marker.Size}
}

func (u objectUsage) subtract(other objectUsage) objectUsage {
	return objectUsage{
		u.objectCount - other.objectCount, u.byteCount - other.byteCount,
		u.promotedObjectCount - other.promotedObjectCount, u.promotedByteCount - other.promotedByteCount,
	}
}

// addUsage records a change of the marker of key. It requires Store.mutex, as do the next three functions.
func (s *Store) addUsage(p *partitionState, key string, delta objectUsage) {
	if delta == (objectUsage{}) {
		return
	}
	prefix := key[:strings.IndexByte(key, '/')+1]
	s.addToCounter(p.getUsageCounter(prefix), delta.objectCount, delta.byteCount)
	if delta.promotedObjectCount != 0 || delta.promotedByteCount != 0 {
		s.addToCounter(p.getUsageCounter(object.PromotedNamespace+prefix), delta.promotedObjectCount, delta.promotedByteCount)
	}
}

func (s *Store) addToCounter(counter *usageCounter, objectCount, byteCount int64) {
	counter.objectCount += objectCount
	counter.byteCount += byteCount
	if counter.generation != s.checkpointer.dirty.generation {
		counter.generation, s.checkpointer.dirty.usage = s.checkpointer.dirty.generation, append(s.checkpointer.dirty.usage, counter)
	}
}

func (p *partitionState) getUsageCounter(prefix string) *usageCounter {
	if p.recentUsage != nil && p.recentUsage.prefix.Value() == prefix {
		return p.recentUsage
	}
	counter := p.usage[prefix]
	if counter == nil {
		if p.usage == nil {
			p.usage = make(map[string]*usageCounter)
		}
		counter = &usageCounter{partition: p, prefix: unique.Make(prefix)}
		p.usage[counter.prefix.Value()] = counter
	}
	p.recentUsage = counter
	return counter
}

// putUsage adds counters to the batch, and removes the empty ones from their partitions.
func putUsage(b *indexdb.Batch, counters []*usageCounter) {
	var key, value []byte
	for _, counter := range counters {
		key = append(binary.BigEndian.AppendUint32(append(key[:0], indexdb.TableUsage), uint32(counter.partition.id)), counter.prefix.Value()...)
		value = value[:0]
		if counter.objectCount == 0 {
			delete(counter.partition.usage, counter.prefix.Value())
			counter.partition.recentUsage = nil
		} else {
			value = codec.AppendUvarint(codec.AppendUvarint(value, uint64(counter.objectCount)), uint64(counter.byteCount))
		}
		b.Put(key, value)
	}
}

func (op *opener) loadUsage() error {
	const partitionBytes = 4
	return op.store.index.VisitTable(indexdb.TableUsage, func(key, value []byte) error {
		reader := diskformat.NewReader(value)
		if len(key) < partitionBytes {
			reader.Fail("key_length=%d", len(key))
		} else {
			counter := op.store.getPartition(protocol.PartitionID(binary.BigEndian.Uint32(key))).getUsageCounter(string(key[partitionBytes:]))
			counter.objectCount, counter.byteCount = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
		}
		return diskio.FinishDecoding(&reader, "usage counter")
	})
}

// VisitUsage calls visit with the number and the total size of the objects in partition, for each prefix that
// ends with the first slash of their keys, and again for the promoted ones under object.PromotedNamespace. It does no I/O.
// visit must not block or call the store.
func (s *Store) VisitUsage(partition protocol.PartitionID, visit func(prefix string, objectCount, byteCount int64)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p := s.partitions[partition]; p != nil {
		for prefix, counter := range p.usage {
			if counter.objectCount > 0 {
				visit(prefix, counter.objectCount, counter.byteCount)
			}
		}
	}
}
