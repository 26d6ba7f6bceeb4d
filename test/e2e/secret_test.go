package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/security"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestHostWithTheWrongSecretIsNeverReady(t *testing.T) {
	t.Parallel()
	c := devclustertest.Start(t, devclustertest.Options{NodeCount: 16, Arguments: []string{"--disks-per-host", "4", "--storage-flag=--loopback-tls"}})
	host := c.FilterByRole(clusterfile.RoleStorage)[0].ID
	rightFile, _ := c.GetProcess(host).LookupFlag("--secret-file")
	wrongFile := filepath.Join(c.Directory, "wrong-secret")
	require.NoError(t, security.GenerateSecretFile(wrongFile))

	c.Terminate(host)
	c.SetFlag(host, "--secret-file", wrongFile)
	command, err := c.GetProcess(host).Start()
	require.NoError(t, err)
	go command.Wait()
	t.Cleanup(func() { command.Process.Kill() })
	for _, server := range c.GetProcess(host).ListServers() {
		c.WaitUntil("the server names the cause", func() bool {
			err := admin.CheckReady(t.Context(), server.AdminAddress)
			require.Error(t, err)
			return strings.Contains(err.Error(), "12 of 16 storage servers have another cluster secret")
		})
	}

	// With the right secret, the other servers confirm it in place of the control plane.
	require.NoError(t, command.Process.Kill())
	c.Kill(host, "control-0")
	c.SetFlag(host, "--secret-file", rightFile)
	c.Restart(host)
	c.WaitUntil("the host is ready", func() bool { return c.GetProcess(host).CheckReady(t.Context()) == nil })
}
