package metadata

import (
	"encoding/binary"

	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/s3err"
)

// maxPartSizeRuns keeps the part sizes below 1 KiB, because Attributes travel with every read. Clients cut
// an object into equal parts, which takes two runs at any part count.
const maxPartSizeRuns = 128

// EncodePartSizes returns sizes as runs of equal values: pairs of uvarints, count and size. It
// returns "" if there are more than maxPartSizeRuns runs.
func EncodePartSizes(sizes []int64) string {
	var buffer []byte
	for runCount := 0; len(sizes) > 0; runCount++ {
		if runCount == maxPartSizeRuns {
			return ""
		}
		count := 1
		for count < len(sizes) && sizes[count] == sizes[0] {
			count++
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(count)), uint64(sizes[0]))
		sizes = sizes[count:]
	}
	return string(buffer)
}

// maxPartChecksumBytes bounds the digests of the parts for the same reason as maxPartSizeRuns.
const maxPartChecksumBytes = 4 << 10

// JoinPartChecksums concatenates the digests of checksums. It returns the zero Value if their algorithms
// differ, or if they exceed maxPartChecksumBytes.
func JoinPartChecksums(checksums []checksum.Value) checksum.Value {
	var digests []byte
	for _, value := range checksums {
		digests = append(digests, value.Digest...)
		if value.Algorithm != checksums[0].Algorithm || len(digests) > maxPartChecksumBytes {
			return checksum.Value{}
		}
	}
	return checksum.Value{Algorithm: checksums[0].Algorithm, Digest: string(digests)}
}

// GetPartChecksum returns the checksum of an existing part, counted from 1, or the zero Value.
func (a *Attributes) GetPartChecksum(partNumber int) checksum.Value {
	size := a.PartChecksums.Algorithm.GetSize()
	return checksum.Value{Algorithm: a.PartChecksums.Algorithm, Digest: a.PartChecksums.Digest[(partNumber-1)*size:][:size]}
}

// LocatePart returns the extent of a part, counted from 1, of an object of objectSize bytes. An
// object that no multipart upload created has one part.
func (a *Attributes) LocatePart(partNumber int, objectSize int64) (offset, length int64, err error) {
	switch partCount := max(a.PartCount, 1); {
	case partNumber > partCount:
		return 0, 0, s3err.InvalidPartNumber.Errorf("partNumber %d exceeds the part count of %d", partNumber, partCount)
	case partCount == 1:
		return 0, objectSize, nil
	case a.PartSizes == "":
		return 0, 0, s3err.NotImplemented.Errorf("partNumber is not supported for an object whose part size changes %d times or more", maxPartSizeRuns)
	}
	index := int64(partNumber - 1)
	for runs := []byte(a.PartSizes); ; {
		var run [2]int64
		for field := range run {
			value, width := binary.Uvarint(runs)
			if width <= 0 {
				return 0, 0, ErrCorrupt
			}
			run[field], runs = int64(value), runs[width:]
		}
		count, size := run[0], run[1]
		offset += min(index, count) * size
		if index >= count {
			index -= count
		} else if offset < 0 || size < 0 || size > objectSize-offset {
			return 0, 0, ErrCorrupt
		} else {
			return offset, size, nil
		}
	}
}
