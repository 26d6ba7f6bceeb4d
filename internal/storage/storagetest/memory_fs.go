package storagetest

import (
	"io"
	"path"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 16 << 10

// MemoryFS is a vfs.MemFS that stores the files created by OpenReadWrite, which are the segments, in pages. The WriteAt of a
// vfs.MemFS appends one byte at a time, so with the race detector a few uploads can exceed their deadline.
// A paged file must be written only by WriteAt, and must not be linked, reused or replaced by Create.
type MemoryFS struct {
	*vfs.MemFS

	mutex    sync.Mutex
	contents map[string]*pagedContent
}

// NewMemoryFS returns an empty file system.
func NewMemoryFS() *MemoryFS {
	return &MemoryFS{MemFS: vfs.NewMem(), contents: map[string]*pagedContent{}}
}

func normalizePath(name string) string { return path.Join("/", name) }

// OpenReadWrite implements vfs.FS.
func (m *MemoryFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, statErr := m.MemFS.Stat(name)
	file, err := m.MemFS.OpenReadWrite(name, category, options...)
	if err == nil && statErr != nil {
		m.contents[normalizePath(name)] = new(pagedContent)
	}
	return m.attachContent(name, file, err)
}

// Open implements vfs.FS.
func (m *MemoryFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file, err := m.MemFS.Open(name, options...)
	return m.attachContent(name, file, err)
}

func (m *MemoryFS) attachContent(name string, file vfs.File, err error) (vfs.File, error) {
	if content := m.contents[normalizePath(name)]; err == nil && content != nil {
		return &pagedFile{File: file, content: content}, nil
	}
	return file, err
}

// Stat implements vfs.FS.
func (m *MemoryFS) Stat(name string) (vfs.FileInfo, error) {
	file, err := m.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

// Rename implements vfs.FS.
func (m *MemoryFS) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.MemFS.Rename(oldName, newName)
	if err == nil {
		moved := m.detachContents(oldName)
		m.detachContents(newName)
		for suffix, content := range moved {
			m.contents[normalizePath(newName)+suffix] = content
		}
	}
	return err
}

// detachContents removes the contents at and below name, and returns them by the rest of their path.
func (m *MemoryFS) detachContents(name string) map[string]*pagedContent {
	detached := map[string]*pagedContent{}
	for filePath, content := range m.contents {
		if suffix, hasPrefix := strings.CutPrefix(filePath, normalizePath(name)); hasPrefix && (suffix == "" || suffix[0] == '/') {
			detached[suffix] = content
			delete(m.contents, filePath)
		}
	}
	return detached
}

// RemoveAll implements vfs.FS.
func (m *MemoryFS) RemoveAll(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.MemFS.RemoveAll(name)
	if err == nil {
		m.detachContents(name)
	}
	return err
}

// Remove implements vfs.FS.
func (m *MemoryFS) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.MemFS.Remove(name)
	if err == nil {
		delete(m.contents, normalizePath(name))
	}
	return err
}

// pagedContent is shared by all handles of one file.
type pagedContent struct {
	mutex sync.Mutex
	pages []*[pageBytes]byte
	size  int64
}

type pagedFile struct {
	vfs.File
	content    *pagedContent
	readOffset int64
}

// Read implements io.Reader.
func (f *pagedFile) Read(data []byte) (int, error) {
	byteCount, err := f.ReadAt(data, f.readOffset)
	f.readOffset += int64(byteCount)
	return byteCount, err
}

// WriteAt implements io.WriterAt.
func (f *pagedFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	// The empty write detects a handle that is read-only or closed.
	if _, err := f.File.WriteAt(nil, 0); err != nil {
		return 0, err
	}
	c := f.content
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.size = max(c.size, offset+int64(len(data))); int64(len(c.pages))*pageBytes < c.size; {
		c.pages = append(c.pages, new([pageBytes]byte))
	}
	for byteCount < len(data) {
		position := offset + int64(byteCount)
		byteCount += copy(c.pages[position/pageBytes][position%pageBytes:], data[byteCount:])
	}
	return byteCount, nil
}

// ReadAt implements io.ReaderAt.
func (f *pagedFile) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	_, _ = f.File.ReadAt(nil, 0) // It panics if the handle is closed.
	c := f.content
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if availableBytes := max(c.size-offset, 0); availableBytes < int64(len(data)) {
		data, err = data[:availableBytes], io.EOF
	}
	for byteCount < len(data) {
		position := offset + int64(byteCount)
		byteCount += copy(data[byteCount:], c.pages[position/pageBytes][position%pageBytes:])
	}
	return byteCount, err
}

// Stat implements vfs.File.
func (f *pagedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	f.content.mutex.Lock()
	defer f.content.mutex.Unlock()
	return pagedFileInfo{info, f.content.size}, err
}

type pagedFileInfo struct {
	vfs.FileInfo
	size int64
}

// Size implements fs.FileInfo.
func (i pagedFileInfo) Size() int64 { return i.size }
