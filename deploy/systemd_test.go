package deploy_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestUnitsAreValid(t *testing.T) {
	analyzer, binary := findProgram(t, "systemd-analyze"), devclustertest.BuildBinary(t)
	for role, name := range map[string]string{
		"control": "ecstore-control.service", "proxy": "ecstore-proxy.service",
		"storage": "ecstore-storage@.service", "storage-host": "ecstore-storage-host.service",
	} {
		unit, path := readFile(t, filepath.Join("systemd", name)), filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(unit, []byte("/usr/local/bin/ecstore"), []byte(binary)), 0o644))
		output, err := exec.Command(analyzer, "verify", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		// An unknown setting is only a warning.
		require.NotContains(t, string(output), "ecstore-"+role)

		help, err := exec.Command(binary, role, "--help").Output()
		require.NoError(t, err)
		for _, flag := range regexp.MustCompile(`--[a-z-]+ `).FindAllString(string(unit), -1) {
			require.Contains(t, string(help), flag, name)
		}
	}
}
