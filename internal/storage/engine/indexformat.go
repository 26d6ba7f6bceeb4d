package engine

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

// maxBootCount bounds the earlier boots whose positions can be resolved.
const maxBootCount = 256

// getStateTable returns 0 for an absent key.
func getStateTable(summary *statelog.Summary) byte {
	switch {
	case !summary.Exists():
		return 0
	case summary.IsListable:
		return indexdb.TableListable
	}
	return indexdb.TableUnlisted
}

func appendBlob(buffer []byte, b *blob) []byte {
	buffer = logrecord.AppendExtents(codec.AppendBool(codec.AppendUvarint(buffer, b.referenceCount), b.isFinished), b.extents)
	if b.endRecord.Length != 0 {
		buffer = logrecord.AppendLocation(buffer, b.endRecord)
	}
	return buffer
}

func decodeBlob(value []byte, b *blob) error {
	reader := diskformat.NewReader(value)
	readBlob(&reader, b)
	return diskio.FinishDecoding(&reader, "blob")
}

func readBlob(reader *diskformat.Reader, b *blob) {
	b.referenceCount, b.isFinished, b.extents = reader.ReadUvarint(), reader.ReadBool(), logrecord.ReadExtents(reader)
	if reader.Len() != 0 {
		b.endRecord = logrecord.ReadLocation(reader)
	}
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
	logrecord.Position
	// isSealed says that nothing after the position in its segment counts, and that the segment may be gone.
	isSealed bool
}

// checkpointRecord ties the contents of the index to the log.
type checkpointRecord struct {
	position appliedPosition
	// boots has the last checkpointed sequence of each boot, ending with the boot that wrote the record.
	boots []Position
	// states is nil in an index that convertIndex has yet to convert.
	states    *statelog.Range
	copyBytes int64
}

func (c *checkpointRecord) encode() []byte {
	buffer := codec.AppendUvarint(codec.AppendUint64(nil, c.position.Segment), uint64(c.position.Offset))
	buffer = codec.AppendUvarint(codec.AppendBool(buffer, c.position.isSealed), uint64(len(c.boots)))
	for _, end := range c.boots {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, uint64(end.Boot)), uint64(end.Sequence))
	}
	if c.states != nil {
		for _, value := range []int64{c.states.Start, c.states.End, c.states.LiveBytes, c.copyBytes} {
			buffer = codec.AppendUvarint(buffer, uint64(value))
		}
	}
	return buffer
}

func (c *checkpointRecord) decode(value []byte) error {
	reader := diskformat.NewReader(value)
	c.position = appliedPosition{logrecord.Position{Segment: reader.ReadUint64(), Offset: reader.ReadUvarint32()}, reader.ReadBool()}
	c.boots = make([]Position, reader.ReadCount("boot_count", maxBootCount+1))
	if len(c.boots) == 0 {
		reader.Fail("boot_count=0")
	}
	for index := range c.boots {
		c.boots[index] = Position{protocol.BootID(reader.ReadUint64()), Sequence(reader.ReadUvarint())}
	}
	if reader.Len() != 0 {
		c.states, c.copyBytes = &statelog.Range{Start: reader.ReadSize(), End: reader.ReadSize(), LiveBytes: reader.ReadSize()}, reader.ReadSize()
	}
	return diskio.FinishDecoding(&reader, "checkpoint record")
}
