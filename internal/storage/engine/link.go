package engine

import (
	"fmt"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// appendChildren appends the blobs that hold the bytes of source to the children of a composition. It replaces a composed
// blob by its own children, so a fragment that is linked repeatedly never gets more than two levels.
func (s *Store) appendChildren(children []logrecord.Extent, source *protocol.Fragment) ([]logrecord.Extent, error) {
	if !logrecord.IsBlobLocation(source.Location) {
		return nil, fmt.Errorf("%w: the source of version=%x is one record, which cannot be shared", ErrNotFound, source.Version)
	}
	var start int64
	if len(children) > 0 {
		start = children[len(children)-1].End
	}
	whole := logrecord.Extent{End: start + source.Size, Location: source.Location}
	b, err := s.pinBlob(whole.GetBlobID())
	if err != nil {
		return nil, err
	}
	defer s.unpinBlob(b)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !b.isComposed() {
		return append(children, whole), nil
	}
	for _, child := range b.extents {
		children = append(children, logrecord.Extent{End: start + child.End, Location: child.Location})
	}
	return children, nil
}
