package buffer

import "sync/atomic"

// Shared is an immutable pooled slice that returns to the pool with its last reference. A reference
// that is never released leaves the slice to the garbage collector. A nil Shared has no bytes.
type Shared struct {
	data       []byte
	references atomic.Int32
}

// NewShared returns a copy of data with one reference.
func NewShared(data []byte) *Shared { return WrapShared(append(Get(len(data))[:0], data...)) }

// WrapShared takes ownership of data, and returns it with one reference.
func WrapShared(data []byte) *Shared {
	s := &Shared{data: data}
	s.references.Store(1)
	return s
}

// GetBytes returns the slice, which is valid while the caller holds a reference.
func (s *Shared) GetBytes() []byte {
	if s == nil {
		return nil
	}
	return s.data
}

// Retain adds count references and returns s. It returns nil if the last one was already released.
func (s *Shared) Retain(count int) *Shared {
	for s != nil {
		references := s.references.Load()
		if references == 0 {
			return nil
		}
		if s.references.CompareAndSwap(references, references+int32(count)) {
			break
		}
	}
	return s
}

// Release drops one reference.
func (s *Shared) Release() {
	if s == nil {
		return
	}
	switch references := s.references.Add(-1); {
	case references == 0:
		Put(s.data)
	case references < 0:
		panic("buffer: Shared released more often than retained")
	}
}
