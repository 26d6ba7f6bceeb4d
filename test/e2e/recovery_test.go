package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fault"
	"ecstore/internal/control/usage"
	"ecstore/internal/object"
	"ecstore/internal/tools/devcluster/devclustertest"
)

const recoveryKeyCount = 40

// getRecoveryBody returns the content of a key in one round. Key 0 has several pieces.
func getRecoveryBody(round, key int) []byte {
	if key == 0 {
		return generateBody(byte(round), 5<<20)
	}
	return generateBody(byte(round), key*700)
}

func (h *harness) putRound(round int) {
	for key := range recoveryKeyCount {
		h.putObject(fmt.Sprint(key), getRecoveryBody(round, key))
	}
}

func (h *harness) requireRound(round int) {
	h.t.Helper()
	for key := range recoveryKeyCount {
		h.requireObject(fmt.Sprint(key), getRecoveryBody(round, key), "")
	}
}

// requireRoundUsage requires that the bucket has the objects of one round, and no other.
func (h *harness) requireRoundUsage() {
	h.t.Helper()
	expected := usage.Bucket{Objects: recoveryKeyCount}
	for key := range recoveryKeyCount {
		expected.Bytes += int64(len(getRecoveryBody(0, key)))
	}
	require.Equal(h.t, expected, h.GetUsage(bucket))
}

func formatServerNames(first, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("storage-", first+index))
	}
	return names
}

func (h *harness) getStorageStatus(t require.TestingT, name string) *admin.StorageStatus {
	status, err := admin.GetStorageStatus(h.t.Context(), h.GetAdminAddress(name))
	require.NoError(t, err)
	return status
}

// waitUntilSettled returns once the servers vote in all their partitions and have nothing to repair.
func (h *harness) waitUntilSettled(names ...string) {
	h.t.Helper()
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		for _, name := range names {
			status := h.getStorageStatus(t, name)
			require.Equal(t, status.Partitions, status.VoterPartitions, name)
			require.Zero(t, status.IncompleteKeys, name)
		}
	}, waitTimeout, 100*time.Millisecond)
}

// countCatalogLogEntries returns 2 if a proxy has started the log before the bucket was created, and otherwise 1.
func (h *harness) countCatalogLogEntries() int {
	_, err := h.newProxy(0).Get(object.GetRequest{Key: object.FormatLogKey(2), MetadataOnly: true})
	if err == nil {
		return 2
	}
	require.ErrorIs(h.t, err, object.ErrNotFound)
	return 1
}

func TestWipedAndOldDisksAreRepaired(t *testing.T) {
	h := startHarness(t)
	all, old, wiped := formatServerNames(0, 14), formatServerNames(0, 2), formatServerNames(2, 2)
	h.putRound(1)
	h.putObject("deleted", generateBody(1, 100))
	h.Kill(old...)
	backups := t.TempDir()
	for _, name := range old {
		require.NoError(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(h.GetProcess(name).DataDirectory)))
	}
	h.Restart(old...)
	h.putRound(2)
	h.deleteObject(0, "deleted")
	h.waitUntilSettled(all...)

	h.Kill(all[:4]...)
	for _, name := range all[:4] {
		require.NoError(t, os.RemoveAll(h.GetProcess(name).DataDirectory))
	}
	for _, name := range old {
		require.NoError(t, os.CopyFS(h.GetProcess(name).DataDirectory, os.DirFS(filepath.Join(backups, name))))
	}
	h.Restart(all[:4]...)
	h.requireRoundUsage()
	h.requireRound(2)
	h.waitUntilSettled(all...)
	require.EqualValues(t, recoveryKeyCount+h.countCatalogLogEntries(), h.getStorageStatus(t, wiped[0]).Repair.RebuiltFragments)

	h.Kill(all[4:8]...)
	h.requireRoundUsage()
	h.requireRound(2)
	_, _, err := h.tryGet(0, "deleted", "")
	require.Equal(t, http.StatusNotFound, getStatusCode(err))
}

func TestServerCatchesUpWithoutTheControlPlane(t *testing.T) {
	h := startHarness(t)
	h.putRound(0)
	h.requireRound(0) // Both proxies now know the bucket.
	restarted := formatServerNames(0, 4)
	h.Kill(append(restarted, "control-0")...)
	h.putRound(1)
	h.Restart(restarted...)
	h.waitUntilSettled(formatServerNames(0, 14)...)
	h.Kill(formatServerNames(4, 4)...)
	h.requireRound(1)
}

func TestServersAreAddedDrainedAndReplaced(t *testing.T) {
	h := startHarnessWith(t, devclustertest.Options{Arguments: []string{"--proxy-cache-size", "0", "--partitions", "16"}})
	h.putRound(1)
	h.RunCommand("dev", "add-node", "--count", "2")
	h.Reload()
	h.Kill("storage-1")
	h.RunCommand("node", "replace", "storage-1")
	h.RunCommand("node", "drain", "storage-0")
	h.putRound(2)
	h.requireRoundUsage()
	h.RunCommand("node", "wait")
	h.waitUntilSettled(formatServerNames(2, 14)...)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status := h.getStorageStatus(t, "storage-0")
		require.Zero(t, status.Partitions)
		require.Zero(t, status.LiveBytes)
	}, waitTimeout, 100*time.Millisecond)
	h.Kill(append(formatServerNames(2, 4), "storage-0")...)
	h.requireRound(2)
	h.requireRoundUsage()
}

func TestRepairWaitsForSpace(t *testing.T) {
	h := startHarness(t)
	const full = "storage-0"
	// The catalog's log may have two entries, whose fragments land one after the other.
	h.waitUntilSettled(formatServerNames(0, 14)...)
	catalogLogBytes := h.getStorageStatus(t, full).LiveBytes
	require.Positive(t, catalogLogBytes)
	h.SetFaults(fault.Settings{DiskFull: true}, full)
	h.putRound(1)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.NotEmpty(t, h.getStorageStatus(t, "storage-1").Repair.ObjectsByFragments)
	}, waitTimeout, 100*time.Millisecond)
	require.Equal(t, catalogLogBytes, h.getStorageStatus(t, full).LiveBytes)
	h.SetFaults(fault.Settings{}, full)
	h.waitUntilSettled(formatServerNames(0, 14)...)
	h.Kill(formatServerNames(1, 4)...)
	h.requireRound(1)
}
