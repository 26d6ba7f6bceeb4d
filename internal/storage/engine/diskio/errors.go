package diskio

import "errors"

// These errors are shared by the packages of the store. Package engine exports them to its callers, and documents each.
var (
	ErrNoSpace       = errors.New("the store is full")
	ErrClosed        = errors.New("store is closed")
	ErrCorrupt       = errors.New("stored data is corrupt")
	ErrWouldBlock    = errors.New("read would block")
	ErrUnknownFormat = errors.New("unknown store format")
)
