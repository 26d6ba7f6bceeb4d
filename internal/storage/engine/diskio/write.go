package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockBytes aligns the groups of the log and the checkpoints in the state log. A write therefore never rewrites a block that
// holds acknowledged records, and never makes the kernel read a block of a recycled segment.
const BlockBytes = 4096

func AlignToBlock(length uint32) uint32 { return (length + BlockBytes - 1) &^ (BlockBytes - 1) }

// Overlay is bytes that replace those from Start on in the data of a write.
type Overlay struct {
	Start int
	Data  []byte
}

// WriteAndSync starts the writeback of each chunk of data while it copies the next one. A chunk ends at a
// multiple of chunkBytes in the file, because only an aligned write gets a folio of its size in the page cache.
// overlays must be in ascending order, and must not overlap.
func WriteAndSync(file vfs.File, data []byte, offset, chunkBytes int64, overlays ...Overlay) error {
	for position, chunkStart := 0, offset; ; {
		source := data[position:]
		if len(overlays) > 0 && position < overlays[0].Start {
			source = data[position:overlays[0].Start]
		} else if len(overlays) > 0 {
			source = overlays[0].Data[position-overlays[0].Start:]
		}
		if int64(len(data)-position) > chunkBytes {
			source = source[:min(int64(len(source)), chunkBytes-offset%chunkBytes)]
		}
		if _, err := file.WriteAt(source, offset); err != nil {
			return err
		}
		position, offset = position+len(source), offset+int64(len(source))
		if position == len(data) {
			return file.SyncData()
		}
		if len(overlays) > 0 && position == overlays[0].Start+len(overlays[0].Data) {
			overlays = overlays[1:]
		}
		if offset%chunkBytes == 0 {
			startWriteback(file, chunkStart, offset-chunkStart)
			chunkStart = offset
		}
	}
}

// WithPunchedFile syncs the file after punch, because some file systems count the blocks as free only then.
func WithPunchedFile(fileSystem vfs.FS, path string, punch func(vfs.File) error) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(punch(file), file.Sync(), file.Close())
}
