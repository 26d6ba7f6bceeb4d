package health

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

// TestRoutineOperations runs its steps on one cluster, because a start costs more than most of them.
func TestRoutineOperations(t *testing.T) {
	h := startHarness(t, 15)
	h.checkActionLog()
	h.checkAddressChange()
	h.checkCancelledDrain()
	h.checkMaintenance()
	h.checkWeightChange()
}

func (h *harness) hasProblem(code string) bool {
	return slices.ContainsFunc(h.getStatus().Problems, func(problem health.Problem) bool { return problem.Code == code })
}

func (h *harness) checkMaintenance() {
	t := h.t
	require.ErrorContains(t, h.tryCommand("node", "maintenance", "start"), "no node is selected")
	require.ErrorContains(t, h.tryCommand("node", "maintenance", "start", "--rack", "r99"), `no node has the rack "r99"`)
	require.ErrorContains(t, h.tryCommand("node", "maintenance", "start", "storage-0", "--expires", "0"), "--expires")

	h.RunCommand("node", "maintenance", "start", "--host", h.listNodes()[0].GetHost())
	require.True(t, h.hasProblem("maintenance"))
	h.RunCommand("node", "maintenance", "end", "--host", h.listNodes()[0].GetHost())
	require.False(t, h.hasProblem("maintenance"))

	h.RunCommand("node", "maintenance", "start", "--rack", h.listNodes()[0].Rack)
	h.RunCommand("node", "dead-timeout", "1s")
	h.Kill("storage-0")
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
		require.Equal(t, placement.StateActive, h.listNodes()[0].State)
	}
	require.Regexp(t, `(?s)Health: +degraded.*do not answer.*in maintenance until .*: storage-0\n`, h.RunCommand("status"))
	require.ErrorContains(t, h.tryCommand("node", "ok-to-stop", "storage-1", "storage-2"), "storage-0 (down)")

	h.RunCommand("node", "maintenance", "start", "storage-0", "--expires", "1s")
	h.waitUntil("the replacement after the expiry", func() bool { return h.listNodes()[0].State == placement.StateDead })
	require.False(t, h.hasProblem("maintenance"))
	require.ErrorContains(t, h.tryCommand("node", "maintenance", "start", "storage-0"), "dead or removed")
	h.RunCommand("node", "dead-timeout", "15m")
	h.Restart("storage-0")
	h.waitForState(health.StateOK)
}

// checkAddressChange moves five servers, so that no read, write or rebuild can succeed without them.
func (h *harness) checkAddressChange() {
	t, before := h.t, h.listNodes()
	require.ErrorContains(t, h.tryCommand("node", "update", "storage-0"), "at least one of the flags")
	require.ErrorContains(t, h.tryCommand("node", "update", "storage-99", "--weight", "1"), "does not exist")
	require.ErrorContains(t, h.tryCommand("node", "update", "storage-0", "--weight", "0"), "weight must be at least 1")
	require.ErrorContains(t, h.tryCommand("node", "update", "storage-0", "--admin-address", "host"), "is not HOST:PORT")
	require.ErrorContains(t, h.tryCommand("node", "update", "storage-0", "--address", before[1].Address), "repeats the name or address")

	var moved []placement.Node
	for index := range 5 {
		node := &before[index].Node
		h.restartWithOtherPort(node.Name, "--listen")
		node.Address, _ = h.GetProcess(node.Name).LookupFlag("--listen")
		moved = append(moved, *node)
	}
	h.RunCommand("node", "update", moved[0].Name, "--address", moved[0].Address)
	content, err := json.Marshal(moved[1:])
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "nodes.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	h.RunCommand("node", "update", "--nodes-file", path)
	h.waitForState(health.StateOK)
	for index, node := range h.listNodes() {
		require.Equal(t, before[index].Node, node.Node)
		require.Equal(t, before[index].Slots, node.Slots)
	}
	require.Empty(t, h.listRefusedKeys())
	h.putAllObjects()
	h.wipeServers("storage-9")
	h.waitForState(health.StateOK)
}

func (h *harness) checkCancelledDrain() {
	t, slotCount, others := h.t, h.listNodes()[0].Slots, formatNames(1, 15)
	require.ErrorContains(t, h.tryCommand("node", "cancel-drain", "storage-0"), "is active, not draining")
	h.SetFaults(fault.Settings{DiskFull: true}, others...)
	require.ErrorContains(t, h.tryCommand("node", "drain", "storage-0", "--wait"), fmt.Sprintf("no active server can take the %d slots", slotCount))
	h.RunCommand("node", "cancel-drain", "storage-0")
	h.SetFaults(fault.Settings{}, others...)
	h.waitForState(health.StateOK)
	node := h.listNodes()[0]
	require.Equal(t, placement.StateActive, node.State)
	require.Equal(t, slotCount, node.Slots)
	require.Zero(t, h.getStatus().PendingMoves)
}

func (h *harness) checkWeightChange() {
	slotCount := h.listNodes()[5].Slots
	h.RunCommand("node", "update", "storage-5", "--weight", "30")
	h.waitUntil("slots to leave storage-5", func() bool { return h.listNodes()[5].Slots <= slotCount/2 })
	require.Empty(h.t, h.listRefusedKeys())
}

func (h *harness) checkActionLog() {
	t := h.t
	var key catalog.AccessKey
	require.NoError(t, json.Unmarshal([]byte(h.RunCommand("key", "create", "--json", "--description", "first\nsecond")), &key))
	require.Error(t, h.tryCommand("key", "revoke", key.Secret))
	h.RunCommand("key", "list")
	h.RunCommand("key", "revoke", key.ID)
	h.RunCommand("node", "update", "storage-1", "--weight", "100", "--wait")
	h.RunCommand("repair", "throttle", "off")
	var log string
	h.waitUntil("the last log line", func() bool {
		content, err := os.ReadFile(h.GetProcess("control-0").GetLogPath())
		require.NoError(t, err)
		log = string(content)
		return strings.Contains(log, "repair throttle")
	})
	require.Equal(t, []string{
		`command="ecstore key create --description=first\nsecond" subject=` + key.ID,
		`command="ecstore key revoke ` + key.ID + `" subject=""`,
		`command="ecstore node update storage-1 --wait=true --weight=100" subject=storage-1`,
		`command="ecstore repair throttle off" subject=""`,
	}, regexp.MustCompile(`command=.* subject=\S+`).FindAllString(log, -1))
	require.NotContains(t, log, key.Secret)
}
