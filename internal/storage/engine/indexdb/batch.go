package indexdb

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"ecstore/internal/base/prefetch"
)

// keyWindowBytes of a key are compared as one integer.
const keyWindowBytes = 8

// Batch collects the changes of one atomic write of the index. It hands them to Pebble in key
// order, because the sort of Pebble has two cache misses per comparison.
type Batch struct {
	data    []byte
	records []batchRecord
	// ClearedTables lose all their keys before the records apply.
	ClearedTables []byte
}

// batchRecord is a key at offset in Batch.data, followed by its value.
type batchRecord struct {
	// window holds the bytes of the key that sortRecords is comparing.
	window uint64
	offset int
	// valueLength is -1 for a deletion.
	keyLength, valueLength int32
}

func (b *Batch) Set(key, value []byte) {
	b.records = append(b.records, batchRecord{offset: len(b.data), keyLength: int32(len(key)), valueLength: int32(len(value))})
	b.data = append(append(b.data, key...), value...)
}

// Put deletes key if value is empty.
func (b *Batch) Put(key, value []byte) {
	b.Set(key, value)
	if len(value) == 0 {
		b.records[len(b.records)-1].valueLength = -1
	}
}

func (b *Batch) getKey(r *batchRecord) []byte { return b.data[r.offset:][:r.keyLength] }

// sortRecords takes records whose keys share their first depth bytes. Equal keys keep their order.
func (b *Batch) sortRecords(records []batchRecord, depth int32) {
	for index := range records {
		var window [keyWindowBytes]byte
		copy(window[:], b.getKey(&records[index])[depth:])
		records[index].window = binary.BigEndian.Uint64(window[:])
	}
	end := depth + keyWindowBytes
	compare := func(x, y batchRecord) int {
		if x.window != y.window || min(x.keyLength, y.keyLength) > end {
			return cmp.Compare(x.window, y.window)
		}
		return cmp.Or(cmp.Compare(x.keyLength, y.keyLength), cmp.Compare(x.offset, y.offset))
	}
	slices.SortFunc(records, compare)
	for len(records) > 1 {
		count := 1
		for count < len(records) && compare(records[0], records[count]) == 0 {
			count++
		}
		if count > 1 {
			b.sortRecords(records[:count], end)
		}
		records = records[count:]
	}
}

// buildPebbleBatch returns a copy, because Pebble takes ownership of a large batch and the caller may retry.
func (b *Batch) buildPebbleBatch(db *pebble.DB) *pebble.Batch {
	const headerBytes, typicalRecordOverheadBytes, prefetchedRecordCount = 64, 4, 9
	b.sortRecords(b.records, 0)
	batch := db.NewBatchWithSize(headerBytes + len(b.data) + typicalRecordOverheadBytes*len(b.records))
	// A batch without an index returns no errors.
	for _, table := range b.ClearedTables {
		_ = batch.DeleteRange([]byte{table}, []byte{table + 1}, nil)
	}
	for index := range b.records {
		if ahead := index + prefetchedRecordCount; ahead < len(b.records) {
			r := &b.records[ahead]
			prefetch.LoadRange(uintptr(unsafe.Pointer(unsafe.SliceData(b.data)))+uintptr(r.offset), uintptr(r.keyLength+max(0, r.valueLength)))
		}
		if r := &b.records[index]; r.valueLength < 0 {
			_ = batch.Delete(b.getKey(r), nil)
		} else {
			_ = batch.Set(b.getKey(r), b.data[r.offset+int(r.keyLength):][:r.valueLength], nil)
		}
	}
	return batch
}
