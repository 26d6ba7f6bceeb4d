package statelog

import (
	"encoding/binary"
	"hash/crc32"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/codec"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// StateAlignment divides the position of every record of the state log.
const StateAlignment = 4

// Kind selects the body of a record of the state log. The values are part of the format.
type Kind uint8

const (
	// KindPut holds a key state.
	KindPut Kind = iota + 1
	KindRemoval
	// KindMove changes the location of the only fragment of a key.
	KindMove
	KindPadding
)

func (k Kind) isKnown() bool { return KindPut <= k && k <= KindPadding }

// Record is the decoded form of a record of the state log. key and value alias the encoding.
type Record struct {
	Kind Kind
	Key  string
	// Replaced is the sequence of the key's previous state, or 0. A replay therefore reads no other record.
	Replaced Sequence
	// Source is the address before a move, and fragment the one after a put or a move.
	Source, Fragment FragmentAddress
	// Value is the result of AppendKeyState, or the zeros of padding.
	Value []byte
}

func alignStateRecord(length int) int { return (length + StateAlignment - 1) &^ (StateAlignment - 1) }

// GetLiveBytes estimates the length of a put, so that the result is the same for all its copies.
func (r *Record) GetLiveBytes() int32 {
	const typicalOverheadBytes = 24
	return int32(len(r.Key) + len(r.Value) + typicalOverheadBytes)
}

// getSequence returns the sequence of the state in a put.
func (r *Record) getSequence() Sequence {
	reader := diskformat.NewReader(r.Value)
	reader.ReadUvarint()
	return Sequence(reader.ReadUvarint())
}

// AppendTo appends r and its alignment. salt keeps the text of a client from passing for a record.
func (r *Record) AppendTo(data []byte, salt uint32) []byte {
	start := len(data)
	data = codec.AppendString(append(codec.AppendUint64(data, 0), byte(r.Kind)), r.Key)
	switch r.Kind {
	case KindPut:
		data = appendAddress(codec.AppendUvarint(data, uint64(r.Replaced)), r.Fragment)
	case KindRemoval:
		data = codec.AppendUvarint(data, uint64(r.Replaced))
	case KindMove:
		data = appendAddress(appendAddress(data, r.Source), r.Fragment)
	}
	data = append(data, r.Value...)
	length := len(data) - start
	binary.LittleEndian.PutUint32(data[start+4:], uint32(length))
	binary.LittleEndian.PutUint32(data[start:], crc32.Checksum(data[start+4:], diskio.Castagnoli)^salt)
	return append(data, make([]byte, alignStateRecord(length)-length)...)
}

// Decode overwrites r with the record at the start of data, and returns its aligned length, or 0 if no
// record with a valid checksum is there.
func (r *Record) Decode(data []byte, salt uint32) (length int, err error) {
	if len(data) <= logrecord.HeaderBytes {
		return 0, nil
	}
	length = int(logrecord.GetLength(data))
	if length <= logrecord.HeaderBytes || length > len(data) || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:length], diskio.Castagnoli)^salt {
		return 0, nil
	}
	reader := diskformat.NewReader(data[logrecord.HeaderBytes:length])
	*r = Record{Kind: Kind(reader.ReadUint8())}
	r.Key = buffer.AliasString(reader.ReadBytes(diskformat.MaxKeyLength))
	switch r.Kind {
	case KindPut:
		r.Replaced, r.Fragment = Sequence(reader.ReadUvarint()), readAddress(&reader)
		r.Value = reader.ReadRaw(reader.Len())
	case KindRemoval:
		r.Replaced = Sequence(reader.ReadUvarint())
	case KindMove:
		r.Source, r.Fragment = readAddress(&reader), readAddress(&reader)
	case KindPadding:
		r.Value = reader.ReadRaw(reader.Len())
	default:
		reader.Fail("unknown state_record_kind=%d", r.Kind)
	}
	return alignStateRecord(length), diskio.FinishDecoding(&reader, "state record")
}

// decodePut is Decode that reports whether data begins with the record of e.
func (r *Record) decodePut(data []byte, salt uint32, e *TableEntry, mode ReadMode) (isValid bool, _ error) {
	length, err := r.Decode(data, salt)
	if length == 0 || r.Kind != KindPut {
		return false, err
	}
	sequence := r.getSequence()
	return sequence == e.GetSequence() || sequence > e.GetSequence() && mode&ReadOldEntry != 0, err
}

func appendAddress(data []byte, address FragmentAddress) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(data, uint64(address.Counter)), uint64(address.Offset))
}

func readAddress(reader *diskformat.Reader) FragmentAddress {
	return FragmentAddress{reader.ReadUvarint32(), reader.ReadUvarint32()}
}
