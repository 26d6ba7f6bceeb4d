package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

// TestRoutineOperations runs its steps on one cluster, which each step leaves healthy.
func TestRoutineOperations(t *testing.T) {
	h := startHarness(t, 15)
	h.checkMaintenance()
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
