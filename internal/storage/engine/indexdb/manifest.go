package indexdb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"ecstore/internal/storage/engine/diskio"
)

// Pebble's manifest is a series of blocks of chunks. A chunk has a u32 checksum of its type and payload, the u16 length of
// the payload, and a u8 type. Pebble syncs each record before it writes the next.
const (
	manifestBlockBytes, manifestHeaderBytes = 32 << 10, 7
	// A chunk with a higher type continues a record.
	manifestFirstChunkType = 2
	manifestChecksumOffset = 0xa282ead8
	minSectorBytes         = 512
)

// VerifyManifest fails if the manifest has an invalid chunk that no interrupted write explains. Pebble takes any invalid
// chunk for the end, and would open an earlier checkpoint, in which the segments that compaction has since written are free.
func (x *Index) VerifyManifest() error {
	name, err := atomicfs.ReadMarker(x.FS, x.Directory, "manifest")
	if name == "" || err != nil {
		return err
	}
	content, _, err := diskio.Directory{FS: x.FS, Path: x.Directory}.ReadFile(name)
	if err != nil {
		return err
	}
	data := []byte(content)
	for offset := 0; offset+manifestHeaderBytes <= len(data); {
		if padding := manifestBlockBytes - offset%manifestBlockBytes; padding < manifestHeaderBytes {
			offset += padding
		} else if beginsWithManifestChunk(data[offset:]) {
			offset += getManifestChunkBytes(data[offset:])
		} else if isManifestTorn(data, offset) {
			break
		} else {
			return fmt.Errorf("%w: %s has an invalid chunk at offset=%d", diskio.ErrCorrupt, name, offset)
		}
	}
	return nil
}

func getManifestChunkBytes(header []byte) int {
	return manifestHeaderBytes + int(binary.LittleEndian.Uint16(header[crc32.Size:]))
}

func hasManifestChecksum(chunk []byte) bool {
	checksum := crc32.Checksum(chunk[manifestHeaderBytes-1:], diskio.Castagnoli)
	return binary.LittleEndian.Uint32(chunk) == bits.RotateLeft32(checksum, 17)+manifestChecksumOffset
}

func beginsWithManifestChunk(data []byte) bool {
	chunkBytes := getManifestChunkBytes(data)
	return chunkBytes <= len(data) && hasManifestChecksum(data[:chunkBytes])
}

// isManifestTorn reports whether the invalid chunk at offset belongs to the last record, and that is truncated or has an unwritten sector.
func isManifestTorn(data []byte, offset int) bool {
	for rest := data[offset+1:]; len(rest) >= manifestHeaderBytes; rest = rest[1:] {
		if rest[manifestHeaderBytes-1] <= manifestFirstChunkType && beginsWithManifestChunk(rest) {
			return false
		}
	}
	for start := offset; start < len(data); {
		end := min(len(data), start+minSectorBytes-start%minSectorBytes)
		if bytes.Count(data[start:end], []byte{0}) == end-start {
			return true
		}
		start = end
	}
	tail := data[offset:]
	return getManifestChunkBytes(tail) > len(tail) && !hasManifestChecksum(tail)
}
