package health

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fault"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/tools/inspect"
)

// requireDegraded expects that two more servers cannot stop, because of a server with condition.
func (h *harness) requireDegraded(condition health.Condition) {
	h.t.Helper()
	assert.Equal(h.t, health.StateDegraded, h.getStatus().Health, condition)
	assert.ErrorContains(h.t, h.tryCommand("node", "ok-to-stop", "storage-12", "storage-13"), fmt.Sprintf("storage-0 (%s)", condition))
}

func TestServersThatRespondWithoutWorkingAreNotHealthy(t *testing.T) {
	h := startHarness(t, 14)
	h.SetFaults(fault.Settings{SyncError: true}, formatNames(0, 3)...)
	h.requireDegraded(health.ConditionFailing)
	h.SetFaults(fault.Settings{DiskFull: true}, formatNames(0, 3)...)
	h.requireDegraded(health.ConditionFull)
	h.SetFaults(fault.Settings{BlockInbound: []string{"proxy-0"}}, formatNames(0, 3)...)
	h.getStatus() // The servers report their last failed write once more.
	h.requireDegraded(health.ConditionUnreachable)
	h.SetFaults(fault.Settings{}, formatNames(0, 3)...)
	h.waitForState(health.StateOK)

	require.NoError(t, admin.CheckReady(t.Context(), h.GetAdminAddress("proxy-0")))
	h.SetFaults(fault.Settings{BlockOutbound: []string{fault.AllPeers}}, "proxy-0")
	assert.ErrorContains(t, admin.CheckReady(t.Context(), h.GetAdminAddress("proxy-0")), "0 of 14 answered")

	h.restartWithOtherPort("storage-0", "--listen")
	h.restartWithOtherPort("storage-1", "--listen")
	h.waitForVoters("storage-0", "storage-1")
	h.requireDegraded(health.ConditionDown)
	require.GreaterOrEqual(t, h.getStatus().MissingFragments, int64(2*objectCount))
}

func TestVotersThatHaveNotRebuiltAreNotHealthy(t *testing.T) {
	h := startHarness(t, 14)
	h.RunCommand("repair", "throttle", "1KiB")
	h.wipeServers(formatNames(0, 3)...)
	h.waitForVoters(formatNames(0, 3)...)
	h.requireDegraded(health.ConditionRebuilding)

	h.RunCommand("repair", "throttle", "off")
	h.RunCommand("repair", "status", "--wait")
	h.RunCommand(append([]string{"node", "ok-to-stop", "--max-unavailable", "4"}, formatNames(3, 7)...)...)
	h.Kill(formatNames(3, 7)...)
	require.Empty(t, h.listRefusedKeys())
}

func TestReplacementFollowsTheDiskAndNotTheAdminPort(t *testing.T) {
	h := startHarness(t, 15)
	h.restartWithOtherPort("storage-1", "--admin-address")
	h.SetFaults(fault.Settings{SyncError: true}, "storage-0")
	require.ErrorContains(t, h.tryCommand("node", "safe-to-destroy", "storage-0"), "storage-0 is active")
	h.RunCommand("node", "dead-timeout", "2s")
	h.waitUntil("a dead server", func() bool {
		return slices.ContainsFunc(h.listNodes(), func(node health.Node) bool { return node.State == placement.StateDead })
	})
	require.NoError(t, h.tryCommand("node", "wait"))
	require.Equal(t, placement.StateActive, h.listNodes()[1].State)
	h.RunCommand("node", "safe-to-destroy", "storage-0")
	h.waitForState(health.StateOK)
}

func TestDrainWaitFailsWhileTheServerKeepsItsSlots(t *testing.T) {
	h := startHarness(t, 15)
	h.Kill("storage-1")
	h.RunCommand("node", "dead-timeout", "5s")
	require.ErrorContains(t, h.tryCommand("node", "drain", "storage-0", "--wait"), "add a node")
}

func (h *harness) listUnreadableKeys(flags ...string) []string {
	keys := []string{}
	for line := range strings.Lines(h.RunCommand(append([]string{"object", "list-unreadable", "--json"}, flags...)...)) {
		var object struct{ Bucket, Key string }
		require.NoError(h.t, json.Unmarshal([]byte(line), &object))
		if object.Bucket == bucket {
			keys = append(keys, object.Key)
		}
	}
	slices.Sort(keys)
	return keys
}

// putObjectsWithoutWholeCopies makes five lost disks lose an object. Repair rebuilds a smaller one from its whole copy,
// whose slot depends on the random ID of the bucket.
func (h *harness) putObjectsWithoutWholeCopies() {
	h.repeatCount = protocol.MaxCopySize / 16
	h.putAllObjects()
	h.waitForState(health.StateOK)
	// A PUT with a slow holder stores a 15th fragment. It is retired by now, and reads use it until its grace period expires.
	time.Sleep(protocol.DefaultTiming.GetGracePeriod())
}

// resolveLostObjects requires that exactly the unreadable objects are reported, until they are replaced.
func (h *harness) resolveLostObjects() {
	require.ErrorContains(h.t, h.tryCommand("scrub", "--wait"), "list-unreadable")
	require.Equal(h.t, health.StateUnavailable, h.getStatus().Health)
	lost := h.listRefusedKeys()
	require.NotEmpty(h.t, lost)
	require.Equal(h.t, lost, h.listUnreadableKeys())
	for index, key := range lost {
		if index%2 == 0 {
			require.NoError(h.t, h.putObject(key))
			continue
		}
		_, err := h.client.DeleteObject(h.t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: &key})
		require.NoError(h.t, err)
		delete(h.bodies, key)
	}
	require.Empty(h.t, h.listUnreadableKeys())
	require.Empty(h.t, h.listRefusedKeys())
	h.waitForState(health.StateOK)
}

func TestFiveWipedServersLeaveUnfoundObjects(t *testing.T) {
	h := startHarness(t, 14)
	h.wipeServers(formatNames(0, 5)...)
	h.waitForVoters(formatNames(0, 5)...)
	h.RunCommand("repair", "accept-loss", "--yes")
	h.resolveLostObjects()
	require.Empty(t, h.RunCommand("object", "list-unreadable"), "the catalog's log is still unreadable")
}

func TestAcceptLossReplacesFiveRemovedHolders(t *testing.T) {
	h := startHarness(t, 20)
	h.putObjectsWithoutWholeCopies()
	var report inspect.Report
	require.NoError(t, json.Unmarshal([]byte(h.RunCommand("object", "inspect", bucket, "0", "--json")), &report))
	var names []string
	for _, slot := range report.Slots[:5] {
		names = append(names, slot.Node)
	}
	h.Kill(names...)
	require.ErrorContains(t, h.tryCommand("repair", "accept-loss", "--yes"), "ecstore node replace")
	errOutage := h.tryCommand("object", "list-unreadable")
	require.ErrorContains(t, errOutage, "may recover")
	require.NotContains(t, errOutage.Error(), "key=", "an object is listed before its servers are removed")
	require.ErrorContains(t, h.tryCommand(append([]string{"node", "replace", "--wait"}, names...)...), "accept-loss")
	errRemoved := h.tryCommand("object", "list-unreadable")
	require.ErrorContains(t, errRemoved, "may need the removed servers")
	require.NotContains(t, errRemoved.Error(), "key=", "an object is listed before the loss of its servers is accepted")
	require.Contains(t, h.listUnreadableKeys("--include-recoverable"), "0")
	errUnconfirmed := h.tryCommand("repair", "accept-loss")
	require.ErrorContains(t, errUnconfirmed, "nothing was changed")
	require.ErrorContains(t, errUnconfirmed, "their disks will count as lost: "+strings.Join(slices.Sorted(slices.Values(names)), " "))
	require.NotContains(t, errUnconfirmed.Error(), ". 0 unreadable objects may need them")
	require.Positive(t, h.getStatus().BlockedPartitions)
	h.RunCommand("repair", "accept-loss", "--yes")
	h.resolveLostObjects()
	require.NoError(t, h.tryCommand("node", "wait"))
}

func TestAcceptLossFailsAfterItHasSkippedPartitions(t *testing.T) {
	h := startHarness(t, 21)
	listHolders := func(key int) (names []string) {
		var report inspect.Report
		require.NoError(t, json.Unmarshal([]byte(h.RunCommand("object", "inspect", bucket, fmt.Sprint(key), "--json")), &report))
		for _, slot := range report.Slots {
			names = append(names, slot.Node)
		}
		return names
	}
	// Two partitions lose five common holders. The second also has a holder that is down, and is not replaced.
	first := listHolders(0)
	var common, others []string
	for key := 1; len(others) == 0; key++ {
		second := listHolders(key)
		others = slices.DeleteFunc(slices.Clone(second), func(name string) bool { return slices.Contains(first, name) })
		common = slices.DeleteFunc(second, func(name string) bool { return slices.Contains(others, name) })
	}
	h.Kill(append(others[:1], common[:5]...)...)
	h.RunCommand(append([]string{"node", "replace"}, common[:5]...)...)
	require.ErrorContains(t, h.tryCommand("repair", "accept-loss", "--yes"), "skipped partitions still refuse writes")
}

func TestAcceptLossRestoresTheQuorumOfTheSurvivors(t *testing.T) {
	h := startHarness(t, 14)
	h.putObjectsWithoutWholeCopies()
	h.Kill(formatNames(0, 14)...)
	h.removeDirectories(formatNames(0, 11)...)
	h.Restart(formatNames(0, 14)...)
	require.ErrorContains(t, h.tryCommand("repair", "status", "--wait"), "accept-loss")
	h.RunCommand("repair", "accept-loss", "--yes")
	require.NoError(t, h.putObject("new"))
	h.waitForVoters(formatNames(0, 14)...)
	require.Len(t, h.listUnreadableKeys(), objectCount)
	h.resolveLostObjects()
}

func TestServerThatReturnsAfterItsTimeoutKeepsItsFragments(t *testing.T) {
	h := startHarness(t, 15)
	slotCount := h.listNodes()[0].Slots
	h.RunCommand("repair", "throttle", "1KiB")
	h.Kill("storage-0")
	h.RunCommand("node", "dead-timeout", "2s")
	h.waitUntil("the replacement", func() bool { return h.listNodes()[0].Slots == 0 })
	h.Restart("storage-0")
	h.waitUntil("the return of the slots", func() bool { return h.listNodes()[0].Slots == slotCount })
	h.RunCommand("repair", "throttle", "off")
	h.waitForState(health.StateOK)
	require.Zero(t, h.listNodes()[0].Status.Repair.RebuiltFragments)
}

func TestObjectsWithAWholeCopyAreNotListedAsUnreadable(t *testing.T) {
	h := startHarness(t, 14)
	h.Kill(formatNames(0, 5)...)
	listed := h.listUnreadableKeys("--include-recoverable")
	require.Less(t, len(listed), objectCount)
	// A retired handoff fragment keeps an object readable for some seconds, and a whole copy for good.
	h.waitUntil(fmt.Sprint("the refusal of the listed keys ", listed), func() bool {
		refused := h.listRefusedKeys()
		return !slices.ContainsFunc(listed, func(key string) bool { return !slices.Contains(refused, key) })
	})
}

func TestListUnreadableWorksBesideAReplacedServerWhoseDiskFails(t *testing.T) {
	h := startHarness(t, 15)
	h.RunCommand("repair", "throttle", "1")
	h.SetFaults(fault.Settings{SyncError: true}, "storage-0")
	h.requireDegraded(health.ConditionFailing)
	h.RunCommand("node", "replace", "storage-0")
	h.waitUntil("a new holder lacks fragments", func() bool { return h.getStatus().NodesByCondition[health.ConditionRebuilding] > 0 })
	require.Empty(t, h.listUnreadableKeys())
	require.Contains(t, h.RunCommand("repair", "accept-loss"), "No partition is blocked")
}
