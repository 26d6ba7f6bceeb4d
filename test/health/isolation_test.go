package health

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fault"
	"ecstore/internal/control/client"
)

func TestProxyIsNotReadyOnlyWhileAnotherReachesMoreServers(t *testing.T) {
	h := startHarnessWithProxies(t, 14, 2)
	checkReady := func(name string) error { return admin.CheckReady(t.Context(), h.GetAdminAddress(name)) }
	blocked := fault.Settings{BlockOutbound: formatNames(0, 5)}
	h.SetFaults(blocked, "proxy-0")
	require.Error(t, h.putObject("blocked"))
	h.waitUntil("proxy-0 reports its isolation", func() bool {
		err := checkReady("proxy-0")
		return err != nil && strings.Contains(err.Error(), client.ErrIsolated.Error())
	})
	require.NoError(t, checkReady("proxy-1"))
	for index, endpoint := range h.Endpoints {
		response, err := http.Get(endpoint)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, index == 0, response.Close, "only the isolated proxy closes a connection after an error")
	}

	// To the proxies, this is an outage of five servers.
	h.SetFaults(blocked, "proxy-1")
	h.waitUntil("proxy-0 is ready again", func() bool { return checkReady("proxy-0") == nil })
	require.NoError(t, checkReady("proxy-1"))
}
