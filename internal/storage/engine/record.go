package engine

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskformat"
)

// recordKind selects the body of a log record. The values are part of the format.
type recordKind uint8

const (
	// recordMutation is any mutation but a land.
	recordMutation recordKind = iota + 1
	// recordFragment lands a fragment whose bytes are all in the record.
	recordFragment
	// recordPiece extends a blob, and lands it unless hasMore is set.
	recordPiece
	// recordComposition lands a blob that is the concatenation of other blobs.
	recordComposition
	// recordPurge removes a key. It occurs only in logs of format 1.
	recordPurge
	// recordNamed sets or deletes a named record.
	recordNamed
	// recordReference stands for a fragment or a piece in the fragment log. It needs format 3.
	recordReference
)

func (k recordKind) isKnown() bool { return recordMutation <= k && k <= recordReference }

const (
	// recordHeaderBytes holds the checksum and the length of a record.
	recordHeaderBytes = 8
	maxRecordBytes    = 4 << 20
	// maxExtentCount bounds the extents of a blob.
	maxExtentCount = 1 << 21
	// maxSegmentBytes bounds the offsets in a segment.
	maxSegmentBytes = 1 << 30
)

// The flags of a fragment or piece record. The values are part of the format.
const (
	landIsMove = 1 << iota
	landHasCopy
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// record is the decoded form of a log record. key and data alias the encoding.
type record struct {
	kind recordKind
	// key is the name of a named record.
	key       string
	partition protocol.PartitionID
	mutation  protocol.Mutation

	blobID      blobID
	pieceOffset int64
	hasMore     bool
	children    []extent

	// movedFrom is set when compaction applies the copy of a fragment, a piece or a composition. The
	// previous release logged its copies with it.
	movedFrom protocol.Location
	// target is the record that a reference stands for.
	target protocol.Location
	data   []byte
}

func (r *record) isMove() bool { return r.movedFrom.Length != 0 }

func (r *record) hasFragmentBytes() bool { return r.kind == recordFragment || r.kind == recordPiece }

func (r *record) belongsToBlob() bool { return r.kind == recordPiece || r.kind == recordComposition }

// hasKeyState reports whether applying r needs the state of its key.
func (r *record) hasKeyState() bool {
	if r.belongsToBlob() {
		return !r.hasMore && !r.isMove()
	}
	return r.kind != 0 && r.kind != recordNamed && r.kind != recordReference
}

// encode overwrites destination with the encoding of r, and makes r.key and r.data alias it.
func (r *record) encode(destination []byte) []byte {
	destination = r.appendTo(destination[:0])
	_, lengthBytes := binary.Uvarint(destination[recordHeaderBytes+1:])
	r.key = buffer.AliasString(destination[recordHeaderBytes+1+lengthBytes:][:len(r.key)])
	r.data = destination[len(destination)-len(r.data):]
	return destination
}

// appendTo appends the encoding of r, whose checksum is not yet bound to a location.
func (r *record) appendTo(destination []byte) []byte {
	start := len(destination)
	destination = append(destination, make([]byte, recordHeaderBytes)...)
	destination = codec.AppendString(append(destination, byte(r.kind)), r.key)
	destination = codec.AppendUvarint(destination, uint64(r.partition))
	switch r.kind {
	case recordMutation:
		destination = appendMutation(destination, &r.mutation)
	case recordFragment, recordPiece, recordComposition:
		destination = r.appendLand(destination)
	case recordReference:
		destination = appendLocation(destination, r.target)
	}
	destination = append(destination, r.data...)
	encoded := destination[start:]
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoli))
	return destination
}

func (r *record) appendLand(buffer []byte) []byte {
	fragment := &r.mutation.Fragment
	buffer = diskformat.AppendInstant(appendFragmentID(buffer, fragment), fragment.Landed)
	if r.kind != recordFragment {
		buffer = codec.AppendUint64(buffer, uint64(r.blobID))
	}
	if r.kind == recordComposition {
		if buffer = appendExtents(buffer, r.children); r.isMove() {
			buffer = appendLocation(buffer, r.movedFrom)
		}
		return buffer
	}
	if r.kind == recordPiece {
		buffer = codec.AppendBool(codec.AppendUvarint(buffer, uint64(r.pieceOffset)), r.hasMore)
	}
	if buffer = append(buffer, packFlag(r.isMove(), landIsMove)|packFlag(fragment.HasCopy, landHasCopy)); r.isMove() {
		buffer = appendLocation(buffer, r.movedFrom)
	}
	return buffer
}

// decode overwrites r with a record whose checksum has been verified.
func (r *record) decode(encoded []byte) error {
	reader := diskformat.NewReader(encoded)
	reader.ReadRaw(recordHeaderBytes)
	*r = record{kind: recordKind(reader.ReadUint8())}
	r.key = buffer.AliasString(reader.ReadBytes(diskformat.MaxKeyLength))
	r.partition = protocol.PartitionID(reader.ReadUvarint32())
	switch r.kind {
	case recordMutation:
		readMutation(&reader, &r.mutation)
	case recordFragment, recordPiece, recordComposition:
		r.readLand(&reader)
	case recordReference:
		r.target = readLocation(&reader)
	case recordPurge, recordNamed:
	default:
		reader.Fail("unknown record_kind=%d", r.kind)
	}
	if r.hasFragmentBytes() || r.kind == recordNamed {
		r.data = reader.ReadRaw(reader.Len())
	}
	return finishDecoding(&reader, "log record")
}

func (r *record) readLand(reader *diskformat.Reader) {
	r.mutation.Kind = protocol.MutationLand
	readFragmentID(reader, &r.mutation.Fragment)
	r.mutation.Fragment.Landed = reader.ReadInstant()
	if r.kind != recordFragment {
		r.blobID = blobID(reader.ReadUint64())
	}
	if r.kind == recordComposition {
		if r.children = readExtents(reader); reader.Len() != 0 {
			r.movedFrom = readLocation(reader)
		}
		return
	}
	if r.kind == recordPiece {
		r.pieceOffset, r.hasMore = reader.ReadSize(), reader.ReadBool()
	}
	flags := reader.ReadEnum("land_flags", landIsMove|landHasCopy)
	if r.mutation.Fragment.HasCopy = flags&landHasCopy != 0; flags&landIsMove != 0 {
		r.movedFrom = readLocation(reader)
	}
}

func appendMutation(buffer []byte, m *protocol.Mutation) []byte {
	buffer = append(buffer, byte(m.Kind))
	switch m.Kind {
	case protocol.MutationCommit:
		if buffer = diskformat.AppendConfirmed(diskformat.AppendState(buffer, &m.State), &m.Confirmed, &m.State.ID); m.JoinEpoch != 0 || m.ChecksFence {
			if buffer = codec.AppendUvarint(buffer, uint64(m.JoinEpoch)); m.ChecksFence {
				return codec.AppendBool(buffer, true)
			}
		}
	case protocol.MutationConfirm:
		return append(codec.AppendBool(diskformat.AppendStateID(buffer, &m.Confirmed), m.Complete), byte(m.Home))
	case protocol.MutationDropFragment:
		if buffer = appendFragmentID(buffer, &m.Fragment); m.KeepsLaterLanding {
			if buffer = diskformat.AppendInstant(buffer, m.Fragment.Landed); m.KeepsCommitted {
				return codec.AppendBool(buffer, true)
			}
		}
	case protocol.MutationMarkDamaged:
		return diskformat.AppendInstant(appendFragmentID(buffer, &m.Fragment), m.Fragment.Landed)
	case protocol.MutationBallot, protocol.MutationMergeConsensus, protocol.MutationDropConsensus:
		return diskformat.AppendConsensus(buffer, m.Consensus)
	case protocol.MutationReopen:
		return append(buffer, byte(m.Home))
	case protocol.MutationAbstain:
		return append(buffer, byte(m.Abstention))
	case protocol.MutationForget:
		if buffer = diskformat.AppendStateID(buffer, &m.State.ID); m.KeepsFragments {
			return codec.AppendBool(buffer, true)
		}
	}
	return buffer
}

func readMutation(reader *diskformat.Reader, m *protocol.Mutation) {
	switch m.Kind = protocol.MutationKind(reader.ReadUint8()); m.Kind {
	case protocol.MutationCommit:
		m.State = reader.ReadState()
		if m.Confirmed = reader.ReadConfirmed(&m.State.ID); reader.Len() != 0 {
			m.JoinEpoch = protocol.Epoch(reader.ReadUvarint32())
			m.ChecksFence = reader.Len() != 0 && reader.ReadBool()
		}
	case protocol.MutationConfirm:
		m.Confirmed, m.Complete, m.Home = reader.ReadStateID(), reader.ReadBool(), reader.ReadSlot()
	case protocol.MutationDropFragment:
		if readFragmentID(reader, &m.Fragment); reader.Len() != 0 {
			m.KeepsLaterLanding, m.Fragment.Landed = true, reader.ReadInstant()
			m.KeepsCommitted = reader.Len() != 0 && reader.ReadBool()
		}
	case protocol.MutationMarkDamaged:
		readFragmentID(reader, &m.Fragment)
		m.Fragment.Landed = reader.ReadInstant()
	case protocol.MutationBallot, protocol.MutationMergeConsensus, protocol.MutationDropConsensus:
		m.Consensus = reader.ReadConsensus()
	case protocol.MutationReopen:
		m.Home = reader.ReadSlot()
	case protocol.MutationAbstain:
		m.Abstention = reader.ReadReplicaState()
	case protocol.MutationForget:
		m.State.ID = reader.ReadStateID()
		m.KeepsFragments = reader.Len() != 0 && reader.ReadBool()
	default:
		reader.Fail("unknown mutation_kind=%d", m.Kind)
	}
}

func appendFragmentID(buffer []byte, fragment *protocol.Fragment) []byte {
	return append(diskformat.AppendVersionID(buffer, fragment.Version), byte(fragment.Index))
}

func readFragmentID(reader *diskformat.Reader, fragment *protocol.Fragment) {
	fragment.Version, fragment.Index = reader.ReadVersionID(), reader.ReadSlot()
}

func appendLocation(buffer []byte, location protocol.Location) []byte {
	buffer = codec.AppendUint64(buffer, location.Segment)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(location.Offset)), uint64(location.Length))
}

func readLocation(reader *diskformat.Reader) protocol.Location {
	return protocol.Location{
		Segment: reader.ReadUint64(),
		Offset:  reader.ReadUvarint32(),
		Length:  uint32(reader.ReadBounded("record_length", maxRecordBytes)),
	}
}

func finishDecoding(reader *diskformat.Reader, subject string) error {
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: a %s has a valid checksum, but this release cannot decode it: %w", ErrUnknownFormat, subject, err)
	}
	return nil
}

// getLocationMask returns the value that binds a checksum to a location, so that a misdirected
// read and the stale contents of a recycled segment fail verification.
func getLocationMask(location protocol.Location) uint32 {
	return uint32(location.Segment) ^ uint32(location.Segment>>32)*0x9e3779b1 ^ location.Offset
}

func getRecordLength(encoded []byte) uint32 { return binary.LittleEndian.Uint32(encoded[4:]) }

// splitEncodings yields the records of a buffer that record.appendTo has filled.
func splitEncodings(records []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(records) != 0 && yield(records[:getRecordLength(records)]) {
			records = records[getRecordLength(records):]
		}
	}
}

func bindChecksum(encoded []byte, location protocol.Location) {
	binary.LittleEndian.PutUint32(encoded, binary.LittleEndian.Uint32(encoded)^getLocationMask(location))
}

func verifyChecksum(encoded []byte, location protocol.Location) error {
	if len(encoded) < recordHeaderBytes ||
		binary.LittleEndian.Uint32(encoded) != crc32.Checksum(encoded[4:], castagnoli)^getLocationMask(location) {
		return fmt.Errorf("%w: checksum mismatch in segment=%016x at offset=%d", ErrCorrupt, location.Segment, location.Offset)
	}
	return nil
}
