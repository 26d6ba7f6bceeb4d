// Package devclustertest runs real ecstore processes for tests. `go test` does not know that such a
// test depends on the whole program, so run it with -count=1 outside cmd/ecstore.
package devclustertest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
)

// buildOnce keeps one binary per checkout and value of GOFLAGS, which `go build` relinks only after a change.
// Concurrent test runs with different build tags therefore do not replace each other's binary.
var buildOnce = sync.OnceValues(func() (string, error) {
	settings, err := exec.Command("go", "env", "GOMOD", "GOFLAGS").Output()
	if err != nil {
		return "", err
	}
	return buildSharedBinary(fmt.Sprintf("ecstore-%.8x", sha256.Sum256(settings)), "")
})

// buildSharedBinary builds the module that contains directory, into a file that all test processes share.
func buildSharedBinary(name, directory string) (path string, _ error) {
	lock, err := testport.LockSharedFile(name, 0)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	path = filepath.Join(filepath.Dir(lock.Name()), name)
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "ecstore/cmd/ecstore")
	build.Dir = directory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// BuildCommit returns the path of the ecstore binary of an earlier commit. In a checkout without that
// commit, the test fails if CI=true, and is skipped otherwise.
func BuildCommit(t testing.TB, commit string) string {
	lock, err := testport.LockSharedFile("source-"+commit, 0)
	require.NoError(t, err)
	defer lock.Close()
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	var archive []byte
	if err == nil {
		archive, err = exec.Command("git", "-C", string(bytes.TrimSpace(root)), "archive", commit).Output()
	}
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("this test needs a git clone with commit=%s: %v", commit, err)
	}
	require.NoError(t, err, "git archive %s", commit)
	// The build cache is keyed by the directory, so that is the same in every run.
	directory := filepath.Join(filepath.Dir(lock.Name()), "source-"+commit)
	require.NoError(t, os.MkdirAll(directory, 0o700))
	extract := exec.Command("tar", "-x", "-C", directory)
	extract.Stdin = bytes.NewReader(archive)
	require.NoError(t, extract.Run())
	path, err := buildSharedBinary("ecstore-"+commit, directory)
	require.NoError(t, err)
	return path
}

// BuildBinary returns the path of the ecstore binary of this checkout. On a machine without the
// source, ECSTORE_TEST_BINARY names a prebuilt one.
func BuildBinary(t testing.TB) string {
	if path := os.Getenv("ECSTORE_TEST_BINARY"); path != "" {
		return path
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}
