package engine

import (
	"encoding/binary"
	"math"
	"unsafe"

	"ecstore/internal/base/prefetch"
)

const (
	// A bucket is one cache line of slots. A slot has a tag from the hash, which is 0 if the slot is
	// vacant, and the offset of a record in units of encodedAlignment, in 4 bytes each.
	slotBytes   = 8
	bucketBytes = prefetch.LineBytes
	// ringBytesPerBucket gives a bucket three typical records, so that 0.2% of the keys find it full.
	ringBytesPerBucket = 3 * typicalEncodedBytes
	// typicalEncodedBytes is the record of a tile with a few tags.
	typicalEncodedBytes = 256

	// A record begins with these fields. The key and the value follow.
	capacityOffset     = 0 // 2 bytes
	keyLengthOffset    = 2 // 2 bytes
	valueLengthOffset  = 4 // 2 bytes, 0 in a dead record
	slotIndexOffset    = 6 // 4 bytes
	encodedHeaderBytes = 10
	encodedAlignment   = 16
	// minEncodedBytes is the least memory that enables an encodedCache.
	minEncodedBytes = 4 << 10
	// minGarbageDivisor bounds the live records that are moved per record that is added.
	minGarbageDivisor = 16
)

// encodedCache keeps the evicted key states of one shard in their index encoding, which takes an
// eighth of the memory of an entry. A lookup may miss any key, but never returns a replaced value.
//
// Records are written to a ring. The oldest live ones are overwritten only if the ring has little
// garbage; otherwise they are moved. The zero encodedCache is disabled.
type encodedCache struct {
	buckets, ring []byte
	// The ring has records in [0, head) and older ones in [tail, end), and is unused elsewhere.
	head, tail, end int
	liveBytes       int
}

// newEncodedCache takes zeroed memory.
func newEncodedCache(memory []byte) encodedCache {
	if len(memory) < minEncodedBytes {
		return encodedCache{}
	}
	tableBytes := len(memory) / (ringBytesPerBucket + bucketBytes) * bucketBytes
	return encodedCache{buckets: memory[:tableBytes], ring: memory[tableBytes:]}
}

func getBucketOffset(hash uint64, tableBytes int) int {
	return int(uint64(uint32(hash/shardCount))*uint64(tableBytes/bucketBytes)>>32) * bucketBytes
}

func getTag(hash uint64) uint32 { return uint32(hash>>32) | 1 }

func readField(record []byte, offset int) int {
	return int(binary.LittleEndian.Uint16(record[offset:]))
}

func writeField(record []byte, offset, value int) {
	binary.LittleEndian.PutUint16(record[offset:], uint16(value))
}

func (c *encodedCache) getRecord(slotOffset int) []byte {
	return c.ring[int(binary.LittleEndian.Uint32(c.buckets[slotOffset+4:]))*encodedAlignment:]
}

// findTag returns the offset of the first slot from start to the end of its bucket that has tag, or -1.
func (c *encodedCache) findTag(start int, tag uint32) int {
	for offset := start; offset < start|(bucketBytes-1); offset += slotBytes {
		if binary.LittleEndian.Uint32(c.buckets[offset:]) == tag {
			return offset
		}
	}
	return -1
}

// findRecord returns nil for a miss. put keeps the tags of a bucket distinct.
func (c *encodedCache) findRecord(hash uint64) []byte {
	if c.liveBytes == 0 {
		return nil
	}
	slotOffset := c.findTag(getBucketOffset(hash, len(c.buckets)), getTag(hash))
	if slotOffset < 0 {
		return nil
	}
	return c.getRecord(slotOffset)
}

func (c *encodedCache) prefetchRecord(hash uint64) {
	if record := c.findRecord(hash); record != nil {
		prefetch.LoadRange(uintptr(unsafe.Pointer(unsafe.SliceData(record))), typicalEncodedBytes)
	}
}

// get returns nil for a miss. The value is valid until the next put.
func (c *encodedCache) get(hash uint64, key string) []byte {
	record := c.findRecord(hash)
	if record == nil || string(record[encodedHeaderBytes:][:readField(record, keyLengthOffset)]) != key {
		return nil
	}
	return record[encodedHeaderBytes+len(key):][:readField(record, valueLengthOffset)]
}

// put replaces the value of key with one that is not empty. It only removes the previous value if
// the new one is too large.
func (c *encodedCache) put(hash uint64, key string, value []byte) {
	if c.ring == nil {
		return
	}
	size, record := encodedHeaderBytes+len(key)+len(value), c.findRecord(hash)
	capacity := (size + encodedAlignment - 1) / encodedAlignment * encodedAlignment
	if record != nil {
		if previous := readField(record, capacityOffset); capacity > previous || 2*capacity < previous {
			c.removeRecord(record)
			record = nil
		}
	}
	if record == nil {
		if capacity > min(math.MaxUint16, len(c.ring)/2) {
			return
		}
		record = c.addRecord(hash, capacity)
	}
	writeField(record, keyLengthOffset, len(key))
	writeField(record, valueLengthOffset, len(value))
	copy(record[encodedHeaderBytes+copy(record[encodedHeaderBytes:], key):], value)
}

func getSlotOffset(record []byte) int {
	return int(binary.LittleEndian.Uint32(record[slotIndexOffset:])) * slotBytes
}

func (c *encodedCache) removeRecord(record []byte) {
	clear(c.buckets[getSlotOffset(record):][:slotBytes])
	writeField(record, valueLengthOffset, 0)
	c.liveBytes -= readField(record, capacityOffset)
}

// addRecord returns a record whose lengths the caller must set.
func (c *encodedCache) addRecord(hash uint64, capacity int) []byte {
	c.freeSpace(capacity)
	bucketOffset := getBucketOffset(hash, len(c.buckets))
	slotOffset := c.findTag(bucketOffset, 0)
	if slotOffset < 0 {
		slotOffset = bucketOffset + c.head/encodedAlignment*slotBytes%bucketBytes
		c.removeRecord(c.getRecord(slotOffset))
	}
	record := c.ring[c.head:]
	writeField(record, capacityOffset, capacity)
	binary.LittleEndian.PutUint32(record[slotIndexOffset:], uint32(slotOffset/slotBytes))
	binary.LittleEndian.PutUint32(c.buckets[slotOffset:], getTag(hash))
	c.liveBytes += capacity
	c.linkHead()
	return record
}

// linkHead points the slot of the record at c.head to it, and advances c.head.
func (c *encodedCache) linkHead() {
	record := c.ring[c.head:]
	binary.LittleEndian.PutUint32(c.buckets[getSlotOffset(record)+4:], uint32(c.head/encodedAlignment))
	c.head += readField(record, capacityOffset)
}

// freeSpace makes byteCount bytes at c.head unused.
func (c *encodedCache) freeSpace(byteCount int) {
	for c.tail-c.head < byteCount {
		if c.tail >= c.end {
			if c.tail = len(c.ring); c.tail-c.head < byteCount {
				c.head, c.tail, c.end = 0, 0, c.head
			}
			continue
		}
		record := c.ring[c.tail:]
		record = record[:readField(record, capacityOffset)]
		switch c.tail += len(record); {
		case readField(record, valueLengthOffset) == 0:
		case c.liveBytes+byteCount > len(c.ring)-len(c.ring)/minGarbageDivisor:
			c.removeRecord(record)
		default:
			copy(c.ring[c.head:], record)
			c.linkHead()
		}
	}
}
