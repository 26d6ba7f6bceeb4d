package engine

import (
	"encoding/binary"
	"math"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
)

// The first byte of an index key selects a table. The values are part of the format.
const (
	tableBlob       = 'b'
	tableCheckpoint = 'c'
	tableNamed      = 'n'
	tablePartition  = 'p'
	tableRelease    = 'r'
	tableSegment    = 's'
	tableUsage      = 't'
	// A key is in one of two tables, without a value, so that a listing does not step over tombstones.
	// They come last, so that a checkpoint without new keys overlaps none of their files.
	tableListable = 'x'
	tableUnlisted = 'y'
)

// maxBootCount bounds the earlier boots whose positions can be resolved.
const maxBootCount = 256

// getStateTable returns 0 for an absent key.
func getStateTable(summary *keySummary) byte {
	switch {
	case !summary.exists():
		return 0
	case summary.isListable:
		return tableListable
	}
	return tableUnlisted
}

func appendStateKey(buffer []byte, table byte, key string) []byte {
	return append(append(buffer, table), key...)
}

func formatNumericKey(table byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, id)
}

func appendExtents(buffer []byte, extents []extent) []byte {
	buffer = codec.AppendUvarint(buffer, uint64(len(extents)))
	var start int64
	for _, e := range extents {
		buffer = appendLocation(codec.AppendUvarint(buffer, uint64(e.end-start)), e.location)
		start = e.end
	}
	return buffer
}

func readExtents(reader *diskformat.Reader) []extent {
	extents := make([]extent, reader.ReadCount("extent_count", maxExtentCount))
	var end int64
	for index := range extents {
		end += int64(reader.ReadBounded("extent_size", uint64(math.MaxInt64-end)))
		extents[index] = extent{end, readLocation(reader)}
	}
	return extents
}

func appendBlob(buffer []byte, b *blob) []byte {
	buffer = appendExtents(codec.AppendBool(codec.AppendUvarint(buffer, b.referenceCount), b.isFinished), b.extents)
	if b.composition.Length != 0 {
		buffer = appendLocation(buffer, b.composition)
	}
	return buffer
}

func decodeBlob(value []byte, b *blob) error {
	reader := diskformat.NewReader(value)
	b.referenceCount, b.isFinished, b.extents = reader.ReadUvarint(), reader.ReadBool(), readExtents(&reader)
	if reader.Len() != 0 {
		b.composition = readLocation(&reader)
	}
	return finishDecoding(&reader, "blob")
}

func appendPartition(buffer []byte, p *partitionState) []byte {
	for _, count := range p.keyCounts {
		buffer = codec.AppendUvarint(buffer, uint64(count))
	}
	return codec.AppendUvarint(buffer, uint64(p.lastSequence))
}

func readPartition(reader *diskformat.Reader, p *partitionState) {
	for filter := range p.keyCounts {
		p.keyCounts[filter] = reader.ReadSize()
	}
	p.lastSequence = Sequence(reader.ReadUvarint())
}

// appliedPosition is how far the log has been applied.
type appliedPosition struct {
	logPosition
	// isSealed says that nothing after the position in its segment counts, and that the segment may be gone.
	isSealed bool
}

// checkpointRecord ties the contents of the index to the log.
type checkpointRecord struct {
	position appliedPosition
	// boots has the last checkpointed sequence of each boot, ending with the boot that wrote the record.
	boots []Position
	// states is nil in an index that convertIndex has yet to convert.
	states    *stateLogRange
	copyBytes int64
}

func (c *checkpointRecord) encode() []byte {
	buffer := codec.AppendUvarint(codec.AppendUint64(nil, c.position.segment), uint64(c.position.offset))
	buffer = codec.AppendUvarint(codec.AppendBool(buffer, c.position.isSealed), uint64(len(c.boots)))
	for _, end := range c.boots {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, uint64(end.Boot)), uint64(end.Sequence))
	}
	if c.states != nil {
		for _, value := range []int64{c.states.start, c.states.end, c.states.liveBytes, c.copyBytes} {
			buffer = codec.AppendUvarint(buffer, uint64(value))
		}
	}
	return buffer
}

func (c *checkpointRecord) decode(value []byte) error {
	reader := diskformat.NewReader(value)
	c.position = appliedPosition{logPosition{reader.ReadUint64(), reader.ReadUvarint32()}, reader.ReadBool()}
	if c.boots = make([]Position, reader.ReadCount("boot_count", maxBootCount+1)); len(c.boots) == 0 {
		reader.Fail("boot_count=0")
	}
	for index := range c.boots {
		c.boots[index] = Position{protocol.BootID(reader.ReadUint64()), Sequence(reader.ReadUvarint())}
	}
	if reader.Len() != 0 {
		c.states, c.copyBytes = &stateLogRange{reader.ReadSize(), reader.ReadSize(), reader.ReadSize()}, reader.ReadSize()
	}
	return finishDecoding(&reader, "checkpoint record")
}
