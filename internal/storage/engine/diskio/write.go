package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockBytes aligns the groups of the log and the checkpoints in the state log. A write therefore never rewrites a block that
// holds acknowledged records, and never makes the kernel read a block of a recycled segment.
const BlockBytes = 4096

func AlignToBlock(length uint32) uint32 { return (length + BlockBytes - 1) &^ (BlockBytes - 1) }

// WriteAndSync starts the writeback of each chunk of data while it copies the next one. A chunk ends at a
// multiple of chunkBytes in the file, because only an aligned write gets a folio of its size in the page cache.
func WriteAndSync(file vfs.File, data []byte, offset, chunkBytes int64) error {
	for {
		chunk := data
		if int64(len(data)) > chunkBytes {
			chunk = data[:chunkBytes-offset%chunkBytes]
		}
		if _, err := file.WriteAt(chunk, offset); err != nil {
			return err
		}
		data = data[len(chunk):]
		if len(data) == 0 {
			return file.SyncData()
		}
		startWriteback(file, offset, int64(len(chunk)))
		offset += int64(len(chunk))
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
