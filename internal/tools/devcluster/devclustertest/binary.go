// Package devclustertest runs real ecstore processes for tests. `go test` does not know that such a
// test depends on the whole program, so run it with -count=1 outside cmd/ecstore.
package devclustertest

import (
	"crypto/sha256"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
)

// buildOnce keeps one binary per checkout, which `go build` relinks only after a change.
var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("ecstore-%.8x", sha256.Sum256(moduleFile))
	lock, err := testport.LockSharedFile(name, 0)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(filepath.Dir(lock.Name()), name)
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-tags", "ecstore_invariants", "-o", path, "ecstore/cmd/ecstore").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the ecstore binary of this checkout.
func BuildBinary(t testing.TB) string {
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}
