package structure

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const memberPackage = "ecstore/internal/control/member"

// listImports returns the direct imports of each package of the module. Tests do not count.
func listImports(t *testing.T) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "ecstore/...").Output()
	require.NoError(t, err)
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		imports[paths[0]] = paths[1:]
	}
	return imports
}

func TestOnlyMemberImportsEmbeddedEtcd(t *testing.T) {
	var serverImporters, memberImporters []string
	for path, imports := range listImports(t) {
		if slices.ContainsFunc(imports, func(imported string) bool { return strings.HasPrefix(imported, "go.etcd.io/etcd/server/") }) {
			serverImporters = append(serverImporters, path)
		}
		if slices.Contains(imports, memberPackage) {
			memberImporters = append(memberImporters, path)
		}
	}
	assert.Equal(t, []string{memberPackage}, serverImporters)
	assert.Equal(t, []string{"ecstore/cmd/ecstore"}, memberImporters)
}

func TestControlPackagesImportOnlyEarlierOnes(t *testing.T) {
	const root = "ecstore/internal/control"
	order := []string{root, root + "/catalogdb", root + "/client", root + "/operator", memberPackage}
	imports := listImports(t)
	for index, path := range order {
		require.Contains(t, imports, path)
		for _, laterPath := range order[index+1:] {
			assert.NotContains(t, imports[path], laterPath, "imports of %s", path)
		}
	}
}
