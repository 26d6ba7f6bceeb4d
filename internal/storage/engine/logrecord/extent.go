package logrecord

import (
	"math"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
)

// BlobID identifies a blob. IDs count up from a random value in each boot.
type BlobID uint64

func (id BlobID) GetLocation() protocol.Location { return protocol.Location{Segment: uint64(id)} }

// Extent is one piece of a blob, or one child of a composed blob.
type Extent struct {
	// End is the offset in the blob after the extent.
	End      int64
	Location protocol.Location
}

func (e *Extent) GetBlobID() BlobID { return BlobID(e.Location.Segment) }

// A Location with a length is a log record. One without is a blob, whose ID is in Segment.
func IsBlobLocation(location protocol.Location) bool { return location.Length == 0 }

func AppendExtents(buffer []byte, extents []Extent) []byte {
	buffer = codec.AppendUvarint(buffer, uint64(len(extents)))
	var start int64
	for _, e := range extents {
		buffer = AppendLocation(codec.AppendUvarint(buffer, uint64(e.End-start)), e.Location)
		start = e.End
	}
	return buffer
}

func ReadExtents(reader *diskformat.Reader) []Extent {
	extents := make([]Extent, reader.ReadCount("extent_count", MaxExtentCount))
	var end int64
	for index := range extents {
		end += int64(reader.ReadBounded("extent_size", uint64(math.MaxInt64-end)))
		extents[index] = Extent{end, ReadLocation(reader)}
	}
	return extents
}

func GetSegmentCounter(id uint64) uint32 { return uint32(id >> 32) }
