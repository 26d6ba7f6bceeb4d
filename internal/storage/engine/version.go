package engine

import (
	"errors"
	"fmt"
	"io/fs"

	"ecstore/internal/base/format"
	"ecstore/internal/storage/engine/diskio"
)

const formatFileName = "FORMAT"

// unconvertedFormat is the only content that the previous release accepts. Its stores have no state log.
const unconvertedFormat = "ecstore store format 1\n"

func encodeFormatFile(version format.Version) string {
	if version == format.Version1 {
		return "ecstore store format 1 with a state log\n"
	}
	return fmt.Sprintf("ecstore store format %d\n", version)
}

func writeFormat(d diskio.Directory, version format.Version) error {
	if err := d.WriteFile(formatFileName, encodeFormatFile(version)); err != nil {
		return fmt.Errorf("write store_format=%d: %w", version, err)
	}
	return nil
}

// readFormat returns the format of the store, or 0 if the directory holds none yet.
func readFormat(d diskio.Directory) (format.Version, error) {
	content, exists, err := d.ReadFile(formatFileName)
	if err != nil {
		return 0, err
	}
	if content == unconvertedFormat {
		return format.Version1, nil
	}
	for version := format.Version1; version <= format.Latest; version++ {
		if content == encodeFormatFile(version) {
			return version, nil
		}
	}
	if exists {
		return 0, fmt.Errorf("%w: %s has %q, expected at most %q", ErrUnknownFormat, formatFileName, content, encodeFormatFile(format.Latest))
	}
	names, err := d.FS.List(d.GetPath(segmentDirectoryName))
	if len(names) != 0 {
		return 0, fmt.Errorf("%w: there are segments but no %s file", ErrUnknownFormat, formatFileName)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return 0, err
}

// GetFormat returns the highest format that may be written to the store's directory.
func (s *Store) GetFormat() format.Version { return format.Version(s.format.Load()) }

// RaiseFormat durably raises the format to version, unless it is that high already. A program that
// does not support version can no longer open the store. Calls must not be concurrent.
func (s *Store) RaiseFormat(version format.Version) error {
	if version <= s.GetFormat() {
		return nil
	}
	if err := writeFormat(s.root, version); err != nil {
		return err
	}
	// The next checkpoint writes the first checkpointCopy.
	if previous := format.Version(s.format.Swap(uint32(version))); previous != 0 && previous < format.Version3 && version >= format.Version3 {
		s.checkpointer.due.notify()
		s.checkpointer.scheduled.notify()
	}
	return nil
}
