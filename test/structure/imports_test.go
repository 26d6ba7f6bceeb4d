package structure

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listDependencies returns the packages below directory and everything that they import, directly or not. Tests do not count.
func listDependencies(t *testing.T, directory string) []string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "ecstore/internal/"+directory+"/...").Output()
	require.NoError(t, err)
	dependencies := strings.Fields(string(output))
	require.Contains(t, dependencies, "ecstore/internal/"+directory)
	return dependencies
}

func TestLayersDoNotImportEachOther(t *testing.T) {
	forbiddenImports := map[string][]string{
		// A proxy and a storage server share only the protocol, the transport and the S3 types.
		"proxy":   {"ecstore/internal/storage"},
		"storage": {"ecstore/internal/proxy"},
		// The protocol does no I/O, so that the simulator can run it.
		"protocol": {"ecstore/internal/proxy", "ecstore/internal/storage", "ecstore/internal/rpc", "ecstore/internal/control"},
	}
	for directory, forbiddenPrefixes := range forbiddenImports {
		for _, dependency := range listDependencies(t, directory) {
			for _, prefix := range forbiddenPrefixes {
				assert.False(t, strings.HasPrefix(dependency+"/", prefix+"/"), "internal/%s depends on %s", directory, dependency)
			}
		}
	}
}
