package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sort"
)

// checkDataDirectory permits destructive faults only below the directory of the cluster file.
func (t *target) checkDataDirectory() error {
	relative, err := filepath.Rel(filepath.Dir(t.clusterPath), t.DataDirectory)
	if err != nil || relative == "." || !filepath.IsLocal(relative) {
		return fmt.Errorf("data_directory=%q of process %s is not below %s", t.DataDirectory, t.ID, filepath.Dir(t.clusterPath))
	}
	return nil
}

func (t *target) getSnapshotDirectory() string { return filepath.Clean(t.DataDirectory) + ".snapshot" }

func createEmptyDirectory(path string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return os.Mkdir(path, 0o700)
}

// replaceFlashDirectories does for a stopped process what an operator does after the loss of its flash device.
func (t *target) replaceFlashDirectories() error {
	for _, server := range t.ListServers() {
		relative, err := filepath.Rel(t.DataDirectory, server.FlashDirectory)
		if err != nil || relative == "." || !filepath.IsLocal(relative) {
			return fmt.Errorf("flash_directory=%q of server %s is not below data_directory=%q", server.FlashDirectory, server.Name, t.DataDirectory)
		}
		err = errors.Join(createEmptyDirectory(server.FlashDirectory), os.WriteFile(filepath.Join(server.Directory, "store", "REPLACE_FLASH"), nil, 0o600))
		if err != nil {
			return err
		}
	}
	return nil
}

// takeSnapshot copies the data directory of a paused process, which gives the image of a crash.
func (t *target) takeSnapshot() error {
	if err := createEmptyDirectory(t.getSnapshotDirectory()); err != nil {
		return err
	}
	return os.CopyFS(t.getSnapshotDirectory(), os.DirFS(t.DataDirectory))
}

func (t *target) restoreSnapshot() error {
	if err := os.RemoveAll(t.DataDirectory); err != nil {
		return err
	}
	return os.Rename(t.getSnapshotDirectory(), t.DataDirectory)
}

// corruptFiles inverts up to byteCount bytes below directory. Every byte is
// equally likely, so most are in segments. Zero bytes are skipped, because most
// of them are preallocated space.
func corruptFiles(directory string, byteCount int, random *rand.Rand) error {
	const attemptsPerByte = 100
	paths, endOffsets, err := listFiles(directory)
	if err != nil {
		return err
	}
	invertedCount := 0
	for attempt := 0; len(paths) > 0 && invertedCount < byteCount && attempt/attemptsPerByte < byteCount; attempt++ {
		offset := random.Int64N(endOffsets[len(endOffsets)-1])
		index := sort.Search(len(endOffsets), func(index int) bool { return endOffsets[index] > offset })
		if index > 0 {
			offset -= endOffsets[index-1]
		}
		// The running server may have deleted or truncated the file since the listing.
		if invertNonZeroByte(paths[index], offset) {
			invertedCount++
		}
	}
	if invertedCount == 0 {
		return fmt.Errorf("directory %s has no non-zero byte that could be inverted", directory)
	}
	return nil
}

// listFiles returns the non-empty files below directory and their cumulative sizes.
func listFiles(directory string) (paths []string, endOffsets []int64, err error) {
	var totalSize int64
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			totalSize += info.Size()
			paths, endOffsets = append(paths, path), append(endOffsets, totalSize)
		}
		return err
	})
	return paths, endOffsets, err
}

func invertNonZeroByte(path string, offset int64) bool {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	value := make([]byte, 1)
	if _, err := file.ReadAt(value, offset); err != nil || value[0] == 0 {
		return false
	}
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	return err == nil
}
