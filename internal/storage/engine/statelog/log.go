package statelog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

const (
	StateFileSuffix = ".states"
	// A file ends at this fraction of the log, which bounds both the open files and their unused bytes.
	stateFileDivisor = 16
	// minStateFileBytes is small, because the compacted prefix of the oldest file stays until that is deleted.
	minStateFileBytes = 1 << 20
	// StateChunkBytes is the largest folio. The fewer folios a file has, the fewer cache misses a read of it takes.
	StateChunkBytes = 2 << 20
)

// errStateMoved says that compaction has deleted the file of a state record.
var errStateMoved = fmt.Errorf("%w: the state record is in no file", diskio.ErrCorrupt)

// Range is the part of the state log that a checkpoint has committed.
type Range struct {
	Start, End int64
	// LiveBytes sums Record.GetLiveBytes over the latest record of each key.
	LiveBytes int64
}

// stateFile holds the state log from the position start to the start of the next file.
type stateFile struct {
	Start      int64
	descriptor uintptr
	// mutex is held for reading during I/O. file is nil after close.
	mutex sync.RWMutex
	File  vfs.File
}

func (f *stateFile) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.File != nil {
		_ = f.File.Close() // Every committed write has been synced.
		f.File = nil
	}
}

// Log is the append-only sequence of key states. A position is a byte offset that never restarts.
// Any goroutine may read it, and only the checkpointer changes it.
type Log struct {
	diskio.Directory
	Monitor *diskio.CallMonitor
	Boots   *BootTable
	Salt    uint32
	// files is in ascending order, and is replaced as a whole.
	files atomic.Pointer[[]*stateFile]
	// isAppendable says that this boot has created the last file, and that no write of it has failed.
	isAppendable bool
	minFileBytes int64
}

func (l *Log) Initialize(d diskio.Directory, minFileBytes int64) {
	l.Directory, l.Boots, l.Salt, l.minFileBytes = d, NewBootTable(), rand.Uint32(), minFileBytes
	l.Monitor = new(diskio.CallMonitor)
	l.files.Store(new([]*stateFile))
}

func (l *Log) GetFiles() []*stateFile { return *l.files.Load() }

func (l *Log) GetFilePath(start int64) string {
	return l.GetPath(diskio.FormatNumberedName(uint64(start), StateFileSuffix))
}

// listFiles returns the start of each file, in ascending order.
func (l *Log) listFiles() (starts []int64, err error) {
	names, err := l.FS.List(l.Path)
	for _, name := range names {
		if start, isStateFile := diskio.ParseNumberedName(name, StateFileSuffix); isStateFile {
			starts = append(starts, int64(start))
		}
	}
	slices.Sort(starts)
	return starts, err
}

// Open reads the dictionary, and opens the files that start before end.
func (l *Log) Open(end int64) error {
	if end == 0 {
		return nil
	}
	starts, err := l.listFiles()
	if err = cmp.Or(err, l.readDictionary()); err != nil {
		return err
	}
	for _, start := range starts {
		if start >= end {
			break
		}
		file, err := l.FS.Open(l.GetFilePath(start))
		if err != nil {
			return err
		}
		l.addFile(start, file)
	}
	return nil
}

// CheckCoverage finds a missing or truncated file, which a replay from a snapshot would not read.
func (l *Log) CheckCoverage(committed Range) error {
	required := committed.End
	for _, f := range slices.Backward(l.GetFiles()) {
		info, err := f.File.Stat()
		if err != nil {
			return err
		}
		if f.Start+info.Size() < required {
			break
		}
		required = f.Start
	}
	if required > committed.Start {
		return fmt.Errorf("%w: the file of the state log before position=%d is missing or truncated", diskio.ErrCorrupt, required)
	}
	return nil
}

// addFile replaces the file of a failed write at the same position.
func (l *Log) addFile(start int64, file vfs.File) {
	diskio.DisableAccessTimes(file)
	vfs.RandomReadsOption.Apply(file)
	files := slices.Clone(l.GetFiles())
	if last := len(files) - 1; last >= 0 && files[last].Start == start {
		defer files[last].close()
		files = files[:last]
	}
	l.files.Store(new(append(files, &stateFile{Start: start, descriptor: file.Fd(), File: file})))
}

// removeUncommittedFiles deletes the files that start at or after end.
func (l *Log) removeUncommittedFiles(end int64) error {
	starts, err := l.listFiles()
	for _, start := range starts {
		if start >= end {
			err = errors.Join(err, l.FS.Remove(l.GetFilePath(start)))
		}
	}
	return err
}

// RemoveCompactedFiles deletes the files that end at or before start.
func (l *Log) RemoveCompactedFiles(start int64) (err error) {
	for files := l.GetFiles(); len(files) > 1 && files[1].Start <= start; files = files[1:] {
		l.files.Store(new(files[1:]))
		files[0].close()
		if removeErr := l.FS.Remove(l.GetFilePath(files[0].Start)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// appendRecords durably writes the bytes of source from committed.End on. After an error the caller repeats the call.
func (l *Log) appendRecords(source *tail, committed Range) (err error) {
	if committed.End-committed.Start > maxStateLogBytes*7/8 {
		return fmt.Errorf("%w: the state log is near its limit of %d bytes", diskio.ErrNoSpace, int64(maxStateLogBytes))
	}
	defer func() { l.isAppendable = err == nil }()
	if err := l.writeDictionary(committed.End == 0); err != nil {
		return err
	}
	files := l.GetFiles()
	if !l.isAppendable || committed.End-files[len(files)-1].Start >= max(l.minFileBytes, (committed.End-committed.Start)/stateFileDivisor) {
		file, err := l.FS.Create(l.GetFilePath(committed.End), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.addFile(committed.End, file)
		if err := diskio.SyncDirectory(l.FS, l.Path); err != nil {
			return err
		}
		files = l.GetFiles()
	}
	last := files[len(files)-1]
	defer l.Monitor.EndCall(l.Monitor.BeginCall())
	// Each chunk has its own sync, so that the sync of a group commit never waits for more than one.
	memory := make([]byte, min(source.end-committed.End, StateChunkBytes))
	for position := committed.End; position < source.end; {
		offset := position - last.Start
		chunk := memory[:min(source.end-position, StateChunkBytes-offset%StateChunkBytes)]
		source.copyBytes(chunk, position)
		if err := diskio.WriteAndSync(last.File, chunk, offset, StateChunkBytes); err != nil {
			return err
		}
		position += int64(len(chunk))
	}
	return nil
}

// FindFile returns the index of the file that contains position, or -1.
func FindFile(files []*stateFile, position int64) int {
	return sort.Search(len(files), func(index int) bool { return files[index].Start > position }) - 1
}

// readRecord is Index.ReadRecord for a committed record.
func (l *Log) readRecord(r *Record, e *TableEntry, memory *[]byte, mode ReadMode) (err error) {
	mayBlock := mode&ReadMayBlock != 0
	files := l.GetFiles()
	position := e.getPosition(files[0].Start)
	f := files[FindFile(files, position)]
	*memory = slices.Grow((*memory)[:0], e.getReadBytes())
	data, count := (*memory)[:e.getReadBytes()], 0
	// Only close takes the lock for writing.
	if !f.mutex.TryRLock() {
		return errStateMoved
	}
	switch {
	case f.File == nil:
		err = errStateMoved
	case mayBlock:
		data, count, err = l.readWholeRecord(f.File, data, position-f.Start)
	default:
		count = l.Monitor.ReadCached(&f.File, f.descriptor, data, position-f.Start)
	}
	f.mutex.RUnlock()
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the state log at position=%d: %w", position, err)
	}
	switch isValid, err := r.decodePut(data[:count], l.Salt, e, mode); {
	case err != nil, isValid:
		return err
	case !mayBlock:
		return diskio.ErrWouldBlock
	}
	return newStateCorruption(position)
}

// readWholeRecord reads into buffer, or into a larger one if the record at offset exceeds it.
func (l *Log) readWholeRecord(file vfs.File, buffer []byte, offset int64) (_ []byte, count int, err error) {
	defer l.Monitor.EndCall(l.Monitor.BeginCall())
	count, err = file.ReadAt(buffer, offset)
	if count < len(buffer) || int(logrecord.GetLength(buffer)) <= count {
		return buffer, count, err
	}
	length := int64(logrecord.GetLength(buffer))
	if isInside, err := containsRange(file, offset, length); !isInside {
		return buffer, count, err
	}
	buffer = make([]byte, length)
	count, err = file.ReadAt(buffer, offset)
	return buffer, count, err
}

// containsRange keeps a corrupt length from causing a huge allocation.
func containsRange(file vfs.File, offset, length int64) (bool, error) {
	info, err := file.Stat()
	return err == nil && offset+length <= info.Size(), err
}

func newStateCorruption(position int64) error {
	return fmt.Errorf("%w: the state log has no valid record at position=%d", diskio.ErrCorrupt, position)
}

func (l *Log) Close() {
	for _, f := range l.GetFiles() {
		f.close()
	}
}

// PunchFailedAppends deallocates what follows the committed records of each file. A failed checkpoint has left there all
// the space that the disk had.
func (l *Log) PunchFailedAppends(end int64) error {
	for _, f := range slices.Backward(l.GetFiles()) {
		info, err := f.File.Stat()
		if length := end - f.Start; err == nil && info.Size() > length {
			err = diskio.WithPunchedFile(l.FS, l.GetFilePath(f.Start), func(file vfs.File) error { return diskio.PunchHole(file, length, info.Size()-length) })
		}
		end = f.Start
		if err != nil {
			return err
		}
	}
	return nil
}
