// Package buffer is a process-wide pool of byte slices in size classes.
//
// There are four classes per power of two, so a payload of 2^n bytes plus a
// header wastes at most 25%. The garbage collector releases unused slices.
package buffer

import (
	"math/bits"
	"sync"
	"unsafe"

	"ecstore/internal/base/invariants"
)

const (
	minSizeLog2        = 6
	maxSizeLog2        = 24
	classesPerDoubling = 4
	classCount         = (maxSizeLog2-minSizeLog2)*classesPerDoubling + 1

	// The classes from minPaddedSize on, except the largest, have paddingSize more. A long payload of 2^n bytes then fits with its header.
	minPaddedSize, paddingSize = 256 << 10, 8 << 10

	// MinSize is the capacity of the smallest size class.
	MinSize = 1 << minSizeLog2
	// MaxSize is the capacity of the largest size class. Larger slices are not pooled.
	MaxSize = 1 << maxSizeLog2
)

// pools hold pointers to the first byte, because storing a slice header in an
// interface allocates.
var pools [classCount]sync.Pool

// Get returns a slice of length size. Its contents are arbitrary, and its
// capacity may exceed size.
func Get(size int) []byte {
	if size > MaxSize {
		return make([]byte, size)
	}
	class := 0
	if size > MinSize {
		class = getFloorClass(size-1) + 1
	}
	if first, ok := pools[class].Get().(*byte); ok {
		return unsafe.Slice(first, getClassSize(class))[:size]
	}
	return make([]byte, size, getClassSize(class))
}

// Put transfers ownership of data, up to its capacity, to the pool. data need
// not come from Get and may be nil. No alias of data may be used afterwards.
func Put(data []byte) {
	if cap(data) >= MinSize && cap(data) <= MaxSize {
		if invariants.Enabled {
			FillWithPoison(data[:cap(data)])
		}
		pools[getFloorClass(cap(data))].Put(unsafe.SliceData(data))
	}
}

// Grow returns a slice with the contents of data and spare capacity for
// extraSize bytes. If it has to reallocate, it passes data to Put.
func Grow(data []byte, extraSize int) []byte {
	if cap(data)-len(data) >= extraSize {
		return data
	}
	grown := append(Get(max(len(data)+extraSize, 2*len(data)))[:0], data...)
	Put(data)
	return grown
}

// getFloorClass returns the largest class whose size is at most size.
func getFloorClass(size int) int {
	exponent := bits.Len(uint(size)) - 1
	step := size >> (exponent - 2) % classesPerDoubling
	class := (exponent-minSizeLog2)*classesPerDoubling + step
	if size >= minPaddedSize && size < getClassSize(class) {
		class--
	}
	return class
}

func getClassSize(class int) int {
	size := (classesPerDoubling + class%classesPerDoubling) << (class/classesPerDoubling + minSizeLog2 - 2)
	if size >= minPaddedSize && size < MaxSize {
		size += paddingSize
	}
	return size
}
