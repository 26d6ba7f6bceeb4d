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

// A proxy of version 3 cannot parse a policy that names the action, even if it applies to no resource.
func TestPolicyWithTheTagsOfVersionsRequiresClusterVersion4(t *testing.T) {
	store := new(versionedStore)
	store.version.Store(uint32(format.Version3))
	f := newFixture(t, func(config *s3.Config) {
		store.Store = config.Store
		config.Store = store
	})
	for _, resource := range []string{"tiles/*", "tiles"} {
		document := `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": ["s3:ListBucket", "s3:GetObjectVersionTagging"], "Resource": "arn:aws:s3:::` + resource + `"}}`
		store.version.Store(uint32(format.Version3))
		require.Contains(t, f.sendSigned("PUT", "/tiles?policy", document).body, "requires cluster_version=4")
		f.requireError(404, "NoSuchBucketPolicy", f.sendSigned("GET", "/tiles?policy", ""))
		store.version.Store(uint32(format.Version4))
		f.requireStatus(204, f.sendSigned("PUT", "/tiles?policy", document))
		f.requireStatus(204, f.sendSigned("DELETE", "/tiles?policy", ""))
	}
}
