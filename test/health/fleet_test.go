package health

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

func (h *harness) listNodeNames(filters ...string) (names []string) {
	var nodes []health.Node
	require.NoError(h.t, json.Unmarshal([]byte(h.RunCommand(append([]string{"node", "list", "--json"}, filters...)...)), &nodes))
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func TestStatusDescribesTheFleet(t *testing.T) {
	h := startHarnessWithProxies(t, 21, 1, "--racks", "7")
	h.waitUntil("the proxy is listed", func() bool { return slices.Equal(h.getStatus().Proxies.Ready, []string{"proxy-0"}) })

	h.SetFaults(fault.Settings{SyncDelayMilliseconds: 700}, "storage-3")
	h.waitUntil("the slow disk is named", func() bool { return strings.Contains(h.RunCommand("status"), "or more for a sync: storage-3\n") })
	h.SetFaults(fault.Settings{}, "storage-3")

	rack := h.listNodes()[0].Rack
	servers := h.listNodeNames("--rack", rack)
	require.False(t, h.hasProblem("replacement-suspended"))
	h.Kill(append(servers, "storage-1")...)
	status := h.RunCommand("status")
	require.Contains(t, status, fmt.Sprintf("do not answer on their RPC addresses: rack %s (all %d servers), storage-1\n", rack, len(servers)))
	require.Contains(t, status, "automatic replacement is suspended")
	require.Equal(t, servers, h.listNodeNames("--condition", "down", "--rack", rack))
	require.Equal(t, []string{"storage-1"}, h.listNodeNames("storage-1", "--problems"))
	require.Empty(t, h.listNodeNames("--state", "draining"))
	require.ErrorContains(t, h.tryCommand("node", "list", "--rack", "r99"), `no node has the rack "r99"`)
	require.ErrorContains(t, h.tryCommand("node", "list", "--condition", "dead"), `--condition "dead" is not one of`)
	h.Restart(append(servers, "storage-1")...)
	h.waitForState(health.StateOK)

	h.Terminate("proxy-0")
	h.waitForState(health.StateDegraded)
	require.True(t, h.hasProblem("no-proxy"))
}

func TestApplyMakesTheClusterMatchItsInventory(t *testing.T) {
	h := startHarness(t, 16)
	var inventory []placement.Node
	for _, node := range h.listNodes() {
		inventory = append(inventory, node.Node)
	}
	path := filepath.Join(t.TempDir(), "nodes.json")
	writeInventory := func(nodes []placement.Node) {
		content, err := json.Marshal(nodes)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	runApply := func(flags ...string) string {
		return h.RunCommand(append([]string{"node", "apply", "--nodes-file", path}, flags...)...)
	}
	writeInventory(inventory)
	require.Contains(t, h.RunCommand("init", "--nodes-file", path, "--partitions", "8"), "is unchanged")
	require.ErrorContains(t, h.tryCommand("init", "--nodes-file", path), "8 partitions instead of 4096")
	require.Contains(t, runApply(), "is unchanged")

	h.CloneProcess("storage-0", "storage-new")
	added := placement.Node{Name: "storage-new", Address: h.GetProcess("storage-new").Address, AdminAddress: h.GetAdminAddress("storage-new"), Rack: "new", Host: "new", Weight: 100}
	edited := append(slices.Clone(inventory[1:]), added)
	edited[0].Weight = 120
	writeInventory(edited)
	require.ErrorContains(t, h.tryCommand("init", "--nodes-file", path, "--partitions", "8"), "node apply")
	require.Equal(t, "update storage-1: weight 100 -> 120\nadd storage-new: address "+added.Address+
		"\nNot in the file, and kept without --drain-unlisted: storage-0\nChanges in the plan: 2\n", runApply("--dry-run"))
	require.ErrorContains(t, h.tryCommand("node", "apply", "--nodes-file", path), "pass --yes")
	require.Len(t, h.listNodes(), 16)

	runApply("--yes")
	h.Restart("storage-new")
	require.Contains(t, runApply(), "is unchanged")
	require.Len(t, h.listNodeNames("--state", "active"), 17)
	require.EqualValues(t, 120, h.listNodes()[1].Weight)
	require.ErrorContains(t, h.tryCommand("node", "update", "storage-1", "--rack", "NEW"), "differs only in case")

	writeInventory(edited[:5])
	require.ErrorContains(t, h.tryCommand("node", "apply", "--nodes-file", path, "--drain-unlisted", "--yes"), "5 active nodes would remain")
	writeInventory(edited)
	runApply("--drain-unlisted", "--yes", "--wait")
	require.Zero(t, h.listNodes()[0].Slots)
	require.Contains(t, runApply("--drain-unlisted"), "is unchanged")
	require.Empty(t, h.listRefusedKeys())
}
