package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/controltest"
	"ecstore/internal/object"
)

func TestLogEncryptsSecrets(t *testing.T) {
	l, key := controltest.NewMemoryLog(), GenerateAccessKey("")
	contents := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{key.ID: &key, "newer": {Secret: "secret"}}, LogSequence: 1}
	require.NoError(t, l.Log.StoreChange(1, catalog.Change{Contents: contents, IsCheckpoint: true}))
	stored, err := l.Store.Get(object.GetRequest{Key: object.FormatLogKey(1)})
	require.NoError(t, err)
	defer stored.Close()
	require.Contains(t, string(stored.Bytes.GetBytes()), key.ID)
	require.NotContains(t, string(stored.Bytes.GetBytes()), key.Secret)

	backup := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{key.ID: &key, "revoked": {}}}
	require.NoError(t, mirror.NewLog(l.Store, security.GenerateCredentials()).UpdateContents(&backup))
	require.Equal(t, map[string]*catalog.AccessKey{key.ID: &key}, backup.AccessKeys)
}
