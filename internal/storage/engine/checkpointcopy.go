package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"ecstore/internal/base/codec"
	"ecstore/internal/base/format"
	"ecstore/internal/storage/engine/diskformat"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/statelog"
)

const checkpointCopyFileName = "CHECKPOINT"

// checkpointCopy is the part of the index that a rebuild cannot derive from the segments and the state log.
// With it, a rebuild can tell that it has lost no change. It needs format 3.
type checkpointCopy struct {
	header checkpointRecord
	named  map[string][]byte
}

// writeCheckpointCopy follows the commit of a checkpoint, and precedes the removal of what the previous one needs.
// If it cannot replace the file, it removes it, so that a full disk does not prevent the checkpoint that frees space.
func (cp *checkpointer) writeCheckpointCopy(c checkpointCopy) error {
	s := cp.store
	version := s.GetFormat()
	if version == 0 {
		version = s.options.InitialFormat
	}
	if version < format.Version3 {
		return nil
	}
	// After a crash, the state log of this rebuild may be the only one.
	if s.isRebuilding() {
		if s.recovery.MayLackMarkers {
			return removeCheckpointCopy(s.states.Log.Directory)
		}
		if !c.header.position.IsAfter(s.opener.salvagedPosition.Position) {
			c.header.position = *s.opener.salvagedPosition
		}
	}
	data := codec.AppendString(make([]byte, crc32.Size), string(c.header.encode()))
	data = codec.AppendUvarint(data, uint64(len(c.named)))
	for name, value := range c.named {
		data = codec.AppendString(codec.AppendString(data, name), string(value))
	}
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[crc32.Size:], diskio.Castagnoli))
	err := s.states.Log.WriteFile(checkpointCopyFileName, string(data))
	if err == nil {
		return nil
	}
	s.logFailure("cannot write the copy of the checkpoint record", err)
	return removeCheckpointCopy(s.states.Log.Directory)
}

// hasNewerCheckpointCopy reports whether the index, whose checkpoint record is header, has lost a committed checkpoint.
func (op *opener) hasNewerCheckpointCopy(header *checkpointRecord) bool {
	c, err := readCheckpointCopy(&op.store.states.Log)
	if err != nil || header.states == nil {
		return false
	}
	return c.header.states.Start > header.states.Start || c.header.states.End > header.states.End ||
		!op.isRebuilding && c.header.position.IsAfter(header.position.Position)
}

func removeCheckpointCopy(d diskio.Directory) error {
	if err := d.RemoveFile(checkpointCopyFileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func readCheckpointCopy(l *statelog.Log) (*checkpointCopy, error) {
	content, _, err := l.ReadFile(checkpointCopyFileName)
	if err != nil {
		return nil, err
	}
	data := []byte(content)
	if len(data) <= crc32.Size || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[crc32.Size:], diskio.Castagnoli) {
		return nil, fmt.Errorf("%w: path=%q is missing or fails its checksum", ErrCorrupt, l.GetPath(checkpointCopyFileName))
	}
	c, reader := &checkpointCopy{named: make(map[string][]byte)}, diskformat.NewReader(data[crc32.Size:])
	if err := c.header.decode(reader.ReadBytes(len(data))); err != nil {
		return nil, err
	}
	for range reader.ReadCount("named_record_count", reader.Len()) {
		name := string(reader.ReadBytes(diskformat.MaxKeyLength))
		c.named[name] = reader.ReadBytes(MaxRecordBytes)
	}
	return c, diskio.FinishDecoding(&reader, "copy of the checkpoint record")
}
