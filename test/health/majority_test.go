package health

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control/health"
)

// runWithMajorityLost runs a command that must fail without --majority-lost exactly if isMajorityLost.
func (h *harness) runWithMajorityLost(isMajorityLost bool, arguments ...string) {
	if isMajorityLost {
		require.ErrorContains(h.t, h.tryCommand(arguments...), "pass --majority-lost")
		arguments = append(arguments, "--majority-lost")
		require.ErrorContains(h.t, h.tryCommand(arguments...), "type yes, or pass --yes")
		arguments = append(arguments, "--yes")
	}
	require.NoError(h.t, h.tryCommand(arguments...))
}

func (h *harness) addServer(name string, isMajorityLost bool) {
	h.CloneProcess("storage-13", name)
	h.runWithMajorityLost(isMajorityLost, slices.Concat([]string{"node", "add", name}, h.FormatAddressFlags(name))...)
	h.Restart(name)
}

// The test follows "More than four losses" in the operations guide, after a restore of the control plane.
func TestClusterRecoversFromLostDisksAndALostControlPlane(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int{5, 7, 10} {
		t.Run(fmt.Sprint("lost_count=", lostCount), func(t *testing.T) {
			h := startHarness(t, 14)
			backup, lostNames, isMajorityLost := filepath.Join(t.TempDir(), "backup"), formatNames(0, lostCount), lostCount >= 7
			h.RunCommand("control", "backup", backup)
			h.Kill(lostNames...)
			h.removeDirectories(lostNames...)
			h.EmptyControlPlane()
			h.runWithMajorityLost(isMajorityLost, "control", "restore", backup)
			if isMajorityLost {
				h.ResumeMembership("--majority-lost", "--yes")
			} else {
				h.ResumeMembership("--force")
			}
			for index := range lostCount {
				h.addServer(fmt.Sprint("new-", index), isMajorityLost)
			}
			h.runWithMajorityLost(isMajorityLost, append([]string{"node", "replace"}, lostNames...)...)
			h.RunCommand("repair", "accept-loss", "--yes")
			h.waitUntil("a write", func() bool { return h.putObject("new") == nil })
			require.NoError(t, h.getObject("new"))
			h.RunCommand("key", "create")
			h.RunCommand("node", "maintenance", "start", "storage-13")
		})
	}
}

// The fault refuses every write, unlike the reserve of a disk that ecstore itself has filled.
func TestServersCanBeAddedToAClusterWithoutFreeSpace(t *testing.T) {
	h := startHarness(t, 14)
	h.SetFaults(fault.Settings{DiskFull: true}, formatNames(0, 6)...)
	h.addServer("new-0", false)
	h.SetFaults(fault.Settings{DiskFull: true}, formatNames(6, 14)...)
	h.addServer("new-1", true)
	h.SetFaults(fault.Settings{}, formatNames(0, 14)...)
	h.waitForState(health.StateOK)
	require.Empty(t, h.listRefusedKeys())
}
