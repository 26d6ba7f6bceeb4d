package store

import (
	"encoding/binary"
	"math"
)

const (
	// A bucket is one cache line of slots. A slot has a tag from the hash above a position.
	slotsPerBucket = 8
	bucketBytes    = 8 * slotsPerBucket
	positionBits   = 44
	// ringBytesPerSlot leaves buckets about half full with records of a typical 400 bytes.
	ringBytesPerSlot = 200

	// A record has its capacity, key length and value length in 2 bytes each, the key and the value.
	encodedHeaderBytes = 6
	// encodedAlignment is the unit of positions. The padding lets most values be replaced in place.
	encodedAlignment = 32
	// minEncodedBytes is the smallest byteLimit that enables an encodedCache.
	minEncodedBytes = 4 << 10
)

// encodedCache keeps the evicted key states of one shard in their index encoding, which takes a
// fifth of the memory of an entry. A lookup may miss any key, but never returns a replaced value.
//
// Records are appended to a ring, overwriting the oldest. The memory is outside the Go heap, where
// it would raise the garbage collector's goal by its size, and is mapped at the first put.
type encodedCache struct {
	byteLimit             int
	memory, buckets, ring []byte
	// end is the number of bytes ever appended, plus the ring length so that position 0 is invalid.
	end uint64
}

func (c *encodedCache) mapMemory() {
	if c.memory = mapAnonymous(c.byteLimit); c.memory == nil {
		return
	}
	tableBytes := c.byteLimit / (ringBytesPerSlot*slotsPerBucket + bucketBytes) * bucketBytes
	c.buckets, c.ring = c.memory[:tableBytes], c.memory[tableBytes:c.byteLimit/encodedAlignment*encodedAlignment]
	c.end = uint64(len(c.ring)) + encodedAlignment
}

// close releases the memory, and disables the cache.
func (c *encodedCache) close() {
	if c.memory != nil {
		unmapAnonymous(c.memory)
	}
	*c = encodedCache{}
}

func (c *encodedCache) getBucket(hash uint64) []byte {
	return c.buckets[int(hash/shardCount%uint64(len(c.buckets)/bucketBytes))*bucketBytes:][:bucketBytes]
}

func getSlotPosition(slot []byte) uint64 {
	return binary.LittleEndian.Uint64(slot) & (1<<positionBits - 1) * encodedAlignment
}

// findSlot returns the slot and the record of key, or else the oldest slot of its bucket and nil.
func (c *encodedCache) findSlot(hash uint64, key string) (slot, record []byte) {
	order := binary.LittleEndian
	for bucket := c.getBucket(hash); len(bucket) != 0; bucket = bucket[8:] {
		position := getSlotPosition(bucket)
		if order.Uint64(bucket)>>positionBits == hash>>positionBits && c.end-position <= uint64(len(c.ring)) {
			record = c.ring[position%uint64(len(c.ring)):]
			if string(record[encodedHeaderBytes:][:order.Uint16(record[2:])]) == key {
				return bucket[:8], record[:order.Uint16(record)]
			}
		}
		if slot == nil || position < getSlotPosition(slot) {
			slot = bucket[:8]
		}
	}
	return slot, nil
}

// get returns nil for a miss. The value is valid until the next put.
func (c *encodedCache) get(hash uint64, key string) []byte {
	if c.memory == nil {
		return nil
	}
	_, record := c.findSlot(hash, key)
	if record == nil {
		return nil
	}
	return record[encodedHeaderBytes+len(key):][:binary.LittleEndian.Uint16(record[4:])]
}

// put replaces the value of key. It only removes the previous value if the new one is too large.
func (c *encodedCache) put(hash uint64, key string, value []byte) {
	if c.memory == nil && c.byteLimit >= minEncodedBytes {
		c.mapMemory()
	}
	if c.memory == nil {
		return
	}
	order := binary.LittleEndian
	slot, record := c.findSlot(hash, key)
	if size := encodedHeaderBytes + len(key) + len(value); size > len(record) {
		capacity := (size + encodedAlignment - 1) / encodedAlignment * encodedAlignment
		if capacity > min(math.MaxUint16, len(c.ring)) {
			clear(slot)
			return
		}
		ringBytes := uint64(len(c.ring))
		if remaining := ringBytes - c.end%ringBytes; remaining < uint64(capacity) {
			c.end += remaining
		}
		order.PutUint64(slot, hash>>positionBits<<positionBits|c.end/encodedAlignment)
		record, c.end = c.ring[c.end%ringBytes:][:capacity], c.end+uint64(capacity)
		order.PutUint16(record, uint16(capacity))
		order.PutUint16(record[2:], uint16(len(key)))
		copy(record[encodedHeaderBytes:], key)
	}
	order.PutUint16(record[4:], uint16(len(value)))
	copy(record[encodedHeaderBytes+len(key):], value)
}
