package s3_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

// layoutRecordingStore sends PartIdentity.HasBlocks of each part to layouts.
type layoutRecordingStore struct {
	versionedStore
	layouts chan bool
}

func (s *layoutRecordingStore) Put(request object.PutRequest) (object.Info, error) {
	if request.Part.Number > 0 {
		s.layouts <- request.Part.HasBlocks
	}
	return s.versionedStore.Put(request)
}

func TestUploadKeepsTheLayoutOfItsCreation(t *testing.T) {
	store := &layoutRecordingStore{layouts: make(chan bool, 1)}
	store.version.Store(uint32(format.Version3))
	f := newFixture(t, func(config *s3.Config) { store.Store, config.Store = config.Store, store })
	earlier := f.createUpload("layer", "", "")
	earlier.putPart(1, nil)
	require.False(t, <-store.layouts)

	store.version.Store(uint32(format.Version4))
	earlier.putPart(2, nil)
	require.False(t, <-store.layouts)
	f.createUpload("layer", "", "").putPart(1, nil)
	require.True(t, <-store.layouts)
}
