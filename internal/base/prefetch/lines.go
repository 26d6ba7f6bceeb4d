//go:build amd64 || arm64

package prefetch

// loadLines prefetches the line at start, and the following ones below end.
func loadLines(start, end uintptr)

// ownLines is loadLines with the intent to write.
func ownLines(start, end uintptr)
