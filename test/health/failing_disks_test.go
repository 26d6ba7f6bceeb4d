package health

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/protocol"
	"ecstore/internal/tools/inspect"
)

func TestAcceptLossKeepsTheObjectsOfDisksThatFailWrites(t *testing.T) {
	h := startHarness(t, 19)
	names := h.putLargeObjectsAndSelectHolders()
	checkArguments := append([]string{"node", "safe-to-destroy"}, names...)

	h.RunCommand("repair", "throttle", "1KiB")
	h.SetFaults(fault.Settings{SyncError: true}, names...)
	require.ErrorContains(t, h.tryCommand(append([]string{"node", "replace", "--wait"}, names...)...), "accept-loss")
	require.ErrorContains(t, h.tryCommand("repair", "accept-loss"),
		fmt.Sprintf("need the fragments of removed servers. Keep those running until `ecstore %s` succeeds", strings.Join(checkArguments, " ")))
	h.RunCommand("repair", "accept-loss", "--yes")
	// After a premature approval, the throttle keeps repair from hiding the loss.
	if h.tryCommand(checkArguments...) != nil {
		h.RunCommand("repair", "throttle", "off")
		h.waitUntil("the approval of safe-to-destroy", func() bool { return h.tryCommand(checkArguments...) == nil })
	}
	h.Kill(names...)
	require.Empty(t, h.listRefusedKeys())
}

func TestRemovedServersStartAgainOnDisksThatFailWrites(t *testing.T) {
	h := startHarness(t, 19)
	names := h.putLargeObjectsAndSelectHolders()
	h.SetFaults(fault.Settings{SyncError: true}, names...)
	h.Kill(names...)
	h.RunCommand(append([]string{"node", "replace"}, names...)...)
	require.Error(t, h.tryCommand(append([]string{"node", "safe-to-destroy"}, names...)...))

	h.Restart(names...)
	h.waitUntil("the approval of safe-to-destroy", func() bool {
		return h.tryCommand("repair", "accept-loss", "--yes") == nil && h.tryCommand(append([]string{"node", "safe-to-destroy"}, names...)...) == nil
	})
	h.Kill(names...)
	require.Empty(t, h.listRefusedKeys())
}

func TestAcceptLossRefusesToDiscardTheKeysOfFailingServers(t *testing.T) {
	h := startHarness(t, 19)
	holders := h.listHolders("0")
	failing, wiped := holders[:5], holders[5:]
	h.SetFaults(fault.Settings{SyncError: true}, failing...)
	h.Kill(failing...)
	h.RunCommand(append([]string{"node", "replace"}, failing...)...)
	h.Kill(wiped...)
	h.removeDirectories(wiped...)
	h.Restart(holders...)
	h.waitUntil("the refusal of accept-loss", func() bool {
		return strings.Contains(fmt.Sprint(h.tryCommand("repair", "accept-loss")), "only these failing servers know")
	})
}

// listHolders returns the names of the servers of key, in the order of their slots.
func (h *harness) listHolders(key string) (names []string) {
	var report inspect.Report
	require.NoError(h.t, json.Unmarshal([]byte(h.RunCommand("object", "inspect", bucket, key, "--json")), &report))
	for _, slot := range report.Slots {
		names = append(names, slot.Node)
	}
	return names
}

// putLargeObjectsAndSelectHolders returns the sorted names of five servers of one partition.
func (h *harness) putLargeObjectsAndSelectHolders() []string {
	h.repeatCount = protocol.MaxCopySize / 16
	h.putAllObjects()
	h.RunCommand("repair", "status", "--wait")
	names := h.listHolders("0")[:5]
	slices.Sort(names)
	return names
}
