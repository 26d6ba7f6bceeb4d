package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/operator"
	"ecstore/internal/tools/devcluster"
)

func TestAccessKeyIsRemovedADayAfterItsExpiry(t *testing.T) {
	h := startHarness(t)
	config, err := devcluster.ReadConfig(h.Directory)
	require.NoError(t, err)
	credentials, err := security.LoadCredentials(config.GetSecretFile())
	require.NoError(t, err)
	connection, err := operator.New(control.Access{Endpoints: config.GetControlEndpoints(), TLS: credentials.NewClientTLSConfig()})
	require.NoError(t, err)
	defer connection.Close()
	for description, age := range map[string]time.Duration{"removed-key": 25 * time.Hour, "retained-key": 23 * time.Hour} {
		key := operator.GenerateAccessKey(description)
		key.Expires = time.Now().Add(-age)
		require.NoError(t, connection.CreateAccessKey(t.Context(), mirror.NewLog(h.newProxy(0), credentials), key))
	}
	// A member looks for expired keys when it starts.
	h.Terminate("control-0")
	h.Restart("control-0")
	h.WaitUntil("the key is removed", func() bool { return !strings.Contains(h.RunCommand("key", "list"), "removed-key") })
	listing := h.RunCommand("key", "list")
	require.Contains(t, listing, "retained-key")
	require.Contains(t, listing, h.AccessKey)
}
