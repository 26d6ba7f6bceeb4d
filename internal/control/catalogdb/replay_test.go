package catalogdb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/controltest"
	"ecstore/internal/object"
)

func TestRestoreAtVersion1WithdrawsAccess(t *testing.T) {
	l := controltest.NewMemoryLog()
	contents := catalog.Contents{
		Buckets:    map[string]*catalog.Bucket{"closed": {Name: "closed", Policy: "open"}, "deleted": {Name: "deleted", Policy: "open", PublicRead: true}},
		AccessKeys: map[string]*catalog.AccessKey{"revoked": {}, "valid": {}},
	}
	closed := &catalog.Bucket{Name: "closed", ConfigurationVersion: 1}
	l.StoreVersion1Record(t, object.FormatRevocationKey("revoked"), "")
	l.StoreVersion1Record(t, object.FormatConfigurationKey(closed.Name, closed.Created), control.EncodeJSON(closed))
	require.NoError(t, mirror.StoreFences(l.Store, &catalog.Bucket{Name: "deleted", DeletionCount: 2}))
	require.NoError(t, recoverContents(t.Context(), l.Log, &contents))
	require.Equal(t, catalog.Contents{
		Buckets:    map[string]*catalog.Bucket{"closed": closed, "deleted": {Name: "deleted", ConfigurationVersion: 2, DeletionCount: 2}},
		AccessKeys: map[string]*catalog.AccessKey{"valid": {}},
	}, contents)
}
