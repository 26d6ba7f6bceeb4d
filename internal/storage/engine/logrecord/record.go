package logrecord

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
)

// Kind selects the body of a log record. The values are part of the format.
type Kind uint8

const (
	// KindMutation is any mutation but a land.
	KindMutation Kind = iota + 1
	// KindFragment lands a fragment whose bytes are all in the record.
	KindFragment
	// KindPiece extends a blob, and lands it unless HasMore is set.
	KindPiece
	// KindComposition lands a blob that is the concatenation of other blobs.
	KindComposition
	// KindPurge removes a key. It occurs only in logs of format 1.
	KindPurge
	// KindNamed sets or deletes a named record.
	KindNamed
	// KindReference stands for a fragment or a piece in the fragment log. It needs format 3.
	KindReference
)

func (k Kind) IsKnown() bool { return KindMutation <= k && k <= KindReference }

const (
	// HeaderBytes holds the checksum and the length of a record.
	HeaderBytes = 8
	MaxBytes    = 4 << 20
	// MaxExtentCount bounds the extents of a blob.
	MaxExtentCount = 1 << 21
	// MaxSegmentBytes bounds the offsets in a segment.
	MaxSegmentBytes = 1 << 30
)

// The flags of a fragment or piece record. The values are part of the format.
const (
	landIsMove = 1 << iota
	landHasCopy
	// landHasReservation needs format 4.
	landHasReservation
)

// Record is the decoded form of a log record. key and data alias the encoding.
type Record struct {
	Kind Kind
	// Key is the name of a named record.
	Key       string
	Partition protocol.PartitionID
	Mutation  protocol.Mutation

	BlobID      BlobID
	PieceOffset int64
	HasMore     bool
	Children    []Extent

	// MovedFrom is set when compaction applies the copy of a fragment, a piece or a composition. The
	// previous release logged its copies with it.
	MovedFrom protocol.Location
	// Target is the record that a reference stands for.
	Target protocol.Location
	Data   []byte
}

func (r *Record) IsMove() bool { return r.MovedFrom.Length != 0 }

func (r *Record) HasFragmentBytes() bool { return r.Kind == KindFragment || r.Kind == KindPiece }

func (r *Record) BelongsToBlob() bool { return r.Kind == KindPiece || r.Kind == KindComposition }

// HasKeyState reports whether applying r needs the state of its key.
func (r *Record) HasKeyState() bool {
	if r.BelongsToBlob() {
		return !r.HasMore && !r.IsMove()
	}
	return r.Kind != 0 && r.Kind != KindNamed && r.Kind != KindReference
}

// Encode overwrites destination with the encoding of r, and makes r.Key and r.Data alias it.
func (r *Record) Encode(destination []byte) []byte {
	destination = r.AppendTo(destination[:0])
	_, lengthBytes := binary.Uvarint(destination[HeaderBytes+1:])
	r.Key = buffer.AliasString(destination[HeaderBytes+1+lengthBytes:][:len(r.Key)])
	r.Data = destination[len(destination)-len(r.Data):]
	return destination
}

// AppendTo appends the encoding of r, whose checksum is not yet bound to a location.
func (r *Record) AppendTo(destination []byte) []byte {
	start := len(destination)
	destination = beginRecord(destination, r.Kind, r.Key, r.Partition)
	switch r.Kind {
	case KindMutation:
		destination = appendMutation(destination, &r.Mutation)
	case KindFragment, KindPiece, KindComposition:
		destination = r.appendLand(destination)
	case KindReference:
		destination = AppendLocation(destination, r.Target)
	}
	return finishRecord(destination, start, r.Data)
}

// AppendMutation is Record.AppendTo for KindMutation, without a copy of mutation.
func AppendMutation(destination []byte, key string, partition protocol.PartitionID, mutation *protocol.Mutation) []byte {
	return finishRecord(appendMutation(beginRecord(destination, KindMutation, key, partition), mutation), len(destination), nil)
}

func beginRecord(destination []byte, kind Kind, key string, partition protocol.PartitionID) []byte {
	destination = codec.AppendString(append(codec.AppendUint64(destination, 0), byte(kind)), key)
	return codec.AppendUvarint(destination, uint64(partition))
}

// finishRecord appends data to the last record of destination, which begins at start, and fills in its header. The checksum
// reads data itself, because a long copy bypasses the processor's cache.
func finishRecord(destination []byte, start int, data []byte) []byte {
	encoded := destination[start:]
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)+len(data)))
	checksum := crc32.Checksum(encoded[4:], diskio.Castagnoli)
	if len(data) > 0 {
		checksum = crc32.Update(checksum, diskio.Castagnoli, data)
	}
	binary.LittleEndian.PutUint32(encoded, checksum)
	return append(destination, data...)
}

func (r *Record) appendLand(buffer []byte) []byte {
	fragment := &r.Mutation.Fragment
	buffer = diskformat.AppendInstant(appendFragmentID(buffer, fragment), fragment.Landed)
	if r.Kind != KindFragment {
		buffer = codec.AppendUint64(buffer, uint64(r.BlobID))
	}
	if r.Kind == KindComposition {
		buffer = AppendExtents(buffer, r.Children)
		if r.IsMove() {
			buffer = AppendLocation(buffer, r.MovedFrom)
		}
		return buffer
	}
	if r.Kind == KindPiece {
		buffer = codec.AppendBool(codec.AppendUvarint(buffer, uint64(r.PieceOffset)), r.HasMore)
	}
	hasReservation := !fragment.Reserved.IsZero()
	buffer = append(buffer, diskio.PackFlag(r.IsMove(), landIsMove)|diskio.PackFlag(fragment.HasCopy, landHasCopy)|diskio.PackFlag(hasReservation, landHasReservation))
	if r.IsMove() {
		buffer = AppendLocation(buffer, r.MovedFrom)
	}
	if hasReservation {
		buffer = diskformat.AppendDataTimestamp(buffer, fragment.Reserved)
	}
	return buffer
}

// Decode overwrites r with a record whose checksum has been verified.
func (r *Record) Decode(encoded []byte) error {
	reader := diskformat.NewReader(encoded)
	reader.ReadRaw(HeaderBytes)
	*r = Record{Kind: Kind(reader.ReadUint8())}
	r.Key = buffer.AliasString(reader.ReadBytes(diskformat.MaxKeyLength))
	r.Partition = protocol.PartitionID(reader.ReadUvarint32())
	switch r.Kind {
	case KindMutation:
		readMutation(&reader, &r.Mutation)
	case KindFragment, KindPiece, KindComposition:
		r.readLand(&reader)
	case KindReference:
		r.Target = ReadLocation(&reader)
	case KindPurge, KindNamed:
	default:
		reader.Fail("unknown record_kind=%d", r.Kind)
	}
	if r.HasFragmentBytes() || r.Kind == KindNamed {
		r.Data = reader.ReadRaw(reader.Len())
	}
	return diskio.FinishDecoding(&reader, "log record")
}

func (r *Record) readLand(reader *diskformat.Reader) {
	r.Mutation.Kind = protocol.MutationLand
	readFragmentID(reader, &r.Mutation.Fragment)
	r.Mutation.Fragment.Landed = reader.ReadInstant()
	if r.Kind != KindFragment {
		r.BlobID = BlobID(reader.ReadUint64())
	}
	if r.Kind == KindComposition {
		r.Children = ReadExtents(reader)
		if reader.Len() != 0 {
			r.MovedFrom = ReadLocation(reader)
		}
		return
	}
	if r.Kind == KindPiece {
		r.PieceOffset, r.HasMore = reader.ReadSize(), reader.ReadBool()
	}
	flags := reader.ReadEnum("land_flags", landIsMove|landHasCopy|landHasReservation)
	r.Mutation.Fragment.HasCopy = flags&landHasCopy != 0
	if flags&landIsMove != 0 {
		r.MovedFrom = ReadLocation(reader)
	}
	if flags&landHasReservation != 0 {
		r.Mutation.Fragment.Reserved = reader.ReadDataTimestamp()
	}
}

func appendFragmentID(buffer []byte, fragment *protocol.Fragment) []byte {
	return append(diskformat.AppendVersionID(buffer, fragment.Version), byte(fragment.Index))
}

func readFragmentID(reader *diskformat.Reader, fragment *protocol.Fragment) {
	fragment.Version, fragment.Index = reader.ReadVersionID(), reader.ReadSlot()
}

func AppendLocation(buffer []byte, location protocol.Location) []byte {
	buffer = codec.AppendUint64(buffer, location.Segment)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(location.Offset)), uint64(location.Length))
}

func ReadLocation(reader *diskformat.Reader) protocol.Location {
	return protocol.Location{
		Segment: reader.ReadUint64(),
		Offset:  reader.ReadUvarint32(),
		Length:  uint32(reader.ReadBounded("record_length", MaxBytes)),
	}
}

// getLocationMask returns the value that binds a checksum to a location, so that a misdirected
// read and the stale contents of a recycled segment fail verification.
func getLocationMask(location protocol.Location) uint32 {
	return uint32(location.Segment) ^ uint32(location.Segment>>32)*0x9e3779b1 ^ location.Offset
}

func GetLength(encoded []byte) uint32 { return binary.LittleEndian.Uint32(encoded[4:]) }

// SplitEncodings yields the records of a buffer that record.AppendTo has filled.
func SplitEncodings(records []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(records) != 0 && yield(records[:GetLength(records)]) {
			records = records[GetLength(records):]
		}
	}
}

func BindChecksum(encoded []byte, location protocol.Location) {
	binary.LittleEndian.PutUint32(encoded, binary.LittleEndian.Uint32(encoded)^getLocationMask(location))
}

func VerifyChecksum(encoded []byte, location protocol.Location) error {
	if len(encoded) < HeaderBytes ||
		binary.LittleEndian.Uint32(encoded) != crc32.Checksum(encoded[4:], diskio.Castagnoli)^getLocationMask(location) {
		return fmt.Errorf("%w: checksum mismatch in segment=%016x at offset=%d", diskio.ErrCorrupt, location.Segment, location.Offset)
	}
	return nil
}
