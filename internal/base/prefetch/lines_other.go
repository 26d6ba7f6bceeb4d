//go:build !amd64 && !arm64

package prefetch

func loadLines(_, _ uintptr) {}

func ownLines(_, _ uintptr) {}

// OwnLines does nothing on this architecture.
func OwnLines([]uintptr) {}
