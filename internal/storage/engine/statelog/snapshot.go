package statelog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// A snapshot is a copy of the tables that shortens the replay of the state log. It is disposable, so it
// has the byte order of the machine, and any other content makes Open replay the whole log.
const (
	SnapshotFileName          = "TABLES"
	TemporarySnapshotFileName = SnapshotFileName + ".tmp"
	// snapshotMagic changes with the layout of TableEntry. "ETB1" has no ConsensusFlag.
	snapshotMagic = 0x32425445 // "ETB2"
)

type snapshotHeader struct {
	Magic, TableCount int64
	Seed              [2]uint64
	DigestKey         protocol.DigestKey
	// Position is the end of the state log when the snapshot began.
	Position int64
}

// tableHeader precedes the partitions and the slots of one table. The last one has the Index -1.
type tableHeader struct {
	// Position is the end of the state log when the table was copied.
	Index, Position                                  int64
	PartitionCount, HomeCount, SlotCount, EntryCount uint32
}

// GetTailBytes returns what a restart would replay of the state log. It is for the snapshot writer.
func (x *Index) GetTailBytes() int64 {
	committed := x.GetCommitted()
	return committed.End - max(committed.Start, x.snapshotPosition)
}

// chunkWriter writes and syncs a part of a snapshot. It may pause, and an error ends the snapshot.
type chunkWriter func(file vfs.File, data []byte, offset int64) error

// WriteTemporarySnapshot copies the tables to a file that CommitSnapshot or DiscardSnapshot must then take.
// position is the committed end of the state log before the copy. The copy also reflects records that are not yet committed.
func (x *Index) WriteTemporarySnapshot(position int64, writeChunk chunkWriter) (byteCount int64, _ error) {
	file, err := x.Log.FS.Create(x.Log.GetPath(TemporarySnapshotFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	byteCount, err = x.writeTables(file, position, writeChunk)
	return byteCount, errors.Join(err, file.Close())
}

// CommitSnapshot makes the next start use the temporary snapshot.
func (x *Index) CommitSnapshot(position, byteCount int64) error {
	if err := x.Log.FS.Rename(x.Log.GetPath(TemporarySnapshotFileName), x.Log.GetPath(SnapshotFileName)); err != nil {
		return err
	}
	x.snapshotPosition = position
	x.SnapshotBytes.Store(byteCount)
	return diskio.SyncDirectory(x.Log.FS, x.Log.Path)
}

// DiscardSnapshot leaves a temporary snapshot that it cannot delete to the next start.
func (x *Index) DiscardSnapshot() { _ = x.Log.FS.Remove(x.Log.GetPath(TemporarySnapshotFileName)) }

// writeTables syncs after every few tables, so that no commit waits for the writeback of all of them.
func (x *Index) writeTables(file vfs.File, position int64, writeChunk chunkWriter) (byteCount int64, _ error) {
	checksum := uint32(0)
	data := appendNative(nil, snapshotHeader{snapshotMagic, int64(len(x.tables)), x.seed, x.DigestKey, position})
	for index, t := range x.listTables() {
		x.mutex.Lock()
		t.mutex.RLock()
		header := tableHeader{int64(index), x.tail.end, uint32(len(t.partitions)), uint32(t.homeCount), uint32(len(t.slots)), uint32(t.count)}
		x.rewritableStart = x.tail.end
		x.mutex.Unlock()
		data = append(appendNative(appendNative(data, header), t.partitions), getSlotBytes(t.slots)...)
		t.mutex.RUnlock()
		if len(data) >= logrecord.TargetGroupBytes {
			if err := writeChunk(file, data, byteCount); err != nil {
				return 0, err
			}
			checksum, byteCount, data = crc32.Update(checksum, diskio.Castagnoli, data), byteCount+int64(len(data)), data[:0]
		}
	}
	data = appendNative(data, tableHeader{Index: -1})
	data = appendNative(data, crc32.Update(checksum, diskio.Castagnoli, data))
	return byteCount + int64(len(data)), diskio.WriteAndSync(file, data, byteCount, StateChunkBytes)
}

func appendNative(data []byte, value any) []byte {
	data, _ = binary.Append(data, binary.NativeEndian, value) // Every value has a fixed size.
	return data
}

// readSnapshot fills the empty tables. After an error the caller must clear them.
func (x *Index) readSnapshot() error {
	file, err := x.Log.FS.Open(x.Log.GetPath(SnapshotFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	checksum := crc32.New(diskio.Castagnoli)
	reader := io.TeeReader(bufio.NewReader(file), checksum)
	var header snapshotHeader
	if err := binary.Read(reader, binary.NativeEndian, &header); err != nil {
		return err
	}
	if header.Magic != snapshotMagic || header.TableCount != int64(len(x.tables)) || header.Position < x.Committed.Start || header.Position > x.Committed.End {
		return fmt.Errorf("%w: the snapshot has table_count=%d position=%d", diskio.ErrCorrupt, header.TableCount, header.Position)
	}
	for hasMore := true; hasMore; {
		if hasMore, err = x.readTable(reader, info.Size()); err != nil {
			return err
		}
	}
	var stored uint32
	if expected := checksum.Sum32(); binary.Read(reader, binary.NativeEndian, &stored) != nil || stored != expected {
		return fmt.Errorf("%w: checksum mismatch in the snapshot", diskio.ErrCorrupt)
	}
	x.seed, x.DigestKey, x.snapshotPosition = header.Seed, header.DigestKey, header.Position
	x.SnapshotBytes.Store(info.Size())
	return nil
}

func (x *Index) readTable(reader io.Reader, fileBytes int64) (hasMore bool, _ error) {
	var header tableHeader
	if err := binary.Read(reader, binary.NativeEndian, &header); err != nil || header.Index < 0 {
		return false, err
	}
	if header.Index >= int64(len(x.tables)) || header.Position > x.Committed.End || int64(header.PartitionCount)+int64(header.SlotCount)*int64(tableEntryBytes) > fileBytes {
		return false, fmt.Errorf("%w: the snapshot has table=%+v", diskio.ErrCorrupt, header)
	}
	t, partitions := x.getTable(int(header.Index)), make([]protocol.PartitionID, header.PartitionCount)
	if err := binary.Read(reader, binary.NativeEndian, partitions); err != nil {
		return false, err
	}
	for _, partition := range partitions {
		x.addPartition(t, partition)
	}
	t.setSlots(allocateSlots(int(header.SlotCount)), int(header.HomeCount))
	t.count, t.replayStart = int(header.EntryCount), header.Position
	_, err := io.ReadFull(reader, getSlotBytes(t.slots))
	return true, err
}

// RemoveUnusedFiles precedes the first append of a boot, which could make a snapshot or a file from
// beyond the committed end look valid.
func (x *Index) RemoveUnusedFiles() error {
	names := []string{TemporarySnapshotFileName}
	if x.SnapshotBytes.Load() == 0 {
		names = append(names, SnapshotFileName)
	}
	for _, name := range names {
		if err := x.Log.FS.Remove(x.Log.GetPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(x.Log.removeUncommittedFiles(x.Committed.End), diskio.SyncDirectory(x.Log.FS, x.Log.Path))
}
