package knownissues

import (
	"bytes"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const (
	// python is Debian's, which has the package python3-boto3.
	python         = "/usr/bin/python3"
	portsPerScript = 400
)

var runsKnownIssues = flag.Bool("known-issues", false, "run testdata/issue_*.py, which need Debian's python3-boto3")

// A script passes if its own check of the promise fails. It is skipped if its bug does not show, as a race may not, and
// any other outcome fails.
func TestKnownIssues(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("needs -known-issues")
	}
	paths, err := filepath.Glob("testdata/issue_*.py")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), python, "-B", filepath.Join("test", "knownissues", path), devclustertest.BuildBinary(t),
				fmt.Sprint("--base-port=", testport.Reserve(t, portsPerScript)))
			var diagnostics bytes.Buffer
			command.Dir, command.Stderr = "../..", &diagnostics
			command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
			output, err := command.Output()
			lines := strings.Split(strings.TrimSpace(string(output)), "\n")
			verdict := lines[len(lines)-1]
			if err == nil && strings.HasPrefix(verdict, "HELD") {
				t.Skipf("the bug did not show; if it is fixed, remove the script and its line in the README: %s", verdict)
			}
			require.True(t, command.ProcessState.ExitCode() == 1 && strings.HasPrefix(verdict, "BROKEN"), "%v\n%s\n%s", err, output, &diagnostics)
			t.Log(verdict)
		})
	}
}
