package deploy_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

// requireValidUnit takes the installed path of the unit's program and its actual one, and returns the unit.
func requireValidUnit(t *testing.T, name, installedPath, program string) []byte {
	unit, path := readFile(t, filepath.Join("systemd", name)), filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(unit, []byte(installedPath), []byte(program)), 0o644))
	output, err := exec.Command(findProgram(t, "systemd-analyze"), "verify", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	// An unknown setting is only a warning.
	require.NotContains(t, string(output), strings.TrimRight(strings.TrimSuffix(name, ".service"), "@"))
	return unit
}

func TestUnitsAreValid(t *testing.T) {
	balancer, err := filepath.Abs("nftables/ecstore-balancer")
	require.NoError(t, err)
	requireValidUnit(t, "ecstore-balancer.service", "/usr/local/bin/ecstore-balancer", balancer)
	binary := devclustertest.BuildBinary(t)
	for role, name := range map[string]string{
		"control": "ecstore-control.service", "proxy": "ecstore-proxy.service",
		"storage": "ecstore-storage@.service", "storage-host": "ecstore-storage-host.service",
	} {
		unit := requireValidUnit(t, name, "/usr/local/bin/ecstore", binary)
		help, err := exec.Command(binary, role, "--help").Output()
		require.NoError(t, err)
		for _, flag := range regexp.MustCompile(`--[a-z-]+ `).FindAllString(string(unit), -1) {
			require.Contains(t, string(help), flag, name)
		}
	}
}
