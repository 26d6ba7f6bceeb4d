package engine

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
)

const (
	stateFileSuffix = ".states"
	// A file ends at this fraction of the log, which bounds both the open files and their unused bytes.
	stateFileDivisor = 16
	// minStateFileBytes is small, because the compacted prefix of the oldest file stays until that is deleted.
	minStateFileBytes = 1 << 20
	// stateChunkBytes is the largest folio. The fewer folios a file has, the fewer cache misses a read of it takes.
	stateChunkBytes = 2 << 20
)

// errStateMoved says that compaction has deleted the file of a state record.
var errStateMoved = fmt.Errorf("%w: the state record is in no file", ErrCorrupt)

// stateLogRange is the part of the state log that a checkpoint has committed.
type stateLogRange struct {
	start, end int64
	// liveBytes sums stateRecord.getLiveBytes over the latest record of each key.
	liveBytes int64
}

// stateFile holds the state log from the position start to the start of the next file.
type stateFile struct {
	start      int64
	descriptor uintptr
	// mutex is held for reading during I/O. file is nil after close.
	mutex sync.RWMutex
	file  vfs.File
}

func (f *stateFile) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file != nil {
		_ = f.file.Close() // Every committed write has been synced.
		f.file = nil
	}
}

// stateLog is the append-only sequence of key states. A position is a byte offset that never restarts.
// Any goroutine may read it, and only the checkpointer changes it.
type stateLog struct {
	directory
	monitor *callMonitor
	boots   *bootTable
	salt    uint32
	// files is in ascending order, and is replaced as a whole.
	files atomic.Pointer[[]*stateFile]
	// isAppendable says that this boot has created the last file, and that no write of it has failed.
	isAppendable bool
	minFileBytes int64
}

func (l *stateLog) initialize(d directory, minFileBytes int64) {
	l.directory, l.boots, l.salt, l.minFileBytes = d, newBootTable(), rand.Uint32(), minFileBytes
	l.monitor = new(callMonitor)
	l.files.Store(new([]*stateFile))
}

func (l *stateLog) getFiles() []*stateFile { return *l.files.Load() }

func (l *stateLog) getFilePath(start int64) string {
	return l.getPath(formatNumberedName(uint64(start), stateFileSuffix))
}

// listFiles returns the start of each file, in ascending order.
func (l *stateLog) listFiles() (starts []int64, err error) {
	names, err := l.fs.List(l.path)
	for _, name := range names {
		if start, isStateFile := parseNumberedName(name, stateFileSuffix); isStateFile {
			starts = append(starts, int64(start))
		}
	}
	slices.Sort(starts)
	return starts, err
}

// open reads the dictionary, and opens the files that start before end.
func (l *stateLog) open(end int64) error {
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
		file, err := l.fs.Open(l.getFilePath(start))
		if err != nil {
			return err
		}
		l.addFile(start, file)
	}
	return nil
}

// checkCoverage finds a missing or truncated file, which a replay from a snapshot would not read.
func (l *stateLog) checkCoverage(committed stateLogRange) error {
	required := committed.end
	for _, f := range slices.Backward(l.getFiles()) {
		info, err := f.file.Stat()
		if err != nil {
			return err
		}
		if f.start+info.Size() < required {
			break
		}
		required = f.start
	}
	if required > committed.start {
		return fmt.Errorf("%w: the file of the state log before position=%d is missing or truncated", ErrCorrupt, required)
	}
	return nil
}

// addFile replaces the file of a failed write at the same position.
func (l *stateLog) addFile(start int64, file vfs.File) {
	disableAccessTimes(file)
	vfs.RandomReadsOption.Apply(file)
	files := slices.Clone(l.getFiles())
	if last := len(files) - 1; last >= 0 && files[last].start == start {
		defer files[last].close()
		files = files[:last]
	}
	l.files.Store(new(append(files, &stateFile{start: start, descriptor: file.Fd(), file: file})))
}

// removeUncommittedFiles deletes the files that start at or after end.
func (l *stateLog) removeUncommittedFiles(end int64) error {
	starts, err := l.listFiles()
	for _, start := range starts {
		if start >= end {
			err = errors.Join(err, l.fs.Remove(l.getFilePath(start)))
		}
	}
	return err
}

// removeCompactedFiles deletes the files that end at or before start.
func (l *stateLog) removeCompactedFiles(start int64) (err error) {
	for files := l.getFiles(); len(files) > 1 && files[1].start <= start; files = files[1:] {
		l.files.Store(new(files[1:]))
		files[0].close()
		if removeErr := l.fs.Remove(l.getFilePath(files[0].start)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// appendRecords durably writes data at committed.end. After an error the caller repeats the call.
func (l *stateLog) appendRecords(data []byte, committed stateLogRange) (err error) {
	if committed.end-committed.start > maxStateLogBytes*7/8 {
		return fmt.Errorf("%w: the state log is near its limit of %d bytes", ErrNoSpace, int64(maxStateLogBytes))
	}
	defer func() { l.isAppendable = err == nil }()
	if err := l.writeDictionary(committed.end == 0); err != nil {
		return err
	}
	files := l.getFiles()
	if !l.isAppendable || committed.end-files[len(files)-1].start >= max(l.minFileBytes, (committed.end-committed.start)/stateFileDivisor) {
		file, err := l.fs.Create(l.getFilePath(committed.end), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.addFile(committed.end, file)
		if err := syncDirectory(l.fs, l.path); err != nil {
			return err
		}
		files = l.getFiles()
	}
	last := files[len(files)-1]
	defer l.monitor.endCall(l.monitor.beginCall())
	return writeAndSync(last.file, data, committed.end-last.start, stateChunkBytes)
}

// findFile returns the index of the file that contains position, or -1.
func findFile(files []*stateFile, position int64) int {
	return sort.Search(len(files), func(index int) bool { return files[index].start > position }) - 1
}

// readRecord decodes the record of e into r, which aliases *memory. Without mayBlock it may return ErrWouldBlock.
func (l *stateLog) readRecord(r *stateRecord, e *tableEntry, memory *[]byte, mayBlock bool) (err error) {
	files := l.getFiles()
	position := e.getPosition(files[0].start)
	f := files[findFile(files, position)]
	*memory = slices.Grow((*memory)[:0], e.getReadBytes())
	data, count := (*memory)[:e.getReadBytes()], 0
	// Only close takes the lock for writing.
	if !f.mutex.TryRLock() {
		return errStateMoved
	}
	switch {
	case f.file == nil:
		err = errStateMoved
	case mayBlock:
		data, count, err = l.readWholeRecord(f.file, data, position-f.start)
	default:
		count = l.monitor.readCached(&f.file, f.descriptor, data, position-f.start)
	}
	f.mutex.RUnlock()
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the state log at position=%d: %w", position, err)
	}
	switch length, err := r.decode(data[:count], l.salt); {
	case err != nil, length != 0 && r.kind == stateRecordPut && r.getSequence() == e.getSequence():
		return err
	case !mayBlock:
		return ErrWouldBlock
	}
	return newStateCorruption(position)
}

// readWholeRecord reads into buffer, or into a larger one if the record at offset exceeds it.
func (l *stateLog) readWholeRecord(file vfs.File, buffer []byte, offset int64) (_ []byte, count int, err error) {
	defer l.monitor.endCall(l.monitor.beginCall())
	if count, err = file.ReadAt(buffer, offset); count < len(buffer) || int(getRecordLength(buffer)) <= count {
		return buffer, count, err
	}
	length := int64(getRecordLength(buffer))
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
	return fmt.Errorf("%w: the state log has no valid record at position=%d", ErrCorrupt, position)
}

func (l *stateLog) close() {
	for _, f := range l.getFiles() {
		f.close()
	}
}

// stateReader reads the state log sequentially. No file may be removed while it does.
type stateReader struct {
	log      *stateLog
	position int64
	// window holds the bytes from position on, within memory.
	window, memory []byte
}

// readRecord advances by one record, unless it returns an error. r is valid until the next call.
func (s *stateReader) readRecord(r *stateRecord) error {
	err := s.fillWindow(recordHeaderBytes + 1)
	if err == nil && len(s.window) > recordHeaderBytes &&
		(getRecordLength(s.window) <= readAheadBytes || stateRecordKind(s.window[recordHeaderBytes]).isKnown()) {
		err = s.fillWindow(int(getRecordLength(s.window)))
	}
	if err != nil {
		return err
	}
	length, err := r.decode(s.window, s.log.salt)
	if length == 0 {
		return newStateCorruption(s.position)
	}
	if err == nil {
		s.skipBytes(length)
	}
	return err
}

func (s *stateReader) skipBytes(count int) {
	s.position, s.window = s.position+int64(count), s.window[min(count, len(s.window)):]
}

// fillWindow extends the window to length bytes, or to the end of its file.
func (s *stateReader) fillWindow(length int) error {
	if len(s.window) >= length {
		return nil
	}
	files := s.log.getFiles()
	index := findFile(files, s.position)
	if index < 0 {
		return nil
	}
	if length > readAheadBytes {
		if isInside, err := containsRange(files[index].file, s.position-files[index].start, int64(length)); !isInside {
			return err
		}
	}
	if length = max(length, readAheadBytes); index+1 < len(files) {
		length = int(min(int64(length), files[index+1].start-s.position))
	}
	s.memory = slices.Grow(s.memory[:0], length)
	count, err := files[index].file.ReadAt(s.memory[:length], s.position-files[index].start)
	if s.window = s.memory[:count]; err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the state log at position=%d: %w", s.position, err)
	}
	return nil
}

const readAheadBytes = 1 << 20
