package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

// The release of version 1 wrote no identity file.
func TestReplacedServerWithoutAnIdentityFileServesItsStore(t *testing.T) {
	const replaced = "storage-0"
	h := startHarnessWith(t, devclustertest.Options{NodeCount: 15})
	h.Kill(replaced)
	path := filepath.Join(h.GetProcess(replaced).DataDirectory, "store", "IDENTITY")
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	h.RunCommand("node", "replace", replaced)
	h.RunCommand("node", "wait")
	h.startProcess(replaced)
	require.Eventually(t, func() bool {
		actual, _ := os.ReadFile(path)
		return string(actual) == string(expected)
	}, waitTimeout, 50*time.Millisecond)
}
