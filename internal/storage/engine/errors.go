package engine

import "errors"

// Errors are wrapped with context; test for them with errors.Is.
var (
	// ErrOverloaded means that a bounded queue is full. The change was not made.
	ErrOverloaded = errors.New("store is overloaded")
	// ErrNoSpace refuses a fragment because free space is below Options.ReserveBytes.
	ErrNoSpace = errors.New("free disk space is below the reserve")
	// ErrClosed means that Close has been called.
	ErrClosed = errors.New("store is closed")
	// ErrInvalid means that an argument is malformed or exceeds a limit.
	ErrInvalid = errors.New("invalid argument")
	// ErrMissingPiece means that an earlier piece of the upload was not stored or has expired.
	ErrMissingPiece = errors.New("upload is not contiguous")
	// ErrNotFound means that a fragment is not stored, or that its grace period has ended.
	ErrNotFound = errors.New("fragment not found")
	// ErrCorrupt means that stored data failed verification or is missing.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrWouldBlock means that a non-blocking read needs the disk.
	ErrWouldBlock = errors.New("read would block")
	// ErrUnknownFormat means that the directory has a format version that this build cannot read.
	ErrUnknownFormat = errors.New("unknown store format")
)
