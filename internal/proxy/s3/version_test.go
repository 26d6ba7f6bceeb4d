package s3_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

// versionedStore reports the cluster version that a test has set.
type versionedStore struct {
	object.Store
	version atomic.Uint32
}

func (s *versionedStore) GetClusterVersion() format.Version { return format.Version(s.version.Load()) }

func TestEveryRequestIsRefusedBelowClusterVersion3(t *testing.T) {
	store := new(versionedStore)
	store.version.Store(uint32(format.Version3))
	f := newFixture(t, func(config *s3.Config) {
		store.Store = config.Store
		config.Store = store
	})
	f.putObject("a", []byte("tile"))
	for _, version := range []format.Version{format.Version1, format.Version2} {
		store.version.Store(uint32(version))
		for _, request := range [][2]string{{"GET", "/tiles/a"}, {"PUT", "/tiles/a"}, {"DELETE", "/tiles/a"}, {"PUT", "/other"}, {"GET", "/"}} {
			response := f.sendSigned(request[0], request[1], "")
			f.requireError(503, "ServiceUnavailable", response)
			require.Contains(t, response.body, "upgrade has not finished")
		}
	}
	store.version.Store(uint32(format.Version3))
	f.requireContent("a", []byte("tile"))
}
