//go:build !linux

package engine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readCached reads nothing, because only Linux has a non-blocking read of regular files.
func readCached(*vfs.File, uintptr, []byte, int64) int { return 0 }

func disableAccessTimes(vfs.File) {}

func startWriteback(vfs.File, int64, int64) {}

func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }

func mapAnonymous(size int) []byte { return make([]byte, size) }

func unmapAnonymous([]byte) {}
