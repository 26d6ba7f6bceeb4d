package logrecord

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"slices"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
)

const (
	GroupHeaderBytes = 40
	groupMagic       = 0x31474345 // "ECG1"
	// TargetGroupBytes ends a group, which bounds the time that small records wait behind pieces.
	TargetGroupBytes = 4 << 20
	maxGroupBytes    = 16 << 20
	searchBytes      = 1 << 20
)

// Position is the end of a group. The zero Position is the start of the log.
type Position struct {
	Segment uint64
	Offset  uint32
}

// GroupHeader precedes the records of one write and fsync. A group is written only after its
// predecessor is synced, so a valid header proves that everything before it was once on disk.
type GroupHeader struct {
	Start Position
	// Length includes the header and excludes the padding.
	Length uint32
	// Previous is where the log ended when the segment of this group was begun.
	Previous Position
}

func (h *GroupHeader) GetEnd() uint32 { return h.Start.Offset + diskio.AlignToBlock(h.Length) }

func (h *GroupHeader) Encode(buffer []byte) {
	order := binary.LittleEndian
	order.PutUint32(buffer[4:], groupMagic)
	order.PutUint64(buffer[8:], h.Start.Segment)
	order.PutUint32(buffer[16:], h.Start.Offset)
	order.PutUint32(buffer[20:], h.Length)
	order.PutUint64(buffer[24:], h.Previous.Segment)
	order.PutUint64(buffer[32:], uint64(h.Previous.Offset))
	order.PutUint32(buffer, crc32.Checksum(buffer[4:GroupHeaderBytes], diskio.Castagnoli))
}

// decodeGroupHeader returns false unless buffer begins with a header that was written at start.
func decodeGroupHeader(buffer []byte, start Position) (GroupHeader, bool) {
	order := binary.LittleEndian
	if len(buffer) < GroupHeaderBytes || order.Uint32(buffer[4:]) != groupMagic {
		return GroupHeader{}, false
	}
	header := GroupHeader{
		Start:    Position{order.Uint64(buffer[8:]), order.Uint32(buffer[16:])},
		Length:   order.Uint32(buffer[20:]),
		Previous: Position{order.Uint64(buffer[24:]), order.Uint32(buffer[32:])},
	}
	return header, header.Start == start && header.Length >= GroupHeaderBytes && header.Length <= maxGroupBytes &&
		order.Uint32(buffer) == crc32.Checksum(buffer[4:GroupHeaderBytes], diskio.Castagnoli)
}

// GroupReader reads the groups of one segment in ascending order.
type GroupReader struct {
	File    io.ReaderAt
	Segment uint64
	// Window holds the bytes of the file from windowOffset on.
	Window       []byte
	windowOffset uint32
}

// Read returns length bytes at offset, or fewer at the end of the file. It invalidates earlier results.
func (r *GroupReader) Read(offset, length uint32) ([]byte, error) {
	if offset < r.windowOffset || int(offset-r.windowOffset+length) > len(r.Window) {
		// The read continues the previous one, and includes the next header, so that a hard disk need not seek backwards.
		keptCount := 0
		if offset >= r.windowOffset && int(offset-r.windowOffset) < len(r.Window) {
			keptCount = copy(r.Window, r.Window[offset-r.windowOffset:])
		}
		size := int(max(length+2*diskio.BlockBytes, searchBytes))
		r.Window, r.windowOffset = slices.Grow(r.Window[:keptCount], size-keptCount)[:size], offset
		count, err := r.File.ReadAt(r.Window[keptCount:], int64(offset)+int64(keptCount))
		r.Window = r.Window[:keptCount+count]
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read segment=%016x at offset=%d: %w", r.Segment, offset, err)
		}
	}
	data := r.Window[offset-r.windowOffset:]
	return data[:min(len(data), int(length))], nil
}

// FindHeader returns the first valid header at or after offset.
func (r *GroupReader) FindHeader(offset uint32) (header GroupHeader, isFound bool, err error) {
	for ; offset < MaxSegmentBytes; offset += diskio.BlockBytes {
		data, err := r.Read(offset, GroupHeaderBytes)
		if len(data) < GroupHeaderBytes {
			return GroupHeader{}, false, err
		}
		header, isFound = decodeGroupHeader(data, Position{r.Segment, offset})
		if isFound {
			return header, true, nil
		}
	}
	return GroupHeader{}, false, nil
}

// FindGroup is FindHeader that also finds a group whose header is damaged, by the checksums of its records. The
// result then has NoPredecessor, and ends before the first invalid record. An erased header is that of a failed write.
func (r *GroupReader) FindGroup(offset uint32) (header GroupHeader, isFound bool, err error) {
	for ; offset < MaxSegmentBytes; offset += diskio.BlockBytes {
		data, err := r.Read(offset, GroupHeaderBytes)
		if len(data) < GroupHeaderBytes {
			return GroupHeader{}, false, err
		}
		start := Position{r.Segment, offset}
		header, isFound = decodeGroupHeader(data, start)
		if isFound {
			return header, true, nil
		}
		if [GroupHeaderBytes]byte(data) == [GroupHeaderBytes]byte{} {
			continue
		}
		if length, err := r.measureRecords(offset + GroupHeaderBytes); length != 0 || err != nil {
			return GroupHeader{start, GroupHeaderBytes + length, NoPredecessor}, err == nil, err
		}
	}
	return GroupHeader{}, false, nil
}

// ReadGroup is FindGroup that also returns the bytes of the group.
func (r *GroupReader) ReadGroup(offset uint32) (header GroupHeader, group []byte, isFound bool, err error) {
	header, isFound, err = r.FindGroup(offset)
	if isFound {
		group, err = r.Read(header.Start.Offset, header.Length)
	}
	return header, group, isFound, err
}

// measureRecords returns the length of the consecutive valid records from start on.
func (r *GroupReader) measureRecords(start uint32) (length uint32, _ error) {
	for {
		data, err := r.Read(start+length, HeaderBytes+1)
		if len(data) <= HeaderBytes || !Kind(data[HeaderBytes]).IsKnown() || GetLength(data) > MaxBytes {
			return length, err
		}
		location := protocol.Location{Segment: r.Segment, Offset: start + length, Length: GetLength(data)}
		data, err = r.Read(location.Offset, location.Length)
		if err != nil || VerifyChecksum(data, location) != nil {
			return length, err
		}
		length += location.Length
	}
}

// SplitRecords yields the unverified records of a group. If a length is out of range or the group
// is truncated, it yields a nil record and stops.
func SplitRecords(header *GroupHeader, group []byte) iter.Seq2[protocol.Location, []byte] {
	return func(yield func(protocol.Location, []byte) bool) {
		for offset := uint32(GroupHeaderBytes); offset < header.Length; {
			location := protocol.Location{Segment: header.Start.Segment, Offset: header.Start.Offset + offset}
			if int(offset)+HeaderBytes <= len(group) {
				location.Length = GetLength(group[offset:])
			}
			if location.Length < HeaderBytes || int64(offset)+int64(location.Length) > int64(len(group)) {
				yield(location, nil)
				return
			}
			if !yield(location, group[offset:offset+location.Length]) {
				return
			}
			offset += location.Length
		}
	}
}

// NoPredecessor is the GroupHeader.Previous of a segment outside the log: one of compaction or of the fragment log.
var NoPredecessor = Position{Segment: math.MaxUint64}

func (p Position) IsAfter(other Position) bool {
	return cmp.Or(cmp.Compare(p.Segment, other.Segment), cmp.Compare(p.Offset, other.Offset)) > 0
}
