// Package prefetch asks the processor to load memory into its cache without waiting for it. A loop
// that prefetches for a whole batch overlaps cache misses that would otherwise occur one by one.
package prefetch

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// LoadRange prefetches byteCount bytes. It never faults, so address need not be valid.
func LoadRange(address, byteCount uintptr) {
	if address != 0 {
		loadLines(address&^(LineBytes-1), address+byteCount)
	}
}

// OwnRange is LoadRange for memory that will be written. It also invalidates the copies of other cores.
func OwnRange(address, byteCount uintptr) {
	if address != 0 {
		ownLines(address&^(LineBytes-1), address+byteCount)
	}
}

// OwnValue is LoadValue for memory that will be written.
func OwnValue[T any](pointer *T) {
	OwnRange(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}

// OwnInterface is OwnRange for the dynamic value of an interface.
func OwnInterface(value any, byteCount uintptr) {
	OwnRange((*[2]uintptr)(unsafe.Pointer(&value))[1], byteCount)
}

// LoadValue prefetches *pointer, which may be nil.
func LoadValue[T any](pointer *T) {
	LoadRange(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}
