package audit

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
)

// addAndLoseFlash gives every server a flash directory by a restart. Four servers then lose their flash device, and four others
// their hard disk.
func addAndLoseFlash(c *cluster) {
	getFlashDirectory := func(name string) string { return filepath.Join(c.GetProcess(name).DataDirectory, "flash") }
	time.Sleep(faultDuration)
	for group := range slices.Chunk(c.servers, 4) {
		c.killServers(group...)
		for _, name := range group {
			process := c.GetProcess(name)
			process.Argv = append(process.Argv, "--flash-dir", getFlashDirectory(name), "--flash-quota", "64MiB")
		}
		c.Restart(group...)
		c.waitUntilRepaired()
	}
	for _, name := range c.servers {
		status, err := admin.GetStorageStatus(c.t.Context(), c.GetAdminAddress(name))
		require.NoError(c.t, err)
		require.Positive(c.t, status.Flash.LiveBytes, name)
		require.Greater(c.t, status.LiveBytes, status.Flash.LiveBytes, "%s has nothing on its hard disk", name)
	}
	require.Regexp(c.t, `Flash: .* of 896 MiB.*\nHard disks: `, c.RunCommand("status"))

	withoutFlash, withoutDisk := c.servers[:4], c.servers[4:8]
	c.killServers(withoutFlash...)
	for _, name := range withoutFlash {
		require.NoError(c.t, os.RemoveAll(getFlashDirectory(name)))
		require.NoError(c.t, os.WriteFile(filepath.Join(c.GetProcess(name).DataDirectory, "store", "REPLACE_FLASH"), nil, 0o600))
	}
	c.Restart(withoutFlash...)
	c.waitUntilRepaired()
	c.killServers(withoutDisk...)
	c.replaceDisks("", withoutDisk...)
	c.Restart(withoutDisk...)
	c.waitUntilRepaired()
}
