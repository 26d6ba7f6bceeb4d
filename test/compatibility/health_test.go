package compatibility

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestHealthUnderstandsTheRelease(t *testing.T) {
	u := startUpgrade(t, format.Version1, 14, "--proxies", "1")
	current, wiped := devclustertest.BuildBinary(t), formatServerNames(0, 3)
	u.RunCommand("repair", "status", "--wait")
	require.Regexp(t, `Health: +ok`, u.RunCommand("status"))
	u.RunCommand("repair", "throttle", "1KiB")
	u.Kill(wiped...)
	for _, name := range wiped {
		require.NoError(t, os.RemoveAll(u.GetProcess(name).DataDirectory))
	}
	u.Restart(wiped...)
	requireRefusal := func(t *assert.CollectT) {
		output, err := u.runBinary(current, "node", "ok-to-stop", "storage-13")
		require.Error(t, err)
		require.Equal(t, len(wiped), strings.Count(output, "(rebuilding)"), output)
	}
	require.EventuallyWithT(t, requireRefusal, waitTimeout, 5*pollInterval)
	u.restartWith(current, "control-0")
	require.EventuallyWithT(t, requireRefusal, waitTimeout, 5*pollInterval)
}
