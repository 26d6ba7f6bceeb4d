package engine

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/protocol"
)

// A snapshot is a copy of the tables that shortens the replay of the state log. It is disposable, so it
// has the byte order of the machine, and any other content makes Open replay the whole log.
const (
	snapshotFileName          = "TABLES"
	temporarySnapshotFileName = snapshotFileName + ".tmp"
	// snapshotMagic changes with the layout of tableEntry. "ETB1" has no consensusFlag.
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

// runSnapshotWriter bounds the part of the state log that a restart replays.
func (s *Store) runSnapshotWriter() {
	x := s.states
	for s.checkpointer.waitForNextCheckpoint() {
		tailBytes := x.getTailBytes()
		if tailBytes < s.options.snapshotLogBytes {
			continue
		}
		if _, tableBytes := x.measureTables(); tailBytes < tableBytes/2 || tableBytes > s.capacity.spareBytes.Load() {
			continue
		}
		if err := s.writeSnapshot(x.getCommitted().end); err != nil && s.watchdog.getFailure() == nil {
			x.discardSnapshot()
			if !s.isClosed.Load() {
				s.logFailure("cannot write a snapshot of the tables", err)
			}
		}
	}
}

// getTailBytes returns what a restart would replay of the state log. It is for the snapshot writer.
func (x *stateIndex) getTailBytes() int64 {
	committed := x.getCommitted()
	return committed.end - max(committed.start, x.snapshotPosition)
}

// waitForNextCheckpoint returns false when the store is closing.
func (cp *checkpointer) waitForNextCheckpoint() bool {
	select {
	case <-cp.finished:
		return true
	case <-cp.store.closing:
		return false
	}
}

func (s *Store) writeSnapshot(position int64) error {
	byteCount, err := s.states.writeTemporarySnapshot(position, func(file vfs.File, data []byte, offset int64) error {
		return s.writeSlowly(file, data, offset, position)
	})
	if err != nil {
		return err
	}
	// The copy may have fragment moves that only the next checkpoint commits.
	s.mutex.Lock()
	required := s.checkpointer.dirty.generation
	s.checkpointer.scheduleCheckpoint()
	s.mutex.Unlock()
	for s.checkpointer.getDurableGeneration() < required {
		if !s.checkpointer.waitForNextCheckpoint() {
			return ErrClosed
		}
	}
	return s.states.commitSnapshot(position, byteCount)
}

// chunkWriter writes and syncs a part of a snapshot. It may pause, and an error ends the snapshot.
type chunkWriter func(file vfs.File, data []byte, offset int64) error

// writeTemporarySnapshot copies the tables to a file that commitSnapshot or discardSnapshot must then take.
// position is the end of the state log before the copy.
func (x *stateIndex) writeTemporarySnapshot(position int64, writeChunk chunkWriter) (byteCount int64, _ error) {
	file, err := x.log.fs.Create(x.log.getPath(temporarySnapshotFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	byteCount, err = x.writeTables(file, position, writeChunk)
	return byteCount, errors.Join(err, file.Close())
}

// commitSnapshot makes the next start use the temporary snapshot.
func (x *stateIndex) commitSnapshot(position, byteCount int64) error {
	if err := x.log.fs.Rename(x.log.getPath(temporarySnapshotFileName), x.log.getPath(snapshotFileName)); err != nil {
		return err
	}
	x.snapshotPosition = position
	x.snapshotBytes.Store(byteCount)
	return syncDirectory(x.log.fs, x.log.path)
}

// discardSnapshot leaves a temporary snapshot that it cannot delete to the next start.
func (x *stateIndex) discardSnapshot() { _ = x.log.fs.Remove(x.log.getPath(temporarySnapshotFileName)) }

// writeTables syncs after every few tables, so that no commit waits for the writeback of all of them.
func (x *stateIndex) writeTables(file vfs.File, position int64, writeChunk chunkWriter) (byteCount int64, _ error) {
	checksum := uint32(0)
	data := appendNative(nil, snapshotHeader{snapshotMagic, int64(len(x.tables)), x.seed, x.digestKey, position})
	for index, t := range x.listTables() {
		x.publishMutex.RLock()
		t.mutex.RLock()
		header := tableHeader{int64(index), x.committed.end, uint32(len(t.partitions)), uint32(t.homeCount), uint32(len(t.slots)), uint32(t.count)}
		data = append(appendNative(appendNative(data, header), t.partitions), getSlotBytes(t.slots)...)
		t.mutex.RUnlock()
		x.publishMutex.RUnlock()
		if len(data) >= targetGroupBytes {
			if err := writeChunk(file, data, byteCount); err != nil {
				return 0, err
			}
			checksum, byteCount, data = crc32.Update(checksum, castagnoli, data), byteCount+int64(len(data)), data[:0]
		}
	}
	data = appendNative(data, tableHeader{Index: -1})
	data = appendNative(data, crc32.Update(checksum, castagnoli, data))
	return byteCount + int64(len(data)), writeAndSync(file, data, byteCount, stateChunkBytes)
}

// writeSlowly takes a sixteenth of the time of a disk that is not very slow, and less of a congested one, because no
// request waits for a snapshot. It does not pause while it is behind schedule: it must end before the state log
// has grown, from position, by an eighth of what makes a snapshot due. That bounds the time of a restart.
func (s *Store) writeSlowly(file vfs.File, data []byte, offset, position int64) error {
	const pauseFactor, maxPause, congestedPause = 15, 250 * time.Millisecond, time.Second
	tableBytes := s.counters.tableBytes.Load()
	maxGrowthBytes := max(s.options.snapshotLogBytes, tableBytes/2) / 8
	for chunk := range slices.Chunk(data, targetGroupBytes) {
		if s.isClosed.Load() {
			return ErrClosed
		}
		start := s.getUptime()
		if err := writeAndSync(file, chunk, offset, stateChunkBytes); err != nil {
			return err
		}
		offset += int64(len(chunk))
		if growthBytes := s.states.getCommitted().end - position; float64(growthBytes)/float64(maxGrowthBytes) > (1+float64(offset)/float64(tableBytes))/2 {
			continue
		}
		pause := min(pauseFactor*(s.getUptime()-start), maxPause)
		if s.committer.pacer.isCongested.Load() {
			pause = congestedPause
		}
		select {
		case <-time.After(pause):
		case <-s.closing:
			return ErrClosed
		}
	}
	return nil
}

func appendNative(data []byte, value any) []byte {
	data, _ = binary.Append(data, binary.NativeEndian, value) // Every value has a fixed size.
	return data
}

// readSnapshot fills the empty tables. After an error the caller must clear them.
func (x *stateIndex) readSnapshot() error {
	file, err := x.log.fs.Open(x.log.getPath(snapshotFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	checksum := crc32.New(castagnoli)
	reader := io.TeeReader(bufio.NewReader(file), checksum)
	var header snapshotHeader
	if err := binary.Read(reader, binary.NativeEndian, &header); err != nil {
		return err
	}
	if header.Magic != snapshotMagic || header.TableCount != int64(len(x.tables)) || header.Position < x.committed.start || header.Position > x.committed.end {
		return fmt.Errorf("%w: the snapshot has table_count=%d position=%d", ErrCorrupt, header.TableCount, header.Position)
	}
	for hasMore := true; hasMore; {
		if hasMore, err = x.readTable(reader, info.Size()); err != nil {
			return err
		}
	}
	var stored uint32
	if expected := checksum.Sum32(); binary.Read(reader, binary.NativeEndian, &stored) != nil || stored != expected {
		return fmt.Errorf("%w: checksum mismatch in the snapshot", ErrCorrupt)
	}
	x.seed, x.digestKey, x.snapshotPosition = header.Seed, header.DigestKey, header.Position
	x.snapshotBytes.Store(info.Size())
	return nil
}

func (x *stateIndex) readTable(reader io.Reader, fileBytes int64) (hasMore bool, _ error) {
	var header tableHeader
	if err := binary.Read(reader, binary.NativeEndian, &header); err != nil || header.Index < 0 {
		return false, err
	}
	if header.Index >= int64(len(x.tables)) || header.Position > x.committed.end || int64(header.PartitionCount)+int64(header.SlotCount)*int64(tableEntryBytes) > fileBytes {
		return false, fmt.Errorf("%w: the snapshot has table=%+v", ErrCorrupt, header)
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

// removeUnusedFiles precedes the first append of a boot, which could make a snapshot or a file from
// beyond the committed end look valid.
func (x *stateIndex) removeUnusedFiles() error {
	names := []string{temporarySnapshotFileName}
	if x.snapshotBytes.Load() == 0 {
		names = append(names, snapshotFileName)
	}
	for _, name := range names {
		if err := x.log.fs.Remove(x.log.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(x.log.removeUncommittedFiles(x.committed.end), syncDirectory(x.log.fs, x.log.path))
}
