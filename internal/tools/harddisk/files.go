package harddisk

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// uncachedDescriptor is rejected by every system call, so each attempt to read from the page cache misses.
// vfs.InvalidFd would instead declare that the file is in memory.
const uncachedDescriptor = vfs.InvalidFd - 1

// Wrap returns inner with directory, and everything below it, on d. Callers must spell that prefix of a path as directory does.
func (d *Disk) Wrap(inner vfs.FS, directory string) vfs.FS {
	return &fileSystem{FS: inner, disk: d, prefix: directory + "/"}
}

type fileSystem struct {
	vfs.FS
	disk   *Disk
	prefix string
}

func (f *fileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(path, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f *fileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(path, func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

func (f *fileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(path, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f *fileSystem) OpenDir(path string) (vfs.File, error) {
	opened, err := f.openFile(path, func() (vfs.File, error) { return f.FS.OpenDir(path) })
	if directory, isEmulated := opened.(*file); isEmulated {
		directory.isDirectory = true
	}
	return opened, err
}

func (f *fileSystem) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	inner, err := open()
	if err != nil || !strings.HasPrefix(path+"/", f.prefix) {
		return inner, err
	}
	opened := &file{File: inner, disk: f.disk, path: path}
	if info, err := f.FS.Stat(path); err == nil {
		opened.syncedSize = info.Size()
	}
	return opened, nil
}

type file struct {
	vfs.File
	disk        *Disk
	path        string
	isDirectory bool

	mutex sync.Mutex
	// offset is that of the next Read or Write.
	offset     int64
	syncedSize int64
	// dirty holds the ranges that were written since the last sync.
	dirty []byteRange
}

func (f *file) Fd() uintptr { return uncachedDescriptor }

func (f *file) Read(data []byte) (int, error) {
	count, err := f.File.Read(data)
	f.waitForRead(f.advanceOffset(count), count)
	return count, err
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	f.waitForRead(offset, count)
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.addDirtyRange(f.advanceOffset(count), count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.addDirtyRange(offset, count)
	return count, err
}

func (f *file) Sync() error { return f.runSync(f.File.Sync) }

func (f *file) SyncData() error { return f.runSync(f.File.SyncData) }

// advanceOffset returns the previous offset.
func (f *file) advanceOffset(count int) int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.offset += int64(count)
	return f.offset - int64(count)
}

func (f *file) waitForRead(offset int64, count int) {
	if count != 0 {
		time.Sleep(time.Until(f.disk.queueRead(f.path, byteRange{offset, offset + int64(count)})))
	}
}

func (f *file) addDirtyRange(offset int64, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if last := len(f.dirty) - 1; last >= 0 && f.dirty[last].end == offset {
		f.dirty[last].end += int64(count)
	} else {
		f.dirty = append(f.dirty, byteRange{offset, offset + int64(count)})
	}
}

// runSync overlaps the real sync with the emulated one.
func (f *file) runSync(syncFile func() error) error {
	f.mutex.Lock()
	dirty, previousSize := f.dirty, f.syncedSize
	for _, r := range dirty {
		f.syncedSize = max(f.syncedSize, r.end)
	}
	f.dirty = nil
	end := f.disk.queueSync(f.path, dirty, f.isDirectory || f.syncedSize != previousSize)
	f.mutex.Unlock()
	err := syncFile()
	time.Sleep(time.Until(end))
	return err
}
