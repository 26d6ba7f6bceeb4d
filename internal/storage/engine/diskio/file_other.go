//go:build !linux

package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultFS is the file system of the operating system.
var DefaultFS = vfs.Default

// readCached reads nothing, because only Linux has a non-blocking read of regular files.
func readCached(*vfs.File, uintptr, []byte, int64) int { return 0 }

func DisableReadAhead(vfs.File) {}

func DisableAccessTimes(vfs.File) {}

func startWriteback(vfs.File, int64, int64) {}

func PunchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }

func MapAnonymous(size int) []byte { return make([]byte, size) }

func UnmapAnonymous([]byte) {}
