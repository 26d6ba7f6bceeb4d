//go:build amd64 || arm64

package prefetch

// loadLines prefetches the line at start, and the following ones below end.
func loadLines(start, end uintptr)

// ownLines is loadLines with the intent to write.
func ownLines(start, end uintptr)

// OwnLines prefetches the line at each of addresses, with the intent to write. No address need be valid.
//
//go:noescape
func OwnLines(addresses []uintptr)
