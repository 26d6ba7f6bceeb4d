package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"ecstore/internal/protocol"
)

// blockBytes aligns the groups of the log and the checkpoints in the state log. A write therefore never rewrites a block that
// holds acknowledged records, and never makes the kernel read a block of a recycled segment.
const blockBytes = 4096

const (
	groupHeaderBytes = 40
	groupMagic       = 0x31474345 // "ECG1"
	// targetGroupBytes ends a group, which bounds the time that small records wait behind pieces.
	targetGroupBytes = 4 << 20
	maxGroupBytes    = 16 << 20
	searchBytes      = 1 << 20
)

// logPosition is the end of a group. The zero logPosition is the start of the log.
type logPosition struct {
	segment uint64
	offset  uint32
}

// groupHeader precedes the records of one write and fsync. A group is written only after its
// predecessor is synced, so a valid header proves that everything before it was once on disk.
type groupHeader struct {
	start logPosition
	// length includes the header and excludes the padding.
	length uint32
	// previous is where the log ended when the segment of this group was begun.
	previous logPosition
}

func (h *groupHeader) getEnd() uint32 { return h.start.offset + alignToBlock(h.length) }

func alignToBlock(length uint32) uint32 { return (length + blockBytes - 1) &^ (blockBytes - 1) }

func (h *groupHeader) encode(buffer []byte) {
	order := binary.LittleEndian
	order.PutUint32(buffer[4:], groupMagic)
	order.PutUint64(buffer[8:], h.start.segment)
	order.PutUint32(buffer[16:], h.start.offset)
	order.PutUint32(buffer[20:], h.length)
	order.PutUint64(buffer[24:], h.previous.segment)
	order.PutUint64(buffer[32:], uint64(h.previous.offset))
	order.PutUint32(buffer, crc32.Checksum(buffer[4:groupHeaderBytes], castagnoli))
}

// decodeGroupHeader returns false unless buffer begins with a header that was written at start.
func decodeGroupHeader(buffer []byte, start logPosition) (groupHeader, bool) {
	order := binary.LittleEndian
	if len(buffer) < groupHeaderBytes || order.Uint32(buffer[4:]) != groupMagic {
		return groupHeader{}, false
	}
	header := groupHeader{
		start:    logPosition{order.Uint64(buffer[8:]), order.Uint32(buffer[16:])},
		length:   order.Uint32(buffer[20:]),
		previous: logPosition{order.Uint64(buffer[24:]), order.Uint32(buffer[32:])},
	}
	return header, header.start == start && header.length >= groupHeaderBytes && header.length <= maxGroupBytes &&
		order.Uint32(buffer) == crc32.Checksum(buffer[4:groupHeaderBytes], castagnoli)
}

// groupReader reads the groups of one segment in ascending order.
type groupReader struct {
	file    io.ReaderAt
	segment uint64
	// window holds the bytes of the file from windowOffset on.
	window       []byte
	windowOffset uint32
}

// read returns length bytes at offset, or fewer at the end of the file. It invalidates earlier results.
func (r *groupReader) read(offset, length uint32) ([]byte, error) {
	if offset < r.windowOffset || int(offset-r.windowOffset+length) > len(r.window) {
		size := int(max(length, searchBytes))
		r.window, r.windowOffset = slices.Grow(r.window[:0], size)[:size], offset
		count, err := r.file.ReadAt(r.window, int64(offset))
		if r.window = r.window[:count]; err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read segment=%016x at offset=%d: %w", r.segment, offset, err)
		}
	}
	data := r.window[offset-r.windowOffset:]
	return data[:min(len(data), int(length))], nil
}

// findHeader returns the first valid header at or after offset.
func (r *groupReader) findHeader(offset uint32) (header groupHeader, isFound bool, err error) {
	for ; offset < maxSegmentBytes; offset += blockBytes {
		data, err := r.read(offset, groupHeaderBytes)
		if len(data) < groupHeaderBytes {
			return groupHeader{}, false, err
		}
		if header, isFound = decodeGroupHeader(data, logPosition{r.segment, offset}); isFound {
			return header, true, nil
		}
	}
	return groupHeader{}, false, nil
}

// findGroup is findHeader that also finds a group whose header is damaged, by the checksums of its records. The
// result then has noPredecessor, and ends before the first invalid record. An erased header is that of a failed write.
func (r *groupReader) findGroup(offset uint32) (header groupHeader, isFound bool, err error) {
	for ; offset < maxSegmentBytes; offset += blockBytes {
		data, err := r.read(offset, groupHeaderBytes)
		if len(data) < groupHeaderBytes {
			return groupHeader{}, false, err
		}
		start := logPosition{r.segment, offset}
		if header, isFound = decodeGroupHeader(data, start); isFound {
			return header, true, nil
		}
		if [groupHeaderBytes]byte(data) == [groupHeaderBytes]byte{} {
			continue
		}
		if length, err := r.measureRecords(offset + groupHeaderBytes); length != 0 || err != nil {
			return groupHeader{start, groupHeaderBytes + length, noPredecessor}, err == nil, err
		}
	}
	return groupHeader{}, false, nil
}

// measureRecords returns the length of the consecutive valid records from start on.
func (r *groupReader) measureRecords(start uint32) (length uint32, _ error) {
	for {
		data, err := r.read(start+length, recordHeaderBytes+1)
		if len(data) <= recordHeaderBytes || !recordKind(data[recordHeaderBytes]).isKnown() || getRecordLength(data) > maxRecordBytes {
			return length, err
		}
		location := protocol.Location{Segment: r.segment, Offset: start + length, Length: getRecordLength(data)}
		if data, err = r.read(location.Offset, location.Length); err != nil || verifyChecksum(data, location) != nil {
			return length, err
		}
		length += location.Length
	}
}

// splitRecords yields the unverified records of a group. If a length is out of range or the group
// is truncated, it yields a nil record and stops.
func splitRecords(header *groupHeader, group []byte) iter.Seq2[protocol.Location, []byte] {
	return func(yield func(protocol.Location, []byte) bool) {
		for offset := uint32(groupHeaderBytes); offset < header.length; {
			location := protocol.Location{Segment: header.start.segment, Offset: header.start.offset + offset}
			if int(offset)+recordHeaderBytes <= len(group) {
				location.Length = getRecordLength(group[offset:])
			}
			if location.Length < recordHeaderBytes || int64(offset)+int64(location.Length) > int64(len(group)) {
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
