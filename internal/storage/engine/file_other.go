//go:build !linux

package engine

import "github.com/cockroachdb/pebble/v2/vfs"

// tryReadCached always fails, because only Linux has a non-blocking read of regular files.
func tryReadCached(*vfs.File, uintptr, []byte, int64) bool { return false }

func disableAccessTimes(vfs.File) {}

func startWriteback(vfs.File, int64, int64) {}

func mapAnonymous(size int) []byte { return make([]byte, size) }

func unmapAnonymous([]byte) {}
