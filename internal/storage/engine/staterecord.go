package engine

import (
	"encoding/binary"
	"hash/crc32"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/codec"
	"ecstore/internal/storage/engine/diskformat"
)

// stateAlignment divides the position of every record of the state log.
const stateAlignment = 4

// stateRecordKind selects the body of a record of the state log. The values are part of the format.
type stateRecordKind uint8

const (
	// stateRecordPut holds a key state.
	stateRecordPut stateRecordKind = iota + 1
	stateRecordRemoval
	// stateRecordMove changes the location of the only fragment of a key.
	stateRecordMove
	stateRecordPadding
)

func (k stateRecordKind) isKnown() bool { return stateRecordPut <= k && k <= stateRecordPadding }

// stateRecord is the decoded form of a record of the state log. key and value alias the encoding.
type stateRecord struct {
	kind stateRecordKind
	key  string
	// replaced is the sequence of the key's previous state, or 0. A replay therefore reads no other record.
	replaced Sequence
	// source is the address before a move, and fragment the one after a put or a move.
	source, fragment fragmentAddress
	// value is the result of appendKeyState, or the zeros of padding.
	value []byte
}

func alignStateRecord(length int) int { return (length + stateAlignment - 1) &^ (stateAlignment - 1) }

// getLiveBytes estimates the length of a put, so that the result is the same for all its copies.
func (r *stateRecord) getLiveBytes() int32 {
	const typicalOverheadBytes = 24
	return int32(len(r.key) + len(r.value) + typicalOverheadBytes)
}

// getSequence returns the sequence of the state in a put.
func (r *stateRecord) getSequence() Sequence {
	reader := diskformat.NewReader(r.value)
	reader.ReadUvarint()
	return Sequence(reader.ReadUvarint())
}

// appendTo appends r and its alignment. salt keeps the text of a client from passing for a record.
func (r *stateRecord) appendTo(data []byte, salt uint32) []byte {
	start := len(data)
	data = codec.AppendString(append(codec.AppendUint64(data, 0), byte(r.kind)), r.key)
	switch r.kind {
	case stateRecordPut:
		data = appendAddress(codec.AppendUvarint(data, uint64(r.replaced)), r.fragment)
	case stateRecordRemoval:
		data = codec.AppendUvarint(data, uint64(r.replaced))
	case stateRecordMove:
		data = appendAddress(appendAddress(data, r.source), r.fragment)
	}
	data = append(data, r.value...)
	length := len(data) - start
	binary.LittleEndian.PutUint32(data[start+4:], uint32(length))
	binary.LittleEndian.PutUint32(data[start:], crc32.Checksum(data[start+4:], castagnoli)^salt)
	return append(data, make([]byte, alignStateRecord(length)-length)...)
}

// decode overwrites r with the record at the start of data, and returns its aligned length, or 0 if no
// record with a valid checksum is there.
func (r *stateRecord) decode(data []byte, salt uint32) (length int, err error) {
	if len(data) <= recordHeaderBytes {
		return 0, nil
	}
	length = int(getRecordLength(data))
	if length <= recordHeaderBytes || length > len(data) || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:length], castagnoli)^salt {
		return 0, nil
	}
	reader := diskformat.NewReader(data[recordHeaderBytes:length])
	*r = stateRecord{kind: stateRecordKind(reader.ReadUint8())}
	r.key = buffer.AliasString(reader.ReadBytes(diskformat.MaxKeyLength))
	switch r.kind {
	case stateRecordPut:
		r.replaced, r.fragment = Sequence(reader.ReadUvarint()), readAddress(&reader)
		r.value = reader.ReadRaw(reader.Len())
	case stateRecordRemoval:
		r.replaced = Sequence(reader.ReadUvarint())
	case stateRecordMove:
		r.source, r.fragment = readAddress(&reader), readAddress(&reader)
	case stateRecordPadding:
		r.value = reader.ReadRaw(reader.Len())
	default:
		reader.Fail("unknown state_record_kind=%d", r.kind)
	}
	return alignStateRecord(length), finishDecoding(&reader, "state record")
}

func appendAddress(data []byte, address fragmentAddress) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(data, uint64(address.counter)), uint64(address.offset))
}

func readAddress(reader *diskformat.Reader) fragmentAddress {
	return fragmentAddress{reader.ReadUvarint32(), reader.ReadUvarint32()}
}
