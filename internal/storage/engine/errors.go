package engine

import (
	"errors"

	"ecstore/internal/storage/engine/diskio"
)

// Errors are wrapped with context; test for them with errors.Is.
var (
	// ErrOverloaded means that a bounded queue is full. The change was not made.
	ErrOverloaded = errors.New("store is overloaded")
	// ErrNoSpace refuses a fragment because the remaining space is needed for deletes and compaction, or a
	// new key because of Options.MaxKeyCount.
	ErrNoSpace = diskio.ErrNoSpace
	// ErrClosed means that Close has been called.
	ErrClosed = diskio.ErrClosed
	// ErrInvalid means that an argument is malformed or exceeds a limit.
	ErrInvalid = errors.New("invalid argument")
	// ErrMissingPiece means that an earlier piece of the upload was not stored or has expired.
	ErrMissingPiece = errors.New("upload is not contiguous")
	// ErrNotFound means that a fragment is not stored, or that its grace period has ended.
	ErrNotFound = errors.New("fragment not found")
	// ErrCorrupt means that stored data failed verification or is missing.
	ErrCorrupt = diskio.ErrCorrupt
	// ErrWouldBlock means that a non-blocking read needs the disk.
	ErrWouldBlock = diskio.ErrWouldBlock
	// ErrUnknownFormat means that this build cannot decode the format version, or data with a valid checksum.
	ErrUnknownFormat = diskio.ErrUnknownFormat
	// ErrIndexDamaged means that the index or the state log has failed a checksum or lacks a file. Open
	// then rebuilds both.
	ErrIndexDamaged = errors.New("the index is damaged")
	// ErrPairing means that the data directory and the flash directory do not belong together. Neither has been changed.
	ErrPairing = errors.New("cannot pair the data directory with the flash directory")
	// ErrDirectoryMissing means that a directory of the open store no longer exists.
	ErrDirectoryMissing = errors.New("the data directory is missing")
)
