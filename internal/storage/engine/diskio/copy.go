package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// CopyAndSync is WriteAndSync for byteCount bytes that are not contiguous in memory. fill receives each chunk with its index in those bytes.
func CopyAndSync(file vfs.File, offset, byteCount, chunkBytes int64, fill func(chunk []byte, index int64)) error {
	memory := make([]byte, min(byteCount, chunkBytes))
	for index := int64(0); ; {
		chunk := memory[:min(byteCount-index, chunkBytes-(offset+index)%chunkBytes)]
		fill(chunk, index)
		if _, err := file.WriteAt(chunk, offset+index); err != nil {
			return err
		}
		if index+int64(len(chunk)) == byteCount {
			return file.SyncData()
		}
		startWriteback(file, offset+index, int64(len(chunk)))
		index += int64(len(chunk))
	}
}
