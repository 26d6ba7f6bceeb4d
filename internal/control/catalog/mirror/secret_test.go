package mirror

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object/objecttest"
)

func TestLogDecryptsWithAnAcceptedSecret(t *testing.T) {
	const oldSecret = "0123456789abcdefghijklmnopqrstuv"
	newSecret, store := strings.ToUpper(oldSecret), objecttest.NewStore()
	openLog := func(secretFile string) *Log {
		credentials, err := security.ParseCredentials([]byte(secretFile))
		require.NoError(t, err)
		return NewLog(store, credentials)
	}
	keys := map[string]*catalog.AccessKey{"key": {ID: "key", Secret: "key-secret"}}
	require.NoError(t, openLog(oldSecret+"\naccept: "+newSecret).StoreChange(1, catalog.Change{Contents: catalog.Contents{AccessKeys: keys, LogSequence: 1}}))
	for secretFile, expected := range map[string]string{oldSecret: "key-secret", newSecret + "\naccept: " + oldSecret: "key-secret", newSecret: ""} {
		log := openLog(secretFile)
		change, err := log.ReadChange(1)
		require.NoError(t, err)
		log.decryptSecrets(change)
		require.Equal(t, expected, change.AccessKeys["key"].Secret)
	}
}
