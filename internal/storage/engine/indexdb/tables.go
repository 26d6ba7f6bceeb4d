package indexdb

import (
	"encoding/binary"

	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
)

// The first byte of an index key selects a table. The values are part of the format.
const (
	TableBlob       = 'b'
	TableCheckpoint = 'c'
	TableNamed      = 'n'
	TablePartition  = 'p'
	TableRelease    = 'r'
	TableSegment    = 's'
	TableUsage      = 't'
	// A key is in one of two tables, without a value, so that a listing does not step over tombstones.
	// They come last, so that a checkpoint without new keys overlaps none of their files.
	TableListable = 'x'
	TableUnlisted = 'y'
)

func AppendKey(buffer []byte, table byte, key string) []byte {
	return append(append(buffer, table), key...)
}

func FormatNumericKey(table byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, id)
}

// VisitNumericTable is VisitTable for a table whose keys come from FormatNumericKey.
func (x *Index) VisitNumericTable(table byte, visit func(id uint64, value *diskformat.Reader)) error {
	return x.VisitTable(table, func(key, value []byte) error {
		reader := diskformat.NewReader(value)
		if len(key) != 8 {
			reader.Fail("key_length=%d", len(key))
		} else {
			visit(binary.BigEndian.Uint64(key), &reader)
		}
		return diskio.FinishDecoding(&reader, "index table "+string(table))
	})
}
